package app.dunhollow.db.core.crypto;

import app.dunhollow.db.core.id.Bytes;
import com.google.protobuf.ByteString;
import java.security.GeneralSecurityException;
import java.security.InvalidAlgorithmParameterException;
import java.util.Random;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * An AES-256-GCM key. Nonces are random, because a restored or cloned disk would repeat a counter.
 */
public final class SymmetricKey {
  public static final int LENGTH = 32;

  private static final int NONCE_LENGTH = 12;
  private static final int TAG_LENGTH = 16;
  private static final ByteString ZERO_NONCE = Bytes.wrap(new byte[NONCE_LENGTH]);
  private static final ThreadLocal<Cipher> CIPHER =
      ThreadLocal.withInitial(SymmetricKey::createCipher);

  private final SecretKeySpec key;

  public SymmetricKey(ByteString secret) {
    Bytes.checkLength("Symmetric key", secret, LENGTH);
    key = new SecretKeySpec(secret.toByteArray(), "AES");
  }

  public ByteString getSecret() {
    return Bytes.wrap(key.getEncoded());
  }

  /** Returns the nonce, the ciphertext and the tag, concatenated. */
  public ByteString encrypt(ByteString plaintext, ByteString associatedData, Random random) {
    return encryptWithNonce(plaintext, associatedData, Bytes.generateRandom(random, NONCE_LENGTH));
  }

  /**
   * Returns the ciphertext and the tag under a nonce of zeros. Only one such result of a key may
   * ever be stored or sent.
   */
  public ByteString encryptOnce(ByteString plaintext, ByteString associatedData) {
    return encryptWithNonce(plaintext, associatedData, ZERO_NONCE).substring(NONCE_LENGTH);
  }

  /** Reverses {@link #encryptOnce}; returns null if {@code sealed} fails authentication. */
  public @Nullable ByteString decryptOnce(ByteString sealed, ByteString associatedData) {
    return decrypt(ZERO_NONCE.concat(sealed), associatedData);
  }

  private ByteString encryptWithNonce(
      ByteString plaintext, ByteString associatedData, ByteString nonce) {
    byte[] output = new byte[NONCE_LENGTH + plaintext.size() + TAG_LENGTH];
    nonce.copyTo(output, 0);
    try {
      initializeCipher(Cipher.ENCRYPT_MODE, output, associatedData)
          .doFinal(plaintext.toByteArray(), 0, plaintext.size(), output, NONCE_LENGTH);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM encryption failed", e);
    }
    return Bytes.wrap(output);
  }

  /** Reverses {@link #encrypt}; returns null if {@code sealed} fails authentication. */
  public @Nullable ByteString decrypt(ByteString sealed, ByteString associatedData) {
    if (sealed.size() < NONCE_LENGTH + TAG_LENGTH) {
      return null;
    }
    byte[] input = sealed.toByteArray();
    try {
      return Bytes.wrap(
          initializeCipher(Cipher.DECRYPT_MODE, input, associatedData)
              .doFinal(input, NONCE_LENGTH, input.length - NONCE_LENGTH));
    } catch (AEADBadTagException e) {
      return null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM decryption failed", e);
    }
  }

  private Cipher initializeCipher(int mode, byte[] sealed, ByteString associatedData)
      throws GeneralSecurityException {
    GCMParameterSpec parameters =
        new GCMParameterSpec(TAG_LENGTH * Byte.SIZE, sealed, 0, NONCE_LENGTH);
    Cipher cipher = CIPHER.get();
    try {
      cipher.init(mode, key, parameters);
    } catch (InvalidAlgorithmParameterException e) {
      // A cipher instance refuses its previous key and nonce, which a replayed simulation repeats.
      cipher = createCipher();
      cipher.init(mode, key, parameters);
    }
    cipher.updateAAD(associatedData.toByteArray());
    return cipher;
  }

  /** Returns a new instance of the platform's AES-GCM. */
  public static Cipher createCipher() {
    try {
      return Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("The platform has no AES-GCM provider", e);
    }
  }
}
