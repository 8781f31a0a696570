package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.log.AppendResult;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.OrdinaryAdmissions;
import app.dunhollow.db.replication.membership.wire.AdmissionRecord;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.server.host.VirtualFleet.VirtualHost;
import app.dunhollow.db.server.proto.Append;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicationStreamTest {
  private final VirtualFleet fleet = new VirtualFleet(4);
  private final VirtualDevice founder = VirtualDevice.found(fleet, fleet.credential, "first");
  private final List<VirtualHost> owners = fleet.listOwners(founder.groupId);

  @BeforeEach
  void waitUntilIdle() {
    fleet.scheduler.advanceTime(20_000);
  }

  @Test
  void commitAndAdmissionReachEveryOwnerWithoutASession() {
    double storedCount = countAppends("stored");
    double failedCount = countAppends("session");

    founder.writeText("second");
    founder.awaitReplicated();
    founder.startJoiner().awaitWritable();
    fleet.awaitSettled(List.of(founder));
    fleet.scheduler.advanceTime(5_000);

    assertThat(countAppends("stored")).isEqualTo(storedCount + 4);
    assertThat(countAppends("session")).isEqualTo(failedCount);
  }

  @Test
  void admissionSharesTheAppendOfAPromptFirstWrite() {
    founder.writeText("ends the sync that the founding has left open");
    fleet.scheduler.advanceTime(20_000);
    double storedCount = countAppends("stored");

    founder.startJoiner().awaitWritable().writeText("first write");
    fleet.awaitSettled(List.of(founder));
    fleet.scheduler.advanceTime(5_000);

    assertThat(countAppends("stored")).isEqualTo(storedCount + 2);
  }

  @Test
  void delayedAdmissionIsForwardedWhenTheEngineTakesOver() {
    VirtualDevice joiner = founder.startJoiner().awaitWritable();
    joiner.stop();
    double failedCount = countAppends("session");

    founder.createInvitation(InvitationOptions.DEFAULT);
    fleet.awaitSettled(List.of(founder));

    assertThat(countAppends("session")).isEqualTo(failedCount);
  }

  @Test
  void thirdCopyWaitsForABatchUnlessItsOwnerIsTheFasterOne() {
    founder.writeText("opens the streams");
    fleet.scheduler.advanceTime(5_000);
    long ordinaryMillis = timeReplication();
    assertThat(owners.get(2).storage.findDigest(founder.groupId))
        .isNotEqualTo(owners.get(0).storage.findDigest(founder.groupId));
    fleet.scheduler.advanceTime(5_000);

    owners.get(1).setTaskDelayMillis(200);

    assertThat(timeReplication()).isEqualTo(ordinaryMillis + ReplicationSender.SPARE_DELAY_MILLIS);
    fleet.scheduler.advanceTime(5_000);
    assertThat(timeReplication()).isEqualTo(ordinaryMillis);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thirdCopyOutlivesItsSender(boolean restarts) {
    founder.writeText("opens the streams");
    fleet.scheduler.advanceTime(5_000);
    founder.writeText("second");
    fleet.waitUntil(() -> !Objects.equals(findDigest(1), findDigest(2)));

    founder.stop();
    if (restarts) {
      owners.get(0).restartEmpty();
    } else {
      owners.get(0).kill();
    }
    fleet.scheduler.advanceTime(10_000);

    assertThat(findDigest(2)).isEqualTo(findDigest(1));
  }

  @Test
  void thirdCopyLeavesAtOnceWhileDevicesWriteToTwoOwners() {
    VirtualDevice member = founder.startJoiner().awaitWritable();
    fleet.network.cutLinks(member.transport, owners.get(0).transport);
    fleet.scheduler.advanceTime(20_000);
    member.writeText("goes to the second owner");
    fleet.scheduler.advanceTime(20_000);

    timeReplication();

    assertThat(owners.get(2).storage.findDigest(founder.groupId))
        .isEqualTo(owners.get(0).storage.findDigest(founder.groupId));
  }

  @Test
  void appendsThatCrossNeedNoSession() {
    VirtualDevice member = founder.startJoiner().awaitWritable();
    fleet.network.cutLinks(member.transport, owners.get(0).transport);
    fleet.scheduler.advanceTime(30_000);
    double loadCount = countEngineLoads();

    for (int count = 0; count < 20; count++) {
      founder.writeText("founder " + count);
      member.writeText("member " + count);
      fleet.scheduler.advanceTime(3L * count);
    }
    founder.awaitReplicated();
    member.awaitReplicated();
    fleet.scheduler.advanceTime(500);

    assertThat(member.texts).hasSize(41).isEqualTo(founder.texts);
    assertThat(owners.stream().map(host -> host.storage.findDigest(founder.groupId)).distinct())
        .hasSize(1);
    assertThat(countAppends("retried")).isPositive();
    assertThat(countEngineLoads()).isEqualTo(loadCount);
  }

  @Test
  void tipsProveAnAppendOnlyIfTheOwnerHasAllOfThemAndNoFurtherRecordOfADevice() {
    List<EntryId> earlierTips = readLog().getAncestry().getTipsAfter(0);
    founder.writeText("a further commit");
    fleet.scheduler.advanceTime(5_000);
    assertThat(sendTips(earlierTips)).isTrue();

    List<EntryId> unknownTips = new ArrayList<>(earlierTips);
    unknownTips.add(signCommit(founder.key).getId());
    assertThat(sendTips(unknownTips)).isFalse();

    founder.createInvitation(InvitationOptions.DEFAULT);
    fleet.scheduler.advanceTime(20_000);
    assertThat(sendTips(earlierTips)).isFalse();
  }

  @Test
  void copyCountsOnlyAfterItsFsync() {
    owners.subList(1, 3).forEach(host -> host.setWriterPaused(true));
    founder.writeText("second");
    fleet.scheduler.advanceTime(3 * ReplicationSender.REPORT_TIMEOUT_MILLIS);
    assertThat(founder.replica.getStatus().replicated()).isFalse();

    owners.get(2).setWriterPaused(false);

    founder.awaitReplicated();
  }

  @Test
  void ownerThatMissedACommitGetsItInASessionAndThenUsesTheStreamAgain() {
    owners.get(2).storage.full = true;
    founder.writeText("second");
    founder.awaitReplicated();
    fleet.scheduler.advanceTime(500);
    owners.get(2).storage.full = false;
    founder.writeText("third");
    fleet.awaitSettled(List.of(founder));
    assertThat(countAppends("session")).isPositive();
    fleet.scheduler.advanceTime(20_000);
    double storedCount = countAppends("stored");

    founder.writeText("fourth");
    fleet.scheduler.advanceTime(1_000);

    assertThat(countAppends("stored")).isEqualTo(storedCount + 2);
  }

  @Test
  void confirmationsThatEndTheSessionsStillCount() {
    List<VirtualHost> others = owners.subList(1, 3);
    others.forEach(host -> host.setWriterPaused(true));
    founder.writeText("times out, and so starts the sessions");
    fleet.scheduler.advanceTime(ReplicationSender.REPORT_TIMEOUT_MILLIS + 300);
    others.forEach(host -> host.setWriterPaused(false));
    founder.awaitReplicated();

    // Both confirmations then arrive in one pass, after the sessions' minimum time.
    fleet.scheduler.advanceTime(400);
    founder.writeText("second");
    fleet.scheduler.advanceTime(30);
    owners.get(0).setWorkersPaused(true);
    fleet.scheduler.advanceTime(700);
    owners.get(0).setWorkersPaused(false);
    fleet.scheduler.advanceTime(30);

    assertThat(founder.replica.getStatus().replicated()).isTrue();
  }

  @Test
  void slowOwnerGetsASplitCommitAfterItsAuthorHasLeft() {
    owners.get(2).setTaskDelayMillis(6_000);
    founder.writeText("x".repeat(100_000));
    founder.awaitReplicated();
    founder.replica.close();
    fleet.scheduler.advanceTime(1_000);
    owners.get(2).setTaskDelayMillis(0);

    fleet.awaitSettled(List.of(founder));
  }

  @Test
  void ownerThatOutlastsTheSyncFetchesTheCommitBeforeThePeriodicComparison() {
    owners.get(2).setWriterPaused(true);
    founder.writeText("blocks the group on the slow owner");
    founder.awaitReplicated();
    founder.writeText("x".repeat(2_000_000));
    founder.awaitReplicated();
    founder.stop();
    fleet.scheduler.advanceTime(40_000);

    owners.get(2).setWriterPaused(false);

    fleet.awaitSettled(List.of(founder));
  }

  @Test
  void reportOfAnEarlierAppendDoesNotLowerTheStoredPosition() {
    List<Runnable> reports = new ArrayList<>();
    FleetPolicy policy = new FleetPolicy(fleet.hostList, fleet.environment, FeatureSet.ALL);
    GroupForwarder forwarder =
        new GroupForwarder(
            founder.groupId,
            new ReplicationSender(owners.get(0).machine, policy),
            reports::add,
            () -> {},
            () -> new HostedGroups.Listener() {});
    Endpoint target = owners.get(1).entry.endpoint();
    EntryLog log = readLog();
    forwarder.tryForward(log, log.getEnd(), List.of(target));
    fleet.waitUntil(() -> reports.size() == 1);
    log.appendEntry(signCommit(founder.key), /* staged= */ false);
    forwarder.tryForward(log, log.getEnd() - 1, List.of(target));
    fleet.waitUntil(() -> reports.size() == 2);

    reports.get(1).run();
    reports.get(0).run();

    assertThat(forwarder.getStoredPosition(target.id(), log)).isEqualTo(log.getEnd());
  }

  @Test
  void ownerOfThePreviousReleaseIsSentNoAppend() {
    owners.get(1).kill();
    owners.get(1).features = FeatureSet.NONE;
    owners.get(1).start();
    fleet.scheduler.advanceTime(20_000);
    double appendCount = countAppends("stored") + countAppends("session");

    founder.writeText("second");
    founder.awaitReplicated();
    fleet.awaitSettled(List.of(founder));

    assertThat(countAppends("stored") + countAppends("session")).isEqualTo(appendCount);
  }

  @Test
  void appendIsStoredOnlyFromAnOwnerWithAValidSignatureAndFrontier() {
    VirtualHost stranger =
        fleet.hosts.stream().filter(host -> !owners.contains(host)).findAny().orElseThrow();
    Entry commit = signCommit(founder.key);
    ByteString forged =
        commit
            .toByteString()
            .substring(0, commit.toByteString().size() - 1)
            .concat(ByteString.copyFrom(new byte[] {(byte) 0xFF}));
    Entry byStranger = signCommit(stranger.key);

    assertThat(sendAppend(stranger, commit, List.of(commit))).isFalse();
    assertThat(sendAppend(owners.get(0), commit, List.of(commit, byStranger))).isFalse();
    assertThat(sendAppend(owners.get(0), byStranger, List.of(byStranger))).isFalse();
    Entry forgedEntry = Entry.parse(founder.groupId, forged);
    assertThat(sendAppend(owners.get(0), forgedEntry, List.of(forgedEntry))).isFalse();
    assertThat(readLog().getAncestry().containsEntry(commit.getId())).isFalse();

    assertThat(sendAppend(owners.get(0), commit, List.of(commit))).isTrue();
    assertThat(readLog().getAncestry().containsEntry(commit.getId())).isTrue();
  }

  @Test
  void admissionWithAWrongProofIsRefused() {
    VirtualHost source = owners.get(0);
    Membership membership = founder.replica.getMembership();
    MachineId joiner = Identity.generate(fleet.random).getId();
    AdmissionRecord.Builder admission =
        AdmissionRecord.newBuilder()
            .setInvitationRecord(
                OrdinaryAdmissions.listInvitations(membership).get(0).getRecordId())
            .setDevice(joiner.bytes())
            .setProof(source.key.signHash(joiner.bytes()));
    ByteString payload =
        ControlRecord.newBuilder().setSequence(9).setAdmission(admission).build().toByteString();
    Entry entry =
        Entry.sign(
            founder.groupId, source.key, Entry.KIND_CONTROL, List.of(), ByteString.EMPTY, payload);

    assertThat(sendAppend(source, entry, List.of(entry))).isFalse();
  }

  private ByteString findDigest(int rank) {
    return owners.get(rank).storage.findDigest(founder.groupId);
  }

  private long timeReplication() {
    long startMillis = fleet.scheduler.getMonotonicMillis();
    founder.writeText("write " + founder.texts.size());
    founder.awaitReplicated();
    return fleet.scheduler.getMonotonicMillis() - startMillis;
  }

  private Entry signCommit(Identity author) {
    List<EntryId> tips = readLog().getAncestry().getTips(new ChainId(author.getId(), false));
    ByteString payload = ByteString.copyFromUtf8("payload");
    return Entry.sign(founder.groupId, author, Entry.KIND_COMMIT, tips, payload, payload);
  }

  /** Sends {@code entry} to the second owner, with the frontier that {@code additions} give. */
  private boolean sendAppend(VirtualHost source, Entry entry, List<Entry> additions) {
    // Each append first meets the head record, not an engine that the previous one has loaded.
    fleet.scheduler.advanceTime(5_000);
    Append append =
        Append.newBuilder()
            .setGroupId(founder.groupId.bytes())
            .addEntries(entry.toByteString())
            .setFrontierHash(readLog().getAncestry().computeFrontierHash(additions))
            .setPosition(1)
            .build();
    return sendAppend(source, append);
  }

  private boolean sendTips(List<EntryId> tips) {
    Append.Builder append = Append.newBuilder().setGroupId(founder.groupId.bytes()).setPosition(1);
    return sendAppend(owners.get(0), append.addAllTips(LogTails.encodeTips(tips)).build());
  }

  private double countEngineLoads() {
    return owners.stream()
        .mapToDouble(host -> host.meters.get("dundb.engine.loads").functionCounter().count())
        .sum();
  }

  private boolean sendAppend(VirtualHost source, Append append) {
    CompletableFuture<AppendResult> stored = new CompletableFuture<>();
    new ReplicationSender(
            source.machine, new FleetPolicy(fleet.hostList, fleet.environment, FeatureSet.ALL))
        .sendAppend(owners.get(1).entry.endpoint(), append, /* spare= */ false, stored::complete);
    fleet.waitUntil(stored::isDone);
    return stored.join().stored();
  }

  private EntryLog readLog() {
    return new EntryLog(new RecordStore(owners.get(1).storage.getStore(founder.groupId)));
  }

  private double countAppends(String result) {
    return owners
        .get(0)
        .meters
        .get("dundb.replication.appends")
        .tag("result", result)
        .functionCounter()
        .count();
  }
}
