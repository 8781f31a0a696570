package app.dunhollow.db.replication.join;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.membership.ModifiedPeer;
import app.dunhollow.db.replication.proto.JoinRequest;
import app.dunhollow.db.replication.proto.ObjectPurpose;
import app.dunhollow.db.replication.proto.ObjectRequest;
import app.dunhollow.db.replication.proto.ObjectSetId;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.transport.virtual.Bottleneck;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LocalSharingTest {
  private static final int GROUP_BYTES = 600_000;
  private static final int DELAY_MILLIS = 200;

  private final TestGroup group = new TestGroup(3, DELAY_MILLIS);
  private final List<TestMachine> joiners = new ArrayList<>();
  private Invitation invitation;
  private boolean blocksUdp;

  @BeforeEach
  void createGroup() {
    group.founder.writeRows("row", 60, GROUP_BYTES / 60);
    invitation = group.founder.createInvitation();
    group.waitUntilQuiet();
  }

  @Test
  void laterJoinersFetchTheSnapshotLocally() {
    joinDevices(4, true);

    TestMachine joiner = startJoin("school", true);

    assertJoinsWithin(2 * DELAY_MILLIS + 400, joiner);
    assertThat(countHostBytes(joiner)).isLessThan(GROUP_BYTES / 20);
  }

  @Test
  void simultaneousJoinersWaitForLocalSources() {
    joinDevices(4, true);
    List<TestMachine> later = new ArrayList<>();

    for (int index = 0; index < 22; index++) {
      later.add(startJoin("school", true));
    }

    group.assertWithin(5_000, () -> later.stream().allMatch(TestMachine::isWritable));
    assertThat(later)
        .filteredOn(joiner -> countHostBytes(joiner) > GROUP_BYTES / 2)
        .hasSizeLessThan(9);
  }

  @Test
  void isolatedJoinerIsAsFastAsTheFirst() {
    long firstMillis = timeFirstJoin();
    joinDevices(3, false);

    assertJoinsWithin(firstMillis + 50, startJoin("school", false));
  }

  @Test
  void joinerAsksItsDonorWhenTheLocalPeersAreGone() {
    long firstMillis = timeFirstJoin();
    joinDevices(3, true);
    joiners.forEach(TestMachine::powerOff);

    TestMachine joiner = startJoin("school", true);

    assertJoinsWithin(firstMillis + 2 * DELAY_MILLIS + 700, joiner);
    assertThat(countHostBytes(joiner)).isLessThan(GROUP_BYTES * 11 / 10);
  }

  @Test
  void joinerAsksItsDonorWhenTheLocalPeersStall() {
    joinDevices(4, true);
    List<TestMachine> peers = List.copyOf(joiners);

    TestMachine joiner = startJoin("school", true);
    peers.forEach(peer -> group.getLink(peer, joiner).stallAfterBytes(GROUP_BYTES / 4));

    assertJoinsWithin(4 * DELAY_MILLIS + 1_500, joiner);
    assertThat(countHostBytes(joiner)).isBetween(GROUP_BYTES / 3L, GROUP_BYTES * 19L / 20);
  }

  @Test
  void joinerLeavesLocalPeersThatAreTooSlow() {
    joinDevices(4, true);
    List<TestMachine> peers = List.copyOf(joiners);

    TestMachine joiner = startJoin("school", true);
    peers.forEach(peer -> group.getLink(peer, joiner).getBottleneck().setBytesPerSecond(20_000));

    group.assertWithin(4_000, () -> countHostBytes(joiner) > GROUP_BYTES * 2 / 3);
  }

  @Test
  void firstPeerThatIsReachedTakesOverFromTheDonor() {
    joinDevices(3, true);
    TestMachine joiner = startJoin("school", true);
    group.hosts.forEach(
        host -> group.getLink(host, joiner).getBottleneck().setBytesPerSecond(20_000));

    group.assertWithin(
        2_500, () -> group.getLink(joiners.get(2), joiner).getByteCount() > GROUP_BYTES * 3 / 4);
  }

  @Test
  void joinersShareLocallyWhereUdpToTheHostsIsBlocked() {
    blocksUdp = true;
    group.network.emulateSlowStart(14_600);
    joinDevices(4, true);

    TestMachine joiner = startJoin("school", true);

    assertJoinsWithin(4 * DELAY_MILLIS + 400, joiner);
    assertThat(countHostBytes(joiner)).isLessThan(GROUP_BYTES / 20);
  }

  @Test
  void joinerPullsEachObjectFromOneOfSeveralPeers() {
    joinDevices(6, true);
    List<TestMachine> peers = List.copyOf(joiners.subList(2, 6));
    TestMachine joiner = startJoin("school", true);
    peers.forEach(peer -> group.getLink(peer, joiner).getBottleneck().setBytesPerSecond(300_000));

    // One peer alone needs 2 s.
    assertJoinsWithin(2 * DELAY_MILLIS + 1_100, joiner);

    assertThat(peers)
        .allMatch(peer -> group.getLink(peer, joiner).getByteCount() > GROUP_BYTES / 8);
    assertThat(peers.stream().mapToLong(joiner::getReceivedBytes).sum())
        .isLessThan(GROUP_BYTES * 5L / 4);
  }

  @Test
  void donorKeepsServingTheSharedSnapshotAfterANewerOneIsBuilt() {
    joinDevices(4, true);
    long weight = group.hosts.get(0).replica.getSnapshotWeight();
    group.founder.writeRows("later", 10, GROUP_BYTES / 60);
    group.assertWithin(
        15_000,
        () -> group.hosts.stream().allMatch(host -> host.replica.getSnapshotWeight() > weight));

    TestMachine joiner = startJoin("school", true);

    assertJoinsWithin(5_000, joiner);
    assertThat(countHostBytes(joiner)).isLessThan(GROUP_BYTES / 3);
  }

  @Test
  void introductionDoesNotWaitBehindTheSnapshotOnACongestedLink() {
    Bottleneck downlink = new Bottleneck();
    downlink.setBytesPerSecond(1_000_000);
    downlink.setQueueMillis(100);
    for (int index = 0; index < 20; index++) {
      TestMachine joiner = startJoin("school", true);
      group.hosts.forEach(host -> group.getLink(host, joiner).addBottleneck(downlink));
      group.scheduler.advanceTime(20);
    }
    group.founder.powerOff();

    group.assertWithin(30_000, () -> joiners.stream().allMatch(TestMachine::isWritable));
    // With whole snapshots in the queues, the hosts send 13.5 copies.
    assertThat(joiners.stream().mapToLong(this::countHostBytes).sum())
        .isLessThan(12L * GROUP_BYTES);
  }

  @Test
  void joinersOnACongestedLinkAskNoSecondDonor() {
    List<TestMachine> crowd = startCongestedJoins();
    group.scheduler.advanceTime(3_000);
    group.assertWithin(30_000, () -> crowd.stream().allMatch(TestMachine::isWritable));

    assertThat(crowd)
        .allMatch(
            joiner ->
                group.hosts.stream().filter(host -> joiner.getReceivedBytes(host) > 5_000).count()
                    == 1);
    assertThat(crowd.stream().mapToLong(this::countHostBytes).sum())
        .isLessThan(3L * crowd.size() * GROUP_BYTES / 2);
  }

  @Test
  void joinersOnACongestedLinkLeaveADonorThatFails() {
    List<TestMachine> crowd = startCongestedJoins();
    group.scheduler.advanceTime(3_000);

    group.hosts.stream()
        .max(Comparator.comparingLong(crowd.get(0)::getReceivedBytes))
        .orElseThrow()
        .powerOff();

    group.assertWithin(30_000, () -> crowd.stream().allMatch(TestMachine::isWritable));
  }

  @Test
  void deviceBehindAnotherAddressIsNotIntroduced() {
    joinDevices(4, true);
    List<TestMachine> peers = List.copyOf(joiners);

    TestMachine joiner = startJoin("home", true);

    assertJoinsWithin(5_000, joiner);
    assertThat(peers).allMatch(peer -> group.getLink(joiner, peer).getByteCount() == 0);
  }

  @Test
  void onlyTheSnapshotIdAuthorizesRequest() {
    joinDevices(3, true);
    ByteString snapshotId = requestSnapshotId();

    assertThat(receivesObject(joiners.get(2), snapshotId)).isTrue();
    assertThat(receivesObject(joiners.get(2), ByteString.copyFrom(new byte[snapshotId.size()])))
        .isFalse();
    assertThat(receivesObject(joiners.get(2), ByteString.EMPTY)).isFalse();
    assertThat(receivesObject(joiners.get(1), snapshotId)).isFalse();
  }

  @Test
  void sharingEndsAfterOneMinute() {
    joinDevices(3, true);
    TestMachine sharing = joiners.get(2);

    group.scheduler.advanceTime(59_000);
    assertThat(joiners)
        .filteredOn(joiner -> joiner.transport.hasLocalPort())
        .containsExactly(sharing);
    group.scheduler.advanceTime(1_000);

    assertThat(sharing.transport.hasLocalPort()).isFalse();
    assertThat(receivesObject(sharing, requestSnapshotId())).isFalse();
  }

  @Test
  void closingTheGroupClosesThePort() {
    joinDevices(3, true);

    joiners.get(2).replica.close();

    assertThat(joiners.get(2).transport.hasLocalPort()).isFalse();
  }

  private ByteString requestSnapshotId() {
    Identity identity = Identity.generate(group.random);
    JoinRequest.Builder request =
        JoinRequest.newBuilder().setProof(invitation.createJoinProof(identity.getId()));
    return sendOpening(
            identity, group.hosts.get(0), SyncMessage.newBuilder().setJoinRequest(request))
        .stream()
        .filter(SyncMessage::hasJoinAccepted)
        .findFirst()
        .orElseThrow()
        .getJoinAccepted()
        .getSnapshotId();
  }

  private boolean receivesObject(TestMachine target, ByteString snapshotId) {
    ObjectRequest.Builder request =
        ObjectRequest.newBuilder()
            .setSet(ObjectSetId.newBuilder().setSnapshotId(snapshotId))
            .setPurpose(ObjectPurpose.LOG_ITEM)
            .setAdded(ByteString.copyFrom(new byte[] {1}));
    return sendOpening(
            Identity.generate(group.random),
            target,
            SyncMessage.newBuilder().setObjectRequest(request))
        .stream()
        .anyMatch(message -> !message.getObjectReply().getContent().isEmpty());
  }

  private List<SyncMessage> sendOpening(
      Identity identity, TestMachine target, SyncMessage.Builder opening) {
    ModifiedPeer peer = new ModifiedPeer(group, identity, target, opening.build());
    group.scheduler.advanceTime(10 * DELAY_MILLIS);
    return peer.receivedMessages;
  }

  /** The link needs 12 s for these joins. */
  private List<TestMachine> startCongestedJoins() {
    Bottleneck downlink = new Bottleneck();
    downlink.setBytesPerSecond(1_000_000);
    for (int index = 0; index < 20; index++) {
      TestMachine joiner = startJoin("school", false);
      group.hosts.forEach(host -> group.getLink(host, joiner).addBottleneck(downlink));
    }
    group.founder.powerOff();
    return joiners;
  }

  private long timeFirstJoin() {
    long startMillis = group.scheduler.getMonotonicMillis();
    joinDevices(1, true);
    return group.scheduler.getMonotonicMillis() - startMillis;
  }

  private void joinDevices(int count, boolean reachesPeers) {
    for (int index = 0; index < count; index++) {
      assertJoinsWithin(5_000, startJoin("school", reachesPeers));
    }
  }

  private TestMachine startJoin(String publicHost, boolean reachesPeers) {
    TestMachine joiner = group.startJoin(invitation);
    joiner.transport.setPublicHost(publicHost);
    if (blocksUdp) {
      List<TestMachine> donors = new ArrayList<>(group.hosts);
      donors.add(group.founder);
      donors.forEach(donor -> group.getLink(joiner, donor).blockDatagramsAfter(0));
    }
    joiners.forEach(peer -> group.network.setDelayMillis(peer.transport, joiner.transport, 2));
    if (!reachesPeers) {
      group.partition(joiners, List.of(joiner));
    }
    joiners.add(joiner);
    return joiner;
  }

  private void assertJoinsWithin(long timeoutMillis, TestMachine joiner) {
    group.assertWithin(timeoutMillis, joiner::isWritable);
    assertThat(joiner.disk.getRows().equals(group.founder.disk.getRows())).isTrue();
  }

  private long countHostBytes(TestMachine joiner) {
    return group.hosts.stream().mapToLong(joiner::getReceivedBytes).sum();
  }
}
