package app.dunhollow.db.replication.topology;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.transport.virtual.Bottleneck;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A slow link delays only its own backlog, and only by the transfer time. */
class SlowMemberTest {
  private final TestGroup group = new TestGroup(0, 50);
  private final TestMachine founder = group.founder;

  @Test
  void backlogOfASlowMemberDoesNotDelayTheWritesOfOthers() {
    TestMachine slowMember = group.addMember();
    TestMachine fastMember = group.addMember();
    slowMember.transport.getUplink().setBytesPerSecond(62_500);
    writeOffline(slowMember, 500, 8_000);
    group.scheduler.advanceTime(12_000);

    fastMember.writeRows("large", 1, 20_000);
    fastMember.writeRow("small");

    group.assertWithin(10_000, () -> founder.disk.getRows().contains("small"));
  }

  @Test
  void offlineWritesCrossASlowUplinkInTime() {
    group.useRelay();
    List<TestMachine> members = group.addMembers(17);
    members.get(0).transport.getUplink().setBytesPerSecond(64_000);

    writeOffline(members.get(0), 48, 2_000);

    group.assertConvergence(10_000, members);
  }

  @Test
  void authorSendsFewCopiesIntoTheShortQueueOfASlowUplink() {
    TestGroup distant = new TestGroup(0, 450);
    distant.useRelay();
    List<TestMachine> members = distant.addMembers(17);
    TestMachine author = members.get(0);
    author.transport.getUplink().setBytesPerSecond(64_000);
    author.transport.getUplink().setQueueMillis(500);
    distant.network.isolateMachine(author.transport);
    distant.scheduler.advanceTime(8_000);
    author.writeRows("offline", 24, 4_000);
    distant.scheduler.advanceTime(4_000);
    LongSupplier countSentBytes =
        () ->
            members.stream().mapToLong(peer -> distant.getLink(author, peer).getByteCount()).sum();
    long initialBytes = countSentBytes.getAsLong();

    distant.network.healAllLinks();

    distant.assertConvergence(10_000, members);
    assertThat(countSentBytes.getAsLong() - initialBytes).isLessThan(10 * 96_000);
  }

  @Test
  void slowDownlinkReceivesABacklogThatManyPeersHold() {
    assertSlowDownlinkConverges(group, 10_000 + 3 * 12_500);
    for (int seed = 1; seed <= 4; seed++) {
      TestGroup seeded = new TestGroup(0, 50);
      seeded.random.setSeed(seed);
      assertSlowDownlinkConverges(seeded, 10_000 + 3 * 12_500);
    }
  }

  @Test
  void slowDownlinkNeedsOnlyTheTransferTime() {
    assertSlowDownlinkConverges(group, 10_000 + 12_500);
  }

  private static void assertSlowDownlinkConverges(TestGroup group, long timeoutMillis) {
    TestMachine founder = group.founder;
    group.useRelay();
    List<TestMachine> peers = group.addMembers(7);
    peers.add(founder);
    TestMachine slowMember = group.addMember();
    Bottleneck downlink = new Bottleneck();
    downlink.setBytesPerSecond(8_000);
    downlink.setQueueMillis(2_000);
    peers.forEach(peer -> group.getLink(peer, slowMember).addBottleneck(downlink));
    slowMember.transport.getUplink().setBytesPerSecond(8_000);
    slowMember.transport.getUplink().setQueueMillis(2_000);
    group.network.isolateMachine(slowMember.transport);
    founder.writeRows("row", 50, 2_000);
    group.waitUntilQuiet();

    group.network.healAllLinks();

    group.assertConvergence(timeoutMillis, List.of(founder, slowMember));
  }

  @Test
  void snapshotUploadDoesNotDelayAWriteOnASlowUplink() {
    TestGroup hosted = new TestGroup(1, 50);
    TestMachine reader = hosted.addMember(hosted.founder, Role.READER);
    AtomicBoolean uploading = new AtomicBoolean();
    hosted.hosts.get(0).onMessage =
        message ->
            uploading.compareAndSet(
                false,
                RefusedInputException.parseInput(SyncMessage.parser(), message).hasSnapshotOffer());
    hosted.founder.transport.getUplink().setBytesPerSecond(20_000);
    hosted.founder.writeRows("row", 200, 5_000);
    hosted.assertWithin(300_000, uploading::get);
    hosted.scheduler.advanceTime(1_000);

    hosted.founder.writeRow("small");

    hosted.assertWithin(10_000, () -> reader.disk.getRows().contains("small"));
  }

  @Test
  void slowJoinersDoNotBlockAFastOne() {
    founder.writeRows("row", 100, 50_000);
    Invitation invitation = founder.createInvitation();
    group.waitUntilQuiet();
    for (int index = 0; index < 3; index++) {
      group.getLink(founder, group.startJoin(invitation)).getBottleneck().setBytesPerSecond(62_500);
    }
    group.scheduler.advanceTime(5_000);

    group.assertWithin(20_000, group.startJoin(invitation)::isWritable);
  }

  @Test
  @ExpectedToFail("A peer that holds a commit only in its snapshot sends the whole snapshot")
  void memberThatLacksOneCommitOfASnapshotCatchesUpInTime() {
    TestMachine member = group.addMember();
    founder.writeRows("row", 100, 50_000);
    group.waitUntilQuiet();
    member.powerOff();
    founder.writeRow(TestDisk.DELETE_PREFIX + "row99");
    TestMachine joiner = group.addMember();
    founder.powerOff();
    group.getLink(joiner, member).getBottleneck().setBytesPerSecond(250_000);

    member.start();

    group.assertWithin(
        10_000, () -> member.disk.getRows().contains(TestDisk.DELETE_PREFIX + "row99"));
  }

  @Test
  void joinInShortRunsEndsAlthoughTheSnapshotIsReplaced() {
    founder.writeRows("row", 60, 50_000);
    Invitation invitation = founder.createInvitation();
    group.waitUntilQuiet();
    TestMachine joiner = group.startJoin(invitation);
    group.getLink(founder, joiner).getBottleneck().setBytesPerSecond(250_000);

    for (int runIndex = 0;
        runIndex < 5 && !group.scheduler.runUntil(joiner::isWritable, 8_000);
        runIndex++) {
      joiner.powerOff();
      founder.powerOff();
      founder.start();
      founder.writeRows("run" + runIndex, 6, 50_000);
      group.waitUntilQuiet();
      joiner.start();
    }

    assertThat(joiner.isWritable()).isTrue();
  }

  @Test
  void offlineWritesOfTheFounderCrossASlowUplinkInTime() {
    List<TestMachine> devices = group.addMembers(17);
    devices.add(founder);
    founder.transport.getUplink().setBytesPerSecond(64_000);

    writeOffline(founder, 48, 2_000);

    group.assertConvergence(10_000, devices);
  }

  private void writeOffline(TestMachine author, int rowCount, int rowBytes) {
    group.network.isolateMachine(author.transport);
    group.waitUntilQuiet();
    author.writeRows("offline", rowCount, rowBytes);
    group.scheduler.advanceTime(1_000);
    group.network.healAllLinks();
  }
}
