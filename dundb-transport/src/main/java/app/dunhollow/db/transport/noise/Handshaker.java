package app.dunhollow.db.transport.noise;

import app.dunhollow.db.core.crypto.AgreementKeys;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.transport.packet.Requests;
import app.dunhollow.db.transport.wire.InitiatorPayload;
import app.dunhollow.db.transport.wire.Request;
import app.dunhollow.db.transport.wire.ResponderPayload;
import app.dunhollow.db.transport.wire.Response;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import com.southernstorm.noise.protocol.DHState;
import com.southernstorm.noise.protocol.HandshakeState;
import java.io.IOException;
import java.net.ProtocolException;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Random;
import javax.crypto.ShortBufferException;

/** Runs both roles of the Noise IK handshake for one identity, without I/O. Thread-safe. */
public final class Handshaker {
  /** Two keys and two tags, in the first message. */
  private static final int MAX_OVERHEAD_BYTES = 96;

  private static final ByteString PROLOGUE_PREFIX =
      ByteString.copyFromUtf8("dundb-transport-" + Requests.VERSION);

  private final MachineId localId;
  private final X25519KeyPair staticKey;
  private final Random random;

  /** The responder's result. The network can replay a request, and with it {@code firstFrame}. */
  public record Acceptance(
      MachineId peer, ByteString firstFrame, Response response, FrameCipher cipher) {}

  /** {@code random} yields the ephemeral keys, so it must be secure outside of tests. */
  public Handshaker(Identity identity, Random random) {
    this.random = random;
    localId = identity.getId();
    staticKey = new X25519KeyPair(random);
    staticKey.setPrivateKey(AgreementKeys.derivePrivateKey(identity), 0);
  }

  /** Starts a handshake; throws {@link IOException} if {@code peer} is not a usable key. */
  public Initiation initiateHandshake(MachineId peer, ByteString firstFrame) throws IOException {
    HandshakeState handshake = createHandshake(HandshakeState.INITIATOR, peer);
    handshake.getRemotePublicKey().setPublicKey(AgreementKeys.derivePublicKey(peer), 0);
    handshake.start();
    InitiatorPayload payload =
        InitiatorPayload.newBuilder()
            .setMaxVersion(Requests.VERSION)
            .setMachineId(localId.bytes())
            .setFirstFrame(firstFrame)
            .build();
    return new Initiation(
        handshake, Requests.createRequest().setHandshake(writeMessage(handshake, payload)).build());
  }

  /** Answers {@code packet}; throws {@link IOException} with the reason to refuse it. */
  public Acceptance acceptHandshake(ByteString packet) throws IOException {
    Request request = Requests.parseRequest(packet);
    if (!request.hasHandshake()) {
      throw new ProtocolException("This address belongs to a device or host, not to a relay");
    }
    HandshakeState handshake = createHandshake(HandshakeState.RESPONDER, localId);
    handshake.start();
    InitiatorPayload payload =
        InitiatorPayload.parseFrom(readMessage(handshake, request.getHandshake()));
    MachineId peer = authenticatePeer(payload.getMachineId(), handshake.getRemotePublicKey());
    int version = Math.min(payload.getMaxVersion(), Requests.VERSION);
    Requests.checkVersion(version);
    ByteString message =
        writeMessage(handshake, ResponderPayload.newBuilder().setVersion(version).build());
    return new Acceptance(
        peer,
        payload.getFirstFrame(),
        Response.newBuilder().setHandshake(message).build(),
        new FrameCipher(handshake));
  }

  /** The prologue names the responder, because two Ed25519 keys share each X25519 key. */
  private HandshakeState createHandshake(int role, MachineId responder) {
    HandshakeState handshake = NoisePrimitives.createHandshake(role, staticKey, random);
    byte[] prologue = PROLOGUE_PREFIX.concat(responder.bytes()).toByteArray();
    handshake.setPrologue(prologue, 0, prologue.length);
    return handshake;
  }

  private static MachineId authenticatePeer(ByteString claimedId, DHState remoteKey)
      throws ProtocolException {
    byte[] provenKey = new byte[remoteKey.getPublicKeyLength()];
    remoteKey.getPublicKey(provenKey, 0);
    if (claimedId.size() != MachineId.LENGTH
        || !Arrays.equals(provenKey, AgreementKeys.derivePublicKey(new MachineId(claimedId)))) {
      throw new ProtocolException("The initiator's machine id does not match its static key");
    }
    return new MachineId(claimedId);
  }

  private static ByteString writeMessage(HandshakeState handshake, MessageLite payload)
      throws ProtocolException {
    byte[] plaintext = payload.toByteArray();
    byte[] message = new byte[plaintext.length + MAX_OVERHEAD_BYTES];
    try {
      return ByteString.copyFrom(
          message, 0, handshake.writeMessage(message, 0, plaintext, 0, plaintext.length));
    } catch (ShortBufferException | IllegalArgumentException e) {
      throw new ProtocolException("Handshake failed: " + e.getMessage());
    }
  }

  private static ByteString readMessage(HandshakeState handshake, ByteString message)
      throws ProtocolException {
    byte[] payload = new byte[message.size()];
    try {
      return UnsafeByteOperations.unsafeWrap(
          payload, 0, handshake.readMessage(message.toByteArray(), 0, message.size(), payload, 0));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new ProtocolException(
          "Handshake failed authentication: it was altered, or is for another machine");
    }
  }

  /** A handshake that awaits its response. Single-threaded. */
  public static final class Initiation {
    private final HandshakeState handshake;
    private final Request request;

    private Initiation(HandshakeState handshake, Request request) {
      this.handshake = handshake;
      this.request = request;
    }

    public Request getRequest() {
      return request;
    }

    /** Throws {@link IOException} unless {@code packet} is the dialed peer's acceptance. */
    public FrameCipher completeHandshake(ByteString packet) throws IOException {
      ByteString payload = readMessage(handshake, Requests.parseResponse(packet).getHandshake());
      Requests.checkVersion(ResponderPayload.parseFrom(payload).getVersion());
      return new FrameCipher(handshake);
    }
  }
}
