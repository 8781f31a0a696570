package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.Invitation;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A limited invitation from a device that lacks the present host list. */
class OfflineLinkTest {
  private final TestGroup group = new TestGroup(3, 50);

  @Test
  @ExpectedToFail("The link names the replaced hosts as its admitters")
  void linkAdmitsAfterTheReplacementOfTwoHosts() {
    assertThat(joinWithOfflineLink().getStatus().state()).isEqualTo(JoinState.WRITABLE);
  }

  @Test
  void newLinkAdmitsAfterTheOfflineOne() {
    TestMachine joiner = joinWithOfflineLink();

    joiner.replica.join(group.founder.createInvitation(OwnDeviceRemovalTest.LINK));
    group.waitUntilQuiet();

    assertThat(joiner.getStatus().state()).isEqualTo(JoinState.WRITABLE);
  }

  private TestMachine joinWithOfflineLink() {
    group.waitUntilQuiet();
    group.founder.powerOff();
    group.replaceHosts(2, 2);
    group.waitUntilQuiet();
    group.founder.start();
    Invitation link = group.founder.createInvitation(OwnDeviceRemovalTest.LINK);
    group.waitUntilQuiet();

    TestMachine joiner = group.startJoin(link);
    group.waitUntilQuiet();
    return joiner;
  }
}
