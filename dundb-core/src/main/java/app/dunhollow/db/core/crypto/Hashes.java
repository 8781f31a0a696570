package app.dunhollow.db.core.crypto;

import app.dunhollow.db.core.id.Bytes;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** SHA-256 with domain separation. */
public final class Hashes {
  public static final int LENGTH = 32;

  private static final ThreadLocal<MessageDigest> DIGEST =
      ThreadLocal.withInitial(Hashes::createDigest);

  private Hashes() {}

  /** Hashes the UTF-8 {@code domain} and each part, each after its 32-bit big-endian length. */
  public static ByteString computeHash(String domain, ByteString... parts) {
    MessageDigest digest = DIGEST.get();
    // An Error may have interrupted this thread's previous hash.
    digest.reset();
    addPart(digest, ByteString.copyFromUtf8(domain));
    for (ByteString part : parts) {
      addPart(digest, part);
    }
    return Bytes.wrap(digest.digest());
  }

  private static void addPart(MessageDigest digest, ByteString part) {
    digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(part.size()).array());
    digest.update(part.asReadOnlyByteBuffer());
  }

  /** Returns a new SHA-256 instance. */
  public static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("The platform has no SHA-256 provider", e);
    }
  }
}
