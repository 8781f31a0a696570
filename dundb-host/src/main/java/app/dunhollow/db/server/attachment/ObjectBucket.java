package app.dunhollow.db.server.attachment;

import com.google.protobuf.ByteString;
import java.io.InputStream;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An object store that all hosts of a fleet share, with read-after-write consistency. Thread-safe.
 * Every method blocks, and throws {@link app.dunhollow.db.error.StorageException} within about ten
 * seconds of an outage.
 */
public interface ObjectBucket extends AutoCloseable {
  /**
   * Returns once the object is durable. After a failure it is whole or absent.
   *
   * @param byteCount up to 2 GiB and 2 MiB
   * @param content opens the bytes from their start, once for each attempt
   */
  void putObject(String key, long byteCount, Supplier<InputStream> content);

  /**
   * Returns up to {@code length} bytes, fewer only if the object ends before, or null if it does
   * not exist.
   */
  @Nullable ByteString readRange(String key, long offset, int length);

  boolean hasObject(String key);

  /** Returns the keys that start with {@code prefix}. */
  List<String> listKeys(String prefix);

  /** Has no effect on a missing object. */
  void deleteObject(String key);

  @Override
  void close();
}
