package app.dunhollow.db.rig.simulator;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.NotFoundException;
import app.dunhollow.db.error.PermissionDeniedException;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.LocalCommit;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.invitation.IssuedInvitation;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.store.RecordStore;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Invites, joins, removes and changes roles in one group, on devices whose disks work. */
final class MembershipWorkload {
  /** Outlasts every wrong clock of the simulator, so that no invitation expires. */
  private static final long LIFETIME_MILLIS = TimeUnit.DAYS.toMillis(100 * 365);

  private final World world;
  private final SimulatedGroup group;
  private final Choices choices;

  MembershipWorkload(SimulatedGroup group) {
    this.group = group;
    world = group.world;
    choices = group.choices;
  }

  /** Starts a device with an empty disk, which redeems a new or an earlier invitation. */
  Optional<SimulatedDevice> addJoiner(Identity identity) {
    if (!prepareInvitation()) {
      return Optional.empty();
    }
    SimulatedDevice joiner =
        SimulatedDevice.create(world, identity, SimulatedDevice.Backup.createEmpty());
    joiner.start();
    joiner.addReplica(group).redeemInvitation(pickInvitation());
    return Optional.of(joiner);
  }

  /** Lets a running {@code device} of another group redeem an invitation to this one. */
  void inviteDevice(SimulatedDevice device) {
    if (prepareInvitation()) {
      if (world.replacedDevices.contains(device.getId())) {
        group.repeatedJoiners.add(device.getId());
      }
      device.addReplica(group).redeemInvitation(pickInvitation());
    }
  }

  void changeMembership() {
    if (group.getDevices().isEmpty()) {
      return;
    }
    Optional<DeviceReplica> admin = pickAdmin();
    DeviceReplica target = choices.pickOne(group.getDevices());
    if (admin.isEmpty() || admin.get().getId().equals(target.getId())) {
      return;
    }
    if (target.machine.isHealthy()
        && (target.getState() == JoinState.REMOVED || target.getState() == JoinState.REJECTED)) {
      world.trace.countState(RareState.DEVICE_INVITED_AGAIN);
      group.repeatedJoiners.add(target.getId());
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
   * Returns false if {@code admin} may not remove the member of {@code target}, or is that member.
   */
  boolean removeOtherMember(DeviceReplica admin, DeviceReplica target) {
    String memberId = requireNonNull(admin.getMembership().getMemberId(target.getId()));
    if (memberId.equals(admin.getMembership().getMemberId(admin.getId()))) {
      return false;
    }
    group.revocations.recordTarget(target.getId());
    try {
      appendRemoval(admin, "removes ", target, createEditor(admin).createMemberRemoval(memberId));
      return true;
    } catch (PermissionDeniedException e) {
      return false;
    }
  }

  /** Returns false if {@code device} belongs to the last admin. */
  boolean tryLeave(DeviceReplica device) {
    try {
      ByteString departure = createEditor(device).createLeave();
      group.revocations.recordTarget(device.getId());
      appendRevocation(device, "leaves", departure, RareState.MEMBER_LEFT);
      return true;
    } catch (InvalidRequestException | PermissionDeniedException e) {
      return false;
    }
  }

  /** Gives the group the hosts of {@code fleet}, if an admin knows of none. */
  void addFleet(FleetCredential fleet) {
    pickAdmin()
        .filter(admin -> admin.getMembership().getHosting() == null)
        .ifPresent(
            admin ->
                appendRecord(
                    admin,
                    "adds the fleet",
                    createEditor(admin).createFleetChange(fleet),
                    RareState.FLEET_ADDED_TO_GROUP));
  }

  /**
   * Confirms, as an admin would, the devices that wait for keys. Returns whether there were any.
   */
  boolean confirmDevices() {
    boolean confirmed = false;
    for (DeviceReplica admin : group.getDevices()) {
      if (admin.canAdminister()) {
        for (MachineId device : MembershipChecker.listUnconfirmed(admin.getMembership())) {
          if (!MembershipChecker.listUnconfirmed(admin.getMembership()).contains(device)) {
            // An earlier confirmation has put a removal of this device into effect.
            continue;
          }
          ByteString confirmation;
          try {
            confirmation = createEditor(admin).createConfirmation(device);
          } catch (PermissionDeniedException e) {
            // The device would outrank this admin, so only a more senior one may confirm it.
            continue;
          }
          appendRecord(admin, "confirms " + device, confirmation, RareState.DEVICE_CONFIRMED);
          confirmed = true;
        }
      }
    }
    return confirmed;
  }

  /** Returns whether any invitation exists afterward. */
  private boolean prepareInvitation() {
    if (group.invitations.isEmpty() || choices.drawPercent(60)) {
      pickAdmin().ifPresent(admin -> createInvitation(admin, generateOptions()));
    }
    drawLinkAction(35)
        .flatMap(
            linkChoices ->
                linkChoices.pickMatching(
                    group.getDevices(),
                    device ->
                        device.machine.isHealthy()
                            && device.isMember()
                            && !device.getMembership().isUnconfirmed(device.getId())))
        .ifPresent(
            member ->
                createInvitation(
                    member, new InvitationOptions(Role.WRITER, LIFETIME_MILLIS, 0, true)));
    return !group.invitations.isEmpty();
  }

  private TrackedInvitation pickInvitation() {
    return choices.drawPercent(80)
        ? group.invitations.get(group.invitations.size() - 1)
        : choices.pickOne(group.invitations);
  }

  private void writeRevocation(DeviceReplica admin, DeviceReplica target) {
    MembershipEditor editor = createEditor(admin);
    String memberId = admin.getMembership().getMemberId(target.getId());
    if (memberId == null || choices.drawPercent(10)) {
      IssuedInvitation issued = choices.pickOne(group.invitations).issued();
      group.revocations.recordRevokedInvitation(issued.invitationId());
      appendRevocation(
          admin,
          "revokes " + issued,
          editor.createInvitationRevocation(issued.invitationId()),
          RareState.INVITATION_REVOKED);
      return;
    }
    group.revocations.recordTarget(target.getId());
    if (!choices.drawPercent(50)) {
      Role role = choices.pickOne(List.of(Role.values()));
      if (role == Role.READER) {
        group.revocations.recordDemotion(target.getId());
      }
      ByteString record = editor.createRoleChange(memberId, role);

      ByteString hash =
          appendRevocation(admin, "makes " + target + " " + role, record, RareState.ROLE_CHANGED);
      if (role == Role.ADMIN) {
        group.revocations.recordPromotion(hash, listControlHashes(admin));
      }
    } else if (target.machine.isHealthy() && target.isMember() && drawLinkAction(30).isPresent()) {
      appendRevocation(target, "leaves", createEditor(target).createLeave(), RareState.MEMBER_LEFT);
    } else if (drawLinkAction(50).isPresent()) {
      appendRemoval(admin, "removes only ", target, editor.createDeviceRemoval(target.getId()));
    } else {
      appendRemoval(admin, "removes ", target, editor.createMemberRemoval(memberId));
    }
  }

  private Optional<Choices> drawLinkAction(int percent) {
    return world
        .findChoices(Feature.LINKED_DEVICES)
        .filter(
            linkChoices -> world.scenario.changesMembership() && linkChoices.drawPercent(percent));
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

  TrackedInvitation createInvitation(DeviceReplica inviter, InvitationOptions options) {
    IssuedInvitation issued =
        IssuedInvitation.create(
            inviter.getMembership(),
            inviter.getId(),
            inviter.machine.transport.getLocalAddresses(),
            inviter.getReplica().getKeyRing().getHeadKeys(),
            options,
            inviter.machine.getRuntime().getEnvironment());
    TrackedInvitation invitation =
        new TrackedInvitation(
            issued,
            options,
            inviter.getId(),
            inviter.getMembership().getHosts().size(),
            inviter.getHeldWrites(),
            new HashSet<>());
    ByteString entryHash =
        appendRecord(
            inviter,
            "creates " + issued + " with " + options,
            issued.controlRecord(),
            RareState.INVITATION_CREATED);
    group.invitations.add(invitation);
    group.revocations.recordInvitation(
        issued.invitationId(), entryHash, listControlHashes(inviter));
    return invitation;
  }

  private static List<ByteString> listControlHashes(DeviceReplica device) {
    return StorageHistory.readControlHashes(new RecordStore(device.getStore()));
  }

  private void appendRemoval(
      DeviceReplica author, String verb, DeviceReplica target, ByteString record) {
    ByteString hash = appendRevocation(author, verb + target, record, RareState.DEVICE_REMOVED);
    group.revocations.recordRemoval(
        hash, author.getId(), target.getId(), listControlHashes(author));
  }

  private ByteString appendRevocation(
      DeviceReplica author, String description, ByteString record, RareState state) {
    group.revocations.recordSeenDevices(author.findAdmittedDevices());
    group.revocationWritten = true;
    ByteString hash = appendRecord(author, description, record, state);
    group.recordRestrictions(author.getMembership());
    return hash;
  }

  private ByteString appendRecord(
      DeviceReplica author, String description, ByteString record, RareState state) {
    world.trace.logEvent(author + " " + description);
    world.trace.countState(state);
    LocalCommit appended = author.getReplica().appendControl(record);
    author.getReplica().flush();
    return appended.hash();
  }

  private Optional<DeviceReplica> pickAdmin() {
    return choices.pickMatching(group.getDevices(), DeviceReplica::canAdminister);
  }

  private static MembershipEditor createEditor(DeviceReplica author) {
    return new MembershipEditor(author.getMembership(), author.getId());
  }
}
