package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.server.proto.CopyRequest;
import app.dunhollow.db.server.proto.GroupCopy;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves whole groups in batches to a host that lacks them, without a session or an fsync per group.
 * All work runs on background threads. See journal/fleet-repair.md.
 */
final class GroupCopier {
  static final int MAX_GROUP_COUNT = 256;

  private static final Logger LOG = LoggerFactory.getLogger(GroupCopier.class);

  /** A batch ends with the group that takes it past this size. */
  private static final int BATCH_BYTES = 2 << 20;

  /** A larger group is streamed in a session. With a full batch, it still fits one message. */
  private static final int MAX_GROUP_BYTES = 16 << 20;

  private final Machine machine;
  private final MaintenanceContext context;
  private final Executor background;
  private final ImportFlusher flusher;

  GroupCopier(Machine machine, MaintenanceContext context) {
    this.machine = machine;
    this.context = context;
    background = machine.environment().scheduler()::executeInBackground;
    flusher = new ImportFlusher(machine.environment().scheduler(), context.storage()::flushImports);
  }

  /** See {@link ImportFlusher#isBacklogFull}. */
  boolean isBacklogFull() {
    return flusher.isBacklogFull();
  }

  /** On the source: returns copies of a prefix of the requested groups. */
  CompletableFuture<List<GroupCopy>> readCopies(CopyRequest request) {
    return CompletableFuture.supplyAsync(
        () -> {
          List<GroupCopy> copies = new ArrayList<>();
          long byteCount = 0;
          while (copies.size() < Math.min(request.getGroupIdsCount(), MAX_GROUP_COUNT)
              && byteCount < BATCH_BYTES) {
            GroupId groupId = new GroupId(request.getGroupIds(copies.size()));
            GroupCopy copy =
                GroupCopies.readCopy(groupId, context.storage().getStore(groupId), MAX_GROUP_BYTES);
            copies.add(copy);
            byteCount += copy.getSerializedSize();
          }
          return copies;
        },
        background);
  }

  /**
   * Stores the valid {@code copies}, which belong to a prefix of {@code groupIds}, unless their
   * groups are stored or loaded by now. The result completes when they are durable.
   *
   * @param onProcessed runs before that, when only the flush remains or the batch has failed
   */
  CompletableFuture<Void> storeCopies(
      MachineId source, List<GroupId> groupIds, List<GroupCopy> copies, Runnable onProcessed) {
    List<Runnable> unlockActions = new ArrayList<>();
    CompletableFuture<Long> imported =
        CompletableFuture.supplyAsync(
            () -> importRecords(validateCopies(source, groupIds, copies), unlockActions),
            background);
    return imported
        // A failed import may have stored some of its groups, so it needs the flush too.
        .exceptionally(failure -> 0L)
        .thenCompose(
            byteCount -> {
              CompletableFuture<Void> flushed = flusher.addImport(byteCount);
              onProcessed.run();
              return flushed;
            })
        .whenComplete((result, failure) -> unlockActions.forEach(Runnable::run))
        .runAfterBoth(imported, () -> {});
  }

  private Map<GroupId, SortedMap<ByteString, ByteString>> validateCopies(
      MachineId source, List<GroupId> groupIds, List<GroupCopy> copies) {
    Map<GroupId, SortedMap<ByteString, ByteString>> records = new LinkedHashMap<>();
    for (int index = 0; index < copies.size(); index++) {
      GroupId groupId = groupIds.get(index);
      try {
        records.put(
            groupId,
            GroupCopies.buildRecords(
                machine, context.policy(), source, groupId, copies.get(index)));
      } catch (RefusedInputException e) {
        LOG.debug("A group needs a session: groupId={}, reason={}", groupId, e.getMessage());
      }
    }
    return records;
  }

  /** Locks and imports the groups that are neither loaded nor stored, and returns their bytes. */
  private long importRecords(
      Map<GroupId, SortedMap<ByteString, ByteString>> records, List<Runnable> unlockActions) {
    for (GroupId groupId : List.copyOf(records.keySet())) {
      Runnable unlock = context.groups().tryLockUnloaded(groupId);
      if (unlock != null) {
        unlockActions.add(unlock);
      }
      if (unlock == null || context.storage().findDigest(groupId) != null) {
        records.remove(groupId);
      }
    }
    context.storage().importGroups(records);
    context.groups().getUsage().addImports(records.keySet());
    return records.values().stream()
        .flatMap(group -> group.values().stream())
        .mapToLong(ByteString::size)
        .sum();
  }
}
