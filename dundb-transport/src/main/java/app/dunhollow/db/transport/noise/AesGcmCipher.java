package app.dunhollow.db.transport.noise;

import static java.util.Objects.requireNonNull;

import com.southernstorm.noise.protocol.CipherState;
import java.security.GeneralSecurityException;
import javax.crypto.BadPaddingException;
import javax.crypto.Cipher;
import javax.crypto.IllegalBlockSizeException;
import javax.crypto.ShortBufferException;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** Adapts {@link AesGcm}, which uses the processor's AES instructions, to noise-java. */
final class AesGcmCipher implements CipherState {
  private static final int TAG_BYTES = AesGcm.TAG_BYTES;

  private static final int KEY_BYTES = 32;

  private @Nullable SecretKeySpec key;
  private long nonce;

  @Override
  public int encryptWithAd(
      byte @Nullable [] associatedData,
      byte[] input,
      int inputOffset,
      byte[] output,
      int outputOffset,
      int length)
      throws ShortBufferException {
    try {
      return startMessage(Cipher.ENCRYPT_MODE, associatedData)
          .doFinal(input, inputOffset, length, output, outputOffset);
    } catch (BadPaddingException | IllegalBlockSizeException e) {
      throw new IllegalStateException("AES-GCM encryption failed", e);
    }
  }

  @Override
  public int decryptWithAd(
      byte @Nullable [] associatedData,
      byte[] input,
      int inputOffset,
      byte[] output,
      int outputOffset,
      int length)
      throws ShortBufferException, BadPaddingException {
    if (length < TAG_BYTES) {
      throw new BadPaddingException("Ciphertext has " + length + " bytes, minimum " + TAG_BYTES);
    }
    try {
      return startMessage(Cipher.DECRYPT_MODE, associatedData)
          .doFinal(input, inputOffset, length, output, outputOffset);
    } catch (IllegalBlockSizeException e) {
      throw new IllegalStateException("AES-GCM decryption failed", e);
    }
  }

  SecretKeySpec getKey() {
    return requireNonNull(key);
  }

  /** In the IK pattern every payload is encrypted, so a key is always present here. */
  private Cipher startMessage(int mode, byte @Nullable [] associatedData) {
    long number = nonce;
    nonce = Math.addExact(nonce, 1);
    Cipher cipher;
    try {
      AesGcm ciphers = AesGcm.getCurrent();
      cipher =
          mode == Cipher.ENCRYPT_MODE
              ? ciphers.startEncryption(getKey(), number)
              : ciphers.startDecryption(getKey(), number);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("The AES-GCM provider refused a key or nonce", e);
    }
    if (associatedData != null) {
      cipher.updateAAD(associatedData);
    }
    return cipher;
  }

  @Override
  public void initializeKey(byte[] newKey, int offset) {
    key = new SecretKeySpec(newKey, offset, KEY_BYTES, "AES");
    nonce = 0;
  }

  @Override
  public CipherState fork(byte[] newKey, int offset) {
    CipherState forked = new AesGcmCipher();
    forked.initializeKey(newKey, offset);
    return forked;
  }

  @Override
  public void setNonce(long nonce) {
    this.nonce = nonce;
  }

  @Override
  public boolean hasKey() {
    return key != null;
  }

  @Override
  public void destroy() {
    key = null;
  }

  @Override
  public String getCipherName() {
    return "AESGCM";
  }

  @Override
  public int getKeyLength() {
    return KEY_BYTES;
  }

  @Override
  public int getMACLength() {
    return hasKey() ? TAG_BYTES : 0;
  }
}
