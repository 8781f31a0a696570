package app.dunhollow.db.transport.session;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.transport.relay.RelayPackets;
import app.dunhollow.db.transport.virtual.VirtualLink;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The packets and sockets that a dial spends. */
class DialCostTest extends SlowLinkFixture {
  private final TestPeer member = addServer("relay+tcp://relay:1", "relay+tcp://relay:2");
  private final VirtualLink uplink = getLink(client, member);

  @Test
  void memberThatItsRelaysHaveForgottenCostsOneTinyProbePerRoundUntilItReturns() {
    member.transport.powerOff();
    RecordedStream opened = dialMember();
    scheduler.advanceTime(RelayPackets.IDLE_TIMEOUT_MILLIS + 30_000);
    long byteCount = uplink.getByteCount();

    scheduler.advanceTime(60_000);

    assertThat(uplink.getByteCount() - byteCount).isBetween(1L, 21L * 16);
    member.start();
    waitUntil(() -> opened.connected, 3_000 + 2 * ROUND_TRIP_MILLIS + 10);
  }

  @Test
  void memberBehindAPartitionIsReachedInOneRoundTrip() {
    virtualNetwork.cutLinks(client.transport, member.transport);
    connectClient();
    RecordedStream opened = dialMember();
    scheduler.advanceTime(300_000);
    long packetCount = uplink.getPacketCount();
    virtualNetwork.healAllLinks();

    waitUntil(() -> uplink.getPacketCount() > packetCount, 3_000);

    waitUntil(() -> opened.connected, ROUND_TRIP_MILLIS + 10);
  }

  @Test
  void idleDialOpensNoConnectionToARelayWhoseUdpWorks() {
    Address relay = member.transport.getEndpoint().addresses().get(0);
    TestPeer neighbor = addServer(relay.uri());
    virtualNetwork.setDefaultDelayMillis(50);
    client.open(neighbor);
    scheduler.advanceTime(10_000);
    member.transport.powerOff();
    long dialCount = client.transport.getDialCount();

    client.open(
        new Endpoint(member.identity.getId(), List.of(relay)), DialPriority.IDLE, () -> REPLY);
    scheduler.advanceTime(60_000);

    assertThat(client.transport.getDialCount() - dialCount).isOne();
  }

  @Test
  void reconnectSendsFourPaddedPackets() {
    client.open(server.transport.getEndpoint(), DialPriority.HIGH, () -> REPLY);

    scheduler.advanceTime(100);

    assertThat(getLink(client, server).getPacketCount()).isEqualTo(4);
  }

  @Test
  void joinOpensNoConnectionWhereUdpHasWorked() {
    virtualNetwork.setDefaultDelayMillis(50);
    connectClient().stream.close();
    scheduler.advanceTime(20_000);
    long dialCount = client.transport.getDialCount();

    download(generateBytes(35_000));

    assertThat(client.transport.getDialCount() - dialCount).isOne();
  }

  private RecordedStream dialMember() {
    return client.open(member.transport.getEndpoint(), DialPriority.IDLE, () -> REPLY);
  }
}
