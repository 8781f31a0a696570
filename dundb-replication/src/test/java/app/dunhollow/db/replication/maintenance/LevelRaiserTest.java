package app.dunhollow.db.replication.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import app.dunhollow.db.error.FeatureLevelException;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.PermissionDeniedException;
import app.dunhollow.db.replication.FeatureLevelStatus;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.membership.Role;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a group's feature level rises, and what a machine of the previous release then does. */
class LevelRaiserTest {
  private static final FeatureSet CAPPED = FeatureSet.ALL.withMaxLevel(1);
  private static final FeatureLevelStatus RAISED = new FeatureLevelStatus(2, List.of(), List.of());

  private TestGroup group;

  @Test
  void newGroupRisesToTheLevelOfItsHostsAtTheFirstContact() {
    group = new TestGroup(3, 50);

    group.assertWithin(1_000, () -> getLevel(group.founder) == 2);

    assertThat(group.addMember().getStatus().featureLevel()).isEqualTo(RAISED);
    assertThat(group.founder.getStatus().featureLevel()).isEqualTo(RAISED);
  }

  @Test
  void removedDeviceStillReportsTheLevel() {
    group = new TestGroup(3, 50);
    TestMachine member = group.addMember();

    group.founder.removeDevice(member);
    group.waitUntilQuiet();

    assertThat(member.isWritable()).isFalse();
    assertThat(member.getStatus().featureLevel()).isEqualTo(RAISED);
  }

  @Test
  void soleFounderWithoutHostsCanStillInviteThePreviousRelease() {
    group = new TestGroup(0, 50);
    group.waitUntilQuiet();

    TestMachine oldMember = addMember(FeatureSet.NONE, Role.WRITER);

    assertThat(group.founder.getStatus().featureLevel())
        .isEqualTo(new FeatureLevelStatus(1, List.of(oldMember.identity.getId()), List.of()));
    assertThatThrownBy(() -> group.founder.replica.ensureFeatureLevel(2, "Attaching"))
        .isInstanceOf(FeatureLevelException.class)
        .hasMessageContaining("Attaching needs feature level 2");
  }

  @Test
  void newGroupRisesOnDemandBeforeItReachesItsHosts() {
    group = new TestGroup(3, 50);

    group.founder.replica.ensureFeatureLevel(2, "Attaching");
    group.founder.replica.flush();

    assertThat(group.founder.getStatus().featureLevel()).isEqualTo(RAISED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joinerOfANewGroupRaisesTheLevelOffline(boolean isFoundedByThisRelease) {
    group = new TestGroup(3, 150, FeatureSet.ALL, isFoundedByThisRelease);
    group.hosts.forEach(TestMachine::powerOff);
    TestMachine joiner = group.startJoin(group.founder.createInvitation());
    group.assertWithin(30_000, joiner::isWritable);
    group.network.isolateMachine(joiner.transport);
    joiner.restartWith(joiner.disk.copy());
    assertThat(getLevel(joiner)).isEqualTo(1);

    Throwable refusal = catchThrowable(() -> joiner.replica.ensureFeatureLevel(2, "Migrating"));

    assertThat(refusal == null).isEqualTo(isFoundedByThisRelease);
  }

  @Test
  void deviceOfThePreviousReleaseKeepsTheLevelOfANewGroupDown() {
    group = new TestGroup(0, 50, FeatureSet.ALL, true);
    addMember(FeatureSet.NONE, Role.READER);
    TestMachine joiner = addMember(FeatureSet.ALL, Role.WRITER);

    assertThatThrownBy(() -> joiner.replica.ensureFeatureLevel(2, "Migrating"))
        .isInstanceOf(FeatureLevelException.class);
  }

  @Test
  void groupWithoutHostsRisesWithItsSecondDeviceOrOnDemand() {
    group = new TestGroup(0, 50);
    assertThat(group.addMember().getStatus().featureLevel()).isEqualTo(RAISED);

    group = new TestGroup(0, 50);
    group.founder.replica.ensureFeatureLevel(2, "Attaching");
    group.founder.replica.flush();
    assertThat(group.founder.getStatus().featureLevel()).isEqualTo(RAISED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void levelRisesWithTheLastUpgrade(int hostCount) {
    group = new TestGroup(hostCount, 50, FeatureSet.NONE);
    TestMachine writer = group.addMember();
    TestMachine reader = group.addMember(group.founder, Role.READER);
    group.hosts.forEach(host -> restartWith(host, FeatureSet.ALL));
    restartWith(group.founder, FeatureSet.ALL);
    restartWith(writer, FeatureSet.ALL);
    assertThat(writer.getStatus().featureLevel())
        .isEqualTo(new FeatureLevelStatus(1, List.of(reader.identity.getId()), List.of()));

    restartWith(reader, CAPPED);
    assertThat(getLevel(writer)).isEqualTo(1);
    assertThat(reader.getStatus().featureLevel().outdatedDevices())
        .containsExactly(reader.identity.getId());

    restartWith(reader, FeatureSet.ALL);
    for (TestMachine device : List.of(group.founder, writer, reader)) {
      assertThat(device.getStatus().featureLevel()).isEqualTo(RAISED);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void outdatedHostKeepsTheLevelDownAndIsNamed(int hostIndex) {
    group = new TestGroup(3, 50, FeatureSet.NONE);
    TestMachine oldHost = group.hosts.get(hostIndex);
    group.hosts.stream()
        .filter(host -> host != oldHost)
        .forEach(host -> restartWith(host, FeatureSet.ALL));
    restartWith(group.founder, FeatureSet.ALL);
    assertThat(group.founder.getStatus().featureLevel())
        .isEqualTo(new FeatureLevelStatus(1, List.of(), List.of(oldHost.identity.getId())));

    restartWith(oldHost, FeatureSet.ALL);

    assertThat(group.founder.getStatus().featureLevel()).isEqualTo(RAISED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void requiredLevelStopsAnOldDeviceWithAnErrorAndLosesNoWrite(int hostCount) {
    group = new TestGroup(hostCount, 50, CAPPED);
    TestMachine oldMember = addMember(FeatureSet.NONE, Role.WRITER);
    restartWith(group.founder, FeatureSet.ALL);

    group.founder.replica.requireFeatureLevel(2);
    group.founder.writeRow("new");
    TestMachine oldJoiner = group.startJoin(group.founder.createInvitation());
    group.waitUntilQuiet();
    oldMember.writeRow("old");

    for (TestMachine device : List.of(oldMember, oldJoiner)) {
      assertThat(device.getStatus().lastError().code()).isEqualTo("UPGRADE_REQUIRED");
      assertThat(device.getStatus().caughtUp()).isFalse();
    }
    assertThat(oldJoiner.isWritable()).isFalse();
    assertThat(group.founder.getStatus().featureLevel().outdatedDevices())
        .containsExactlyInAnyOrder(oldMember.identity.getId(), oldJoiner.identity.getId());

    restartWith(oldMember, FeatureSet.ALL);
    restartWith(oldJoiner, FeatureSet.ALL);
    group.assertConvergence(0, List.of(group.founder, oldMember, oldJoiner));
    assertThat(oldJoiner.isWritable()).isTrue();
    assertThat(group.founder.getStatus().featureLevel()).isEqualTo(RAISED);
  }

  @Test
  void onlyAnAdminRequiresALevelAndOnlyOneThatItAllows() {
    group = new TestGroup(0, 50, CAPPED);
    TestMachine writer = addMember(FeatureSet.ALL, Role.WRITER);

    assertThatThrownBy(() -> writer.replica.requireFeatureLevel(2))
        .isInstanceOf(PermissionDeniedException.class);
    assertThatThrownBy(() -> group.founder.replica.requireFeatureLevel(2))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("expected 1 to 1");
  }

  @Test
  void oldDeviceStaysStoppedAfterTheRemovalOfTheRaiser() {
    group = new TestGroup(0, 50, CAPPED);
    TestMachine oldMember = addMember(FeatureSet.NONE, Role.WRITER);
    TestMachine raiser = addMember(FeatureSet.ALL, Role.ADMIN);
    raiser.replica.requireFeatureLevel(2);
    raiser.replica.flush();
    group.waitUntilQuiet();

    group.founder.removeDevice(raiser);
    group.waitUntilQuiet();

    assertThat(getLevel(group.founder)).isEqualTo(2);
    assertThat(oldMember.getStatus().lastError().code()).isEqualTo("UPGRADE_REQUIRED");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void deviceCountsUntilNobodyHasSeenItFor90Days(int hostCount) {
    group = new TestGroup(hostCount, 50, CAPPED);
    TestMachine oldReader = addMember(FeatureSet.NONE, Role.READER);
    TestMachine newReader = addMember(FeatureSet.ALL, Role.READER);
    group.hosts.forEach(host -> restartWith(host, FeatureSet.ALL));
    restartWith(group.founder, FeatureSet.ALL);
    List<TestMachine> devices = List.of(group.founder, oldReader, newReader);
    devices.forEach(TestMachine::powerOff);

    // The founder itself never meets the old device again.
    advanceDays(60, List.of(oldReader, newReader));
    advanceDays(89, List.of(group.founder, newReader));
    assertThat(getLevel(group.founder)).isEqualTo(1);

    advanceDays(2, List.of(group.founder, newReader));
    assertThat(group.founder.getStatus().featureLevel())
        .isEqualTo(new FeatureLevelStatus(2, List.of(oldReader.identity.getId()), List.of()));
  }

  @Test
  void upgradedDeviceOpensItsGroupOnAFullDisk() {
    group = new TestGroup(0, 50, FeatureSet.NONE);
    TestMachine member = group.addMember();
    member.powerOff();
    member.features = FeatureSet.ALL;
    member.disk.full = true;

    member.start();

    assertThat(member.isWritable()).isTrue();
  }

  @Test
  void oneFastClockMakesNoDeviceAbsent() {
    group = new TestGroup(0, 50, CAPPED);
    TestMachine oldReader = addMember(FeatureSet.NONE, Role.READER);
    addMember(FeatureSet.ALL, Role.READER);
    restartWith(group.founder, FeatureSet.ALL);
    oldReader.powerOff();

    group.founder.clockErrorMillis = TimeUnit.DAYS.toMillis(400);
    restartWith(group.founder, FeatureSet.ALL);

    assertThat(getLevel(group.founder)).isEqualTo(1);
  }

  /** Stops the hosts for {@code dayCount} days, and then runs them and {@code devices} briefly. */
  private void advanceDays(int dayCount, List<TestMachine> devices) {
    group.hosts.forEach(TestMachine::powerOff);
    group.scheduler.advanceTime(TimeUnit.DAYS.toMillis(dayCount));
    group.hosts.forEach(TestMachine::start);
    devices.forEach(TestMachine::start);
    group.waitUntilQuiet();
    devices.forEach(TestMachine::powerOff);
  }

  private TestMachine addMember(FeatureSet features, Role role) {
    group.features = features;
    return group.addMember(group.founder, role);
  }

  private void restartWith(TestMachine machine, FeatureSet features) {
    machine.features = features;
    machine.powerOff();
    machine.start();
    group.hosts.forEach(host -> host.replica.refreshHostPolicy());
    group.waitUntilQuiet();
  }

  private static int getLevel(TestMachine device) {
    return device.getStatus().featureLevel().level();
  }
}
