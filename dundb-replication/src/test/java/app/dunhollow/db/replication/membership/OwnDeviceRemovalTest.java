package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.keys.KeyRing;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The founder's tablet against her more senior phone, either of which may be the stolen one. */
class OwnDeviceRemovalTest {
  static final InvitationOptions LINK = new InvitationOptions(Role.WRITER, 600_000, 1, true);

  private TestGroup group;
  private TestMachine phone;
  private TestMachine tablet;
  private TestMachine other;

  @ParameterizedTest
  @CsvSource({"3, WRITER", "0, ADMIN", "0, WRITER"})
  void tabletRemovesThePhone(int hostCount, Role otherRole) {
    createGroup(hostCount, otherRole);

    tablet.removeDevice(phone);
    group.waitUntilQuiet();

    assertOutcome(tablet, phone);
  }

  @Test
  void pendingRemovalTakesEffectWhenItsLastWitnessIsRemoved() {
    createGroup(0, Role.ADMIN);
    List.of(phone, other).forEach(TestMachine::powerOff);
    tablet.removeDevice(phone);

    tablet.removeDevice(other);

    assertThat(getRole(phone, tablet)).isNull();
    other = group.addMember(tablet, Role.WRITER);
    phone.start();
    group.waitUntilQuiet();
    assertOutcome(tablet, phone);
  }

  @Test
  void removalWaitsForAMajorityOfTheHosts() {
    createGroup(3, Role.ADMIN);
    group.hosts.subList(1, 3).forEach(TestMachine::powerOff);
    tablet.removeDevice(phone);
    group.waitUntilQuiet();
    assertThat(getRole(phone, tablet)).isEqualTo(Role.ADMIN);

    group.hosts.get(1).start();
    tablet.writeRow("after the restart");
    group.waitUntilQuiet();

    assertOutcome(tablet, phone);
  }

  @ParameterizedTest
  @CsvSource({
    "3, WRITER, true",
    "3, WRITER, false",
    "0, ADMIN, true",
    "0, ADMIN, false",
    "0, WRITER, false"
  })
  void removalThatTheWitnessesStoreFirstWins(int hostCount, Role otherRole, boolean tabletIsFirst) {
    createGroup(hostCount, otherRole);
    TestMachine first = tabletIsFirst ? tablet : phone;
    TestMachine second = tabletIsFirst ? phone : tablet;
    group.partition(List.of(second), group.hosts);
    group.partition(List.of(second), List.of(first, other));

    second.removeDevice(first);
    first.removeDevice(second);
    group.healAfterQuietPeriod();
    group.waitUntilQuiet();

    assertOutcome(first, second);
  }

  @Test
  void formerSoleHostIsNoMajorityOfAGrownFleet() {
    createGroup(1, Role.ADMIN);
    List<TestMachine> addedHosts = group.replaceHosts(0, 2);
    group.waitUntilQuiet();
    addedHosts.forEach(TestMachine::powerOff);
    tablet.removeDevice(phone);
    group.waitUntilQuiet();
    assertThat(getRole(phone, tablet)).isEqualTo(Role.ADMIN);

    addedHosts.forEach(TestMachine::start);
    tablet.writeRow("after the restart");
    group.waitUntilQuiet();

    assertOutcome(tablet, phone);
  }

  @Test
  void remainingHostOfAShrunkFleetDecidesAPendingRemoval() {
    createGroup(3, Role.ADMIN);
    group.hosts.subList(0, 2).forEach(host -> group.network.isolateMachine(host.transport));
    tablet.removeDevice(phone);
    group.waitUntilQuiet();
    assertThat(getRole(phone, tablet)).isEqualTo(Role.ADMIN);

    group.replaceHosts(2, 0);
    group.waitUntilQuiet();

    assertOutcome(tablet, phone);
  }

  @Test
  void tabletThatAMinorityHostReportedAsRemovedResumes() {
    createGroup(3, Role.ADMIN);
    List<TestMachine> minority = List.of(phone, group.hosts.get(2));
    List<TestMachine> majority = List.of(other, group.hosts.get(0), group.hosts.get(1));
    group.partition(minority, majority);
    group.partition(minority, List.of(tablet));
    phone.removeDevice(tablet);
    group.waitUntilQuiet();
    tablet.removeDevice(phone);
    group.assertWithin(
        1_000, () -> !group.hosts.get(0).replica.getMembership().getGraph().proposals.isEmpty());
    tablet.powerOff();
    group.waitUntilQuiet();
    group.network.healAllLinks();
    group.partition(minority, majority);
    group.partition(majority, List.of(tablet));
    tablet.start();
    group.assertWithin(30_000, () -> tablet.getStatus().state() == JoinState.REMOVED);

    group.healAfterQuietPeriod();
    group.waitUntilQuiet();

    assertOutcome(tablet, phone);
  }

  @Test
  void removedDeviceCannotAppointItsOwnWitness() {
    createGroup(0, Role.ADMIN);
    group.partition(List.of(tablet), List.of(phone, other));
    phone.removeDevice(tablet);
    group.waitUntilQuiet();
    List.of(phone, other).forEach(TestMachine::powerOff);
    TestMachine appointed = group.addMember(tablet, Role.ADMIN);
    tablet.removeDevice(phone);
    group.waitUntilQuiet();
    assertThat(getRole(phone, appointed)).isNull();

    List.of(phone, other).forEach(TestMachine::start);
    group.healAfterQuietPeriod();
    group.waitUntilQuiet();

    assertOutcome(phone, tablet);
  }

  private void createGroup(int hostCount, Role otherRole) {
    group = new TestGroup(hostCount, 50);
    phone = group.founder;
    tablet = group.startJoin(phone.createInvitation(LINK));
    other = group.addMember(phone, otherRole);
  }

  private void assertOutcome(TestMachine remaining, TestMachine removed) {
    assertThat(removed.getStatus().state()).isEqualTo(JoinState.REMOVED);
    assertThat(getRole(removed, other)).isNull();
    assertThat(getRole(remaining, other)).isEqualTo(Role.ADMIN);
    remaining.writeRow("secret");
    group.assertConvergence(30_000, List.of(remaining, other));
    KeyRing keys = new KeyRing(remaining.replica.getMembership(), removed.identity, List.of());
    assertThat(keys.findKey(remaining.replica.getKeyRing().getEncryptionKeyId())).isNull();
  }

  private static Role getRole(TestMachine device, TestMachine observer) {
    return observer.replica.getMembership().getRole(device.identity.getId());
  }
}
