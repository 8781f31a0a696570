package app.dunhollow.db.core.state;

import app.dunhollow.db.core.id.MachineId;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Compares pinned tables with a checkpoint and the commits after it. Its methods are called one at
 * a time, on background threads, in the order of their declaration. It throws if the tables are
 * damaged.
 */
public interface TableComparison {
  /** The outcome of a comparison. */
  enum Result {
    /** The checkpoint and the later commits yield exactly the tables. */
    EQUAL,
    /** The checkpoint is invalid, or it or the tables are wrong. */
    DIFFERENT,
    /** They differ, but a later commit can have changed rows that it does not name. */
    UNDECIDED,
    /** The tables lack a change of an earlier commit or snapshot. */
    INCOMPLETE_TABLES
  }

  /** Checks that the tables contain a commit that the checkpoint covers. */
  void addEarlierCommit(MachineId author, ByteString payload);

  /** Returns the receiver of the further chunks of a snapshot that the tables must contain. */
  Consumer<ByteString> addEarlierSnapshot(ByteString headerChunk, BigInteger commitCount);

  /** Adds a commit that the tables contain, and that the checkpoint does not cover. */
  void addLaterCommit(MachineId author, ByteString payload);

  /** Returns the receiver of the further chunks of the checkpoint. */
  Consumer<ByteString> addCheckpoint(ByteString headerChunk, BigInteger commitCount);

  /** Reads all rows. */
  Result finish();

  /** After {@link #finish}: returns the fingerprints of the checkpoint's attachments. */
  default Set<Long> listAttachments() {
    return Set.of();
  }
}
