package app.dunhollow.db.replication.snapshot;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * Decrypts the chunks of one snapshot. The header is under a content key. In a reusable snapshot,
 * it ends with a random secret for each other chunk, so a new content key changes no other chunk.
 * Thread-safe.
 */
public final class SnapshotCipher {
  static final int SECRET_BYTES = 16;

  /** The field of the header message that has the secrets; older releases skip it. */
  private static final int SECRETS_FIELD_NUMBER = 15;

  private final GroupId groupId;
  private final SymmetricKey contentKey;
  private final ByteString header;

  /** Null if all chunks are under the content key. */
  private final @Nullable ByteString secrets;

  public SnapshotCipher(Manifest manifest, SymmetricKey contentKey, ByteString headerCiphertext) {
    groupId = manifest.getGroupId();
    this.contentKey = contentKey;
    ByteString plaintext = orEmpty(contentKey.decrypt(headerCiphertext, groupId.bytes()));
    if (manifest.isReusable()) {
      int secretBytes = SECRET_BYTES * (manifest.getChunkCount() - 1);
      int fieldBytes =
          CodedOutputStream.computeTagSize(SECRETS_FIELD_NUMBER)
              + CodedOutputStream.computeUInt32SizeNoTag(secretBytes)
              + secretBytes;
      boolean valid = plaintext.size() >= fieldBytes;
      header = valid ? plaintext.substring(0, plaintext.size() - fieldBytes) : ByteString.EMPTY;
      secrets =
          valid
              ? plaintext.substring(plaintext.size() - secretBytes)
              : Bytes.wrap(new byte[secretBytes]);
    } else {
      header = plaintext;
      secrets = null;
    }
  }

  /** Returns what follows the tables' header in the plaintext of chunk 0. */
  static ByteString encodeSecrets(ByteString secrets) {
    byte[] field = new byte[CodedOutputStream.computeBytesSize(SECRETS_FIELD_NUMBER, secrets)];
    try {
      CodedOutputStream.newInstance(field).writeBytes(SECRETS_FIELD_NUMBER, secrets);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Bytes.wrap(field);
  }

  /** Equal input gives an equal result, so a device with the same rows can reproduce a chunk. */
  static ByteString encryptChunk(GroupId groupId, ByteString secret, ByteString chunk) {
    return deriveKey(secret).encryptOnce(chunk, groupId.bytes());
  }

  /** Returns an empty value, which the tables report, if the header is signed but undecryptable. */
  public ByteString getHeader() {
    return header;
  }

  /** Like {@link #getHeader}, for the chunk at {@code index}, from 1. */
  public ByteString decryptChunk(int index, ByteString ciphertext) {
    return orEmpty(
        secrets == null
            ? contentKey.decrypt(ciphertext, groupId.bytes())
            : deriveKey(getSecret(index)).decryptOnce(ciphertext, groupId.bytes()));
  }

  ByteString getSecret(int index) {
    return requireNonNull(secrets).substring(SECRET_BYTES * (index - 1), SECRET_BYTES * index);
  }

  private static SymmetricKey deriveKey(ByteString secret) {
    return new SymmetricKey(Hashes.computeHash("dundb/chunk-key/1", secret));
  }

  private static ByteString orEmpty(@Nullable ByteString plaintext) {
    return plaintext == null ? ByteString.EMPTY : plaintext;
  }
}
