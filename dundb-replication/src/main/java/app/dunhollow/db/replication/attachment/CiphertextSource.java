package app.dunhollow.db.replication.attachment;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** Verified ciphertext that a machine can send: from its directory, or from a host's bucket. */
public interface CiphertextSource extends AutoCloseable {
  /** Returns the hashes of all segments, or null if they are missing or damaged. */
  @Nullable ByteString findHashes();

  /** Returns null if the segment is missing or damaged. */
  @Nullable ByteString readSegment(int segmentIndex);

  @Override
  void close();
}
