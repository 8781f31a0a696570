package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.membership.Role;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The devices and invitations that the workload has revoked, and the grants that depend on them. It
 * bounds whom the product may restrict, and shares no logic with the product's membership.
 */
final class RevocationLedger {
  private record Redemption(MachineId device, TrackedInvitation invitation) {}

  private record MissedRemoval(
      String invitationId, ByteString invitationHash, ByteString removalHash) {}

  private record Removal(ByteString entryHash, MachineId author, MachineId target) {}

  /** The removals with which no promotion to admin is concurrent. */
  private final List<Removal> undisputedRemovals = new ArrayList<>();

  private final Set<ByteString> promotionHashes = new HashSet<>();
  private final Set<MachineId> targets = new HashSet<>();
  private final Set<MachineId> demotedDevices = new HashSet<>();
  private final Set<String> revokedInvitationIds = new HashSet<>();
  private final List<Redemption> redemptions = new ArrayList<>();
  private final Map<MachineId, Set<MachineId>> admittersByDevice = new HashMap<>();

  /**
   * By invitation id: the devices whose admission the author of each later revocation had stored.
   */
  private final Map<String, Set<MachineId>> seenDevicesByInvitation = new HashMap<>();

  private final Set<ByteString> removalHashes = new HashSet<>();
  private final List<MissedRemoval> missedRemovals = new ArrayList<>();
  private final MachineId founder;
  private final List<TrackedInvitation> invitations;

  /** {@code invitations} is the live list of the group's invitations. */
  RevocationLedger(MachineId founder, List<TrackedInvitation> invitations) {
    this.founder = founder;
    this.invitations = invitations;
  }

  /**
   * Records an attempt to remove {@code device} or its member, or to change that member's role. It
   * can revoke every invitation that exists now.
   */
  void recordTarget(MachineId device) {
    targets.add(device);
    invitations.forEach(invitation -> recordRevokedInvitation(invitation.issued().invitationId()));
  }

  /** Records an attempt to make the member of {@code device} a reader. */
  void recordDemotion(MachineId device) {
    demotedDevices.add(device);
  }

  void recordRemoval(
      ByteString entryHash, MachineId author, MachineId target, List<ByteString> heldEntryHashes) {
    removalHashes.add(entryHash);
    if (heldEntryHashes.containsAll(promotionHashes)) {
      undisputedRemovals.add(new Removal(entryHash, author, target));
    }
  }

  void recordPromotion(ByteString entryHash, List<ByteString> heldEntryHashes) {
    promotionHashes.add(entryHash);
    undisputedRemovals.removeIf(removal -> !heldEntryHashes.contains(removal.entryHash()));
  }

  /** Omits a device that has redeemed several invitations, because it may have joined again. */
  Set<MachineId> findRemovedDevices(
      List<ByteString> heldEntryHashes, Set<MachineId> disputedAuthors) {
    return undisputedRemovals.stream()
        .filter(
            removal ->
                heldEntryHashes.contains(removal.entryHash())
                    && !disputedAuthors.contains(removal.author()))
        .map(Removal::target)
        .filter(target -> countRedemptions(target) <= 1)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private long countRedemptions(MachineId device) {
    return redemptions.stream().filter(redemption -> redemption.device().equals(device)).count();
  }

  /** Records the removals that the invitation's author lacks among {@code heldEntryHashes}. */
  void recordInvitation(
      String invitationId, ByteString entryHash, List<ByteString> heldEntryHashes) {
    for (ByteString removalHash : removalHashes) {
      if (!heldEntryHashes.contains(removalHash)) {
        missedRemovals.add(new MissedRemoval(invitationId, entryHash, removalHash));
      }
    }
  }

  /** A missed removal revokes an invitation once one replica stores the entries of both. */
  void recordStoredEntries(Supplier<List<ByteString>> readEntryHashes) {
    if (missedRemovals.isEmpty()) {
      return;
    }
    List<ByteString> entryHashes = readEntryHashes.get();
    for (MissedRemoval missed : List.copyOf(missedRemovals)) {
      if (entryHashes.containsAll(List.of(missed.invitationHash(), missed.removalHash()))) {
        missedRemovals.remove(missed);
        recordRevokedInvitation(missed.invitationId());
        // The follow-up revocation lists no admission as seen.
        seenDevicesByInvitation.put(missed.invitationId(), new HashSet<>());
      }
    }
  }

  void recordRevokedInvitation(String invitationId) {
    revokedInvitationIds.add(invitationId);
  }

  /** Records a revocation by a device that has stored the admissions of {@code seenDevices}. */
  void recordSeenDevices(Set<MachineId> seenDevices) {
    for (TrackedInvitation invitation : invitations) {
      seenDevicesByInvitation
          .computeIfAbsent(invitation.issued().invitationId(), unused -> new HashSet<>(seenDevices))
          .retainAll(seenDevices);
    }
  }

  void recordRedemption(MachineId device, TrackedInvitation invitation) {
    redemptions.add(new Redemption(device, invitation));
  }

  void recordAdmission(MachineId device, Set<MachineId> admitters) {
    admittersByDevice.computeIfAbsent(device, unused -> new HashSet<>()).addAll(admitters);
  }

  List<MachineId> listAdmittedDevices() {
    return List.copyOf(admittersByDevice.keySet());
  }

  /**
   * Returns whether {@code device}, or one that is linked to it, was invited as or made a reader.
   */
  boolean mayBeReader(MachineId device) {
    Set<MachineId> readers = new HashSet<>(demotedDevices);
    for (int previousCount = -1; previousCount < readers.size(); ) {
      previousCount = readers.size();
      for (Redemption redemption : redemptions) {
        InvitationOptions options = redemption.invitation().options();
        List<MachineId> pair = List.of(redemption.device(), redemption.invitation().inviter());
        if (options.role() == Role.READER) {
          readers.add(redemption.device());
        } else if (options.linkDevice() && !Collections.disjoint(readers, pair)) {
          readers.addAll(pair);
        }
      }
    }
    return readers.contains(device);
  }

  /**
   * Returns whether {@code device} was invited only as a reader, and its role was never changed.
   */
  boolean hasAlwaysBeenReader(MachineId device) {
    List<InvitationOptions> redeemed =
        redemptions.stream()
            .filter(redemption -> redemption.device().equals(device))
            .map(redemption -> redemption.invitation().options())
            .toList();
    return !device.equals(founder)
        && !redeemed.isEmpty()
        && redeemed.stream()
            .allMatch(options -> options.role() == Role.READER && !options.linkDevice())
        && !findDependents(invitation -> false).contains(device);
  }

  /**
   * Returns the targets, the devices that redeemed an invitation which matches {@code affected},
   * and all devices that those have invited, admitted or linked.
   */
  Set<MachineId> findDependents(Predicate<TrackedInvitation> affected) {
    Set<MachineId> devices = new HashSet<>(targets);
    for (int previousCount = -1; previousCount < devices.size(); ) {
      previousCount = devices.size();
      for (Redemption redemption : redemptions) {
        TrackedInvitation invitation = redemption.invitation();
        if (devices.contains(invitation.inviter()) || affected.test(invitation)) {
          devices.add(redemption.device());
        }
        if (invitation.options().linkDevice() && devices.contains(redemption.device())) {
          devices.add(invitation.inviter());
        }
      }
      admittersByDevice.forEach(
          (device, admitters) -> {
            if (!Collections.disjoint(admitters, devices)) {
              devices.add(device);
            }
          });
    }
    return devices;
  }

  /**
   * Returns the devices that redeemed an invitation which matches {@code revoked} concurrently with
   * a revocation, and those that they invited or admitted, directly or transitively.
   */
  Set<MachineId> findUnconfirmableDevices(Predicate<TrackedInvitation> revoked) {
    Set<MachineId> issuers = new HashSet<>();
    redemptions.stream()
        .filter(redemption -> revoked.test(redemption.invitation()) && mayBeConcurrent(redemption))
        .forEach(redemption -> issuers.add(redemption.device()));
    Set<MachineId> joiners = new HashSet<>();
    do {
      for (Redemption redemption : redemptions) {
        Set<MachineId> admitters = admittersByDevice.getOrDefault(redemption.device(), Set.of());
        if (issuers.contains(redemption.invitation().inviter())
            || !Collections.disjoint(admitters, issuers)) {
          joiners.add(redemption.device());
        }
      }
    } while (issuers.addAll(joiners));
    return issuers;
  }

  /** A removal or demotion also revokes the invitations that its target has created or redeemed. */
  boolean mayBeRevoked(TrackedInvitation invitation, Set<MachineId> removableDevices) {
    return revokedInvitationIds.contains(invitation.issued().invitationId())
        || removableDevices.contains(invitation.inviter())
        || redemptions.stream()
            .anyMatch(
                redemption ->
                    redemption.invitation().equals(invitation)
                        && removableDevices.contains(redemption.device()));
  }

  /**
   * Returns whether {@code device} was admitted, and {@code invitation} may grant it more than it
   * has.
   */
  boolean mayExceedMembership(MachineId device, TrackedInvitation invitation) {
    List<TrackedInvitation> others =
        redemptions.stream()
            .filter(
                other -> other.device().equals(device) && !other.invitation().equals(invitation))
            .map(Redemption::invitation)
            .toList();
    if (!device.equals(founder) && (others.isEmpty() || !admittersByDevice.containsKey(device))) {
      return false;
    }
    if (invitation.options().linkDevice()) {
      return !invitation.inviter().equals(device)
          && (device.equals(founder)
              || others.stream()
                  .anyMatch(
                      other ->
                          !other.options().linkDevice()
                              || !other.inviter().equals(invitation.inviter())));
    }
    return switch (invitation.options().role()) {
      case ADMIN ->
          findDependents(other -> false).contains(device)
              || others.stream()
                  .map(TrackedInvitation::options)
                  .anyMatch(options -> options.role() != Role.ADMIN);
      case WRITER -> mayBeReader(device);
      case READER -> false;
    };
  }

  private boolean mayBeConcurrent(Redemption redemption) {
    Set<MachineId> seenDevices =
        seenDevicesByInvitation.get(redemption.invitation().issued().invitationId());
    return seenDevices != null
        && (!seenDevices.contains(redemption.device())
            || countRedemptions(redemption.device()) > 1);
  }
}
