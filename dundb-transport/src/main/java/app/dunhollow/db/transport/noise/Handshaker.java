package app.dunhollow.db.transport.noise;

import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.MachineId;
import com.google.protobuf.ByteString;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Runs both roles of the one-round-trip handshake for one identity, without I/O. Thread-safe. */
public interface Handshaker {
  /** The initiator's result. See {@code ResponderPayload.last_stream_id}. */
  record Completion(PacketCipher cipher, long lastStreamId) {}

  /** A handshake that awaits its response. Single-threaded. */
  interface Initiation {
    /** Returns the first message, which starts with at least 8 random bytes. */
    ByteString getMessage();

    /** Returns {@code FirstFlight.ticket}, which is empty for a full handshake. */
    default ByteString getTicket() {
      return ByteString.EMPTY;
    }

    /**
     * Returns whether this is a resumption that has failed with {@code refusal}. If so, the next
     * handshake with the peer is a full one.
     */
    default boolean tryDiscardTicket(String refusal) {
      return false;
    }

    /** Throws {@link IOException} unless {@code response} is the dialed peer's. Succeeds once. */
    Completion completeHandshake(ByteString response) throws IOException;
  }

  /** An authenticated first message, which the network may have replayed. Single-threaded. */
  interface Acceptance {
    MachineId getPeer();

    SymmetricKey getEarlyKey();

    /** Returns whether the initiator has dialed this machine under one of its other identities. */
    default boolean isForAlias() {
      return false;
    }

    /** Returns the second message, which starts with at least 8 random bytes. Call it once. */
    ByteString createResponse(long lastStreamId) throws IOException;

    /** Call it once, after {@link #createResponse}. */
    PacketCipher createCipher();
  }

  /** Starts a handshake; throws {@link IOException} if {@code peer} is not a usable key. */
  Initiation initiateHandshake(MachineId peer, ByteString earlyKey) throws IOException;

  /** Returns null unless this machine resumes its sessions with tickets. */
  default @Nullable TicketStore getTicketStore() {
    return null;
  }

  /** Reads {@code message}; throws {@link IOException} with the reason to refuse it. */
  Acceptance acceptHandshake(ByteString message) throws IOException;

  /** Like {@link #acceptHandshake}, for a {@code message} that came with {@code ticket}. */
  default Acceptance acceptResumption(ByteString ticket, ByteString message) throws IOException {
    return acceptHandshake(message);
  }
}
