package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.keys.KeyRing;
import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** What a junior admin does while the founder, which is offline, removes or demotes that admin. */
@ParameterizedClass
@ValueSource(ints = {0, 3})
class ConcurrentRemovalTest {
  private final TestGroup group;
  private final TestMachine admin;
  private final TestMachine target;
  private final TestMachine writer;

  ConcurrentRemovalTest(int hostCount) {
    group = new TestGroup(hostCount, 50);
    List<TestMachine> members = group.addMembers(3);
    admin = members.get(0);
    target = members.get(1);
    writer = members.get(2);
    group.founder.changeRole(admin, Role.ADMIN);
    group.waitUntilQuiet();
    group.network.isolateMachine(group.founder.transport);
  }

  @Test
  void removalThatOneHostOrWriterStoredStaysAndLeaksNoKey() {
    target.powerOff();
    if (!group.hosts.isEmpty()) {
      List.of(writer, group.hosts.get(1), group.hosts.get(2)).forEach(TestMachine::powerOff);
    }
    group.founder.removeDevice(admin);
    admin.removeDevice(target);
    admin.writeRow("secret");
    group.waitUntilQuiet();

    healLinks();

    Membership membership = group.founder.replica.getMembership();
    assertThat(membership.isRemoved(target.identity.getId())).isTrue();
    assertThat(group.founder.disk.getRows()).contains("secret");
    ByteString keyId = admin.replica.getKeyRing().getEncryptionKeyId();
    assertThat(new KeyRing(membership, target.identity, List.of()).findKey(keyId)).isNull();
  }

  @Test
  void receiptPrecedesTheNewKeyInTheLogOfItsSigner() {
    admin.removeDevice(target);
    group.waitUntilQuiet();

    TestMachine signer = group.hosts.isEmpty() ? writer : group.hosts.get(0);
    AuthorityGraph graph = signer.replica.getMembership().getGraph();
    RecordNode removal = graph.revocations.get(graph.revocations.size() - 1).source();
    assertThat(graph.revocationReceipts.get(removal.id).get(0).arrivalIndex)
        .isLessThan(graph.keys.get(graph.keys.size() - 1).source().arrivalIndex);
  }

  @Test
  void demotionStaysAndPromotionIsVoid() {
    group.founder.removeDevice(admin);
    admin.changeRole(target, Role.READER);
    admin.changeRole(writer, Role.ADMIN);
    group.waitUntilQuiet();

    healLinks();

    assertThat(group.founder.replica.getMembership().getMembers())
        .extracting(MemberView::role)
        .containsExactly(Role.ADMIN, Role.WRITER, Role.READER);
    assertThat(target.getStatus().state()).isEqualTo(JoinState.READ_ONLY);
  }

  @Test
  void removalThatOnlyItsTargetLearnedOfStays() {
    group.partition(List.of(admin, target), group.hosts);
    group.partition(List.of(admin, target), List.of(writer));
    group.founder.removeDevice(admin);
    admin.removeDevice(target);
    group.assertWithin(30_000, () -> target.getStatus().state() == JoinState.REMOVED);
    admin.powerOff();

    group.network.healAllLinks();

    assertThat(group.scheduler.runUntil(target::isWritable, 60_000)).isFalse();
    assertThat(List.of(group.founder, writer))
        .allMatch(device -> device.replica.getMembership().getMembers().size() == 2);
  }

  @Test
  void targetWithAnUnreplicatedKeyDeliversItsDepartureAfterAVoidRemoval() {
    group.network.healAllLinks();
    group.addMember().applyEdit(MembershipEditor::createLeave);
    group.waitUntilQuiet();
    group.network.isolateMachine(group.founder.transport);
    group.partition(List.of(admin, target), group.hosts);
    group.partition(List.of(admin, target), List.of(writer));
    group.founder.removeDevice(admin);
    admin.removeDevice(target);
    target.writeRow("under a new key");
    group.assertWithin(30_000, () -> target.getStatus().state() == JoinState.REMOVED);
    admin.powerOff();

    group.network.healAllLinks();

    group.assertWithin(
        120_000, () -> group.founder.replica.getMembership().getMembers().size() == 2);
  }

  @Test
  void removalThatArrivesAfterItsAuthorsDemotionDelaysNoKey() {
    group.network.healAllLinks();
    group.network.isolateMachine(admin.transport);
    group.founder.changeRole(admin, Role.WRITER);
    admin.removeDevice(target);
    admin.writeRow("under the new key");
    group.waitUntilQuiet();

    group.network.healAllLinks();

    group.assertWithin(10_000, () -> writer.disk.getRows().contains("under the new key"));
    group.assertConvergence(1_000, List.of(writer, target));
    assertThat(group.scheduler.runUntil(() -> !target.isWritable(), 30_000)).isFalse();
  }

  private void healLinks() {
    group.network.healAllLinks();
    group.waitUntilQuiet();
  }
}
