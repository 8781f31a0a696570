package app.dunhollow.db.transport.virtual;

import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.transport.noise.Handshaker;
import app.dunhollow.db.transport.noise.PacketCipher;
import app.dunhollow.db.transport.wire.Initiation;
import app.dunhollow.db.transport.wire.ResponderPayload;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.Arrays;
import java.util.Random;

/**
 * A handshake with the message sizes of Noise and without any cryptography, which would take most
 * of a simulation's time. It runs on the virtual network only.
 */
public record PlaintextHandshaker(MachineId localId, Random random) implements Handshaker {
  private static final int INITIATION_FILLER_BYTES = 102;
  private static final int RESPONSE_FILLER_BYTES = 50;

  @Override
  public Initiation initiateHandshake(MachineId peer, ByteString earlyKey) {
    ByteString message =
        Bytes.generateRandom(random, INITIATION_FILLER_BYTES)
            .concat(localId.bytes())
            .concat(earlyKey);
    return new Initiation() {
      @Override
      public ByteString getMessage() {
        return message;
      }

      @Override
      public Completion completeHandshake(ByteString response) throws IOException {
        return new Completion(
            new TaggingCipher(response.substring(0, PacketCipher.TAG_BYTES)),
            ResponderPayload.parseFrom(response.substring(RESPONSE_FILLER_BYTES))
                .getLastStreamId());
      }
    };
  }

  @Override
  public Acceptance acceptHandshake(ByteString message) {
    ByteString payload = message.substring(INITIATION_FILLER_BYTES);
    ByteString filler = Bytes.generateRandom(random, RESPONSE_FILLER_BYTES);
    return new Acceptance() {
      @Override
      public MachineId getPeer() {
        return new MachineId(payload.substring(0, MachineId.LENGTH));
      }

      @Override
      public SymmetricKey getEarlyKey() {
        return new SymmetricKey(payload.substring(MachineId.LENGTH));
      }

      @Override
      public ByteString createResponse(long lastStreamId) {
        return filler.concat(
            ResponderPayload.newBuilder().setLastStreamId(lastStreamId).build().toByteString());
      }

      @Override
      public PacketCipher createCipher() {
        return new TaggingCipher(filler.substring(0, PacketCipher.TAG_BYTES));
      }
    };
  }

  /** Appends a constant of its session, so that it refuses the packets of any other. */
  private record TaggingCipher(ByteString tag) implements PacketCipher {
    @Override
    public void encryptPacket(long number, byte[] packet, int offset) {
      tag.copyTo(packet, packet.length - TAG_BYTES);
    }

    @Override
    public byte[] decryptPacket(long number, byte[] packet, int offset) throws ProtocolException {
      int tagOffset = packet.length - TAG_BYTES;
      if (tagOffset < offset || !tag.equals(ByteString.copyFrom(packet, tagOffset, TAG_BYTES))) {
        throw new ProtocolException("The packet belongs to another session");
      }
      return Arrays.copyOfRange(packet, offset, tagOffset);
    }
  }
}
