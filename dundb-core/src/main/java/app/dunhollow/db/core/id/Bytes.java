package app.dunhollow.db.core.id;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Base64;
import java.util.Comparator;
import java.util.Random;
import org.bouncycastle.util.encoders.Hex;

/** Conversions of immutable byte strings. */
public final class Bytes {
  /** Unsigned lexicographic order, which is also the key order of every store. */
  public static final Comparator<ByteString> ORDER = Bytes::compareUnsigned;

  private Bytes() {}

  /** The comparator of the protobuf library allocates two iterators. */
  private static int compareUnsigned(ByteString first, ByteString second) {
    int commonSize = Math.min(first.size(), second.size());
    for (int index = 0; index < commonSize; index++) {
      int difference = (first.byteAt(index) & 0xFF) - (second.byteAt(index) & 0xFF);
      if (difference != 0) {
        return difference;
      }
    }
    return first.size() - second.size();
  }

  /** Wraps {@code array} without a copy. The caller must not modify it afterward. */
  public static ByteString wrap(byte[] array) {
    return UnsafeByteOperations.unsafeWrap(array);
  }

  /** Returns {@code length} bytes drawn from {@code random}. */
  public static ByteString generateRandom(Random random, int length) {
    byte[] array = new byte[length];
    random.nextBytes(array);
    return wrap(array);
  }

  /** Returns URL-safe Base64 without padding. */
  public static String encodeText(ByteString bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes.toByteArray());
  }

  /** Reverses {@link #encodeText}; throws {@link IllegalArgumentException} on other input. */
  public static ByteString decodeText(String text) {
    return wrap(Base64.getUrlDecoder().decode(text));
  }

  /** Returns lowercase hexadecimal digits. */
  public static String encodeHex(ByteString bytes) {
    return Hex.toHexString(bytes.toByteArray());
  }

  /** Reverses {@link #encodeHex}. {@code text} must be valid. */
  public static ByteString decodeHex(String text) {
    return wrap(Hex.decode(text));
  }

  /** Throws {@link IllegalArgumentException} unless {@code bytes} has {@code expectedLength}. */
  public static void checkLength(String name, ByteString bytes, int expectedLength) {
    if (bytes.size() != expectedLength) {
      throw new IllegalArgumentException(
          name + " has " + bytes.size() + " bytes, expected " + expectedLength);
    }
  }
}
