package app.dunhollow.db.internal.account;

import static java.util.stream.Collectors.toSet;

import app.dunhollow.db.AccountState;
import app.dunhollow.db.AccountStatus;
import app.dunhollow.db.GroupStatus;
import app.dunhollow.db.SyncError;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.membership.wire.DirectoryEntry;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Describes an active account after a pass, with the conditions that only the user can end. */
record AccountReport(
    Machine machine, AccountGroups groups, AccountStore store, Directory directory) {
  /**
   * Returns the status.
   *
   * @param idle whether this device has nothing left to do
   * @param passError the first failure of the pass, if any
   */
  AccountStatus createStatus(
      List<GroupId> groupIds,
      Set<GroupId> pendingGroups,
      boolean idle,
      @Nullable SyncError passError) {
    Set<String> deviceIds = new LinkedHashSet<>();
    directory.listedDevices.forEach(device -> deviceIds.add(device.toString()));
    List<String> uncoveredIds = new ArrayList<>();
    for (GroupId groupId : groupIds) {
      DirectoryEntry entry = directory.getOwnEntry(groupId);
      entry.getDevicesList().forEach(device -> deviceIds.add(Bytes.encodeText(device.getId())));
      GroupStatus status = groups.findStatus(groupId);
      if (status != null
          && !status.state().isJoining()
          && !AccountSync.isExcluded(status)
          && !entry.getAccountKey().equals(directory.accountKey.bytes())) {
        uncoveredIds.add(groupId.toString());
      }
    }
    Set<String> pendingIds = new TreeSet<>();
    pendingGroups.forEach(groupId -> pendingIds.add(groupId.toString()));
    SyncError error = passError;
    for (GroupId groupId : directory.listGroupIds()) {
      if (needsReplacedKey(groupId)) {
        pendingIds.add(groupId.toString());
        error =
            new SyncError(
                AccountStatus.KEY_REQUIRED,
                "The key's replacement has not reached group "
                    + groupId
                    + "; bring a device with that group online, or also restore with the previous key on this device");
      } else if (needsKey(groupId)) {
        pendingIds.add(groupId.toString());
        error =
            new SyncError(
                AccountStatus.KEY_REQUIRED,
                "No present device has group "
                    + groupId
                    + ", and a removed one may still be in it; restore the account with its key on this device");
      }
    }
    boolean hasLostKey = hasLostReplacement(store, directory);
    if (hasLostKey) {
      error =
          new SyncError(
              AccountStatus.KEY_REQUIRED,
              "Another device has replaced the account key first, so the key that this device returned is void; restore the account here with that device's key");
    }
    return new AccountStatus(
        AccountState.ACTIVE,
        directory.hosted,
        idle && pendingIds.isEmpty() && !hasLostKey,
        new ArrayList<>(deviceIds),
        new ArrayList<>(pendingIds),
        uncoveredIds,
        error);
  }

  /** Returns whether a competing key has taken effect in place of this device's latest one. */
  static boolean hasLostReplacement(AccountStore store, Directory directory) {
    ByteString proposedKey = store.getContent().getProposedKey();
    return !proposedKey.isEmpty()
        && !directory.hasPendingKey
        && !proposedKey.equals(directory.accountKey.bytes())
        && !directory.replacedKeys.contains(new MachineId(proposedKey));
  }

  private boolean needsReplacedKey(GroupId groupId) {
    Set<ByteString> keys =
        directory.getEntries(groupId).values().stream()
            .map(DirectoryEntry::getAccountKey)
            .collect(toSet());
    return groups.findStatus(groupId) == null
        && !store.getContent().getForgottenIdsList().contains(groupId.bytes())
        && !keys.contains(directory.accountKey.bytes())
        && directory.replacedKeys.stream().anyMatch(key -> keys.contains(key.bytes()));
  }

  /** Returns whether only a removed device has the group, or this one had it after its backup. */
  private boolean needsKey(GroupId groupId) {
    Map<MachineId, DirectoryEntry> entries = directory.getEntries(groupId);
    if (groups.findStatus(groupId) != null
        || entries.keySet().stream()
            .anyMatch(author -> directory.devices.containsKey(author) && !machine.hasKey(author))) {
      return false;
    }
    boolean forgotten = store.getContent().getForgottenIdsList().contains(groupId.bytes());
    return entries.entrySet().stream()
        .filter(row -> row.getValue().getAccountKey().equals(directory.accountKey.bytes()))
        .map(Map.Entry::getKey)
        .anyMatch(
            author ->
                machine.hasKey(author) ? !forgotten : directory.removedDevices.contains(author));
  }
}
