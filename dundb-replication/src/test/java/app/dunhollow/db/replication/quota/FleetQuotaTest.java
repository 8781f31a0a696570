package app.dunhollow.db.replication.quota;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.fleet.FleetCredential;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A group moves to a fleet whose quota is below the group's size. */
class FleetQuotaTest {
  @ParameterizedTest
  @CsvSource({"0, 3, true", "3, 3, false", "0, 30, false", "3, 30, true"})
  void membersConvergeDirectly(int hostCount, int rowCount, boolean memberOffline) {
    TestGroup group = new TestGroup(hostCount, 50);
    List<TestMachine> members = group.addMembers(2);
    List<TestMachine> devices = List.of(group.founder, members.get(0), members.get(1));
    group.founder.writeRows("large", rowCount, 10_000);
    group.waitUntilQuiet();
    group.quotaBytes = 10_000;
    FleetCredential fleet = group.startSecondFleet();
    group.quotaBytes = FleetCredential.DEFAULT_QUOTA_BYTES;
    if (memberOffline) {
      members.get(1).powerOff();
    }

    group.founder.applyEdit(editor -> editor.createFleetChange(fleet));
    group.scheduler.advanceTime(300_000);
    if (memberOffline) {
      members.get(1).start();
    }

    for (TestMachine device : devices) {
      group.scheduler.advanceTime(300_000);
      device.writeRow("row of device " + devices.indexOf(device));
      group.assertConvergence(10_000, devices);
      assertThat(device.getStatus().replicated()).isFalse();
      assertThat(device.getStatus().lastError().code()).isEqualTo("QUOTA_EXCEEDED");
    }
  }
}
