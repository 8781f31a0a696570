package app.dunhollow.db.tables.row;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.Bytes;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The form of a tombstone whose key is content, such as an email address. Each table has a second
 * history without a definition, which holds such a tombstone under a hash of its key.
 *
 * <p>A key's state includes that tombstone, and is stored under the key itself only if it differs
 * from it. So the stored records do not depend on the order of the changes. See
 * journal/hashed-keys.md.
 */
public final class ErasedKeys {
  private static final int HASH_LENGTH = 16;
  private static final int UUID_BYTES = 16;
  private static final Pattern UUID_TEXT =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  private ErasedKeys() {}

  /** Returns the id of the second history of {@code tableId}, and the reverse. */
  public static ByteString invertTableId(ByteString tableId) {
    byte[] bytes = tableId.toByteArray();
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] = (byte) ~bytes[index];
    }
    return Bytes.wrap(bytes);
  }

  /** Returns the key in that history. A table's id, which differs by group, keys the hash. */
  public static ByteString hashKey(ByteString tableId, ByteString key) {
    return RowKeys.encodeKey(
        List.of(Hashes.computeHash("dundb/erased-key/1", tableId, key).substring(0, HASH_LENGTH)));
  }

  /** Returns whether {@code keyValues} can be a result of {@link #hashKey}. */
  public static boolean isHash(List<Object> keyValues) {
    return keyValues.size() == 1
        && keyValues.get(0) instanceof ByteString bytes
        && bytes.size() == HASH_LENGTH;
  }

  /** Returns whether one of {@code keyValues} is neither an integer nor a UUID. */
  public static boolean isContent(List<Object> keyValues) {
    return keyValues.stream()
        .anyMatch(
            value ->
                value instanceof String text
                    ? !UUID_TEXT.matcher(text).matches()
                    : value instanceof ByteString bytes && bytes.size() != UUID_BYTES);
  }

  /** Returns whether {@code state} is a delete without any later update. */
  public static boolean isPlainTombstone(RowState state) {
    return state.base().kind() == Base.Kind.DELETE && state.cells().isEmpty();
  }
}
