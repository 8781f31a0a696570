package app.dunhollow.db.replication.join;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.AccountInvitations;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.RecoveryKey;
import app.dunhollow.db.replication.membership.AccountKeys;
import app.dunhollow.db.replication.membership.Membership;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins with an account key, which a device never stores, and paused joins. */
class AccountJoinTest {
  private final TestGroup group = new TestGroup(3, 50);
  private Invitation key;
  private Invitation restore;

  @BeforeEach
  void registerKey() {
    TestMachine founder = group.founder;
    founder.writeRows("row", 40, 10_000);
    group.waitUntilQuiet();
    Membership membership = founder.replica.getMembership();
    key = RecoveryKey.generate(group.random).toInvitation(membership.getFounding());
    AccountKeys keys = new AccountKeys(membership, founder.identity.getId());
    founder.replica.appendControl(
        keys.createRegistration(
            key.getKey().getId(), founder.replica.getKeyRing().getHeadKeys(), group.random));
    restore =
        AccountInvitations.forRegistration(
            AccountInvitations.describeDonors(membership, founder.identity.getId()),
            requireNonNull(keys.findRegistrationId(key.getKey().getId())),
            key);
    founder.replica.rotateKey();
    founder.writeRow("after the rotation");
    group.waitUntilQuiet();
    group.waitUntilQuiet();
    founder.powerOff();
  }

  @ParameterizedTest
  @ValueSource(ints = {100_000, 300_000})
  void joinEndsWithoutTheKeyAfterARestartInItsTransfer(int stallOffset) {
    TestMachine joiner = startStalledJoin(stallOffset);

    joiner.restartWith(joiner.disk.copy());
    assertThat(joiner.replica.getGate().getInvitations()).noneMatch(Invitation::hasAccountKey);
    group.hosts.forEach(host -> group.getLink(host, joiner).heal());

    group.assertWithin(10_000, joiner::isWritable);
    assertThat(joiner.disk.getRows()).isEqualTo(group.founder.disk.getRows());
  }

  @Test
  void joinThatRestartsBeforeItsFirstReplyEndsOnceTheKeyIsRepeated() {
    TestMachine joiner = startStalledJoin(0);
    joiner.restartWith(joiner.disk.copy());
    group.hosts.forEach(host -> group.getLink(host, joiner).heal());
    group.scheduler.advanceTime(20_000);
    assertThat(joiner.isWritable()).isFalse();
    assertThat(joiner.getStatus().lastError()).isNotNull();

    joiner.replica.join(restore);

    group.assertWithin(10_000, joiner::isWritable);
    assertThat(joiner.disk.getRows()).isEqualTo(group.founder.disk.getRows());
  }

  @Test
  void pausedJoinReceivesNothingAndResumesWithItsStoredPart() {
    TestMachine joiner = startStalledJoin(300_000);
    joiner.replica.setPaused(true);
    group.scheduler.advanceTime(100);
    long storedBytes = joiner.getStatus().bytesReceived();
    group.hosts.forEach(host -> group.getLink(host, joiner).heal());
    group.scheduler.advanceTime(20_000);
    assertThat(joiner.isWritable()).isFalse();
    assertThat(joiner.getStatus().bytesReceived()).isPositive().isEqualTo(storedBytes);

    joiner.replica.setPaused(false);

    group.assertWithin(2_000, joiner::isWritable);
    joiner.replica.setPaused(true);
    joiner.writeRow("while paused");
    group.scheduler.advanceTime(20_000);
    assertThat(joiner.getStatus().replicated()).isFalse();
    joiner.replica.setPaused(false);
    group.assertWithin(2_000, () -> joiner.getStatus().replicated());
  }

  @Test
  void directoryIsAlsoRequestedFromTheDevicesOwnFleet() {
    List<Endpoint> formerHosts = group.hostList.selectHosts(group.groupId);
    group.replaceHosts(3, 3);

    assertThat(AccountInvitations.forDirectory(key, group.hostList).getDonors())
        .containsAll(formerHosts)
        .contains(group.hostList.selectHosts(group.groupId).get(0));
  }

  private TestMachine startStalledJoin(int offset) {
    TestMachine joiner = group.startJoin(restore);
    group.hosts.forEach(host -> group.getLink(host, joiner).stallAfterBytes(offset));
    group.scheduler.advanceTime(500);
    assertThat(joiner.isWritable()).isFalse();
    return joiner;
  }
}
