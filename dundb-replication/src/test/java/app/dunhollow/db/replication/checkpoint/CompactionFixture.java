package app.dunhollow.db.replication.checkpoint;

import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.proto.LogRecord;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import java.util.List;
import java.util.stream.Stream;

/** A founder and a member that have written rows, with a retention period of ten minutes. */
abstract class CompactionFixture {

  static final long RETENTION_MILLIS = 600_000;

  TestGroup group;
  TestMachine founder;
  TestMachine member;

  void startGroup(int hostCount) {
    group = new TestGroup(hostCount, 50);
    founder = group.founder;
    member = group.addMember();
    founder.replica.setRetention(RETENTION_MILLIS / 1_000);
    founder.writeRows("row", 5, 100);
    member.writeRows("row of the member ", 5, 100);
    group.waitUntilQuiet();
  }

  void purge() {
    founder.replica.purge();
    founder.replica.flush();
    group.assertWithin(
        10_000, () -> listMachines().stream().allMatch(machine -> countCommits(machine) == 0));
  }

  List<TestMachine> listMachines() {
    return Stream.concat(group.hosts.stream(), Stream.of(founder, member)).toList();
  }

  /** Counts the stored commits that hold rows. */
  long countCommits(TestMachine machine) {
    return new RecordStore(machine.disk)
        .readMessages(RecordType.LOG, 0, Long.MAX_VALUE, LogRecord.parser()).stream()
            .filter(
                item ->
                    !item.getEntry().isEmpty()
                        && Entry.parse(group.groupId, item.getEntry()).isKnownCommit())
            .count();
  }

  static boolean hasErased(TestMachine machine) {
    return readLog(machine).getAncestry().getErasedPosition() > 0;
  }

  static EntryLog readLog(TestMachine machine) {
    return new EntryLog(new RecordStore(machine.disk));
  }
}
