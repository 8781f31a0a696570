package app.dunhollow.db.transport.session;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.transport.noise.NoiseHandshaker;
import app.dunhollow.db.transport.packet.Protocol;
import app.dunhollow.db.transport.wire.Packet;
import app.dunhollow.db.transport.wire.Segment;
import app.dunhollow.db.transport.wire.StreamFrame;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Objects;

/** A peer that completes a handshake, and then sends whatever a test chooses. */
final class ModifiedInitiator {
  final RecordedChannel channel;
  private final SessionFixture fixture;
  private final PacketCodec codec;
  private long segmentCount;

  /** The handshake opens the stream 1. */
  ModifiedInitiator(SessionFixture fixture, Protocol protocol) throws IOException {
    this.fixture = fixture;
    channel = new RecordedChannel(protocol);
    InitiationWriter writer =
        new InitiationWriter(
            new NoiseHandshaker(Identity.generate(fixture.random), fixture.random),
            fixture.server.identity.getId(),
            fixture.random);
    RecordedChannel flight = new RecordedChannel(protocol);
    writer.sendFlight(flight, Segment.newBuilder().addFrames(createOpenFrame(1)).build(), 0);
    flight.packets.forEach(this::sendBytes);
    ByteString response = PacketCodec.readResponse(channel.packets.get(0));
    codec =
        new PacketCodec(writer.getHandshake().completeHandshake(response).cipher(), response, true);
    sendPacket(
        Packet.newBuilder()
            .setPathToken(codec.decodePacket(channel.packets.get(0)).packet().getPathToken()));
  }

  static StreamFrame.Builder createOpenFrame(long streamId) {
    return StreamFrame.newBuilder().setStreamId(streamId).setOpen(true).setEndOfMessage(true);
  }

  void sendFrame(StreamFrame.Builder frame) {
    sendSegment(Segment.newBuilder().addFrames(frame).build().toByteString());
  }

  void sendSegment(ByteString segment) {
    sendPacket(Packet.newBuilder().setFirstSegment(segmentCount++).addSegments(segment));
  }

  void sendPacket(Packet.Builder packet) {
    sendBytes(encodePacket(packet));
  }

  byte[] encodePacket(Packet.Builder packet) {
    return codec.encodePacket(packet.build());
  }

  /** Returns the encrypted packets that the server has sent. */
  List<Packet> listAnswers() {
    return channel.packets.stream()
        .map(codec::decodePacket)
        .filter(Objects::nonNull)
        .map(PacketCodec.Decoded::packet)
        .toList();
  }

  private void sendBytes(byte[] packet) {
    fixture.server.packets.acceptor.onPacket(channel, packet);
    fixture.scheduler.advanceTime(0);
  }
}
