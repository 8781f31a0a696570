package app.dunhollow.db.replication.departure;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.membership.KeyAccess;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.replication.membership.MissingShares;
import app.dunhollow.db.replication.membership.ModifiedPeer;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.membership.wire.KeyShares;
import app.dunhollow.db.replication.membership.wire.SealedKey;
import app.dunhollow.db.replication.membership.wire.ShareId;
import app.dunhollow.db.replication.proto.EntryReference;
import app.dunhollow.db.replication.proto.KeyGrantRequest;
import app.dunhollow.db.replication.proto.SyncMessage;
import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A device that has left grants its keys to the members that lack them, and to nobody else. */
class KeyHandoverTest {
  private static final InvitationOptions ADMIN_INVITATION =
      new InvitationOptions(Role.ADMIN, 600_000, 0, false);
  private static final SyncMessage KEY_OFFER =
      SyncMessage.newBuilder()
          .setReinstatement(EntryReference.getDefaultInstance())
          .setOffersKeys(true)
          .build();

  @ParameterizedTest
  @CsvSource({"1, 0, 1, 1000", "3, 0, 1, 1000", "3, 1, 1, 1000", "3, 0, 900, 6000"})
  void deviceMayForgetDirectlyAfterItsDeparture(
      int hostCount, int stoppedCount, long delayMillis, long timeoutMillis) {
    TestGroup group = new TestGroup(hostCount, delayMillis);
    TestMachine member = group.addMember();
    group.hosts.subList(0, stoppedCount).forEach(TestMachine::powerOff);
    group.founder.powerOff();
    group.waitUntilQuiet();

    member.applyEdit(MembershipEditor::createLeave);
    group.assertWithin(10_000, member.replica.whenRevocationsSent()::isDone);
    group.assertWithin(timeoutMillis, member.replica.prepareForget()::isDone);

    assertThat(member.replica.findForgetRefusal()).isNull();
  }

  @Test
  void joinerThatTheHostsAttestLaterReadsAReplicatedWrite() {
    assertAttestedJoinerReadsWrite(500, FeatureSet.NONE);
  }

  @Test
  void joinerThatAHostAttestsAfterALongOutageReadsAReplicatedWrite() {
    assertAttestedJoinerReadsWrite(20_000, FeatureSet.ALL);
  }

  @Test
  @ExpectedToFail("Such a host writes no empty attestation, so the writer waits only 3 s")
  void joinerThatAHostOfThePreviousReleaseAttestsLateReadsAReplicatedWrite() {
    assertAttestedJoinerReadsWrite(20_000, FeatureSet.NONE);
  }

  @Test
  void writeIsReplicatedAtOnceIfTheHostsStoredTheDepartureBeforeTheJoiner() {
    TestGroup group = new TestGroup(3, 50);
    TestMachine inviter = group.addMember(group.founder, Role.ADMIN);
    Invitation invitation = inviter.createInvitation();
    group.waitUntilQuiet();
    TestMachine joiner = group.startJoin(invitation);
    group.partition(
        List.of(joiner, group.hosts.get(0)),
        List.of(group.founder, inviter, group.hosts.get(1), group.hosts.get(2)));
    group.waitUntilQuiet();
    inviter.applyEdit(MembershipEditor::createLeave);
    group.waitUntilQuiet();
    group.network.healAllLinks();
    group.assertWithin(
        60_000, () -> group.founder.replica.getMembership().isUnconfirmed(joiner.identity.getId()));

    group.founder.writeRow("row");

    group.assertWithin(1_000, () -> group.founder.getStatus().replicated());
  }

  /** The second attestation can arrive {@code outageMillis} after the writer has the admission. */
  private static void assertAttestedJoinerReadsWrite(int outageMillis, FeatureSet features) {
    TestGroup group = new TestGroup(3, 50, features);
    TestMachine writer = group.addMember(group.founder, Role.ADMIN);
    TestMachine inviter = group.addMember(group.founder, Role.ADMIN);
    Invitation invitation = inviter.createInvitation();
    group.waitUntilQuiet();
    group.separateFromFounderAndHosts(List.of(writer, inviter));
    group.founder.powerOff();
    TestMachine firstWitness = group.hosts.get(0);
    TestMachine lateWitness = group.hosts.get(1);
    TestMachine otherHost = group.hosts.get(2);
    TestMachine joiner = group.startJoin(invitation);
    group.partition(
        List.of(joiner, firstWitness, lateWitness), List.of(writer, inviter, otherHost));
    group.waitUntilQuiet();
    inviter.applyEdit(MembershipEditor::createLeave);
    group.waitUntilQuiet();
    inviter.powerOff();
    writer.writeRow("row");
    // This host stores the departure before the admission, and so does not attest the joiner.
    group.network.healLinks(writer.transport, otherHost.transport);
    group.waitUntilQuiet();
    group.partition(List.of(lateWitness), List.of(firstWitness, joiner));

    group.network.healLinks(firstWitness.transport, otherHost.transport);
    group.network.healLinks(firstWitness.transport, writer.transport);
    group.assertWithin(
        60_000, () -> writer.replica.getMembership().getDevice(joiner.identity.getId()) != null);
    for (int millis = 0; !writer.getStatus().replicated(); millis++) {
      assertThat(millis).as("milliseconds until the write is replicated").isLessThan(30_000);
      if (millis == outageMillis) {
        group.network.healAllLinks();
      }
      group.scheduler.advanceTime(1);
    }
    writer.powerOff();
    group.healAfterQuietPeriod();

    assertThat(joiner.disk.getRows()).contains("row");
  }

  @Test
  void releaseSurvivesARestartButNoRejoin() {
    TestGroup group = new TestGroup(3, 50);
    TestMachine member = group.addMember();
    leaveGroup(group, member);
    group.network.isolateMachine(member.transport);
    member.restartWith(member.disk.copy());

    assertThat(member.requestForgetRefusal()).isNull();

    group.healAfterQuietPeriod();
    member.replica.join(group.founder.createInvitation());
    group.waitUntilQuiet();
    group.hosts.subList(1, 3).forEach(TestMachine::powerOff);
    leaveGroup(group, member);

    assertThat(member.requestForgetRefusal()).contains("majority of the hosts");

    group.founder.powerOff();
    group.hosts.get(0).restartWith(group.hosts.get(0).disk.copy());
    group.hosts.get(1).start();

    assertThat(member.requestForgetRefusal()).isNull();
  }

  @Test
  void holderThatLeftThroughAPartitionedHostGrantsItsKeyBeforeItMayForget() {
    TestGroup group = new TestGroup(3, 50);
    TestMachine admin = addAdminWithoutKey(group);
    leaveGroup(group, group.founder);

    assertThat(group.founder.requestForgetRefusal()).contains("majority of the hosts");

    group.founder.powerOff();
    admin.powerOff();
    group.healAfterQuietPeriod();
    group.founder.start();

    assertThat(group.founder.requestForgetRefusal()).isNull();

    group.founder.powerOff();
    group.hosts.get(0).powerOff();
    admin.start();
    group.waitUntilQuiet();

    assertThat(admin.disk.getRows()).contains("row");
  }

  @Test
  void deviceThatLeftBeforeItsLostFleetWasReplacedMayForget() {
    TestGroup group = new TestGroup(1, 50);
    TestMachine member = group.addMember();
    group.hosts.get(0).powerOff();
    leaveGroup(group, member);
    FleetCredential fleet = group.startSecondFleet();
    group.founder.applyEdit(editor -> editor.createFleetChange(fleet));
    group.waitUntilQuiet();

    assertThat(member.requestForgetRefusal()).isNull();
  }

  @Test
  void restoredHolderKeepsItsKeyAfterARejectedRejoin() {
    TestGroup group = new TestGroup(3, 50);
    TestMachine admin = addAdminWithoutKey(group);
    Invitation expired =
        admin.createInvitation(new InvitationOptions(Role.WRITER, 1_000, 0, false));
    leaveGroup(group, group.founder);
    group.founder.powerOff();
    group.healAfterQuietPeriod();
    TestMachine restored = group.startRestored(group.founder, group.founder.disk);

    restored.replica.join(expired);
    group.assertWithin(60_000, () -> restored.getStatus().state() == JoinState.REJECTED);

    assertThat(restored.requestForgetRefusal()).contains("only this device can grant");

    restored.replica.join(admin.createInvitation());
    group.assertWithin(60_000, () -> admin.disk.getRows().contains("row"));
  }

  @Test
  void holderJoinsAgainAfterItsGrant() {
    TestGroup group = new TestGroup(3, 50);
    TestMachine admin = addAdminWithoutKey(group);
    leaveGroup(group, group.founder);
    group.healAfterQuietPeriod();
    assertThat(group.founder.requestForgetRefusal()).isNull();

    group.founder.replica.join(admin.createInvitation());
    group.waitUntilQuiet();
    group.founder.writeRow("later");
    group.waitUntilQuiet();

    assertThat(admin.disk.getRows())
        .contains("row", "later")
        .isEqualTo(group.founder.disk.getRows());
    assertThat(group.founder.getStatus().replicated()).isTrue();
  }

  @Test
  void secondDeviceWaitsForAHostThatMayHaveAdmittedAMemberBeforeAClosure() {
    TestGroup group = new TestGroup(3, 50);
    TestMachine holder = group.addMember();
    Invitation invitation =
        group.founder.createInvitation(new InvitationOptions(Role.WRITER, 100_000, 0, false));
    group.waitUntilQuiet();
    TestMachine joiner = group.startJoin(invitation);
    group.partition(
        List.of(group.founder, holder, group.hosts.get(1), group.hosts.get(2)),
        List.of(joiner, group.hosts.get(0)));
    group.assertWithin(60_000, joiner::isWritable);
    group.scheduler.advanceTime(120_000);
    group.founder.writeRow("row");
    group.assertWithin(60_000, () -> group.founder.getStatus().replicated());
    group.founder.powerOff();
    leaveGroup(group, holder);

    assertThat(holder.requestForgetRefusal()).contains("only this device can grant");

    group.healAfterQuietPeriod();

    assertThat(holder.requestForgetRefusal()).isNull();
    holder.powerOff();
    group.waitUntilQuiet();
    assertThat(joiner.disk.getRows()).contains("row");
  }

  @Test
  void holderThatLeavesWithoutHostsGrantsTheKeyToANewMember() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine author = group.addMember();
    TestMachine holder = group.addMember();
    leaveGroup(group, group.addMember());
    group.separateFromFounderAndHosts(List.of(author, holder));
    author.writeRow("row");
    group.assertWithin(60_000, () -> author.getStatus().replicated());
    author.powerOff();
    holder.powerOff();
    TestMachine admin = group.addMember(group.founder, Role.ADMIN);
    holder.start();
    holder.applyEdit(MembershipEditor::createLeave);
    group.founder.powerOff();
    group.healAfterQuietPeriod();

    assertThat(admin.disk.getRows()).contains("row");
    assertThat(holder.requestForgetRefusal()).isNull();
  }

  @Test
  void deviceThatLeavesDeliversItsWritesToAMemberThatNeverKnewIt() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine admin = group.addMember(group.founder, Role.ADMIN);
    group.founder.powerOff();
    TestMachine first = group.addMember(admin, Role.WRITER);
    TestMachine second = group.addMember(admin, Role.WRITER);
    admin.powerOff();
    group.waitUntilQuiet();
    second.writeRow("row");
    first.applyEdit(MembershipEditor::createLeave);
    second.applyEdit(MembershipEditor::createLeave);
    group.scheduler.advanceTime(1_000);
    first.powerOff();

    group.founder.start();
    group.scheduler.advanceTime(120_000);

    assertThat(group.founder.disk.getRows()).contains("row");
    assertThat(group.founder.replica.getMembership().getRole(second.identity.getId())).isNull();
    assertThat(second.requestForgetRefusal()).isNull();
  }

  @Test
  void removedAuthorAndRemovedHolderCannotBothForgetAHostedGroup() {
    TestGroup group = new TestGroup(3, 50);
    TestMachine holder = group.addMember(group.founder, Role.ADMIN);
    TestMachine author = group.addMember();
    group.separateFromFounderAndHosts(List.of(author, holder));
    author.writeRow("row");
    group.assertWithin(60_000, () -> holder.disk.getRows().contains("row"));
    holder.removeDevice(author);
    group.scheduler.advanceTime(30_000);
    String authorRefusal = author.requestForgetRefusal();
    author.powerOff();
    group.founder.removeDevice(holder);
    group.healAfterQuietPeriod();

    assertThat(
            group.founder.disk.getRows().contains("row")
                || authorRefusal != null
                || holder.requestForgetRefusal() != null)
        .as("a copy of the row remains")
        .isTrue();
  }

  @Test
  void removedHolderMayForgetOnceTheAuthorHasReachedTheHosts() {
    TestGroup group = new TestGroup(3, 50);
    TestMachine holder = group.addMember();
    TestMachine author = group.addMember();
    group.separateFromFounderAndHosts(List.of(author, holder));
    author.writeRow("row");
    group.assertWithin(60_000, () -> holder.disk.getRows().contains("row"));
    author.powerOff();
    group.founder.removeDevice(holder);
    group.healAfterQuietPeriod();
    assertThat(holder.requestForgetRefusal()).contains("last copy");

    author.start();
    group.waitUntilQuiet();

    assertThat(holder.requestForgetRefusal()).isNull();
  }

  @Test
  void removedHolderReceivesNoRecordOfTheKey() {
    TestGroup group = new TestGroup(3, 50);
    TestMachine holder = group.addMember();
    holder.powerOff();
    TestMachine admin = addAdminWithoutKey(group);
    group.founder.powerOff();
    admin.removeDevice(holder);
    group.healAfterQuietPeriod();
    assertThat(admin.getStatus().lastError()).isEqualTo(ReplicaError.AWAITING_KEY);

    ModifiedPeer peer = new ModifiedPeer(group, holder.identity, group.hosts.get(0), KEY_OFFER);
    group.waitUntilQuiet();

    assertThat(peer.receivedMessages)
        .isNotEmpty()
        .allMatch(reply -> reply.getKeyGrantRequest().equals(KeyGrantRequest.getDefaultInstance()));
  }

  @Test
  void hostStoresOnlyTheSharesThatMembersLack() {
    TestGroup group = new TestGroup(3, 50);
    TestMachine admin = addAdminWithoutKey(group);
    leaveGroup(group, group.founder);
    KeyAccess founderAccess = new KeyAccess(group.founder.replica.getMembership());
    group.founder.powerOff();
    group.healAfterQuietPeriod();
    admin.powerOff();
    TestMachine host = group.hosts.get(0);
    ModifiedPeer peer = new ModifiedPeer(group, group.founder.identity, host, KEY_OFFER);
    group.waitUntilQuiet();
    KeyGrantRequest request = peer.receivedMessages.get(0).getKeyGrantRequest();
    int distributionCount = countDistributions(host);

    for (TestMachine recipient : List.of(host, admin, admin)) {
      KeyShares shares =
          KeyShares.newBuilder()
              .setKeyId(request.getShares(0).getKeyId())
              .addShares(SealedKey.newBuilder().setRecipient(recipient.identity.getId().bytes()))
              .build();
      Entry grant =
          Entry.sign(
              group.groupId,
              group.founder.identity,
              Entry.KIND_CONTROL,
              EntryId.fromMessages(request.getTipsList()),
              ByteString.EMPTY,
              founderAccess.createGrantRecord(group.founder.identity.getId(), List.of(shares)));
      peer.sendMessage(
          SyncMessage.newBuilder().setKeyGrant(grant.toByteString()).build().toByteString());

      assertThat(countDistributions(host))
          .isEqualTo(distributionCount + (recipient == host ? 0 : 1));
    }
  }

  @Test
  void deviceGrantsNoKeyToAHostOrAFormerMember() {
    TestGroup group = new TestGroup(1, 10);
    TestMachine holder = group.addMember();
    TestMachine removed = group.addMember();
    group.founder.removeDevice(removed);
    group.waitUntilQuiet();
    ByteString keyId =
        new KeyAccess(holder.replica.getMembership())
            .getDistributions(0)
            .get(0)
            .shares()
            .getKeyId();
    leaveGroup(group, holder);
    TestMachine host = group.hosts.get(0);
    KeyGrantRequest.Builder request = KeyGrantRequest.newBuilder();
    for (TestMachine recipient : List.of(group.founder, host, removed)) {
      recipient.powerOff();
      request.addShares(
          ShareId.newBuilder().setKeyId(keyId).setRecipient(recipient.identity.getId().bytes()));
    }
    group.waitUntilQuiet();
    ModifiedPeer peer = new ModifiedPeer(group, host);
    holder.restartWith(holder.disk.copy());
    group.scheduler.advanceTime(3_000);

    peer.sendMessage(SyncMessage.newBuilder().setKeyGrantRequest(request).build().toByteString());

    assertThat(peer.receivedMessages).hasSize(1);
    Entry grant = Entry.parse(group.groupId, peer.receivedMessages.get(0).getKeyGrant());
    assertThat(MissingShares.parseGrant(grant.getPayload())).containsExactly(request.getShares(0));
  }

  /**
   * Replicates a row under a new key and stops its author, while the last host and the founder are
   * partitioned. Returns an admin that joins on their side.
   */
  private static TestMachine addAdminWithoutKey(TestGroup group) {
    TestMachine author = group.addMember();
    // This departure makes the author's next write create a key.
    leaveGroup(group, group.addMember());
    List<TestMachine> majority = List.of(author, group.hosts.get(0), group.hosts.get(1));
    group.partition(majority, List.of(group.founder, group.hosts.get(2)));
    author.writeRow("row");
    group.assertWithin(60_000, () -> author.getStatus().replicated());
    author.powerOff();
    TestMachine admin = group.startJoin(group.founder.createInvitation(ADMIN_INVITATION));
    group.partition(majority, List.of(admin));
    group.waitUntilQuiet();
    return admin;
  }

  private static void leaveGroup(TestGroup group, TestMachine device) {
    device.applyEdit(MembershipEditor::createLeave);
    group.waitUntilQuiet();
  }

  private static int countDistributions(TestMachine machine) {
    return new KeyAccess(machine.replica.getMembership()).getDistributions(0).size();
  }
}
