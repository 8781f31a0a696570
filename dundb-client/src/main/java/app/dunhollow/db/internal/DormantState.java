package app.dunhollow.db.internal;

import app.dunhollow.db.GroupState;
import app.dunhollow.db.GroupStatus;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.proto.DormantRecord;
import app.dunhollow.db.replication.watch.GroupWatcher;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The name and the status of a group whose file is closed. */
record DormantState(
    GroupId groupId, MachineId deviceId, DormantRecord record, GroupWatcher.Status watch) {
  /** Adds to {@code record} what {@link #getName} and {@link #getStatus} need. */
  static DormantRecord addStatus(DormantRecord record, @Nullable String name, GroupStatus status) {
    DormantRecord.Builder result =
        record.toBuilder()
            .setMemberId(Objects.requireNonNull(status.memberId()))
            .setWritable(status.state() == GroupState.WRITABLE)
            .setTableCount(status.tablesSynced())
            .setSyncedAtMillis(Objects.requireNonNull(status.lastSyncedAt()).toEpochMilli())
            .setFeatureLevel(Objects.requireNonNull(status.featureLevel()))
            .addAllOutdatedDeviceIds(status.outdatedDeviceIds());
    return (name == null ? result : result.setName(name)).build();
  }

  DormantState withWatch(GroupWatcher.Status newWatch) {
    return new DormantState(groupId, deviceId, record, newWatch);
  }

  /** Returns the state after the end of the watch. */
  DormantState withoutWatch() {
    return withWatch(new GroupWatcher.Status(0, false, 0, watch.syncedAtMillis()));
  }

  @Nullable String getName() {
    return record.hasName() ? record.getName() : null;
  }

  /** The group is caught up only once its hosts have answered {@code exchangeNumber}. */
  GroupStatus getStatus(long exchangeNumber) {
    return new GroupStatus(
        groupId.toString(),
        deviceId.toString(),
        record.getMemberId(),
        record.getWritable() ? GroupState.WRITABLE : GroupState.READ_ONLY,
        record.getTableCount(),
        record.getTableCount(),
        /* bytesReceived= */ 0,
        /* bytesTotal= */ 0L,
        watch.connectedHostCount(),
        watch.caughtUp() && watch.exchangeNumber() >= exchangeNumber,
        Instant.ofEpochMilli(Math.max(record.getSyncedAtMillis(), watch.syncedAtMillis())),
        /* unreplicatedCommitCount= */ 0,
        /* replicated= */ true,
        /* lastError= */ null,
        record.getFeatureLevel(),
        record.getOutdatedDeviceIdsList(),
        /* outdatedHostIds= */ List.of());
  }
}
