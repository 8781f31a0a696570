package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.crypto.AgreementKeys;
import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.membership.wire.KeyShares;
import app.dunhollow.db.replication.membership.wire.SealedKey;
import app.dunhollow.db.replication.membership.wire.WrappedKey;
import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.crypto.hpke.HPKEContextWithEncapsulation;
import org.bouncycastle.crypto.params.X25519PrivateKeyParameters;
import org.bouncycastle.crypto.params.X25519PublicKeyParameters;
import org.jspecify.annotations.Nullable;

/**
 * A key that encrypts commits and snapshots, and its two encrypted forms: sealed to a public key
 * with HPKE (RFC 9180), and wrapped by a successor. Its id is a hash of the secret, so a recipient
 * detects a share that contains another key.
 */
public final class ContentKey {
  public static final int ID_LENGTH = 8;

  private static final int ENCAPSULATION_LENGTH = X25519PublicKeyParameters.KEY_SIZE;
  private static final int SHARE_LENGTH = ENCAPSULATION_LENGTH + SymmetricKey.LENGTH + 16;
  private static final byte[] HPKE_INFO = "dundb/content-key".getBytes(StandardCharsets.UTF_8);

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
    ByteString sealed = share.getCiphertext();
    if (sealed.size() != SHARE_LENGTH) {
      return null;
    }
    AsymmetricCipherKeyPair keyPair =
        new AsymmetricCipherKeyPair(
            derivePublicKey(recipient.getId()),
            new X25519PrivateKeyParameters(AgreementKeys.derivePrivateKey(recipient)));
    try {
      byte[] secret =
          createSuite()
              .setupBaseR(
                  sealed.substring(0, ENCAPSULATION_LENGTH).toByteArray(), keyPair, HPKE_INFO)
              .open(keyId.toByteArray(), sealed.substring(ENCAPSULATION_LENGTH).toByteArray());
      return matchId(keyId, Bytes.wrap(secret));
    } catch (InvalidCipherTextException | IllegalStateException e) {
      return null;
    }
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
    X25519PrivateKeyParameters ephemeral =
        new X25519PrivateKeyParameters(
            Bytes.generateRandom(random, X25519PrivateKeyParameters.KEY_SIZE).toByteArray());
    try {
      HPKEContextWithEncapsulation context =
          createSuite()
              .setupBaseS(
                  derivePublicKey(recipient),
                  HPKE_INFO,
                  new AsymmetricCipherKeyPair(ephemeral.generatePublicKey(), ephemeral));
      return Bytes.wrap(context.getEncapsulation())
          .concat(Bytes.wrap(context.seal(id.toByteArray(), key.getSecret().toByteArray())));
    } catch (InvalidCipherTextException | IllegalStateException e) {
      // X25519 refuses a public key of small order. Such a recipient gets an empty share, because
      // a failure here would let any member block key rotation with a crafted invitation.
      return ByteString.EMPTY;
    }
  }

  private static @Nullable ContentKey matchId(ByteString expectedId, @Nullable ByteString secret) {
    if (secret == null || secret.size() != SymmetricKey.LENGTH) {
      return null;
    }
    ContentKey candidate = new ContentKey(secret);
    return candidate.id.equals(expectedId) ? candidate : null;
  }

  private static X25519PublicKeyParameters derivePublicKey(MachineId machine) {
    return new X25519PublicKeyParameters(AgreementKeys.derivePublicKey(machine));
  }

  private static HPKE createSuite() {
    return new HPKE(
        HPKE.mode_base, HPKE.kem_X25519_SHA256, HPKE.kdf_HKDF_SHA256, HPKE.aead_AES_GCM256);
  }
}
