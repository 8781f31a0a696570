package app.dunhollow.db.transport.noise;

import app.dunhollow.db.core.crypto.SymmetricKey;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.InvalidAlgorithmParameterException;
import java.security.Provider;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * AES-GCM with the nonces of Noise. Each thread has one {@link Cipher} per direction, because those
 * of a session would be a third of its memory.
 */
public final class AesGcm {
  static final int TAG_BYTES = 16;
  private static final int NONCE_BYTES = 12;
  private static final ThreadLocal<@Nullable AesGcm> CURRENT = new ThreadLocal<>();
  private static volatile @Nullable Provider installedProvider;

  private final @Nullable Provider provider;
  private final ByteBuffer encodedNonce = ByteBuffer.allocate(NONCE_BYTES);
  private final Cipher decryptor;
  private Cipher encryptor;

  private AesGcm(@Nullable Provider provider) {
    this.provider = provider;
    encryptor = createCipher();
    decryptor = createCipher();
  }

  /** Makes all sessions of this process use {@code provider} in place of the platform's. */
  public static void installProvider(Provider provider) {
    installedProvider = provider;
  }

  @SuppressWarnings("ReferenceEquality") // A provider's equality is that of its properties.
  static AesGcm getCurrent() {
    AesGcm current = CURRENT.get();
    Provider provider = installedProvider;
    if (current == null || current.provider != provider) {
      current = new AesGcm(provider);
      CURRENT.set(current);
    }
    return current;
  }

  Cipher startEncryption(SecretKeySpec key, long nonce) throws GeneralSecurityException {
    try {
      encryptor.init(Cipher.ENCRYPT_MODE, key, createParameters(nonce));
    } catch (InvalidAlgorithmParameterException e) {
      // An instance refuses its previous key and nonce, which a repeated handshake message has.
      encryptor = createCipher();
      encryptor.init(Cipher.ENCRYPT_MODE, key, createParameters(nonce));
    }
    return encryptor;
  }

  Cipher startDecryption(SecretKeySpec key, long nonce) throws GeneralSecurityException {
    decryptor.init(Cipher.DECRYPT_MODE, key, createParameters(nonce));
    return decryptor;
  }

  private GCMParameterSpec createParameters(long nonce) {
    encodedNonce.putLong(NONCE_BYTES - Long.BYTES, nonce);
    return new GCMParameterSpec(TAG_BYTES * Byte.SIZE, encodedNonce.array());
  }

  private Cipher createCipher() {
    try {
      return provider == null
          ? SymmetricKey.createCipher()
          : Cipher.getInstance("AES/GCM/NoPadding", provider);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("The provider " + provider + " has no AES-GCM", e);
    }
  }
}
