package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.crypto.PublicKeyEncryption;
import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.membership.wire.KeyShares;
import app.dunhollow.db.replication.membership.wire.SealedKey;
import app.dunhollow.db.replication.membership.wire.WrappedKey;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * A key that encrypts commits and snapshots, and its two encrypted forms: sealed to a public key
 * with HPKE (RFC 9180), and wrapped by a successor. Its id is a hash of the secret, so a recipient
 * detects a share that contains another key.
 */
public final class ContentKey {
  public static final int ID_LENGTH = 8;

  private static final PublicKeyEncryption ENCRYPTION =
      new PublicKeyEncryption("dundb/content-key");

  private final SymmetricKey key;
  private final ByteString id;

  private ContentKey(ByteString secret) {
    key = new SymmetricKey(secret);
    id = Hashes.computeHash("dundb/key-id", secret).substring(0, ID_LENGTH);
  }

  public static ContentKey generate(Random random) {
    return new ContentKey(Bytes.generateRandom(random, SymmetricKey.LENGTH));
  }

  /** Returns the key in {@code share}, or null if the share does not contain {@code keyId}. */
  public static @Nullable ContentKey openShare(
      ByteString keyId, SealedKey share, Identity recipient) {
    return matchId(keyId, ENCRYPTION.open(recipient, share.getCiphertext(), keyId));
  }

  public ByteString getId() {
    return id;
  }

  public SymmetricKey getKey() {
    return key;
  }

  /** Seals this key to each of {@code recipients}, and wraps each of {@code predecessors} in it. */
  public KeyShares createShares(
      Collection<MachineId> recipients, List<ContentKey> predecessors, Random random) {
    KeyShares.Builder shares = KeyShares.newBuilder().setKeyId(id);
    for (MachineId recipient : recipients) {
      shares.addShares(
          SealedKey.newBuilder()
              .setRecipient(recipient.bytes())
              .setCiphertext(sealTo(recipient, random)));
    }
    for (ContentKey predecessor : predecessors) {
      shares.addPredecessors(
          WrappedKey.newBuilder()
              .setKeyId(predecessor.id)
              .setCiphertext(key.encrypt(predecessor.key.getSecret(), predecessor.id, random)));
    }
    return shares.build();
  }

  /**
   * Returns the key in {@code predecessor}, or null if it does not contain the key that it names.
   */
  public @Nullable ContentKey unwrapKey(WrappedKey predecessor) {
    return matchId(
        predecessor.getKeyId(), key.decrypt(predecessor.getCiphertext(), predecessor.getKeyId()));
  }

  @Override
  public String toString() {
    return "ContentKey[" + Bytes.encodeText(id) + "]";
  }

  private ByteString sealTo(MachineId recipient, Random random) {
    ByteString sealed = ENCRYPTION.seal(recipient, key.getSecret(), id, random);
    // X25519 refuses a public key of small order. Such a recipient gets an empty share, because
    // a failure here would let any member block key rotation with a crafted invitation.
    return sealed == null ? ByteString.EMPTY : sealed;
  }

  private static @Nullable ContentKey matchId(ByteString expectedId, @Nullable ByteString secret) {
    if (secret == null || secret.size() != SymmetricKey.LENGTH) {
      return null;
    }
    ContentKey candidate = new ContentKey(secret);
    return candidate.id.equals(expectedId) ? candidate : null;
  }
}
