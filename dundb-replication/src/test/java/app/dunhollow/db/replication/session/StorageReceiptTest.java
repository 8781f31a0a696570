package app.dunhollow.db.replication.session;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.membership.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Readers forward the signed confirmations of writers. */
class StorageReceiptTest {
  private static final long TIMEOUT_MILLIS = 60_000;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void writersThatOnlyReadersConnectReportReplicated(int readerCount) {
    TestGroup group = new TestGroup(0, 50);
    TestMachine author = group.addMember();
    connectThroughReaders(group, author, readerCount);
    group.founder.powerOff();

    author.writeRow("first");
    group.waitUntilQuiet();
    assertThat(author.getStatus().replicated()).isFalse();

    group.founder.start();
    group.assertWithin(TIMEOUT_MILLIS, () -> author.getStatus().replicated());
    assertThat(group.founder.disk.getRows()).contains("first");

    group.waitUntilQuiet();
    author.writeRow("second");
    group.assertWithin(1_000, () -> author.getStatus().replicated());
    assertThat(group.founder.disk.getRows()).contains("second");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4_000})
  void writerThatJoinedFromALaterSnapshotConfirmsThroughAReader(int rowBytes) {
    TestGroup group = new TestGroup(0, 50);
    TestMachine author = group.addMember();
    group.addMember(group.founder, Role.READER);
    group.founder.writeRow("first");
    group.waitUntilQuiet();
    group.network.isolateMachine(author.transport);
    author.writeRow("offline");
    group.founder.writeRows("later", 100, rowBytes);
    group.waitUntilQuiet();
    author.powerOff();
    TestMachine holder = group.addMember();
    assertThat(holder.disk.installedSnapshotCount).isOne();
    group.founder.powerOff();

    group.network.healAllLinks();
    group.partition(List.of(author), List.of(holder));
    author.start();

    group.assertWithin(TIMEOUT_MILLIS, () -> holder.disk.getRows().contains("offline"));
    group.assertWithin(10_000, () -> author.getStatus().replicated());
  }

  @ParameterizedTest
  @CsvSource({"0, 1, 1", "0, 2, 1", "1, 1, 1", "0, 1, 600"})
  void readersDeliverARemovedAuthorsCommitsThatAWriterHolds(
      int hostCount, int readerCount, int commitCount) {
    TestGroup group = new TestGroup(hostCount, 50);
    TestMachine author = group.addMember();
    TestMachine writer = group.addMember();
    List<TestMachine> readers = connectThroughReaders(group, writer, readerCount);
    readers.forEach(TestMachine::powerOff);
    group.separateFromFounderAndHosts(List.of(author));
    author.writeRows("insert", commitCount, 0);
    group.waitUntilQuiet();
    writer.writeRow("update");
    author.powerOff();
    group.founder.removeDevice(author);
    group.waitUntilQuiet();

    readers.forEach(TestMachine::start);

    group.assertConvergence(TIMEOUT_MILLIS, List.of(writer, group.founder));
    assertThat(group.founder.disk.getRows()).contains("insert0", "update");
  }

  @Test
  void receiptCoversNoCommitThatOnlyAReaderHolds() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine author = group.addMember();
    TestMachine writer = group.addMember();
    TestMachine reader = connectThroughReaders(group, writer, 1).get(0);
    group.separateFromFounderAndHosts(List.of(author, reader));
    author.writeRow("held");
    group.waitUntilQuiet();
    writer.powerOff();
    author.writeRow("late");
    group.waitUntilQuiet();
    author.powerOff();
    group.founder.removeDevice(author);
    group.healAfterQuietPeriod();

    group.separateFromFounderAndHosts(List.of(writer));
    writer.start();
    group.waitUntilQuiet();

    assertThat(group.founder.disk.getRows()).contains("held").doesNotContain("late");
    assertThat(reader.disk.getRows()).isEqualTo(group.founder.disk.getRows());
  }

  @ParameterizedTest
  @CsvSource({"0, 1, 1, 0", "0, 2, 1, 0", "3, 1, 1, 0", "0, 1, 2, 200000", "1, 2, 4200, 0"})
  void readersDeliverTheCommitsThatALostWritersUpdateFollows(
      int hostCount, int readerCount, int commitCount, int rowBytes) {
    TestGroup group = new TestGroup(hostCount, 50);
    TestMachine author = group.addMember();
    TestMachine writer = group.addMember();
    List<TestMachine> readers = connectThroughReaders(group, writer, readerCount);
    TestMachine holder = readers.get(0);
    readers.subList(1, readerCount).forEach(TestMachine::powerOff);
    group.separateFromFounderAndHosts(List.of(author, holder));
    author.writeRows("insert", commitCount, rowBytes);
    group.assertConvergence(TIMEOUT_MILLIS, List.of(author, writer, holder));
    group.waitUntilQuiet();
    writer.restartWith(writer.disk.copy());
    writer.writeRows("update", 2, rowBytes);
    group.waitUntilQuiet();
    writer.powerOff();
    author.writeRow("late");
    group.assertWithin(TIMEOUT_MILLIS, () -> holder.disk.getRows().contains("late"));
    author.powerOff();
    holder.powerOff();
    group.founder.removeDevice(author);
    group.healAfterQuietPeriod();

    group.separateFromFounderAndHosts(readers.subList(0, readerCount - 1));
    readers.forEach(TestMachine::start);

    group.assertWithin(
        TIMEOUT_MILLIS, () -> group.founder.disk.getRows().equals(writer.disk.getRows()));
    group.waitUntilQuiet();
    assertThat(group.founder.disk.getRows()).isEqualTo(writer.disk.getRows());
    assertThat(readers.get(readerCount - 1).disk.getRows()).isEqualTo(writer.disk.getRows());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readerWithARemovedDevicesSnapshotDeliversAWritersRows(boolean writerHasSnapshot) {
    TestGroup group = new TestGroup(0, 50);
    TestMachine builder = group.addMember(group.founder, Role.ADMIN);
    TestMachine writer = group.addMember();
    TestMachine reader = group.addMember(group.founder, Role.READER);
    group.separateFromFounderAndHosts(List.of(builder, writer, reader));
    writer.writeRows("before", 100, 4_000);
    group.waitUntilQuiet();
    writer.powerOff();
    for (TestMachine joiner : writerHasSnapshot ? List.of(reader, writer) : List.of(reader)) {
      joiner.restartWith(new TestDisk());
      joiner.replica.join(
          builder.createInvitation(new InvitationOptions(Role.READER, 600_000, 0, false)));
      group.waitUntilQuiet();
      assertThat(joiner.disk.installedSnapshotCount).isOne();
    }
    builder.powerOff();
    writer.restartWith(writer.disk.copy());
    writer.writeRow("later");
    group.founder.removeDevice(builder);
    group.waitUntilQuiet();

    group.network.healAllLinks();
    group.separateFromFounderAndHosts(List.of(writer));

    group.assertConvergence(TIMEOUT_MILLIS, List.of(writer, reader, group.founder));
    assertThat(group.founder.disk.getRows()).contains("later").hasSize(102);
  }

  @Test
  void firstReaderDeliversTheCommitThatAnEarlierUpdateFollows() {
    assertFirstReaderDeliversUpdate(/* namesAuthor= */ true);
  }

  @Test
  @ExpectedToFail("Such a commit names no tips")
  void firstReaderDeliversTheCommitThatAnUpdateOfAnEarlierReleaseFollows() {
    assertFirstReaderDeliversUpdate(/* namesAuthor= */ false);
  }

  private static void assertFirstReaderDeliversUpdate(boolean namesAuthor) {
    TestGroup group = new TestGroup(0, 50);
    TestMachine author = group.addMember();
    TestMachine writer = group.addMember(group.founder, Role.ADMIN);
    group.separateFromFounderAndHosts(List.of(author, writer));
    author.writeRow("insert");
    group.waitUntilQuiet();
    writer.replica.recordUpdatedAuthors(namesAuthor ? Set.of(author.identity.getId()) : Set.of());
    writer.writeRow("update");
    group.founder.powerOff();
    group.addMember(writer, Role.READER);
    author.powerOff();
    writer.powerOff();

    group.founder.start();
    group.founder.removeDevice(author);
    group.healAfterQuietPeriod();

    assertThat(group.founder.disk.getRows()).contains("insert", "update");
  }

  @Test
  @ExpectedToFail("These commits repeat no row, and only a connected writer can attest a snapshot")
  void readerDeliversTheSnapshotThatAnOfflineWritersUpdateFollows() {
    assertReaderDeliversOfflineWritersUpdate(/* readerHasSnapshot= */ true);
  }

  @Test
  void readerDeliversTheCommitsThatAnOfflineWritersUpdateFollows() {
    assertReaderDeliversOfflineWritersUpdate(/* readerHasSnapshot= */ false);
  }

  private static void assertReaderDeliversOfflineWritersUpdate(boolean readerHasSnapshot) {
    TestGroup group = new TestGroup(0, 50);
    TestMachine author = group.addMember(group.founder, Role.ADMIN);
    TestMachine writer = group.addMember();
    TestMachine reader = group.addMember(group.founder, Role.READER);
    group.separateFromFounderAndHosts(List.of(author, writer, reader));
    author.writeRow("insert0");
    author.writeRows("padding", 100, 4_000);
    group.waitUntilQuiet();
    writer.powerOff();
    if (readerHasSnapshot) {
      reader.restartWith(new TestDisk());
      reader.replica.join(
          author.createInvitation(new InvitationOptions(Role.READER, 600_000, 0, false)));
      group.waitUntilQuiet();
      assertThat(reader.disk.installedSnapshotCount).isOne();
    }
    author.powerOff();
    writer.restartWith(writer.disk.copy());
    writer.writeRow("update");
    group.waitUntilQuiet();
    assertThat(reader.disk.getRows()).contains("insert0", "update");
    writer.powerOff();

    group.founder.removeDevice(author);
    group.healAfterQuietPeriod();

    assertThat(group.founder.disk.getRows()).as("founder's rows").contains("insert0", "update");
    assertThat(reader.disk.getRows()).isEqualTo(group.founder.disk.getRows());
  }

  @ParameterizedTest
  @CsvSource({"1, 100, false", "2, 100, false", "1, 100, true", "2, 300, true"})
  void readersDeliverTheCommitsThatAWriterHoldsInsideASnapshot(
      int readerCount, int commitCount, boolean hasLateCommit) {
    TestGroup group = new TestGroup(0, 50);
    TestMachine author = group.addMember(group.founder, Role.ADMIN);
    TestMachine writer = group.addMember();
    List<TestMachine> readers = connectThroughReaders(group, writer, readerCount);
    TestMachine holder = readers.get(0);
    List<TestMachine> otherReaders = readers.subList(1, readerCount);
    otherReaders.forEach(TestMachine::powerOff);
    group.separateFromFounderAndHosts(List.of(author, holder));
    for (int index = 0; index < commitCount; index++) {
      author.writeRows("held" + index, 1, 4_000);
      group.scheduler.advanceTime(500);
    }
    group.waitUntilQuiet();
    writer.restartWith(new TestDisk());
    writer.replica.join(author.createInvitation());
    group.waitUntilQuiet();
    assertThat(writer.disk.installedSnapshotCount).isOne();
    writer.powerOff();
    if (hasLateCommit) {
      author.writeRow("late");
      group.assertWithin(TIMEOUT_MILLIS, () -> holder.disk.getRows().contains("late"));
    }
    author.powerOff();
    holder.powerOff();
    group.founder.removeDevice(author);
    // The writer learns of the removal, but none of its rows reaches the founder.
    writer.start();
    group.network.healLinks(group.founder.transport, writer.transport);
    group.assertWithin(
        TIMEOUT_MILLIS, () -> writer.replica.getMembership().isRemoved(author.identity.getId()));
    group.separateFromFounderAndHosts(List.of(writer));
    group.waitUntilQuiet();
    assertThat(group.founder.disk.getRows()).hasSize(1);

    group.network.healLinks(group.founder.transport, readers.get(readerCount - 1).transport);
    readers.forEach(TestMachine::start);

    group.assertWithin(
        TIMEOUT_MILLIS, () -> group.founder.disk.getRows().size() == commitCount + 1);
    group.waitUntilQuiet();
    assertThat(group.founder.disk.getRows())
        .doesNotContain("late")
        .isEqualTo(writer.disk.getRows());
  }

  /** Leaves one path from {@code writer} to the founder and the hosts, and returns its readers. */
  private static List<TestMachine> connectThroughReaders(
      TestGroup group, TestMachine writer, int readerCount) {
    List<TestMachine> path = new ArrayList<>(List.of(writer));
    for (int index = 0; index < readerCount; index++) {
      path.add(group.addMember(group.founder, Role.READER));
    }
    group.separateFromFounderAndHosts(path.subList(0, readerCount));
    group.partition(List.of(writer), path.subList(2, path.size()));
    return path.subList(1, path.size());
  }
}
