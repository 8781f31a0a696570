package app.dunhollow.db.internal.account;

import app.dunhollow.db.SyncError;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.PermissionDeniedException;
import app.dunhollow.db.replication.FeatureLevelStatus;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.invitation.AccountInvitations;
import app.dunhollow.db.replication.membership.AccountKeys;
import app.dunhollow.db.replication.membership.AccountLinks;
import app.dunhollow.db.replication.membership.KeyLinks;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.replication.membership.wire.DirectoryEntry;
import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to make a group agree with its account's {@link Directory}. It runs on the group's
 * executor, and appends the records that are due. See journal/accounts.md for the rules.
 */
final class GroupUpdate {
  /**
   * What allows a step now.
   *
   * @param directoryCurrent the directory has had an exchange since an earlier attempt asked for
   *     one
   * @param caughtUp the group has caught up, so a revocation voids no record that its peers hold
   * @param removalsOverdue the app's removals no longer wait for that
   * @param mayLink whether a device has had its time to join by itself
   */
  record Conditions(
      boolean directoryCurrent,
      boolean caughtUp,
      boolean removalsOverdue,
      Predicate<MachineId> mayLink) {}

  /** The devices of the app's removals that have yet to take effect. */
  final Set<MachineId> pendingRemovals = new TreeSet<>();

  /** The devices for which this attempt has appended a removal. */
  final Set<MachineId> removedDevices = new TreeSet<>();

  /** A step remains for a later attempt. */
  boolean pending;

  /** No other machine has the group, so it is never caught up or replicated. */
  private final boolean alone;

  /** The group has no host and no other writer, so it is never replicated. */
  final boolean soleWriter;

  /** No machine keeps the group below the level that this device's registration needs. */
  final boolean awaitsLevel;

  /** The {@link #error} belongs to one of {@link #pendingRemovals}, and ends with it. */
  boolean awaitsAdmin;

  boolean needsDirectoryExchange;
  boolean hasAppended;
  @Nullable SyncError error;

  private final Replica replica;
  private final Directory directory;
  private final Conditions conditions;
  private final Membership membership;
  private final Environment environment;

  GroupUpdate(Replica replica, Directory directory, Conditions conditions) {
    this.replica = replica;
    this.directory = directory;
    this.conditions = conditions;
    membership = replica.getMembership();
    environment = replica.getMachine().environment();
    alone = membership.getHosts().isEmpty() && membership.getDevices().size() == 1;
    soleWriter =
        membership.getHosts().isEmpty()
            && membership.getDevices().stream()
                .noneMatch(
                    device ->
                        !device.id().equals(replica.getId()) && membership.isWriter(device.id()));
    FeatureLevelStatus level = replica.getStatus().featureLevel();
    awaitsLevel =
        level.level() < AccountKeys.LEVEL
            && !alone
            && level.outdatedDevices().isEmpty()
            && level.outdatedHosts().isEmpty();
  }

  /** Returns this device's new row, or null if it may not change the group at present. */
  @Nullable DirectoryEntry updateGroup(Set<MachineId> removals) {
    if (!canEdit(removals)) {
      return null;
    }
    // The registration goes first, because a removal may end the only other one.
    registerKey(false);
    applyRemovals(removals);
    removeFormerDevices();
    ByteString revocation = createKeys().createRevocation(directory.replacedKeys);
    if (revocation != null && requireCaughtUp()) {
      appendRecord(revocation);
    }
    linkDevices();
    return createEntry();
  }

  /** Applies {@code removals} to the directory itself. */
  void updateDirectory(Set<MachineId> removals) {
    if (canEdit(removals)) {
      removals.stream()
          .filter(device -> !deferIfSelf(device) && isListed(device))
          .forEach(this::applyRemoval);
    }
  }

  private boolean canEdit(Set<MachineId> removals) {
    boolean canEdit =
        membership.getRole(replica.getId()) != null
            && !membership.isUnconfirmed(replica.getId())
            && !membership.hasUnknownRecord();
    if (!canEdit) {
      pendingRemovals.addAll(removals);
      pending = !removals.isEmpty();
    }
    return canEdit;
  }

  /** A device whose registration was revoked may have missed the key's replacement. */
  private void registerKey(boolean isRenewal) {
    AccountKeys keys = createKeys();
    if (membership.getFeatureLevel() >= AccountKeys.LEVEL
        && keys.findRegistrationId(directory.accountKey) == null
        && (isRenewal || !keys.hasRegistered(directory.accountKey) || requireCurrentDirectory())) {
      appendRecord(
          keys.createRegistration(
              directory.accountKey, replica.getKeyRing().getHeadKeys(), environment.random()));
    }
  }

  private void applyRemovals(Set<MachineId> removals) {
    for (MachineId device : removals) {
      boolean inAccount = directory.knownDevices.contains(device);
      if (deferIfSelf(device)) {
        continue;
      }
      if (!conditions.removalsOverdue() && !requireCaughtUp()) {
        pendingRemovals.add(device);
      } else if (inAccount ? isListed(device) : createLinks().listDevices().containsKey(device)) {
        applyRemoval(device);
      } else if (inAccount && !new KeyLinks(membership).isKnown(device)) {
        revokeStoredProofs(device);
      }
    }
  }

  /**
   * Until the group has switched to this device's new key, removing the old one would be leaving.
   */
  private boolean deferIfSelf(MachineId device) {
    boolean isSelf = device.equals(replica.getId());
    if (isSelf) {
      pendingRemovals.add(device);
      pending = true;
    }
    return isSelf;
  }

  /** A device that never reached the group may hold a proof for it, or a link code's invitation. */
  private void revokeStoredProofs(MachineId device) {
    ByteString revocation = createKeys().createLinksRevocation();
    if (revocation != null && requireCaughtUp()) {
      appendRecord(revocation);
      registerKey(true);
    } else if (revocation != null) {
      pendingRemovals.add(device);
    }
  }

  private void applyRemoval(MachineId device) {
    boolean isAllowed = removeDevice(device);
    // The refused removal of another member's device stays pending until an admin has made it.
    if (isListed(device) && (isAllowed || !createLinks().listDevices().containsKey(device))) {
      pendingRemovals.add(device);
      pending = true;
      awaitsAdmin |= !isAllowed;
    }
  }

  /** Also removes the devices outside of the account that a removed one has linked. */
  private void removeFormerDevices() {
    for (MachineId device : createLinks().listDevices().keySet()) {
      MachineId origin =
          directory.knownDevices.contains(device)
              ? device
              : createLinks().findAncestor(device, directory.knownDevices);
      if (origin != null
          && directory.removedDevices.contains(origin)
          && !replica.getMachine().hasKey(device)
          && isListed(device)
          && (createLinks().hasProposedRemoval(device)
              || (requireCaughtUp() && requireCurrentDirectory()))) {
        removeDevice(device);
      }
    }
  }

  /** Returns false if this device may not remove {@code device}. */
  private boolean removeDevice(MachineId device) {
    try {
      if (membership.getRole(device) == null || !createLinks().hasProposedRemoval(device)) {
        appendRecord(new MembershipEditor(membership, replica.getId()).createDeviceRemoval(device));
        removedDevices.add(device);
      }
      pending |= isListed(device);
      return true;
    } catch (PermissionDeniedException | InvalidRequestException e) {
      error =
          new SyncError(
              e.getCode().name(),
              "Cannot remove device "
                  + device
                  + " from group "
                  + membership.getFounding().getGroupId()
                  + ": "
                  + e.getMessage());
      return false;
    }
  }

  private void linkDevices() {
    boolean hasLinked = false;
    for (Map.Entry<MachineId, FeatureSet> device : directory.devices.entrySet()) {
      if (replica.getMachine().hasKey(device.getKey()) || !createLinks().canLink(device.getKey())) {
        continue;
      }
      if (!conditions.mayLink().test(device.getKey())) {
        pending = true;
      } else if (requireCaughtUp() && requireCurrentDirectory()) {
        createLinks()
            .linkDevice(device.getKey(), device.getValue(), environment, this::appendRecord);
        hasLinked = true;
      }
    }
    ByteString grant =
        hasLinked ? replica.getKeyRing().createGrantRecord(environment.random()) : null;
    if (grant != null) {
      appendRecord(grant);
    }
  }

  private DirectoryEntry createEntry() {
    DirectoryEntry previous = directory.getOwnEntry(membership.getFounding().getGroupId());
    DirectoryEntry.Builder entry =
        previous.toBuilder()
            .setDonors(AccountInvitations.describeDonors(membership, replica.getId()))
            .setDirectoryHash(pending ? ByteString.EMPTY : directory.hash)
            .clearRegistrationId()
            .clearAccountKey()
            .clearDevices();
    ByteString registrationId = createKeys().findRegistrationId(directory.accountKey);
    if (registrationId != null) {
      entry.setRegistrationId(registrationId).setAccountKey(directory.accountKey.bytes());
    }
    createLinks()
        .listDevices()
        .forEach(
            (device, linkId) ->
                entry.addDevices(
                    DirectoryEntry.Device.newBuilder().setId(device.bytes()).setLinkId(linkId)));
    return entry.build();
  }

  private boolean isListed(MachineId device) {
    return membership.getRole(device) != null || new KeyLinks(membership).isUnconfirmed(device);
  }

  private boolean requireCaughtUp() {
    boolean caughtUp = conditions.caughtUp() || alone;
    pending |= !caughtUp;
    return caughtUp;
  }

  private boolean requireCurrentDirectory() {
    needsDirectoryExchange |= !conditions.directoryCurrent();
    pending |= !conditions.directoryCurrent();
    return conditions.directoryCurrent();
  }

  private AccountKeys createKeys() {
    return new AccountKeys(membership, replica.getId());
  }

  private AccountLinks createLinks() {
    return new AccountLinks(membership, replica.getId());
  }

  private void appendRecord(ByteString record) {
    replica.appendControl(record);
    hasAppended = true;
  }
}
