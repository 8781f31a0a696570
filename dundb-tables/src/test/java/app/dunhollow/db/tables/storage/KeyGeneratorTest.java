package app.dunhollow.db.tables.storage;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyGeneratorTest {

  /** Each device knows only the admissions up to a random later one. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void devicesThatWereAdmittedInTurnHaveDistinctSlots(long seed) {
    Random random = new Random(seed);
    List<MachineId> devices = new ArrayList<>();
    while (devices.size() < 100) {
      byte[] bytes = new byte[MachineId.LENGTH];
      random.nextBytes(bytes);
      devices.add(new MachineId(Bytes.wrap(bytes)));
    }
    List<Integer> slots = new ArrayList<>();
    for (int index = 0; index < devices.size(); index++) {
      int knownCount = random.nextInt(index + 1, devices.size() + 1);
      slots.add(KeyGenerator.findSlot(devices.get(index), devices.subList(0, knownCount)));
    }

    assertThat(slots.subList(0, KeyGenerator.SLOT_COUNT)).doesNotHaveDuplicates();
    assertThat(slots).allMatch(slot -> slot >= 0 && slot < KeyGenerator.SLOT_COUNT);
  }
}
