package app.dunhollow.db.transport.session;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.transport.packet.Protocol;
import app.dunhollow.db.transport.virtual.VirtualLink;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An idle session between a device and a host that are 50 ms apart. */
class HeartbeatTest extends SessionFixture {
  private final VirtualLink uplink = getLink(client, server);
  private final VirtualLink downlink = getLink(server, client);

  HeartbeatTest() {
    super(1);
    server.network.followPeerModes();
  }

  @ParameterizedTest
  @EnumSource
  void idleDeviceSendsOnlyFourPacketsAMinute(Protocol protocol) {
    RecordedStream opened = connectClient(protocol);
    long upCount = uplink.getPacketCount();
    long downCount = downlink.getPacketCount();

    scheduler.advanceTime(600_000);

    // A session over TCP also tries UDP again.
    assertThat(uplink.getPacketCount() - upCount).isBetween(40L, 45L);
    assertThat(downlink.getPacketCount() - downCount).isBetween(300L, 330L);
    assertThat(opened.suspicionCount + server.accepted.get(0).suspicionCount).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void idleDeviceSuspectsASilentHostInFourSeconds(Protocol protocol) {
    RecordedStream opened = connectClient(protocol);

    downlink.cut();

    waitUntil(() -> opened.suspected, 4_100);
  }

  @ParameterizedTest
  @EnumSource
  void heartbeatsDoNotHideThatAWriteIsNotHeard(Protocol protocol) {
    RecordedStream opened = connectClient(protocol);
    scheduler.advanceTime(1_500);
    uplink.cut();

    opened.stream.sendMessage(ByteString.copyFromUtf8("write"));

    waitUntil(() -> opened.suspected, 2_000);
  }

  @Test
  void lostAcceptanceIsRepeatedWithoutASuspicion() {
    // The first two packets confirm the session.
    AtomicInteger packetCount = new AtomicInteger();
    server.packets.interceptor =
        (packet, delivery) -> {
          if (packet[0] != PacketCodec.FROM_INITIATOR || packetCount.incrementAndGet() != 3) {
            delivery.accept(packet);
          }
        };
    RecordedStream opened = connectClient(Protocol.DATAGRAM);
    long upCount = uplink.getPacketCount();

    scheduler.advanceTime(60_000);

    assertThat(uplink.getPacketCount() - upCount).isEqualTo(4);
    assertThat(opened.suspicionCount + server.accepted.get(0).suspicionCount).isZero();
  }

  @Test
  void vanishedDeviceCostsFewPackets() {
    connectClient(Protocol.DATAGRAM);
    long downCount = downlink.getPacketCount();

    List.of(uplink, downlink).forEach(VirtualLink::cut);

    waitUntil(server.accepted.get(0)::isClosed, 48_000);
    assertThat(downlink.getPacketCount() - downCount).isLessThanOrEqualTo(12);
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 3_000, 10_000, 25_000})
  void messageOfAnOutageArrivesSoonAfterIt(int outageMillis) {
    RecordedStream opened = connectClient(Protocol.DATAGRAM);
    List.of(uplink, downlink).forEach(VirtualLink::cut);
    server.accepted.get(0).stream.sendMessage(ByteString.copyFromUtf8("commit"));
    scheduler.advanceTime(outageMillis);

    List.of(uplink, downlink).forEach(VirtualLink::heal);

    waitUntil(opened::isAnswered, 2_500);
  }

  @Test
  void heartbeatsPauseInTheBackground() {
    RecordedStream opened = connectClient(Protocol.DATAGRAM);
    client.network.setForeground(false);
    scheduler.advanceTime(1_000);
    long downCount = downlink.getPacketCount();

    scheduler.advanceTime(100_000);
    assertThat(downlink.getPacketCount() - downCount).isEqualTo(4);
    client.network.setForeground(true);
    scheduler.advanceTime(1_000);
    long upCount = uplink.getPacketCount();
    scheduler.advanceTime(10_000);

    assertThat(uplink.getPacketCount()).isEqualTo(upCount);
    assertThat(opened.suspicionCount).isZero();
  }

  private RecordedStream connectClient(Protocol protocol) {
    if (protocol == Protocol.STREAM) {
      virtualNetwork.blockDatagrams();
    }
    RecordedStream opened = client.open(server);
    scheduler.advanceTime(17_000);
    return opened;
  }
}
