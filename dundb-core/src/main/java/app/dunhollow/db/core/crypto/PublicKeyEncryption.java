package app.dunhollow.db.core.crypto;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import com.google.protobuf.ByteString;
import java.util.Random;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.crypto.hpke.HPKEContextWithEncapsulation;
import org.bouncycastle.crypto.params.X25519PrivateKeyParameters;
import org.bouncycastle.crypto.params.X25519PublicKeyParameters;
import org.jspecify.annotations.Nullable;

/** HPKE (RFC 9180) in base mode, with X25519, HKDF-SHA256 and AES-256-GCM. */
public final class PublicKeyEncryption {
  private static final int ENCAPSULATION_LENGTH = AgreementKeys.LENGTH;
  private static final int TAG_LENGTH = 16;

  /** The bytes that {@link #seal} adds to its plaintext. */
  public static final int OVERHEAD_LENGTH = ENCAPSULATION_LENGTH + TAG_LENGTH;

  private final byte[] info;

  /** {@code purpose} is HPKE's info parameter, which separates the uses of a key. */
  public PublicKeyEncryption(String purpose) {
    info = ByteString.copyFromUtf8(purpose).toByteArray();
  }

  /** Returns the encapsulation and the ciphertext, or null if {@code recipient} has small order. */
  public @Nullable ByteString seal(
      MachineId recipient, ByteString plaintext, ByteString associatedData, Random random) {
    X25519PrivateKeyParameters ephemeral =
        new X25519PrivateKeyParameters(
            Bytes.generateRandom(random, AgreementKeys.LENGTH).toByteArray());
    try {
      HPKEContextWithEncapsulation context =
          createSuite()
              .setupBaseS(
                  derivePublicKey(recipient),
                  info,
                  new AsymmetricCipherKeyPair(ephemeral.generatePublicKey(), ephemeral));
      return Bytes.wrap(context.getEncapsulation())
          .concat(Bytes.wrap(context.seal(associatedData.toByteArray(), plaintext.toByteArray())));
    } catch (InvalidCipherTextException | IllegalStateException e) {
      return null;
    }
  }

  /** Reverses {@link #seal}; returns null if {@code sealed} fails authentication. */
  public @Nullable ByteString open(
      Identity recipient, ByteString sealed, ByteString associatedData) {
    if (sealed.size() < OVERHEAD_LENGTH) {
      return null;
    }
    AsymmetricCipherKeyPair keyPair =
        new AsymmetricCipherKeyPair(
            derivePublicKey(recipient.getId()),
            new X25519PrivateKeyParameters(AgreementKeys.derivePrivateKey(recipient)));
    try {
      return Bytes.wrap(
          createSuite()
              .setupBaseR(sealed.substring(0, ENCAPSULATION_LENGTH).toByteArray(), keyPair, info)
              .open(
                  associatedData.toByteArray(),
                  sealed.substring(ENCAPSULATION_LENGTH).toByteArray()));
    } catch (InvalidCipherTextException | IllegalStateException e) {
      return null;
    }
  }

  private static X25519PublicKeyParameters derivePublicKey(MachineId machine) {
    return new X25519PublicKeyParameters(AgreementKeys.derivePublicKey(machine));
  }

  private static HPKE createSuite() {
    return new HPKE(
        HPKE.mode_base, HPKE.kem_X25519_SHA256, HPKE.kdf_HKDF_SHA256, HPKE.aead_AES_GCM256);
  }
}
