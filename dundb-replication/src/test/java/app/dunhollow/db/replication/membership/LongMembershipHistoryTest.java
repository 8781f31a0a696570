package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.feature.Feature;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.membership.ControlReplica.ControlEntry;
import app.dunhollow.db.replication.membership.wire.InvitationRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** What one more former member costs must not depend on how many there have been. */
class LongMembershipHistoryTest {
  @Test
  void recordsOfOneMoreFormerMemberDoNotGrow() {
    ControlGroup group = createGroupAtLevelTwo();
    List<Integer> byteCounts = new ArrayList<>();

    for (int index = 0; index < 100; index++) {
      int startIndex = group.founder.getEntries().size();
      addFormerMember(group);
      byteCounts.add(
          group.founder.getEntries().stream()
              .skip(startIndex)
              .mapToInt(entry -> entry.payload().size())
              .sum());
    }

    assertThat(byteCounts.get(99)).isLessThanOrEqualTo(byteCounts.get(20) + 8);
  }

  @Test
  void removalsDeparturesAndReceiptsNeedNoNewResolution() {
    ControlGroup group = createGroupAtLevelTwo();
    Resolution resolution = group.founder.membership.getResolution();

    for (int index = 0; index < 5; index++) {
      addFormerMember(group);
      ControlReplica leaver = group.addMember(group.founder, Role.READER);
      leaver.applyEdit(MembershipEditor::createLeave);
      group.syncThroughHosts(leaver, group.founder);
    }

    assertThat(group.founder.membership.getGraph().revocationReceipts).hasSize(5);
    assertThat(group.founder.membership.getMembers()).hasSize(1);
    assertThat(group.founder.membership.getResolution()).isSameAs(resolution);
  }

  @Test
  void rotationHasNoEffectWithoutARemovalThatOnlyAnEarlierRotationNames() {
    ControlGroup group = createGroupAtLevelTwo();
    ControlReplica member = group.addMember(group.founder, Role.WRITER);
    ControlReplica remover = group.addMember(group.founder, Role.ADMIN);
    ControlReplica removed = group.addMember(group.founder, Role.WRITER);
    remover.syncFrom(group.founder);
    remover.removeDevice(removed);
    ControlEntry firstRemoval = remover.getEntries().get(remover.getEntries().size() - 1);
    group.founder.syncFrom(remover);
    group.founder.prepareEncryptionKey();
    addFormerMember(group);

    for (ControlEntry entry : group.founder.getEntries()) {
      if (!entry.equals(firstRemoval)) {
        member.membership.addRecord(entry.hash(), entry.author(), entry.payload());
      }
    }

    assertThat(member.holdsKey(group.founder.prepareEncryptionKey())).isFalse();
    member.syncFrom(group.founder);
    assertThat(member.getKeyRing().getEncryptionKeyId())
        .isEqualTo(group.founder.prepareEncryptionKey());
  }

  @Test
  void removalKnowsTheInvitationsThatAnEarlierOneNamed() {
    ControlGroup group = createGroupAtLevelTwo();
    for (int index = 0; index < 12; index++) {
      addFormerMember(group);
    }
    AuthorityGraph graph = group.founder.membership.getGraph();
    Revocation last = graph.revocations.get(11);
    group.founder.createInvitation(Role.WRITER);

    assertThat(last.getContent().getKnownInvitationsList()).isEmpty();
    assertThat(graph.invitationsByRecord.values())
        .filteredOn(invitation -> !invitation.isRecovery())
        .allMatch(
            invitation ->
                new KnownInvitations(graph, last).containsInvitation(invitation)
                    == invitation.source.arrivalIndex < last.source().arrivalIndex);
  }

  @Test
  void compactSequencesOfEachInvitationExpandToItsOwn() {
    ControlGroup group = createGroupAtLevelTwo();
    Membership membership = group.founder.membership;
    Random random = group.random;
    Map<Long, Long> commits = new TreeMap<>();
    Map<Long, Long> snapshots = new TreeMap<>();
    for (long author = 0; author < 50; author++) {
      commits.put(author, 10L);
    }

    for (int index = 0; index < 200; index++) {
      commits.put(random.nextLong(60), random.nextLong(1, 12));
      commits.remove(random.nextLong(200));
      snapshots.put(random.nextLong(60), random.nextLong(12));
      snapshots.remove(random.nextLong(60));
      InvitationRecord terms =
          InvitationRecord.newBuilder()
              .setPublicKey(group.createDevice().getId().bytes())
              .setRole(Role.WRITER.toCode())
              .putAllCommitSequences(commits)
              .putAllSnapshotSequences(snapshots)
              .build();
      InvitationRecord compact =
          InvitationSequences.compactTerms(membership, group.founder.getId(), terms);
      group.founder.applyEdit(editor -> editor.createInvitation(compact));

      InvitationRecord expanded =
          membership.getInvitationRecord(
              JoinProofs.deriveInvitationId(
                  group.founder.getId(), new MachineId(terms.getPublicKey())));
      assertThat(compact.getCommitSequencesCount()).isLessThanOrEqualTo(index == 0 ? 60 : 2);
      assertThat(expanded.getCommitSequencesMap()).isEqualTo(commits);
      for (long author = 0; author < 60; author++) {
        long commitSequence = commits.getOrDefault(author, 0L);
        assertThat(expanded.getSnapshotSequencesOrDefault(author, commitSequence))
            .isEqualTo(snapshots.getOrDefault(author, commitSequence));
      }
    }
  }

  @Test
  void joinerReceivesAFormerMemberInAboutHalfOfTheBytes() {
    TestGroup group = new TestGroup(3, 1);
    for (int cohort = 0; cohort < 8; cohort++) {
      List<TestMachine> members = group.addMembers(25);
      members.forEach(TestMachine::powerOff);
      for (TestMachine member : members) {
        group.founder.removeDevice(member);
        group.scheduler.advanceTime(10);
      }
      group.founder.writeRow("row" + cohort);
    }

    long packedBytes = measureJoinBytes(group, FeatureSet.ALL);
    long plainBytes = measureJoinBytes(group, FeatureSet.ALL.without(Feature.PACKED_ENTRIES));

    assertThat(packedBytes).isLessThan(200 * 450).isLessThan(plainBytes * 55 / 100);
  }

  @Test
  void otherHostsSignASeriesOfRemovalsOnceAlsoAfterARestart() {
    TestGroup group = new TestGroup(3, 1);
    List<TestMachine> members = group.addMembers(10);
    for (TestMachine member : members) {
      group.founder.removeDevice(member);
      group.scheduler.advanceTime(30);
    }

    group.hosts.get(1).restartWith(group.hosts.get(1).disk.copy());
    group.waitUntilQuiet();

    for (TestMachine host : group.hosts) {
      AuthorityGraph graph = host.replica.getMembership().getGraph();
      assertThat(graph.revocationReceipts.values())
          .hasSize(10)
          .allMatch(receipts -> receipts.size() == 3);
      assertThat(graph.revocationReceipts.values().stream().flatMap(List::stream).distinct())
          .hasSize(10 + 2);
    }
  }

  @Test
  void removalOfAClassroomRotatesTheKeyOnceForThoseWhoRemain() {
    TestGroup group = new TestGroup(3, 1);
    List<TestMachine> members = group.addMembers(30);
    group.founder.writeRow("row");

    for (TestMachine member : members.subList(2, 30)) {
      group.founder.removeDevice(member);
      group.scheduler.advanceTime(20);
    }
    group.waitUntilQuiet();
    members.subList(0, 2).forEach(member -> member.writeRow("later" + member.identity.getId()));
    group.waitUntilQuiet();

    assertThat(group.founder.replica.getMembership().getGraph().rotationsByRecord.values())
        .map(record -> record.content.getKeys().getKeys(0).getSharesCount())
        .containsExactly(3);
  }

  @Test
  void classroomWithSingleUseInvitationsCausesFewRotations() {
    TestGroup group = new TestGroup(3, 10);
    List<Invitation> invitations = new ArrayList<>();
    for (int index = 0; index < 60; index++) {
      invitations.add(
          group.founder.createInvitation(new InvitationOptions(Role.WRITER, 600_000, 1, false)));
    }
    group.waitUntilQuiet();

    for (Invitation invitation : invitations) {
      group.assertWithin(10_000, group.startJoin(invitation)::isWritable);
      group.scheduler.advanceTime(1_000);
    }
    group.scheduler.advanceTime(600_000);

    Membership membership = group.founder.replica.getMembership();
    assertThat(new InvitationClosures(membership).listOpenInvitations()).isEmpty();
    assertThat(membership.getGraph().keys.stream().map(node -> node.shares().getKeyId()).distinct())
        .hasSizeBetween(2, 3);
  }

  private static long measureJoinBytes(TestGroup group, FeatureSet features) {
    group.features = features;
    Invitation invitation = group.founder.createInvitation();
    group.waitUntilQuiet();
    TestMachine joiner = group.startJoin(invitation);
    group.assertWithin(10_000, joiner::isWritable);
    assertThat(joiner.disk.getRows()).isEqualTo(group.founder.disk.getRows());
    return group.hosts.stream().mapToLong(joiner::getReceivedBytes).sum();
  }

  private static ControlGroup createGroupAtLevelTwo() {
    ControlGroup group = new ControlGroup(1);
    group.founder.applyEdit(editor -> editor.createLevelRecord(2));
    return group;
  }

  private static void addFormerMember(ControlGroup group) {
    group.founder.removeDevice(group.addMember(group.founder, Role.WRITER));
    group.founder.prepareEncryptionKey();
  }
}
