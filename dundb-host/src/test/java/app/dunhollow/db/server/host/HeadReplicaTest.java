package app.dunhollow.db.server.host;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.membership.AccountKeys;
import app.dunhollow.db.replication.membership.KeyAccess;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.proto.HeadRecord;
import app.dunhollow.db.replication.proto.LogRecord;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import app.dunhollow.db.server.host.VirtualFleet.VirtualHost;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeadReplicaTest {
  private static final ByteString HEAD_KEY = RecordType.HEAD.createKey();
  private static final long QUOTA_BYTES = 200_000;

  private final VirtualFleet fleet = new VirtualFleet(3);
  private final VirtualDevice founder =
      VirtualDevice.found(
          fleet,
          FleetCredential.create(fleet.operator, fleet.hostList, QUOTA_BYTES, fleet.random),
          "first");
  private final VirtualDevice member = founder.startJoiner().awaitWritable();

  @BeforeEach
  void waitUntilIdle() {
    fleet.scheduler.advanceTime(20_000);
  }

  @Test
  void commitsFanOutAndReconnectsLoadNoEngine() {
    double loadCount = countEngineLoads();

    founder.writeText("second");
    founder.awaitReplicated();
    fleet.waitUntil(() -> member.texts.contains("second"));
    member.stop();
    founder.writeText("third");
    fleet.scheduler.advanceTime(20_000);
    member.start();
    member.writeText("fourth");
    member.awaitReplicated();
    long exchangeNumber = member.replica.requestExchange(/* needsMajority= */ true);
    fleet.waitUntil(() -> member.replica.getStatus().isCaughtUpSince(exchangeNumber));
    fleet.awaitSettled(List.of(founder));

    assertThat(member.texts).containsExactlyInAnyOrder("first", "second", "third", "fourth");
    assertThat(founder.texts).isEqualTo(member.texts);
    assertThat(countEngineLoads()).isEqualTo(loadCount);
  }

  @Test
  void joinAndRegistrationOfAnAccountKeyLoadNoEngine() {
    founder.replica.requireFeatureLevel(AccountKeys.LEVEL);
    founder.replica.flush();
    fleet.scheduler.advanceTime(20_000);
    double loadCount = countEngineLoads();

    VirtualDevice joiner = founder.startJoiner().awaitWritable();
    MachineId accountKey = Identity.generate(fleet.random).getId();
    joiner.replica.appendControl(
        new AccountKeys(joiner.replica.getMembership(), joiner.key.getId())
            .createRegistration(
                accountKey, joiner.replica.getKeyRing().getHeadKeys(), fleet.random));
    joiner.writeText("second");
    joiner.awaitReplicated();
    fleet.awaitSettled(List.of(founder));

    assertThat(new KeyAccess(member.replica.getMembership()).getRecipients()).contains(accountKey);
    assertThat(fleet.hosts)
        .map(
            host ->
                new RecordStore(getStore(host))
                    .getMessage(HEAD_KEY, HeadRecord.parser())
                    .getNextSequence())
        .containsOnly(
            new RecordStore(getStore(fleet.hosts.get(0)))
                    .readMessages(RecordType.CONTROL, 0, Long.MAX_VALUE, LogRecord.parser())
                    .size()
                + 1L);
    assertThat(countEngineLoads()).isEqualTo(loadCount);
  }

  @Test
  void joinLoadsNoEngineAfterAnAdminHasRemovedHerFirstDevice() {
    founder.createInvitation(new InvitationOptions(Role.ADMIN, 600_000, 0, true));
    VirtualDevice successor = founder.startJoiner().awaitWritable();
    fleet.scheduler.advanceTime(20_000);
    founder.stop();
    successor.replica.removeDevice(founder.key.getId());
    fleet.scheduler.advanceTime(20_000);
    assertThat(member.replica.getMembership().isRemoved(founder.key.getId())).isTrue();
    successor.createInvitation(InvitationOptions.DEFAULT);
    fleet.scheduler.advanceTime(20_000);
    double loadCount = countEngineLoads();

    assertThat(successor.startJoiner().awaitWritable().texts).contains("first");
    assertThat(countEngineLoads()).isEqualTo(loadCount);
  }

  @Test
  void sessionContinuesInTheEngineAndBackWithoutAReconnect() {
    double reconnectCount = countReconnects();

    founder.createInvitation(InvitationOptions.DEFAULT);
    VirtualDevice joiner = founder.startJoiner().awaitWritable();
    member.writeText("second");
    fleet.scheduler.advanceTime(20_000);
    double loadCount = countEngineLoads();
    joiner.writeText("third");
    fleet.waitUntil(() -> founder.texts.size() == 3 && member.texts.size() == 3);

    assertThat(joiner.texts).isEqualTo(founder.texts);
    assertThat(countEngineLoads()).isEqualTo(loadCount);
    assertThat(countReconnects()).isEqualTo(reconnectCount);
  }

  @Test
  void joinLoadsNoEngineAndAnotherOwnerThenServesTheJoiner() {
    double loadCount = countEngineLoads();
    VirtualDevice joiner = founder.startJoiner().awaitWritable();
    joiner.writeText("second");
    joiner.awaitReplicated();
    fleet.awaitSettled(List.of(founder));
    assertThat(countEngineLoads()).isEqualTo(loadCount);

    fleet.listOwners(founder.groupId).get(0).kill();
    joiner.writeText("third");

    fleet.waitUntil(() -> member.texts.contains("third"));
  }

  @Test
  void joinWithASnapshotAndATailLoadsNoEngine() {
    founder.writeText("x".repeat(40_000));
    fleet.scheduler.advanceTime(80_000);
    member.writeText("after the snapshot");
    fleet.scheduler.advanceTime(20_000);
    double loadCount = countEngineLoads();

    VirtualDevice joiner = founder.startJoiner().awaitWritable();
    assertThat(joiner.texts).isEqualTo(founder.texts);
    joiner.writeText("first write");
    joiner.awaitReplicated();
    fleet.scheduler.advanceTime(20_000);

    assertThat(member.texts).contains("first write");
    assertThat(countEngineLoads()).isEqualTo(loadCount);
  }

  @Test
  void reconnectWithABacklogOfSeveralBatchesLoadsNoEngine() {
    member.stop();
    for (int index = 0; index < 10; index++) {
      founder.writeText(index + "x".repeat(10_000));
    }
    fleet.scheduler.advanceTime(80_000);
    double loadCount = countEngineLoads();

    member.start();
    fleet.waitUntil(() -> member.replica.getStatus().caughtUp());

    assertThat(member.texts).isEqualTo(founder.texts);
    assertThat(countEngineLoads()).isEqualTo(loadCount);
  }

  @Test
  void classroomLoadsNoEngineAndEveryMemberGetsEachFirstWrite() {
    double loadCount = countEngineLoads();
    List<VirtualDevice> joiners = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      VirtualDevice joiner = founder.startJoiner().awaitWritable();
      joiner.writeText("joiner " + index);
      joiners.add(joiner);
    }
    fleet.scheduler.advanceTime(800);

    assertThat(founder.texts).hasSize(41);
    assertThat(joiners).allMatch(joiner -> joiner.texts.equals(founder.texts));
    assertThat(countEngineLoads()).isEqualTo(loadCount);
  }

  @Test
  void expiredInvitationAdmitsNobodyByTheHeadRecord() {
    founder.createInvitation(new InvitationOptions(Role.WRITER, 30_000, 0, false));
    fleet.scheduler.advanceTime(5_000);
    founder.stop();
    member.stop();
    fleet.scheduler.advanceTime(40_000);
    ByteString digest = fleet.hosts.get(0).storage.findDigest(founder.groupId);

    VirtualDevice joiner = founder.startJoiner();
    fleet.scheduler.advanceTime(10_000);

    assertThat(joiner.replica.getStatus().lastError().code()).isEqualTo("INVITATION_EXPIRED");
    assertThat(fleet.hosts)
        .allMatch(host -> digest.equals(host.storage.findDigest(founder.groupId)));
  }

  @Test
  void readerThatJoinedByTheHeadRecordIsListedAsAReaderOnEveryOwner() {
    founder.createInvitation(new InvitationOptions(Role.READER, 600_000, 0, false));
    fleet.scheduler.advanceTime(20_000);
    double loadCount = countEngineLoads();

    VirtualDevice reader = founder.startJoiner();
    fleet.scheduler.advanceTime(20_000);

    assertThat(reader.texts).containsExactly("first");
    assertThat(countEngineLoads()).isEqualTo(loadCount);
    for (VirtualHost host : fleet.hosts) {
      assertThat(
              new RecordStore(getStore(host))
                  .getMessage(HEAD_KEY, HeadRecord.parser())
                  .getReadersList())
          .containsExactly(reader.key.getId().bytes());
    }
  }

  @Test
  void commitNeedsNoEngineWhileAnOwnerIsDownAndThatOwnerCatchesUpAfterward() {
    List<VirtualHost> owners = fleet.listOwners(founder.groupId);
    owners.get(2).kill();
    fleet.scheduler.advanceTime(20_000);
    double loadCount = countEngineLoads();

    founder.writeText("second");
    founder.awaitReplicated();
    fleet.waitUntil(() -> member.texts.contains("second"));

    assertThat(founder.replica.getStatus().connectedPeerCount()).isOne();
    assertThat(countEngineLoads()).isEqualTo(loadCount);
    owners.get(2).start();
    fleet.awaitSettled(List.of(founder));
    fleet.waitUntil(() -> founder.replica.getStatus().connectedPeerCount() == 1);
  }

  @Test
  void idlePassiveSessionTakesOverWhenTheUpstreamFails() {
    List<VirtualHost> owners = fleet.listOwners(founder.groupId);
    owners
        .subList(0, 2)
        .forEach(owner -> fleet.network.cutLinks(owner.transport, owners.get(2).transport));
    fleet.scheduler.advanceTime(20_000);
    // The devices keep passive sessions with a host that they have bridged until they have settled.
    fleet.network.healAllLinks();
    fleet.scheduler.advanceTime(5_000);
    assertThat(List.of(founder, member))
        .allMatch(device -> device.replica.getStatus().connectedPeerCount() == 2);
    double loadCount = countEngineLoads();
    double reconnectCount = countReconnects();

    owners.subList(0, 2).forEach(VirtualHost::kill);
    member.writeText("third");
    fleet.waitUntil(() -> founder.texts.contains("third"));
    fleet.scheduler.advanceTime(10_000);
    assertThat(countEngineLoads()).isGreaterThan(loadCount);
    assertThat(countReconnects()).isEqualTo(reconnectCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void lossOfAnOwnerLoadsNoEngine(int rank) {
    // The first group predates the hosts' first comparison, so its next use needs a sync.
    VirtualDevice first = VirtualDevice.found(fleet, fleet.credential, "first");
    VirtualDevice second = first.startJoiner().awaitWritable();
    founder.stop();
    member.stop();
    fleet.scheduler.advanceTime(20_000);
    double loadCount = countEngineLoads();

    fleet.listOwners(first.groupId).get(rank).kill();
    fleet.scheduler.advanceTime(20_000);
    second.writeText("second");
    second.awaitReplicated();
    fleet.waitUntil(() -> first.texts.contains("second"));

    assertThat(countEngineLoads()).isEqualTo(loadCount);
  }

  @Test
  void removalEndsTheSessionOfAnIdleDevice() {
    founder.removeDevice(member);
    founder.awaitReplicated();
    fleet.scheduler.advanceTime(20_000);
    founder.writeText("second");
    founder.awaitReplicated();

    assertThat(member.replica.getStatus().state()).isEqualTo(JoinState.REMOVED);
    assertThat(member.texts).doesNotContain("second");
  }

  /** Commit 42a1f311 appends a removal, and leaves the head record as it was. */
  @Test
  void headRecordFromBeforeARemovalAdmitsNoCommitOfTheRemovedDevice() {
    Map<VirtualHost, ByteString> heads = new HashMap<>();
    fleet.hosts.forEach(host -> heads.put(host, getStore(host).get(HEAD_KEY)));
    member.stop();
    founder.removeDevice(member);
    fleet.scheduler.advanceTime(20_000);
    founder.stop();
    fleet.scheduler.advanceTime(20_000);
    heads.forEach(this::putHead);
    ByteString digest = fleet.hosts.get(0).storage.findDigest(founder.groupId);

    member.start();
    member.writeText("after the removal");
    fleet.waitUntil(() -> member.replica.getStatus().state() == JoinState.REMOVED);
    fleet.scheduler.advanceTime(20_000);

    assertThat(fleet.hosts.get(0).storage.findDigest(founder.groupId)).isEqualTo(digest);
  }

  @Test
  void corruptHeadRecordIsReplaced() {
    fleet.hosts.forEach(host -> putHead(host, ByteString.copyFromUtf8("corrupt")));

    founder.writeText("second");
    fleet.waitUntil(() -> member.texts.contains("second"));
    fleet.scheduler.advanceTime(20_000);

    assertThat(fleet.hosts)
        .allMatch(host -> RecordStore.hasValidChecksum(HEAD_KEY, getStore(host).get(HEAD_KEY)));
  }

  @Test
  void commitsAfterTheHeadRecordCauseASnapshot() {
    ByteString digest = fleet.hosts.get(0).storage.findDigest(founder.groupId);

    founder.writeText("x".repeat(20_000));
    fleet.scheduler.advanceTime(5_000);
    fleet.awaitSettled(List.of(founder));

    // Only a snapshot adds its weight to the digest.
    assertThat(fleet.hosts.get(0).storage.findDigest(founder.groupId).size())
        .isGreaterThan(digest.size());
  }

  @Test
  void commitsAfterTheHeadRecordEndAtTheQuota() {
    for (int index = 0; index < 12; index++) {
      founder.writeText(index + "x".repeat(20_000));
      fleet.scheduler.advanceTime(80_000);
    }

    assertThat(founder.replica.getStatus().lastError().code()).isEqualTo("QUOTA_EXCEEDED");
    assertThat(new EntryLog(new RecordStore(getStore(fleet.hosts.get(0)))).getCommitBytes())
        .isBetween(QUOTA_BYTES - 25_000, QUOTA_BYTES);
  }

  private GroupStore getStore(VirtualHost host) {
    return host.storage.getStore(founder.groupId);
  }

  private void putHead(VirtualHost host, ByteString stored) {
    SortedMap<ByteString, ByteString> changes = new TreeMap<>(Bytes.ORDER);
    changes.put(HEAD_KEY, requireNonNull(stored));
    getStore(host).commit(changes);
  }

  private double countEngineLoads() {
    return fleet.hosts.stream()
        .mapToDouble(host -> host.meters.get("dundb.engine.loads").functionCounter().count())
        .sum();
  }

  private double countReconnects() {
    return fleet.hosts.stream()
        .mapToDouble(host -> host.meters.get("dundb.reconnect.latency").timer().count())
        .sum();
  }
}
