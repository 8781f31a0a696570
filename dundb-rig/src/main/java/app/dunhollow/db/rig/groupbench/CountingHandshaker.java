package app.dunhollow.db.rig.groupbench;

import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.rig.groupbench.TrafficLedger.Purpose;
import app.dunhollow.db.transport.noise.Handshaker;
import app.dunhollow.db.transport.noise.PacketCipher;
import app.dunhollow.db.transport.wire.Initiation;
import app.dunhollow.db.transport.wire.Packet;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ProtocolException;

/** Adds each packet that a session encrypts to a {@link TrafficLedger}. */
record CountingHandshaker(Handshaker handshaker, TrafficLedger ledger) implements Handshaker {
  @Override
  public Initiation initiateHandshake(MachineId peer, ByteString earlyKey) throws IOException {
    Initiation initiation = handshaker.initiateHandshake(peer, earlyKey);
    return new Initiation() {
      @Override
      public ByteString getMessage() {
        return initiation.getMessage();
      }

      @Override
      public Completion completeHandshake(ByteString response) throws IOException {
        Completion completion = initiation.completeHandshake(response);
        return new Completion(
            new CountingCipher(completion.cipher(), ledger), completion.lastStreamId());
      }
    };
  }

  @Override
  public Acceptance acceptHandshake(ByteString message) throws IOException {
    Acceptance acceptance = handshaker.acceptHandshake(message);
    return new Acceptance() {
      @Override
      public MachineId getPeer() {
        return acceptance.getPeer();
      }

      @Override
      public SymmetricKey getEarlyKey() {
        return acceptance.getEarlyKey();
      }

      @Override
      public ByteString createResponse(long lastStreamId) throws IOException {
        return acceptance.createResponse(lastStreamId);
      }

      @Override
      public PacketCipher createCipher() {
        return new CountingCipher(acceptance.createCipher(), ledger);
      }
    };
  }

  private static final class CountingCipher implements PacketCipher {
    private final PacketCipher cipher;
    private final TrafficLedger ledger;
    private long nextNewSegment;

    CountingCipher(PacketCipher cipher, TrafficLedger ledger) {
      this.cipher = cipher;
      this.ledger = ledger;
    }

    @Override
    public void encryptPacket(long number, byte[] packet, int offset) {
      try {
        ledger.addBytes(
            classifyPacket(
                Packet.parser().parseFrom(packet, offset, packet.length - offset - TAG_BYTES)),
            (long) packet.length + TrafficLedger.PACKET_OVERHEAD_BYTES);
      } catch (InvalidProtocolBufferException e) {
        throw new UncheckedIOException(e);
      }
      cipher.encryptPacket(number, packet, offset);
    }

    @Override
    public byte[] decryptPacket(long number, byte[] packet, int offset) throws ProtocolException {
      return cipher.decryptPacket(number, packet, offset);
    }

    private Purpose classifyPacket(Packet packet) {
      if (packet.hasRepair()) {
        return Purpose.REPAIR;
      }
      if (packet.getSegmentsCount() == 0) {
        return packet.getPing() ? Purpose.PING : Purpose.ACK;
      }
      if (packet.getFirstSegment() < nextNewSegment) {
        return Purpose.RETRANSMISSION;
      }
      nextNewSegment = packet.getFirstSegment() + packet.getSegmentsCount();
      return Purpose.HEADER;
    }
  }
}
