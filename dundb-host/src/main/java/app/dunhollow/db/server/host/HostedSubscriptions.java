package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.proto.PushSubscription;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import app.dunhollow.db.server.push.SubscriptionStore;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Keeps each subscription among the records of its group, so that it is erased with them. A write
 * changes neither the group's digest nor its head record.
 */
final class HostedSubscriptions implements SubscriptionStore {
  private final HostStorage storage;
  private final HostedGroups groups;
  private final FleetPolicy policy;

  HostedSubscriptions(HostStorage storage, HostedGroups groups, FleetPolicy policy) {
    this.policy = policy;
    this.storage = storage;
    this.groups = groups;
  }

  @Override
  public List<PushSubscription> readSubscriptions(GroupId groupId) {
    try {
      return readRecords(storage.getStore(groupId));
    } catch (StorageException e) {
      return List.of();
    }
  }

  @Override
  public CompletableFuture<Optional<List<PushSubscription>>> mergeSubscriptions(
      GroupId groupId, List<PushSubscription> added) {
    CompletableFuture<Optional<List<PushSubscription>>> result = new CompletableFuture<>();
    if (policy.getOrders().findRefusal(groupId) != null) {
      result.complete(Optional.empty());
    } else if (added.isEmpty() ? readSubscriptions(groupId).isEmpty() : !isStored(groupId)) {
      result.complete(Optional.of(List.of()));
    } else {
      groups.runWithMembers(
          groupId,
          (group, isMember) -> {
            try {
              if (isMember != null) {
                mergeRecords(groupId, group, isMember, added, result);
                return;
              }
            } catch (StorageException e) {
              // The scrubber reports the failure.
            }
            result.complete(Optional.empty());
          });
    }
    return result;
  }

  private void mergeRecords(
      GroupId groupId,
      HostedGroup group,
      Predicate<MachineId> isMember,
      List<PushSubscription> added,
      CompletableFuture<Optional<List<PushSubscription>>> result) {
    GroupStore store = storage.getStore(groupId);
    SortedMap<ByteString, ByteString> changes = new TreeMap<>(Bytes.ORDER);
    SortedMap<ByteString, PushSubscription> merged = new TreeMap<>(Bytes.ORDER);
    for (PushSubscription stored : readRecords(store)) {
      if (isMember.test(new MachineId(stored.getDeviceId()))) {
        merged.put(stored.getDeviceId(), stored);
      } else {
        changes.put(RecordType.PUSH.createKey(stored.getDeviceId()), ByteString.EMPTY);
      }
    }
    for (PushSubscription subscription : added) {
      ByteString device = subscription.getDeviceId();
      PushSubscription known = merged.get(device);
      if (device.size() == MachineId.LENGTH
          && isMember.test(new MachineId(device))
          && (known == null || subscription.getVersion() > known.getVersion())) {
        merged.put(device, subscription);
        ByteString key = RecordType.PUSH.createKey(device);
        changes.put(key, RecordStore.addChecksum(key, subscription.toByteString()));
      }
    }
    Optional<List<PushSubscription>> subscriptions = Optional.of(List.copyOf(merged.values()));
    if (changes.isEmpty()) {
      result.complete(subscriptions);
      return;
    }
    // The group waits, so that neither its erasure nor another merge overtakes this write.
    group
        .getReplica()
        .awaitOperation(
            callback ->
                groups
                    .getCommitter()
                    .submitCommit(
                        new HostStorage.Write(store, changes),
                        /* sync= */ true,
                        /* urgent= */ false,
                        callback),
            failure -> result.complete(failure == null ? subscriptions : Optional.empty()));
  }

  private boolean isStored(GroupId groupId) {
    try {
      return storage.findDigest(groupId) != null;
    } catch (StorageException e) {
      return false;
    }
  }

  /** Skips a corrupt record, which the copy of another owner then replaces. */
  private static List<PushSubscription> readRecords(GroupStore store) {
    return new RecordStore(store)
            .readAllMessages(
                RecordType.PUSH,
                PushSubscription.parser(),
                key -> PushSubscription.getDefaultInstance())
            .stream()
            .filter(subscription -> subscription.getDeviceId().size() == MachineId.LENGTH)
            .toList();
  }
}
