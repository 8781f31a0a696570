package app.dunhollow.db.core.state;

import com.google.protobuf.ByteString;

/** Verifies the chunks that follow a snapshot's header, in order. It changes no table. */
public interface SnapshotCheck {
  void addChunk(ByteString chunk);

  /** Returns whether the merge of the header and the added chunks would succeed. */
  boolean isValid();
}
