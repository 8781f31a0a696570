package app.dunhollow.db;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The acknowledgement of a transaction: it is on the local disk, and will reach every member. */
public interface Commit {
  /** Returns the URL-safe id of the commit, or null if the transaction changed nothing. */
  @Nullable String getId();

  /**
   * Returns one result per statement of {@link Group#execute} or {@link Group#executeBatch}. A
   * duplicate has the results of the earlier call. The list is empty for other transactions.
   */
  List<QueryResult> getResults();

  /** Returns whether nothing ran because an earlier commit has the same idempotency key. */
  boolean isDuplicate();

  /**
   * Returns a future that completes when the commit would survive the loss of this device, as
   * {@link GroupStatus#replicated} defines. It fails if the device is removed or closed first.
   */
  CompletableFuture<Void> whenReplicated();
}
