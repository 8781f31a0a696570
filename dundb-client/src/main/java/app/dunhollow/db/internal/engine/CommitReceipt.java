package app.dunhollow.db.internal.engine;

import app.dunhollow.db.QueryResult;
import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.core.runtime.Futures;
import app.dunhollow.db.replication.ReplicaStatus;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The outcome of a transaction that is on disk.
 *
 * @param hash the id of its log entry; empty if it changed nothing
 * @param position see {@link ReplicaStatus#replicatedPosition}; the maximum if it is unknown
 * @param duplicate whether {@code hash} is that of an earlier commit with the same idempotency key
 * @param results those of the transaction's batch, if it has one
 * @param attachments those whose references it writes
 */
public record CommitReceipt(
    ByteString hash,
    long position,
    boolean duplicate,
    List<QueryResult> results,
    Set<AttachmentId> attachments) {
  /** Describes a transaction that writes no reference to an attachment. */
  public CommitReceipt(
      ByteString hash, long position, boolean duplicate, List<QueryResult> results) {
    this(hash, position, duplicate, results, Set.of());
  }

  /** Blocks until the flush has ended, also if interrupted, so that the outcome is known. */
  public static CommitReceipt awaitReceipt(CompletableFuture<CommitReceipt> future) {
    return Futures.awaitResult(future);
  }
}
