package app.dunhollow.db.transport.relay;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RelaySelectionTest {
  @Test
  void addedRelayTakesAnEqualShareAndMovesNobodyElse() {
    List<Address> relays =
        IntStream.range(0, 5)
            .mapToObj(index -> Address.parse("relay+tcp://relay:" + (index + 1)))
            .toList();
    Map<Address, Integer> counts = new HashMap<>();
    Random random = new Random(1);

    for (int count = 0; count < 2_000; count++) {
      MachineId machine = new MachineId(Bytes.generateRandom(random, MachineId.LENGTH));
      List<Address> selected = new ArrayList<>(RelaySelection.selectRelays(relays, machine));
      assertThat(selected).hasSize(2);
      selected.forEach(relay -> counts.merge(relay, 1, Integer::sum));
      selected.remove(relays.get(4));
      assertThat(RelaySelection.selectRelays(relays.subList(0, 4), machine)).containsAll(selected);
    }

    assertThat(counts.values()).hasSize(5).allMatch(count -> count > 720 && count < 880);
  }
}
