package app.dunhollow.db.replication.engine;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.CorruptRecords;
import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.PacketListener;
import app.dunhollow.db.transport.packet.Requests;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Within 10 s, the status says what a join or a sync without progress waits for. */
class StallReportTest {
  @Test
  void unreachableInviterIsNamedUntilTheJoinContinues() {
    TestGroup group = new TestGroup(0, 50);
    Invitation invitation = group.founder.createInvitation();
    group.founder.powerOff();
    TestMachine joiner = group.startJoin(invitation);

    assertReport(group, joiner, "JOIN_STALLED", "machine-0:1 is unreachable");

    group.founder.start();
    group.assertWithin(10_000, joiner::isWritable);
    assertThat(joiner.getStatus().lastError()).isNull();
  }

  @Test
  void hostGivesItsReasonForDeferring() {
    TestGroup group = new TestGroup(1, 900);
    group.waitUntilQuiet();
    group.network.isolateMachine(group.founder.transport);
    Invitation invitation = group.founder.createInvitation();
    group.founder.powerOff();

    assertReport(
        group, group.startJoin(invitation), "JOIN_STALLED", "lacks the invitation's record");
  }

  @Test
  void joinOfAGroupOverItsQuotaNamesTheQuota() {
    TestGroup group = new TestGroup(1, 50);
    group.quotaBytes = 50_000;
    group.founder.writeRows("row", 10, 10_000);
    Invitation invitation = group.founder.createInvitation();
    group.waitUntilQuiet();
    group.founder.powerOff();

    assertReport(group, group.startJoin(invitation), "JOIN_STALLED", "quota");
  }

  @Test
  void corruptChunkOfTheDonorIsReported() {
    TestGroup group = new TestGroup(1, 50);
    group.founder.writeRows("row", 10, 10_000);
    Invitation invitation = group.founder.createInvitation();
    group.waitUntilQuiet();
    group.founder.powerOff();
    group.hosts.get(0).disk.corruptRecord(group.hosts.get(0).disk.findChunkKey(1, 5));

    assertReport(group, group.startJoin(invitation), "JOIN_STALLED", "corrupt");
  }

  @Test
  void slowJoinIsNoStall() {
    TestGroup group = new TestGroup(0, 50);
    group.founder.writeRows("row", 40, 10_000);
    group.founder.transport.getUplink().setBytesPerSecond(20_000);
    TestMachine joiner = group.startJoin(group.founder.createInvitation());

    group.assertWithin(60_000, () -> joiner.isWritable() || joiner.getStatus().lastError() != null);

    assertThat(joiner.getStatus().lastError()).isNull();
  }

  @Test
  void writeWithoutAMajorityOfHostsIsReportedUntilItIsReplicated() {
    TestGroup group = new TestGroup(3, 50);
    group.waitUntilQuiet();
    List<TestMachine> stoppedHosts = group.hosts.subList(1, 3);
    stoppedHosts.forEach(TestMachine::powerOff);
    group.founder.writeRow("row");

    assertReport(group, group.founder, "SYNC_STALLED", "a majority of the hosts");

    stoppedHosts.forEach(TestMachine::start);
    group.assertWithin(10_000, () -> group.founder.getStatus().replicated());
    assertThat(group.founder.getStatus().lastError()).isNull();
  }

  @Test
  void peerThatCannotSendItsLogIsReported() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine member = group.addMember();
    // A writer would replace the record before the report is due.
    TestMachine reader = group.addMember(group.founder, Role.READER);
    member.powerOff();
    group.founder.writeRow("row");
    group.waitUntilQuiet();
    group.founder.powerOff();
    CorruptRecords.restartWithCorruptRecord(reader, CorruptRecords.findLastItemKey(reader));
    member.start();

    assertReport(group, member, "SYNC_STALLED", "corrupt");
  }

  @Test
  void peerOfAnotherTransportVersionIsReportedToMembersAndJoiners() {
    TestGroup group = new TestGroup(0, 50);
    Invitation invitation = group.founder.createInvitation();
    TestMachine member = group.addMember();
    member.powerOff();
    group.founder.powerOff();
    String refusal = "Unsupported transport version 2, expected 1";
    group.founder.transport.acceptPackets(
        new PacketListener() {
          @Override
          public void onPacket(PacketChannel channel, byte[] packet) {
            Requests.refuseRequest(channel, packet, refusal);
          }

          @Override
          public void onClose(PacketChannel channel, String reason) {}
        });

    member.start();

    assertReport(group, member, "SYNC_STALLED", refusal);
    assertReport(group, group.startJoin(invitation), "JOIN_STALLED", refusal);
  }

  private static void assertReport(
      TestGroup group, TestMachine device, String expectedCode, String expectedText) {
    group.assertWithin(10_000, () -> device.getStatus().lastError() != null);
    assertThat(device.getStatus().lastError().code()).isEqualTo(expectedCode);
    assertThat(device.getStatus().lastError().message()).contains(expectedText);
  }

  @Test
  void donorWithoutTheInvitationDefersADeviceThatIsAlreadyAMember() {
    TestGroup group = new TestGroup(1, 50);
    TestMachine member = group.addMember();
    group.network.isolateMachine(group.founder.transport);
    member.restartWith(new TestDisk());

    member.replica.join(group.founder.createInvitation());
    group.waitUntilQuiet();
    group.waitUntilQuiet();

    assertThat(member.disk.getRows()).isEmpty();
    assertThat(member.getStatus().lastError().message()).contains("lacks the invitation's record");
    group.network.healAllLinks();
    group.assertWithin(10_000, member::isWritable);
  }
}
