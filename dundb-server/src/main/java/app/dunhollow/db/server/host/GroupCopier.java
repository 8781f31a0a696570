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
  private static final int BATCH_BYTES = 8 << 20;

  /** A larger group is streamed in a session. With a full batch, it still fits one message. */
  private static final int MAX_GROUP_BYTES = 16 << 20;

  private final Machine machine;
  private final MaintenanceContext context;
  private final Executor background;

  GroupCopier(Machine machine, MaintenanceContext context) {
    this.machine = machine;
    this.context = context;
    background = machine.environment().scheduler()::executeInBackground;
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
   * groups are stored or loaded by now.
   */
  CompletableFuture<Void> storeCopies(
      MachineId source, List<GroupId> groupIds, List<GroupCopy> copies) {
    return CompletableFuture.runAsync(
        () -> {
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
          context
              .groups()
              .runWhileUnloaded(
                  records.keySet(),
                  unloadedIds -> {
                    records
                        .keySet()
                        .removeIf(
                            id ->
                                !unloadedIds.contains(id)
                                    || context.storage().findDigest(id) != null);
                    context.storage().importGroups(records);
                  });
        },
        background);
  }
}
