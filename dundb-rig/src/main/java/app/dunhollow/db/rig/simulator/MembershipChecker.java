package app.dunhollow.db.rig.simulator;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.keys.KeyRing;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.log.LogItem;
import app.dunhollow.db.replication.membership.InvitationView;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.membership.wire.InvitationRecord;
import app.dunhollow.db.replication.proto.LogRecord;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.state.SnapshotRequirement;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks the invariants of members and content keys. */
final class MembershipChecker {
  private record KeyAndDevice(ByteString keyId, MachineId device) {}

  private final Set<KeyAndDevice> checkedKeys = new HashSet<>();
  private final Map<GroupId, ByteString> firstKeyIds = new HashMap<>();

  static List<MachineId> listUnconfirmed(Membership membership) {
    return membership.getMembers().stream()
        .flatMap(member -> member.unconfirmedDevices().stream())
        .toList();
  }

  private static List<ByteString> listControlHashes(DeviceReplica device, long endPosition) {
    return device.readRecords(RecordType.CONTROL, LogRecord.parser()).stream()
        .filter(item -> item.getPosition().getPosition() <= endPosition)
        .map(LogRecord::getHash)
        .toList();
  }

  /**
   * Gives each removed device the control records before the write of {@code author} at {@code
   * position}.
   */
  void checkEncryptionKey(DeviceReplica author, long position) {
    ByteString entry =
        new RecordStore(author.getStore())
            .getMessageOrEmpty(RecordType.LOG.createKey(position), LogRecord.parser())
            .getEntry();
    // The log record of a small commit is stored with the next change, such as a new key.
    ByteString keyId =
        entry.isEmpty()
            ? requireNonNull(author.getReplica().getKeyRing().getEncryptionKeyId())
            : Entry.parse(author.group.getId(), entry).getKeyId();
    ByteString firstKeyId = firstKeyIds.computeIfAbsent(author.group.getId(), unused -> keyId);
    author.group.world.trace.countStateIf(
        !keyId.equals(firstKeyId), RareState.WRITE_UNDER_ROTATED_KEY);
    Membership membership = readMembershipBefore(author, position);
    checkClosedInvitations(author, membership, keyId);
    Set<MachineId> removedByWorkload =
        author.group.revocationWritten
            ? author.group.findRemovedDevices(listControlHashes(author, position))
            : Set.of();
    for (DeviceReplica removed : author.group.getDevices()) {
      if ((removedByWorkload.contains(removed.getId()) || membership.isRemoved(removed.getId()))
          && checkedKeys.add(new KeyAndDevice(keyId, removed.getId()))) {
        KeyRing keys =
            new KeyRing(
                membership, removed.machine.identity, listEndedInvitations(removed, membership));
        Invariant.NO_KEY_AFTER_REMOVAL.check(
            keys.findKey(keyId) == null,
            () -> author + " encrypts under a key that the removed " + removed + " can derive");
      }
    }
  }

  /** Waits until {@code writer} has a key that the ended {@code invitation} cannot derive. */
  static void waitForClosure(ProbeGroup probe, DeviceReplica writer, TrackedInvitation invitation) {
    Set<ByteString> derivableKeyIds = new HashSet<>();
    probe.waitUntil(
        Invariant.NO_KEY_AFTER_CLOSURE,
        writer,
        "safe from " + invitation.issued(),
        () -> {
          ByteString keyId = writer.getReplica().getKeyRing().getEncryptionKeyId();
          return keyId != null
              && derivableKeyIds.add(keyId)
              && !invitation.canDeriveKey(writer.getMembership(), keyId);
        });
  }

  static void checkEqualMembership(List<SimulatedReplica> machines) {
    SimulatedReplica first = machines.get(0);
    List<?> expected = describeMembership(first);
    for (SimulatedReplica machine : machines) {
      List<?> actual = describeMembership(machine);
      Invariant.EQUAL_MEMBERSHIP.check(
          actual.equals(expected),
          () -> machine + " has " + actual + ", but " + first + " has " + expected);
    }
    Invariant.EQUAL_MEMBERSHIP.check(
        first.getMembership().getMembers().stream().anyMatch(member -> member.role() == Role.ADMIN),
        () -> "No admin remains: " + expected);
  }

  /** Without a snapshot first, the tables of {@code device} have shown deleted values. */
  static void checkFirstItem(DeviceReplica device) {
    InvitationRecord invitation =
        device.isMember() ? device.getMembership().findInvitationOf(device.getId()) : null;
    if (invitation == null
        || device.getInvitations().size() > 1
        || device.group.repeatedJoiners.contains(device.getId())) {
      return;
    }
    Invariant.NO_DELETED_VALUES.check(
        StoredLog.readItems(new RecordStore(device.getStore())).stream()
            .takeWhile(item -> item.getSnapshotSlot() == 0)
            .map(item -> Entry.parse(device.group.getId(), item.getEntry()))
            .noneMatch(
                entry ->
                    wasOverwritten(entry, device)
                        || (invitation.getRequiresSnapshot()
                            && SnapshotRequirement.excludesEntry(
                                invitation, entry.getId().chain(), entry.getId().sequence()))),
        () -> device + " has received commits with deleted values before any snapshot");
  }

  /** Requires that no invitation has more present devices than uses, whatever disks were lost. */
  static void checkUseLimits(SimulatedReplica replica) {
    for (TrackedInvitation invitation : replica.group.invitations) {
      int maxUses = invitation.options().maxUses();
      long deviceCount =
          invitation.admittedDevices().stream()
              .filter(
                  device ->
                      !replica.group.repeatedJoiners.contains(device)
                          && replica.getMembership().getRole(device) != null)
              .count();
      Invariant.USE_LIMIT.check(
          maxUses == 0 || deviceCount <= maxUses,
          () ->
              "%s has %d devices from %s, maxUses=%d"
                  .formatted(replica, deviceCount, invitation.issued(), maxUses));
    }
  }

  private static Membership readMembershipBefore(DeviceReplica author, long position) {
    List<LogRecord> items =
        new ArrayList<>(author.readRecords(RecordType.CONTROL, LogRecord.parser()));
    if (!items.removeIf(item -> item.getPosition().getPosition() > position)) {
      return author.getMembership();
    }
    Membership membership = new Membership(author.group.getFounding());
    items.forEach(
        item -> ReplicaState.addControlItem(membership, (EntryItem) LogItem.fromRecord(item)));
    return membership;
  }

  /**
   * Returns whether the inviter held the write {@code entry}, and one that replaced a value of it.
   */
  private static boolean wasOverwritten(Entry entry, DeviceReplica device) {
    if (device.getInvitations().isEmpty()) {
      return false;
    }
    TrackedInvitation invitation = device.getLastInvitation();
    WriteLedger ledger = device.group.ledger;
    Write write = ledger.findWrite(entry.getId().hash()).orElse(null);
    return write != null
        && !invitation.options().linkDevice()
        && invitation.admittedDevices().contains(device.getId())
        && invitation.inviterWrites().get(write.number())
        && invitation.inviterWrites().stream()
            .mapToObj(ledger::getWrite)
            .anyMatch(later -> later.overwrites(write));
  }

  private void checkClosedInvitations(
      DeviceReplica author, Membership membership, ByteString keyId) {
    List<String> closedIds =
        membership.getInvitations().stream()
            .filter(InvitationView::closed)
            .map(InvitationView::invitationId)
            .toList();
    for (TrackedInvitation invitation : author.group.invitations) {
      if (closedIds.contains(invitation.issued().invitationId())
          && checkedKeys.add(
              new KeyAndDevice(keyId, invitation.issued().invitation().getKey().getId()))) {
        author.group.world.trace.countState(RareState.WRITE_AFTER_CLOSURE);
        Invariant.NO_KEY_AFTER_CLOSURE.check(
            !invitation.canDeriveKey(membership, keyId),
            () -> author + " encrypts under a key of the closed " + invitation.issued());
      }
    }
  }

  private static List<?> describeMembership(SimulatedReplica machine) {
    return machine.hasFounding()
        ? List.of(machine.getMembership().getMembers(), machine.getMembership().getInvitations())
        : List.of();
  }

  /** Omits an invitation that is still open, because it entitles the device to join again. */
  private static List<Invitation> listEndedInvitations(
      DeviceReplica device, Membership membership) {
    List<String> revokedIds =
        membership.getInvitations().stream()
            .filter(InvitationView::revoked)
            .map(InvitationView::invitationId)
            .toList();
    return device.getInvitations().stream()
        .filter(invitation -> revokedIds.contains(invitation.issued().invitationId()))
        .map(invitation -> invitation.issued().invitation())
        .toList();
  }
}
