package app.dunhollow.db.core.attachment;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.Bytes;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * The STREAM construction of Hoang, Reyhanitabar, Rogaway and Vizár over AES-256-GCM: a segment's
 * nonce holds its index and whether it is the last. A secret encrypts one attachment. Not
 * thread-safe.
 */
public final class AttachmentCipher {
  private static final int NONCE_LENGTH = 12;

  private final Cipher cipher = SymmetricKey.createCipher();
  private final SecretKeySpec key;

  public AttachmentCipher(ByteString secret) {
    key =
        new SecretKeySpec(
            Hashes.computeHash("dundb/attachment-key/1", secret).toByteArray(), "AES");
  }

  /** Encrypts the first {@code length} bytes of {@code plaintext}. */
  public ByteString encryptSegment(int index, boolean last, byte[] plaintext, int length) {
    try {
      cipher.init(Cipher.ENCRYPT_MODE, key, createParameters(index, last));
      return Bytes.wrap(cipher.doFinal(plaintext, 0, length));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM encryption failed", e);
    }
  }

  /** Returns null if {@code ciphertext} fails authentication. */
  public byte @Nullable [] decryptSegment(int index, boolean last, ByteString ciphertext) {
    try {
      cipher.init(Cipher.DECRYPT_MODE, key, createParameters(index, last));
      return cipher.doFinal(ciphertext.toByteArray());
    } catch (AEADBadTagException e) {
      return null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM decryption failed", e);
    }
  }

  private static GCMParameterSpec createParameters(int index, boolean last) {
    byte[] nonce =
        ByteBuffer.allocate(NONCE_LENGTH)
            .putInt(NONCE_LENGTH - 1 - Integer.BYTES, index)
            .put(NONCE_LENGTH - 1, (byte) (last ? 1 : 0))
            .array();
    return new GCMParameterSpec(AttachmentId.TAG_BYTES * Byte.SIZE, nonce);
  }
}
