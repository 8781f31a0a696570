package app.dunhollow.db.core.state;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Verifies the chunks that follow a snapshot's header, in order. It changes no table. */
public interface SnapshotCheck {
  void addChunk(ByteString chunk);

  /** Like {@link #addChunk}, and keeps the rows whose merge can change the tables. */
  default void compareChunk(ByteString chunk) {
    addChunk(chunk);
  }

  /** Returns whether the merge of the header and the added chunks would succeed. */
  boolean isValid();

  /**
   * Call after the comparison of all {@code chunks}, of which the header has index 0. Returns null
   * if the snapshot is invalid, if its merge is short, or if the tables cannot be copied. The steps
   * make progress after the store's next commit.
   *
   * @param addConcurrentCommits names the commits that the tables have gained since its last call
   */
  default @Nullable StagedMerge stageMerge(
      List<ByteString> chunks, Consumer<SnapshotInstaller> addConcurrentCommits) {
    return null;
  }
}
