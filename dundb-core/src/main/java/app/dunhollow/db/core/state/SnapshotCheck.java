package app.dunhollow.db.core.state;

import com.google.protobuf.ByteString;

/** Verifies the chunks that follow a snapshot's header, in order. It changes no table. */
public interface SnapshotCheck {
  void addChunk(ByteString chunk);

  /** Like {@link #addChunk}, and keeps the rows whose merge can change the tables. */
  default void compareChunk(ByteString chunk) {
    addChunk(chunk);
  }

  /** Returns whether the merge of the header and the added chunks would succeed. */
  boolean isValid();
}
