package app.dunhollow.db.transport.noise;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.AgreementKeys;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.transport.packet.Requests;
import app.dunhollow.db.transport.wire.Initiation;
import app.dunhollow.db.transport.wire.InitiatorPayload;
import app.dunhollow.db.transport.wire.ResponderPayload;
import app.dunhollow.db.transport.wire.Ticket;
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
import java.util.function.Consumer;
import javax.crypto.ShortBufferException;
import org.jspecify.annotations.Nullable;

/** The Noise IK handshake, and its resumption with a pre-shared key. */
public final class NoiseHandshaker implements Handshaker {
  static final int MAX_TICKET_BYTES = 96;

  /** Commit 42a1f311 refuses a resumption with these words too. */
  private static final String AUTHENTICATION_FAILURE = "Handshake failed authentication";

  /** Two keys and two tags, in the first message. */
  private static final int MAX_OVERHEAD_BYTES = 96;

  private static final ByteString PROLOGUE_PREFIX =
      ByteString.copyFromUtf8("dundb-transport-" + Requests.VERSION);

  private final Identity identity;
  private final MachineId localId;
  private final X25519KeyPair staticKey;
  private final Random random;
  private final List<NoiseHandshaker> aliasHandshakers = new ArrayList<>(0);
  private volatile @Nullable StaticSecretCache staticSecrets;
  private volatile @Nullable TicketIssuer ticketIssuer;
  private volatile @Nullable TicketStore ticketStore;

  /** {@code random} yields the ephemeral keys, so it must be secure outside of tests. */
  public NoiseHandshaker(Identity identity, Random random) {
    this(identity, List.of(), random);
  }

  /** Also accepts the handshakes that are addressed to one of {@code aliases}. */
  public NoiseHandshaker(Identity identity, List<Identity> aliases, Random random) {
    this.random = random;
    aliases.forEach(alias -> aliasHandshakers.add(new NoiseHandshaker(alias, random)));
    this.identity = identity;
    localId = identity.getId();
    staticKey = new X25519KeyPair(random, null);
    staticKey.setPrivateKey(AgreementKeys.derivePrivateKey(identity), 0);
  }

  /** Saves one key agreement for each of up to {@code peerCount} peers, at 84 bytes each. */
  public void cacheStaticSecrets(int peerCount) {
    staticSecrets = new StaticSecretCache(peerCount);
  }

  /** For a host: lets each initiator resume, which saves three of four key agreements. */
  public void issueTickets(Clock clock) {
    ticketIssuer = new TicketIssuer(identity, clock, random);
  }

  /** Asks responders for tickets, and resumes with those in {@code store}. */
  public void useTickets(TicketStore store) {
    ticketStore = store;
  }

  @Override
  public Initiation initiateHandshake(MachineId peer, ByteString earlyKey) throws IOException {
    TicketStore store = ticketStore;
    Ticket ticket = store == null ? null : store.findTicket(peer);
    InitiatorPayload payload =
        InitiatorPayload.newBuilder()
            .setMaxVersion(Requests.VERSION)
            .setMachineId(ticket == null ? localId.bytes() : ByteString.EMPTY)
            .setEarlyKey(earlyKey)
            .setAcceptsTicket(store != null)
            .build();
    return new NoiseInitiation(peer, payload, ticket);
  }

  @Override
  public @Nullable TicketStore getTicketStore() {
    return ticketStore;
  }

  @Override
  public Acceptance acceptResumption(ByteString ticket, ByteString message) throws IOException {
    TicketIssuer issuer = ticketIssuer;
    TicketIssuer.Content content = issuer == null ? null : issuer.openTicket(ticket);
    if (content == null) {
      throw new ProtocolException(AUTHENTICATION_FAILURE + ": its ticket is invalid or expired");
    }
    HandshakeState handshake =
        createResumption(HandshakeState.RESPONDER, localId, content.secret(), null);
    handshake.start();
    return new NoiseAcceptance(
        handshake, content.peer(), readPayload(handshake, message), content.expiryMillis(), false);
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
    InitiatorPayload payload = readPayload(handshake, message);
    MachineId peer = authenticatePeer(payload.getMachineId(), handshake.getRemotePublicKey());
    TicketIssuer issuer = ticketIssuer;
    return new NoiseAcceptance(
        handshake, peer, payload, issuer == null ? 0 : issuer.computeExpiryMillis(), forAlias);
  }

  private static InitiatorPayload readPayload(HandshakeState handshake, ByteString message)
      throws IOException {
    InitiatorPayload payload = InitiatorPayload.parseFrom(readMessage(handshake, message));
    Requests.checkVersion(Math.min(payload.getMaxVersion(), Requests.VERSION));
    if (payload.getEarlyKey().size() != SymmetricKey.LENGTH) {
      throw new ProtocolException(
          "The early key has "
              + payload.getEarlyKey().size()
              + " bytes, expected "
              + SymmetricKey.LENGTH);
    }
    return payload;
  }

  private HandshakeState createHandshake(
      int role, MachineId responder, @Nullable X25519KeyPair ephemeralKey) {
    HandshakeState handshake =
        NoisePrimitives.createHandshake(role, staticKey, new X25519KeyPair(random, ephemeralKey));
    StaticSecretCache cache = staticSecrets;
    if (cache != null) {
      ((X25519KeyPair) handshake.getLocalKeyPair()).useCache(cache, handshake.getRemotePublicKey());
    }
    return setPrologue(handshake, responder);
  }

  private HandshakeState createResumption(
      int role, MachineId responder, ByteString secret, @Nullable X25519KeyPair ephemeralKey) {
    HandshakeState handshake =
        NoisePrimitives.createHandshake(role, null, new X25519KeyPair(random, ephemeralKey));
    handshake.setPreSharedKey(secret.toByteArray(), 0, secret.size());
    return setPrologue(handshake, responder);
  }

  /** The prologue names the responder, because two Ed25519 keys share each X25519 key. */
  private static HandshakeState setPrologue(HandshakeState handshake, MachineId responder) {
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
          AUTHENTICATION_FAILURE + ": it was altered, or is for another machine");
    }
  }

  private final class NoiseInitiation implements Initiation {
    private final X25519KeyPair ephemeralKey = new X25519KeyPair(random, null);
    private final MachineId peer;
    private final InitiatorPayload request;
    private final @Nullable Ticket ticket;
    private HandshakeState handshake;
    private ByteString message;

    NoiseInitiation(MachineId peer, InitiatorPayload request, @Nullable Ticket ticket)
        throws ProtocolException {
      this.ticket = ticket;
      this.peer = peer;
      this.request = request;
      ephemeralKey.generateKeyPair();
      startHandshake();
    }

    /** Every call yields the same message, so no key and nonce ever encrypt two plaintexts. */
    private void startHandshake() throws ProtocolException {
      if (ticket == null) {
        handshake = createHandshake(HandshakeState.INITIATOR, peer, ephemeralKey);
        handshake.getRemotePublicKey().setPublicKey(AgreementKeys.derivePublicKey(peer), 0);
      } else {
        handshake =
            createResumption(HandshakeState.INITIATOR, peer, ticket.getSecret(), ephemeralKey);
      }
      handshake.start();
      message = writeMessage(handshake, request);
    }

    @Override
    public ByteString getMessage() {
      return message;
    }

    @Override
    public ByteString getTicket() {
      return ticket == null ? ByteString.EMPTY : ticket.getSealed();
    }

    @Override
    public boolean tryDiscardTicket(String refusal) {
      if (ticket == null || !refusal.contains(AUTHENTICATION_FAILURE)) {
        return false;
      }
      requireNonNull(ticketStore).removeTicket(ticket);
      return true;
    }

    @Override
    public Completion completeHandshake(ByteString response) throws IOException {
      // The library destroys its state at a forged response, which any dialed address can send.
      if (handshake.getAction() == HandshakeState.FAILED) {
        startHandshake();
      }
      ResponderPayload payload = ResponderPayload.parseFrom(readMessage(handshake, response));
      Requests.checkVersion(payload.getVersion());
      NoiseCipher cipher = new NoiseCipher(handshake);
      TicketStore store = ticketStore;
      if (store != null) {
        cipher.setTicketSink(new TicketSink(store, peer, ticket));
        if (ticket != null) {
          // An eavesdropper could link two sessions with one ticket.
          store.removeTicket(ticket);
        }
      }
      return new Completion(cipher, payload.getLastStreamId());
    }
  }

  /** Outlives its handshake, and so must not refer to its ephemeral key. */
  private record TicketSink(TicketStore store, MachineId peer, @Nullable Ticket predecessor)
      implements Consumer<Ticket> {
    @Override
    public void accept(Ticket issued) {
      store.addTicket(peer, issued, predecessor);
    }
  }

  private final class NoiseAcceptance implements Acceptance {
    private final HandshakeState handshake;
    private final MachineId peer;
    private final InitiatorPayload payload;
    private final long ticketExpiryMillis;
    private final boolean forAlias;

    NoiseAcceptance(
        HandshakeState handshake,
        MachineId peer,
        InitiatorPayload payload,
        long ticketExpiryMillis,
        boolean forAlias) {
      this.handshake = handshake;
      this.peer = peer;
      this.payload = payload;
      this.ticketExpiryMillis = ticketExpiryMillis;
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
      return new SymmetricKey(payload.getEarlyKey());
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
      NoiseCipher cipher = new NoiseCipher(handshake);
      TicketIssuer issuer = ticketIssuer;
      if (issuer != null && payload.getAcceptsTicket()) {
        cipher.setTicketSource(() -> issuer.issueTicket(peer, ticketExpiryMillis));
      }
      return cipher;
    }
  }
}
