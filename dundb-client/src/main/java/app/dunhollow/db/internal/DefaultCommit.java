package app.dunhollow.db.internal;

import app.dunhollow.db.Commit;
import app.dunhollow.db.GroupStatus;
import app.dunhollow.db.QueryResult;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.error.PermissionDeniedException;
import app.dunhollow.db.internal.engine.CommitReceipt;
import app.dunhollow.db.internal.engine.GroupEngine;
import app.dunhollow.db.internal.events.StatusPublisher;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An acknowledged transaction. */
final class DefaultCommit implements Commit {
  private final CommitReceipt receipt;

  private final GroupEngine engine;
  private final StatusPublisher statusPublisher;

  DefaultCommit(CommitReceipt receipt, GroupEngine engine, StatusPublisher statusPublisher) {

    this.receipt = receipt;

    this.engine = engine;
    this.statusPublisher = statusPublisher;
  }

  @Override
  public @Nullable String getId() {
    return receipt.hash().isEmpty() ? null : Bytes.encodeText(receipt.hash());
  }

  @Override
  public List<QueryResult> getResults() {
    return Collections.unmodifiableList(receipt.results());
  }

  @Override
  public boolean isDuplicate() {
    return receipt.duplicate();
  }

  @Override
  public CompletableFuture<Void> whenReplicated() {
    return statusPublisher
        .whenStatus(status -> isReplicated(status) || DefaultGroup.isExcluded(status))
        .thenAccept(
            status -> {
              if (!isReplicated(status)) {
                throw new PermissionDeniedException(
                    "The device's membership ended before the commit was replicated: commitId="
                        + getId());
              }
            });
  }

  @Override
  public String toString() {
    return "Commit[" + getId() + "]";
  }

  /** A transaction without changes has no position, and its result depends on earlier writes. */
  private boolean isReplicated(GroupStatus status) {
    return status.replicated()
        || (!receipt.hash().isEmpty()
            && engine.getReplica().getStatus().replicatedPosition() >= receipt.position()
            && engine.getAttachments().areReplicated(receipt.attachments()));
  }
}
