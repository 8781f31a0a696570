package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionOrderTest {

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void devicesAreListedAsTheyJoined(int hostCount) {
    TestGroup group = new TestGroup(hostCount, 50);
    List<MachineId> expectedIds = new ArrayList<>(List.of(group.founder.identity.getId()));
    TestMachine member = group.founder;
    while (expectedIds.size() < 7) {
      member = group.addMember();
      expectedIds.add(member.identity.getId());
    }
    group.waitUntilQuiet();

    assertThat(AdmissionOrder.listDevices(member.replica.getMembership()))
        .containsExactlyElementsOf(expectedIds);
  }
}
