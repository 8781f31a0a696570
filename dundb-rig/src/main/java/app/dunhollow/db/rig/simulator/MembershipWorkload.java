package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.NotFoundException;
import app.dunhollow.db.error.PermissionDeniedException;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.invitation.IssuedInvitation;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.replication.membership.Role;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Invites, joins, removes and changes roles, on devices whose disks work. */
final class MembershipWorkload {
  /** Outlasts every wrong clock of the simulator, so that no invitation expires. */
  private static final long LIFETIME_MILLIS = TimeUnit.DAYS.toMillis(100 * 365);

  private final World world;
  private final Choices choices;
  private final List<TrackedInvitation> invitations = new ArrayList<>();

  MembershipWorkload(World world) {
    this.world = world;
    this.choices = world.choices;
  }

  static boolean isAdmin(SimulatedDevice device) {
    return device.isMember() && device.getMembership().getRole(device.getId()) == Role.ADMIN;
  }

  /** Starts a device with an empty disk, which redeems a new or an earlier invitation. */
  Optional<SimulatedDevice> addJoiner(Identity identity) {
    if (invitations.isEmpty() || choices.drawPercent(60)) {
      pickAdmin().ifPresent(admin -> createInvitation(admin, generateOptions()));
    }
    if (invitations.isEmpty()) {
      return Optional.empty();
    }
    SimulatedDevice joiner =
        SimulatedDevice.create(world, identity, SimulatedDevice.Backup.createEmpty());
    joiner.start();
    joiner.redeemInvitation(
        choices.drawPercent(80)
            ? invitations.get(invitations.size() - 1)
            : choices.pickOne(invitations));
    return Optional.of(joiner);
  }

  void changeMembership() {
    Optional<SimulatedDevice> admin = pickAdmin();
    SimulatedDevice target = choices.pickOne(world.devices);
    if (admin.isEmpty() || admin.get().getId().equals(target.getId())) {
      return;
    }
    if (target.isHealthy()
        && (target.getState() == JoinState.REMOVED || target.getState() == JoinState.REJECTED)) {
      world.trace.countState(RareState.DEVICE_INVITED_AGAIN);
      world.repeatedJoiners.add(target.getId());
      target.redeemInvitation(createInvitation(admin.get(), generateOptions()));
      return;
    }
    try {
      writeRevocation(admin.get(), target);
    } catch (PermissionDeniedException | NotFoundException | InvalidRequestException e) {
      world.trace.logEvent(admin.get() + " may not change " + target + ": " + e.getMessage());
    }
  }

  /**
   * Confirms, as an admin would, the devices that wait for keys. Returns whether there were any.
   */
  boolean confirmDevices() {
    boolean confirmed = false;
    for (SimulatedDevice admin : world.devices) {
      List<MachineId> unconfirmed =
          isAdmin(admin) ? MembershipChecker.listUnconfirmed(admin.getMembership()) : List.of();
      if (unconfirmed.contains(admin.getId())) {
        continue;
      }
      for (MachineId device : unconfirmed) {
        appendRecord(admin, "confirms " + device, createEditor(admin).createConfirmation(device));
        world.trace.countState(RareState.DEVICE_CONFIRMED);
        confirmed = true;
      }
    }
    return confirmed;
  }

  private void writeRevocation(SimulatedDevice admin, SimulatedDevice target) {
    MembershipEditor editor = createEditor(admin);
    String memberId = admin.getMembership().getMemberId(target.getId());
    if (memberId == null || choices.drawPercent(10)) {
      IssuedInvitation issued = choices.pickOne(invitations).issued();
      appendRecord(
          admin, "revokes " + issued, editor.createInvitationRevocation(issued.invitationId()));
      world.trace.countState(RareState.INVITATION_REVOKED);
    } else if (choices.drawPercent(50)) {
      appendRecord(admin, "removes " + target, editor.createMemberRemoval(memberId));
      world.revokedDevices.add(target.getId());
      world.trace.countState(RareState.DEVICE_REMOVED);
    } else {
      Role role = choices.pickOne(List.of(Role.values()));
      appendRecord(admin, "makes " + target + " " + role, editor.createRoleChange(memberId, role));
      if (role != Role.ADMIN) {
        world.revokedDevices.add(target.getId());
      }
      world.trace.countState(RareState.ROLE_CHANGED);
    }
    world.hasRevocations = true;
  }

  private InvitationOptions generateOptions() {
    if (!world.scenario.changesMembership()) {
      return new InvitationOptions(
          choices.drawPercent(25) ? Role.ADMIN : Role.WRITER, LIFETIME_MILLIS, 0, false);
    }
    return new InvitationOptions(
        choices.pickOne(List.of(Role.ADMIN, Role.WRITER, Role.WRITER, Role.READER)),
        LIFETIME_MILLIS,
        choices.pickOne(List.of(0, 0, 1, 2)),
        false);
  }

  private TrackedInvitation createInvitation(SimulatedDevice admin, InvitationOptions options) {
    IssuedInvitation issued =
        IssuedInvitation.create(
            admin.getMembership(),
            admin.getId(),
            admin.transport.getLocalAddresses(),
            admin.getReplica().getKeyRing().getHeadKeys(),
            options,
            admin.getRuntime().getEnvironment());
    TrackedInvitation invitation =
        new TrackedInvitation(issued, options, admin.getHeldWrites(), new HashSet<>());
    appendRecord(admin, "creates " + issued + " with " + options, issued.controlRecord());
    invitations.add(invitation);
    return invitation;
  }

  private void appendRecord(SimulatedDevice admin, String description, ByteString record) {
    world.trace.logEvent(admin + " " + description);
    admin.getReplica().appendControl(record);
    admin.getReplica().flush();
  }

  private Optional<SimulatedDevice> pickAdmin() {
    return choices.pickMatching(
        world.devices,
        device ->
            device.isHealthy()
                && isAdmin(device)
                && !MembershipChecker.listUnconfirmed(device.getMembership())
                    .contains(device.getId()));
  }

  private static MembershipEditor createEditor(SimulatedDevice admin) {
    return new MembershipEditor(admin.getMembership(), admin.getId());
  }
}
