package app.dunhollow.db.core.state;

import app.dunhollow.db.core.id.MachineId;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A consistent view of all tables. It is read on a background thread and blocks no writer. */
public interface SnapshotSource extends AutoCloseable {
  /**
   * Passes the compressed chunks from index 1 on to {@code sink}, each at most 32 MiB, and returns
   * the header chunk, which has index 0.
   */
  ByteString writeChunks(Consumer<ByteString> sink);

  /**
   * Like {@link #writeChunks}, in the format of feature level 2. It takes each chunk from the base
   * of {@code draft} that holds exactly the rows of its ranges, and that is stored or can be
   * reproduced.
   */
  default ByteString writeReusableChunks(SnapshotDraft draft) {
    return writeChunks(draft::addChunk);
  }

  /**
   * Stores each chunk of {@code base} that this state's rows yield, so that it needs no download.
   */
  default void reproduceChunks(SnapshotBase base) {}

  /**
   * Returns a digest of the rows and versions of each visible table, by name. Devices that hold the
   * same commits have equal digests. After {@link #writeChunks} it reads no row again.
   */
  Map<String, Long> computeTableDigests();

  /**
   * Returns whether every change that this state holds is also in the snapshot with {@code chunks},
   * header first, or in a commit whose author and payload {@code commits} passes to its argument.
   *
   * @param commitCount the number of commits up to the snapshot's frontier
   */
  default boolean isDerivableFrom(
      List<ByteString> chunks,
      BigInteger commitCount,
      Consumer<BiConsumer<MachineId, ByteString>> commits) {
    return false;
  }

  /**
   * Starts a comparison with this state, which must stay open until its end. Returns null if these
   * tables cannot be compared, and so keep their whole log.
   */
  default @Nullable TableComparison beginComparison() {
    return null;
  }

  @Override
  void close();
}
