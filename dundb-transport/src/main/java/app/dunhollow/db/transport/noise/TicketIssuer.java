package app.dunhollow.db.transport.noise;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.transport.wire.Ticket;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Issues and opens a responder's tickets. It keeps no state, and its key derives from the
 * machine's, so a ticket survives a restart and a lost disk. Thread-safe. See
 * journal/session-resumption.md.
 */
final class TicketIssuer {
  /** From a full handshake to the last resumption that descends from it. */
  static final long LIFETIME_MILLIS = 14 * 86_400_000L;

  private static final int SALT_BYTES = 16;

  /** What a ticket proves to the holder of {@code secret}. */
  record Content(MachineId peer, long expiryMillis, ByteString secret) {}

  private final ByteString masterKey;
  private final Clock clock;
  private final Random random;

  TicketIssuer(Identity identity, Clock clock, Random random) {
    masterKey = Hashes.computeHash("dundb.ticket.master", identity.getSeed());
    this.clock = clock;
    this.random = random;
  }

  /** Returns the expiry of the tickets that follow a full handshake. */
  long computeExpiryMillis() {
    return clock.getWallMillis() + LIFETIME_MILLIS;
  }

  /** Each ticket has a key of its own, so no limit on random nonces applies. */
  Ticket issueTicket(MachineId peer, long expiryMillis) {
    ByteString salt = Bytes.generateRandom(random, SALT_BYTES);
    ByteString expiry = Bytes.wrap(ByteBuffer.allocate(Long.BYTES).putLong(expiryMillis).array());
    return Ticket.newBuilder()
        .setSealed(
            salt.concat(deriveKey(salt).encryptOnce(expiry.concat(peer.bytes()), ByteString.EMPTY)))
        .setSecret(deriveSecret(salt))
        .setLifetimeSeconds((int) Math.max(0, (expiryMillis - clock.getWallMillis()) / 1_000))
        .build();
  }

  /** Returns null if {@code sealed} is forged or has expired. */
  @Nullable Content openTicket(ByteString sealed) {
    if (sealed.size() < SALT_BYTES) {
      return null;
    }
    ByteString salt = sealed.substring(0, SALT_BYTES);
    ByteString content =
        deriveKey(salt).decryptOnce(sealed.substring(SALT_BYTES), ByteString.EMPTY);
    if (content == null) {
      return null;
    }
    long expiryMillis = content.asReadOnlyByteBuffer().getLong();
    long remainingMillis = expiryMillis - clock.getWallMillis();
    // The upper limit ends a ticket that was issued under a fast clock.
    return remainingMillis > 0 && remainingMillis < 2 * LIFETIME_MILLIS
        ? new Content(
            new MachineId(content.substring(Long.BYTES)), expiryMillis, deriveSecret(salt))
        : null;
  }

  private SymmetricKey deriveKey(ByteString salt) {
    return new SymmetricKey(Hashes.computeHash("dundb.ticket.key", masterKey, salt));
  }

  private ByteString deriveSecret(ByteString salt) {
    return Hashes.computeHash("dundb.ticket.secret", masterKey, salt);
  }
}
