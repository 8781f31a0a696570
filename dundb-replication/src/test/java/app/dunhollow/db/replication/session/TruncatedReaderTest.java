package app.dunhollow.db.replication.session;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.membership.Role;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A reader has truncated its log before the snapshot that its invitation requires. */
class TruncatedReaderTest {
  @Test
  void hostThatIsCatchingUpWithholdsItsPrefixFromAReaderWithACorruptSnapshot() {
    TestGroup group = new TestGroup(1, 50);
    TestMachine host = group.hosts.get(0);
    group.waitUntilQuiet();
    TestDisk diskBeforeSecrets = host.disk.copy();
    group.founder.writeRows("secret", 10, 10);
    group.waitUntilQuiet();
    TestDisk diskWithSecrets = host.disk.copy();
    host.powerOff();
    group.founder.writeRows("row", 50, 5_000);
    group.founder.writeRow(TestDisk.DELETE_PREFIX + "secret");
    TestMachine reader = group.addMember(group.founder, Role.READER);
    reader.powerOff();
    reader.disk.corruptRecord(reader.disk.findChunkKey(1, 1));
    group.partition(List.of(reader), List.of(group.founder));
    group.founder.powerOff();
    // The reader fails to send its snapshot to the host, and truncates its log.
    host.restartWith(diskBeforeSecrets);
    reader.start();
    group.scheduler.advanceTime(70_000);
    reader.powerOff();

    host.restartWith(diskWithSecrets);
    group.founder.transport.getUplink().setBytesPerSecond(20_000);
    group.founder.start();
    group.founder.writeRow("later row");
    group.scheduler.advanceTime(1_000);
    reader.start();

    group.assertWithin(300_000, () -> reader.disk.getRows().contains("later row"));
    group.waitUntilQuiet();
    assertThat(reader.disk.receivedRows).noneMatch(row -> row.startsWith("secret"));
    assertThat(reader.disk.getRows()).isEqualTo(group.founder.disk.getRows());
  }
}
