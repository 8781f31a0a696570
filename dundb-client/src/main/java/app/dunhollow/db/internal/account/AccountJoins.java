package app.dunhollow.db.internal.account;

import app.dunhollow.db.GroupState;
import app.dunhollow.db.GroupStatus;
import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.error.InvalidInvitationException;
import app.dunhollow.db.internal.engine.GroupEngine;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.invitation.AccountInvitations;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.membership.wire.AccountFile;
import app.dunhollow.db.replication.membership.wire.DirectoryEntry;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Starts the joins of the directory's groups that this device lacks. Not thread-safe. */
final class AccountJoins {
  /** From the directory's arrival. A join needs the key only until its first reply. */
  private static final long STORED_KEY_LIFETIME_MILLIS = 60_000;

  private final Machine machine;
  private final AccountGroups groups;
  private final AccountStore store;
  private final JoinPriorities priorities;

  /** The invitations that {@link #accountKey} has started. */
  private final Set<ByteString> triedIds = new HashSet<>();

  private @Nullable Invitation accountKey;
  private boolean rejoinsFormerGroups = true;
  private long erasureMillis = Long.MAX_VALUE;

  AccountJoins(
      Machine machine, AccountGroups groups, AccountStore store, JoinPriorities priorities) {
    this.priorities = priorities;
    this.machine = machine;
    this.groups = groups;
    this.store = store;
    ByteString encryptedKey = store.getContent().getEncryptedKey();
    ByteString text =
        encryptedKey.isEmpty() ? null : deriveStorageKey().decrypt(encryptedKey, ByteString.EMPTY);
    accountKey = text == null ? null : Invitation.parse(text.toStringUtf8());
  }

  ByteString encryptKey(Invitation key) {
    return deriveStorageKey()
        .encrypt(
            ByteString.copyFromUtf8(key.encode()),
            ByteString.EMPTY,
            machine.environment().random());
  }

  /**
   * Joins the absent groups with {@code key}, and those that have excluded this device if asked.
   */
  void beginRestore(Invitation key, boolean includesFormerGroups) {
    accountKey = key;
    rejoinsFormerGroups = includesFormerGroups;
    erasureMillis = Long.MAX_VALUE;
    triedIds.clear();
    store.updateContent(AccountFile.Builder::clearForgottenIds);
  }

  void endRestore() {
    accountKey = null;
    eraseStoredKey();
  }

  /**
   * Returns false while one of {@code pendingGroups} is joining, or its rejection awaits a pass.
   */
  boolean hasEnded(Set<GroupId> pendingGroups) {
    return pendingGroups.stream().allMatch(groupId -> groups.findStatus(groupId) == null);
  }

  @Nullable Invitation findAccountKey() {
    return accountKey;
  }

  /** The directory's file never has the key, and a crash may have preceded that file. */
  void resumeDirectoryJoin(GroupId directoryId) {
    GroupStatus status = accountKey == null ? null : groups.findStatus(directoryId);
    if (accountKey != null
        && (status == null || (status.state().isJoining() && !hasKey(directoryId)))) {
      groups.joinGroup(
          AccountInvitations.forDirectory(accountKey, groups.findFleet()),
          /* startsPaused= */ false);
    }
  }

  /** Erases the stored key if that is due, and returns the time at which to call this again. */
  long expireStoredKey(long nowMillis) {
    if (store.getContent().getEncryptedKey().isEmpty()) {
      return Long.MAX_VALUE;
    }
    erasureMillis = Math.min(erasureMillis, nowMillis + STORED_KEY_LIFETIME_MILLIS);
    if (nowMillis < erasureMillis) {
      return erasureMillis;
    }
    eraseStoredKey();
    return Long.MAX_VALUE;
  }

  /** Returns the ids that keep {@code groupId} from being joined again by itself. */
  static List<ByteString> listForgottenIds(GroupId groupId, @Nullable Directory directory) {
    List<ByteString> ids = new ArrayList<>(List.of(groupId.bytes()));
    if (directory != null) {
      for (DirectoryEntry entry : directory.getEntries(groupId).values()) {
        ids.add(deriveCodeId(groupId, entry));
        entry.getDevicesList().forEach(device -> ids.add(device.getLinkId()));
      }
    }
    ids.removeIf(ByteString::isEmpty);
    return ids;
  }

  /**
   * Returns whether {@code groupId} is joining, or another device has yet to link this one to it.
   */
  boolean updateJoin(GroupId groupId, Directory directory) {
    GroupStatus status = groups.findStatus(groupId);
    if (status != null && status.state().isJoining()) {
      priorities.addJoin(groupId);
      supplyKey(groupId, directory);
      return true;
    }
    if (status != null && (!AccountSync.isExcluded(status) || GroupEngine.isDeleted(status))) {
      return false;
    }
    List<Invitation> invitations = listRestores(groupId, directory);
    invitations.removeIf(
        invitation ->
            triedIds.contains(invitation.getId())
                || isForgotten(groupId.bytes())
                || (status != null && !rejoinsFormerGroups));
    listLinks(groupId, directory).stream()
        .filter(link -> status == null || !isSpent(link, status))
        .forEach(invitations::add);
    if (invitations.isEmpty()) {
      return status == null && !isForgotten(groupId.bytes()) && isLinkExpected(groupId, directory);
    }
    groups.joinGroup(invitations.get(0), priorities.isOutranked(groupId));
    priorities.addJoin(groupId);
    triedIds.add(invitations.get(0).getId());
    return true;
  }

  /** Returns whether the present restore has asked for {@code groupId} under each registration. */
  boolean hasTriedAll(GroupId groupId, Directory directory) {
    return accountKey != null
        && listRestores(groupId, directory).stream()
            .allMatch(invitation -> triedIds.contains(invitation.getId()));
  }

  /** A restart or a reload has discarded the key of a join in progress. */
  private void supplyKey(GroupId groupId, Directory directory) {
    if (accountKey == null || hasKey(groupId)) {
      return;
    }
    for (Invitation invitation : listRestores(groupId, directory)) {
      if (groups.callEngine(
          groupId,
          engine ->
              engine
                  .getMembership()
                  .readReplica(
                      replica -> isLatest(invitation, replica.getGate().getInvitations())))) {
        triedIds.add(invitation.getId());
        groups.joinGroup(invitation, /* startsPaused= */ false);
      }
    }
  }

  private static boolean isLatest(Invitation invitation, List<Invitation> redeemed) {
    return !redeemed.isEmpty()
        && redeemed.get(redeemed.size() - 1).getId().equals(invitation.getId());
  }

  private boolean hasKey(GroupId groupId) {
    return groups.callEngine(
        groupId,
        engine ->
            engine
                .getMembership()
                .readReplica(replica -> replica.getGate().findAccountInvitation() != null));
  }

  /** The registrations of present devices come first. */
  private List<Invitation> listRestores(GroupId groupId, Directory directory) {
    List<Invitation> invitations = new ArrayList<>();
    Invitation key = accountKey;
    for (Map.Entry<MachineId, DirectoryEntry> row : directory.getEntries(groupId).entrySet()) {
      DirectoryEntry entry = row.getValue();
      if (key != null && entry.getAccountKey().equals(key.getKey().getId().bytes())) {
        parseInvitation(
                groupId,
                () ->
                    AccountInvitations.forRegistration(
                        AccountInvitations.addHost(entry.getDonors(), directory.hosts),
                        entry.getRegistrationId(),
                        key))
            .ifPresent(
                invitation ->
                    invitations.add(
                        directory.devices.containsKey(row.getKey()) ? 0 : invitations.size(),
                        invitation));
      }
    }
    return invitations;
  }

  /** A removed device's row counts for nothing here, or a thief could add groups to the account. */
  private List<Invitation> listLinks(GroupId groupId, Directory directory) {
    List<Invitation> invitations = new ArrayList<>();
    ByteString joinerId = machine.selectFoundingKey().identity().getId().bytes();
    for (Map.Entry<MachineId, DirectoryEntry> row : directory.getEntries(groupId).entrySet()) {
      DirectoryEntry entry = row.getValue();
      if (!directory.devices.containsKey(row.getKey())) {
        continue;
      }
      for (DirectoryEntry.Device device : entry.getDevicesList()) {
        if (device.getId().equals(joinerId)
            && !device.getLinkId().isEmpty()
            && !isForgotten(device.getLinkId())) {
          parseInvitation(
                  groupId,
                  () ->
                      AccountInvitations.forDirectLink(
                          AccountInvitations.addHost(entry.getDonors(), directory.hosts),
                          device.getLinkId()))
              .ifPresent(link -> invitations.add(0, link));
        }
      }
      if (directory.redeemedIds.contains(entry.getCodeId())
          && !isForgotten(deriveCodeId(groupId, entry))) {
        parseInvitation(groupId, () -> Invitation.parse(entry.getCodeInvitation()))
            .ifPresent(invitations::add);
      }
    }
    return invitations;
  }

  /** Returns whether this device has redeemed {@code link}, or was a member while it existed. */
  private boolean isSpent(Invitation link, GroupStatus status) {
    return groups.callEngine(
        link.getGroupId(),
        engine ->
            engine
                .getMembership()
                .readReplica(
                    replica ->
                        replica.getGate().findInvitation(link.getId()) != null
                            || (status.state() == GroupState.REMOVED
                                && link.isRecordedIn(replica.getMembership()))));
  }

  private static boolean isLinkExpected(GroupId groupId, Directory directory) {
    return directory.getEntries(groupId).entrySet().stream()
        .filter(
            row ->
                !row.getKey().equals(directory.self) && directory.devices.containsKey(row.getKey()))
        .anyMatch(row -> !row.getValue().getDirectoryHash().equals(directory.hash));
  }

  private boolean isForgotten(ByteString id) {
    return store.getContent().getForgottenIdsList().contains(id);
  }

  private static ByteString deriveCodeId(GroupId groupId, DirectoryEntry entry) {
    return entry.getCodeId().isEmpty()
        ? ByteString.EMPTY
        : groupId.bytes().concat(entry.getCodeId());
  }

  /** Returns nothing for a malformed row, and for one that names another group. */
  private static Optional<Invitation> parseInvitation(
      GroupId groupId, Supplier<Invitation> parser) {
    try {
      return Optional.of(parser.get())
          .filter(invitation -> invitation.getGroupId().equals(groupId));
    } catch (InvalidInvitationException e) {
      return Optional.empty();
    }
  }

  private void eraseStoredKey() {
    store.updateContent(AccountFile.Builder::clearEncryptedKey);
  }

  private SymmetricKey deriveStorageKey() {
    return new SymmetricKey(
        Hashes.computeHash("dundb/stored-account-key", machine.identity().getSeed()));
  }
}
