package app.dunhollow.db.core.state;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.function.Consumer;

/** A consistent view of all tables. It is read on a background thread and blocks no writer. */
public interface SnapshotSource extends AutoCloseable {
  /**
   * Passes the compressed chunks from index 1 on to {@code sink}, each at most 32 MiB, and returns
   * the header chunk, which has index 0.
   */
  ByteString writeChunks(Consumer<ByteString> sink);

  /**
   * Returns a digest of the rows and versions of each visible table, by name. Devices that hold the
   * same commits have equal digests. After {@link #writeChunks} it reads no row again.
   */
  Map<String, Long> computeTableDigests();

  @Override
  void close();
}
