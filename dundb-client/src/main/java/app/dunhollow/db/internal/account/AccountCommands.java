package app.dunhollow.db.internal.account;

import app.dunhollow.db.AccountState;
import app.dunhollow.db.GroupStatus;
import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.error.InvalidInvitationException;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.LimitExceededException;
import app.dunhollow.db.error.NotFoundException;
import app.dunhollow.db.error.NotYetSyncedException;
import app.dunhollow.db.error.PermissionDeniedException;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.invitation.AccountInvitations;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.RecoveryKey;
import app.dunhollow.db.replication.membership.AccountLinks;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.replication.membership.wire.AccountFile;
import app.dunhollow.db.replication.membership.wire.DirectoryEntry;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.slf4j.LoggerFactory;

/**
 * The durable steps of the calls of {@link app.dunhollow.db.Account}. None waits for the network.
 * The caller runs a pass of {@link AccountSync} before and after each, on the same thread.
 */
public final class AccountCommands {
  private final Machine machine;
  private final AccountGroups groups;
  private final AccountStore store;
  private final AccountSync sync;

  public AccountCommands(
      Machine machine, AccountGroups groups, AccountStore store, AccountSync sync) {
    this.machine = machine;
    this.groups = groups;
    this.store = store;
    this.sync = sync;
  }

  public String createAccount() {
    checkNoAccount();
    RecoveryKey key = RecoveryKey.generate(machine.environment().random());
    Founding founding = groups.createFounding(key.getPublicKey());
    Invitation invitation = key.toInvitation(founding);
    if (invitation.getDonors().stream().allMatch(donor -> donor.addresses().isEmpty())) {
      throw new InvalidRequestException(
          "No other device could reach the account, because this device has neither a fleet nor an address; open it with fleet or fleetAuthorizer (--fleet, --fleet-authorizer)");
    }
    sync.resetProgress();
    store.switchDirectory(founding.getGroupId(), ByteString.EMPTY);
    groups.foundGroup(founding, Directory.NAME, Directory.SCHEMA);
    return AccountInvitations.TextKind.ACCOUNT_KEY.encode(invitation);
  }

  public void restoreAccount(String accountKey) {
    Invitation key = AccountInvitations.TextKind.ACCOUNT_KEY.parse(accountKey);
    ByteString encryptedKey = sync.getJoins().encryptKey(key);
    if (isActiveIn(key.getGroupId())
        && getDirectory().replacedKeys.contains(key.getKey().getId())) {
      // It is still the only key of the groups that its replacement has not reached.
      store.updateContent(file -> file.setEncryptedKey(encryptedKey));
      sync.getJoins().beginRestore(key, false);
      return;
    }
    if (isActiveIn(key.getGroupId())) {
      checkKey(key);
      groups.joinGroup(
          AccountInvitations.forDirectory(key, groups.findFleet()), /* startsPaused= */ false);
      store.updateContent(file -> file.setEncryptedKey(encryptedKey).clearProposedKey());
    } else {
      joinDirectory(AccountInvitations.forDirectory(key, groups.findFleet()), encryptedKey);
    }
    sync.getJoins().beginRestore(key, true);
  }

  public void linkDevice(String linkCode) {
    Invitation code = AccountInvitations.TextKind.LINK_CODE.parse(linkCode);
    if (!isActiveIn(code.getGroupId())) {
      joinDirectory(code, ByteString.EMPTY);
    }
  }

  /** Each hosted group gets an invitation too, so that this device can go offline. */
  public String createLinkCode() {
    Directory directory = getDirectory();
    if (directory.listedDevices.size() >= Directory.MAX_DEVICE_COUNT) {
      throw new LimitExceededException(
          "The account has "
              + directory.listedDevices.size()
              + " devices, limit "
              + Directory.MAX_DEVICE_COUNT
              + "; remove one first");
    }
    Invitation code = Invitation.parse(createLink(directory.id));
    List<SqlStatement> statements = new ArrayList<>();
    for (GroupId groupId : directory.listGroupIds()) {
      DirectoryEntry entry = directory.getOwnEntry(groupId);
      if (!entry.getDonors().isEmpty() && canInviteThroughHosts(groupId)) {
        DirectoryEntry.Builder updated =
            entry.toBuilder().setCodeId(code.getId()).setCodeInvitation(createLink(groupId));
        statements.addAll(directory.createUpdate(groupId, updated.build()));
        sync.awaitReplication(groupId);
      }
    }
    sync.writeRows(directory.id, statements);
    return AccountInvitations.TextKind.LINK_CODE.encode(code);
  }

  /**
   * The present key also fetches the groups that this device lacks, or it would stay valid there.
   */
  public String replaceKey(String presentKey) {
    Invitation key = AccountInvitations.TextKind.ACCOUNT_KEY.parse(presentKey);
    checkKey(key);
    String newKey =
        groups.callEngine(
            getDirectory().id, engine -> engine.getMembership().createRecoveryKey(key));
    try {
      store.updateContent(
          file -> file.setProposedKey(Invitation.parse(newKey).getKey().getId().bytes()));
      if (sync.getJoins().findAccountKey() == null) {
        sync.getJoins().beginRestore(key, false);
      }
    } catch (StorageException e) {
      // The replacement is on disk, and the caller must get the only copy of its key.
      LoggerFactory.getLogger(AccountCommands.class)
          .warn("Cannot record the replacement of the account key", e);
    }
    return AccountInvitations.TextKind.ACCOUNT_KEY.encode(Invitation.parse(newKey));
  }

  /** Throws if a concurrent replacement has voided the result of {@link #replaceKey}. */
  public void checkReplacement() {
    Directory directory = sync.findDirectory();
    if (directory != null && AccountReport.hasLostReplacement(store, directory)) {
      store.updateContent(AccountFile.Builder::clearProposedKey);
      throw new PermissionDeniedException(
          "Another device has replaced the account key first; keep the key that it returned");
    }
  }

  /** Unless {@code isOnline}, the removal does not wait for the groups to catch up. */
  public void removeDevice(String deviceId, boolean isOnline) {
    Directory directory = getDirectory();
    boolean isKnown =
        sync.getStatus().deviceIds().contains(deviceId)
            || directory.knownDevices.stream()
                .anyMatch(device -> device.toString().equals(deviceId));
    if (!isKnown) {
      throw new NotFoundException("deviceId is not the id of a device of this account");
    }
    MachineId device = MachineId.parse(deviceId);
    if (device.equals(directory.self)) {
      throw new InvalidRequestException(
          "deviceId is this device; remove it on another device of the account");
    }
    if (directory.listedDevices.contains(device)) {
      checkRemovable(directory, device);
    }
    Set<MachineId> devices =
        groups.callEngine(
            directory.id,
            engine ->
                engine
                    .getMembership()
                    .readReplica(
                        replica -> AccountLinks.listHeldKeys(replica.getMembership(), device)));
    devices.add(device);
    sync.orderRemovals(devices, isOnline);
  }

  public void detachDevice() {
    Directory directory = sync.findDirectory();
    if (directory != null && directory.devices.size() > 1) {
      groups.callEngine(
          directory.id,
          engine ->
              engine
                  .getMembership()
                  .editReplica(
                      replica ->
                          replica.appendControl(
                              new MembershipEditor(replica.getMembership(), replica.getId())
                                  .createDeviceRemoval(replica.getId()))));
    }
    sync.resetProgress();
    store.switchDirectory(null, ByteString.EMPTY);
  }

  private void joinDirectory(Invitation invitation, ByteString encryptedKey) {
    GroupId directoryId = invitation.getGroupId();
    if (sync.getStatus().state() == AccountState.ACTIVE) {
      checkNoAccount();
    }
    if (!store.isDirectory(directoryId) && groups.findStatus(directoryId) != null) {
      throw new InvalidInvitationException("The text names a group of this device, not an account");
    }
    sync.resetProgress();
    store.switchDirectory(directoryId, encryptedKey);
    groups.joinGroup(invitation, /* startsPaused= */ false);
  }

  private void checkRemovable(Directory directory, MachineId device) {
    try {
      groups.callEngine(
          directory.id,
          engine ->
              engine
                  .getMembership()
                  .readReplica(
                      replica ->
                          new MembershipEditor(replica.getMembership(), replica.getId())
                              .createDeviceRemoval(device)));
    } catch (PermissionDeniedException e) {
      throw new PermissionDeniedException(
          "Device "
              + device
              + " descends from a later restore than this one; restore the account with its key on this device, and repeat the removal",
          e);
    }
  }

  private boolean canInviteThroughHosts(GroupId groupId) {
    GroupStatus status = groups.findStatus(groupId);
    return status != null
        && !status.state().isJoining()
        && !AccountSync.isExcluded(status)
        && groups.callEngine(
            groupId,
            engine ->
                engine
                    .getMembership()
                    .readReplica(
                        replica ->
                            !replica.getMembership().getHosts().isEmpty()
                                && !replica.getMembership().isUnconfirmed(replica.getId())));
  }

  private String createLink(GroupId groupId) {
    return groups.callEngine(
        groupId,
        engine ->
            engine
                .getMembership()
                .createInvitation(app.dunhollow.db.InvitationOptions.LINK_DEVICE)
                .text());
  }

  private void checkKey(Invitation key) {
    if (!key.getKey().getId().equals(getDirectory().accountKey)) {
      throw new PermissionDeniedException(
          "The text is not the present key of this device's account; it may have been replaced");
    }
  }

  private boolean isActiveIn(GroupId directoryId) {
    Directory directory = sync.findDirectory();
    return directory != null && directory.id.equals(directoryId);
  }

  private void checkNoAccount() {
    AccountState state = sync.getStatus().state();
    if (state == AccountState.ACTIVE || state == AccountState.JOINING) {
      throw new InvalidRequestException(
          "This device already has an account: state=" + state + "; detach it first");
    }
  }

  private Directory getDirectory() {
    Directory directory = sync.findDirectory();
    if (directory != null) {
      return directory;
    }
    AccountState state = sync.getStatus().state();
    throw switch (state) {
      case JOINING -> new NotYetSyncedException("The account is not yet synced: state=" + state);
      case NONE -> new NotFoundException("This device has no account");
      default -> new PermissionDeniedException("This device is not in its account: state=" + state);
    };
  }
}
