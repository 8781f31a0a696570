package app.dunhollow.db.replication.engine;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.channel.OpeningMessage;
import app.dunhollow.db.replication.membership.ModifiedPeer;
import app.dunhollow.db.replication.proto.SyncMessage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ProtocolVersionTest {
  @Test
  void memberWithTheSameVersionGetsASession() {
    assertThat(openSession(OpeningMessage.PROTOCOL_VERSION)).anyMatch(SyncMessage::hasState);
  }

  @Test
  @ExpectedToFail("A machine implements only one version of the sync protocol")
  void memberWithThePreviousVersionGetsASessionDuringAnUpgrade() {
    assertThat(openSession(OpeningMessage.PROTOCOL_VERSION - 1)).anyMatch(SyncMessage::hasState);
  }

  private static List<SyncMessage> openSession(int protocolVersion) {
    TestGroup group = new TestGroup(0, 50);
    TestMachine member = group.addMember();
    member.powerOff();
    ModifiedPeer peer =
        new ModifiedPeer(
            group,
            member.identity,
            group.founder,
            ModifiedPeer.createSessionOpening(),
            protocolVersion);
    group.scheduler.advanceTime(1_000);
    return peer.receivedMessages;
  }
}
