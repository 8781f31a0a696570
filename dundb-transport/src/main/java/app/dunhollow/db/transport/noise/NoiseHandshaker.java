package app.dunhollow.db.transport.noise;

import app.dunhollow.db.core.crypto.AgreementKeys;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.transport.packet.Requests;
import app.dunhollow.db.transport.wire.Initiation;
import app.dunhollow.db.transport.wire.InitiatorPayload;
import app.dunhollow.db.transport.wire.ResponderPayload;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import com.southernstorm.noise.protocol.DHState;
import com.southernstorm.noise.protocol.HandshakeState;
import java.io.IOException;
import java.net.ProtocolException;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import javax.crypto.ShortBufferException;
import org.jspecify.annotations.Nullable;

/** The Noise IK handshake. */
public final class NoiseHandshaker implements Handshaker {
  /** Two keys and two tags, in the first message. */
  private static final int MAX_OVERHEAD_BYTES = 96;

  private static final ByteString PROLOGUE_PREFIX =
      ByteString.copyFromUtf8("dundb-transport-" + Requests.VERSION);

  private final MachineId localId;
  private final X25519KeyPair staticKey;
  private final Random random;
  private final List<NoiseHandshaker> aliasHandshakers = new ArrayList<>(0);
  private volatile @Nullable StaticSecretCache staticSecrets;

  /** {@code random} yields the ephemeral keys, so it must be secure outside of tests. */
  public NoiseHandshaker(Identity identity, Random random) {
    this(identity, List.of(), random);
  }

  /** Also accepts the handshakes that are addressed to one of {@code aliases}. */
  public NoiseHandshaker(Identity identity, List<Identity> aliases, Random random) {
    this.random = random;
    aliases.forEach(alias -> aliasHandshakers.add(new NoiseHandshaker(alias, random)));
    localId = identity.getId();
    staticKey = new X25519KeyPair(random, null);
    staticKey.setPrivateKey(AgreementKeys.derivePrivateKey(identity), 0);
  }

  /** Saves one key agreement for each of up to {@code peerCount} peers, at 84 bytes each. */
  public void cacheStaticSecrets(int peerCount) {
    staticSecrets = new StaticSecretCache(peerCount);
  }

  @Override
  public Initiation initiateHandshake(MachineId peer, ByteString earlyKey) throws IOException {
    InitiatorPayload payload =
        InitiatorPayload.newBuilder()
            .setMaxVersion(Requests.VERSION)
            .setMachineId(localId.bytes())
            .setEarlyKey(earlyKey)
            .build();
    return new NoiseInitiation(peer, payload);
  }

  @Override
  public Acceptance acceptHandshake(ByteString message) throws IOException {
    try {
      return readInitiation(message, false);
    } catch (ProtocolException e) {
      for (NoiseHandshaker alias : aliasHandshakers) {
        try {
          return alias.readInitiation(message, true);
        } catch (ProtocolException aliasFailure) {
          e.addSuppressed(aliasFailure);
        }
      }
      throw e;
    }
  }

  private Acceptance readInitiation(ByteString message, boolean forAlias) throws IOException {
    HandshakeState handshake = createHandshake(HandshakeState.RESPONDER, localId, null);
    handshake.start();
    InitiatorPayload payload = InitiatorPayload.parseFrom(readMessage(handshake, message));
    MachineId peer = authenticatePeer(payload.getMachineId(), handshake.getRemotePublicKey());
    Requests.checkVersion(Math.min(payload.getMaxVersion(), Requests.VERSION));
    if (payload.getEarlyKey().size() != SymmetricKey.LENGTH) {
      throw new ProtocolException(
          "The early key has "
              + payload.getEarlyKey().size()
              + " bytes, expected "
              + SymmetricKey.LENGTH);
    }
    return new NoiseAcceptance(handshake, peer, new SymmetricKey(payload.getEarlyKey()), forAlias);
  }

  /** The prologue names the responder, because two Ed25519 keys share each X25519 key. */
  private HandshakeState createHandshake(
      int role, MachineId responder, @Nullable X25519KeyPair ephemeralKey) {
    HandshakeState handshake =
        NoisePrimitives.createHandshake(role, staticKey, new X25519KeyPair(random, ephemeralKey));
    StaticSecretCache cache = staticSecrets;
    if (cache != null) {
      ((X25519KeyPair) handshake.getLocalKeyPair()).useCache(cache, handshake.getRemotePublicKey());
    }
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

  private final class NoiseInitiation implements Initiation {
    private final X25519KeyPair ephemeralKey = new X25519KeyPair(random, null);
    private final MachineId peer;
    private final InitiatorPayload request;
    private HandshakeState handshake;
    private ByteString message;

    NoiseInitiation(MachineId peer, InitiatorPayload request) throws ProtocolException {
      this.peer = peer;
      this.request = request;
      ephemeralKey.generateKeyPair();
      startHandshake();
    }

    /** Every call yields the same message, so no key and nonce ever encrypt two plaintexts. */
    private void startHandshake() throws ProtocolException {
      handshake = createHandshake(HandshakeState.INITIATOR, peer, ephemeralKey);
      handshake.getRemotePublicKey().setPublicKey(AgreementKeys.derivePublicKey(peer), 0);
      handshake.start();
      message = writeMessage(handshake, request);
    }

    @Override
    public ByteString getMessage() {
      return message;
    }

    @Override
    public Completion completeHandshake(ByteString response) throws IOException {
      // The library destroys its state at a forged response, which any dialed address can send.
      if (handshake.getAction() == HandshakeState.FAILED) {
        startHandshake();
      }
      ResponderPayload payload = ResponderPayload.parseFrom(readMessage(handshake, response));
      Requests.checkVersion(payload.getVersion());
      return new Completion(new NoiseCipher(handshake), payload.getLastStreamId());
    }
  }

  private static final class NoiseAcceptance implements Acceptance {
    private final HandshakeState handshake;
    private final MachineId peer;
    private final SymmetricKey earlyKey;
    private final boolean forAlias;

    NoiseAcceptance(
        HandshakeState handshake, MachineId peer, SymmetricKey earlyKey, boolean forAlias) {
      this.handshake = handshake;
      this.peer = peer;
      this.earlyKey = earlyKey;
      this.forAlias = forAlias;
    }

    @Override
    public boolean isForAlias() {
      return forAlias;
    }

    @Override
    public MachineId getPeer() {
      return peer;
    }

    @Override
    public SymmetricKey getEarlyKey() {
      return earlyKey;
    }

    @Override
    public ByteString createResponse(long lastStreamId) throws ProtocolException {
      return writeMessage(
          handshake,
          ResponderPayload.newBuilder()
              .setVersion(Requests.VERSION)
              .setLastStreamId(lastStreamId)
              .build());
    }

    @Override
    public PacketCipher createCipher() {
      return new NoiseCipher(handshake);
    }
  }
}
