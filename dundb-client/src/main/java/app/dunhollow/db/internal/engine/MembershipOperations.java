package app.dunhollow.db.internal.engine;

import app.dunhollow.db.InvitationInfo;
import app.dunhollow.db.InvitationOptions;
import app.dunhollow.db.IssuedInvitation;
import app.dunhollow.db.Member;
import app.dunhollow.db.Role;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.NotYetSyncedException;
import app.dunhollow.db.internal.Arguments;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.membership.InvitationView;
import app.dunhollow.db.replication.membership.MemberView;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.MembershipEditor;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads and changes the membership of one group. A change is on disk when its method returns. */
public final class MembershipOperations {
  private static final long CONNECT_MILLIS = 10_000;
  private static final AtomicLong LAST_VERSION = new AtomicLong();

  private final long connectDeadlineMillis;
  private final Replica replica;
  private final GroupLock lock;
  private final Machine machine;

  /** Lets readers skip the group's executor until the membership changes. */
  private volatile @Nullable List<Member> cachedMembers;

  private volatile long version = LAST_VERSION.incrementAndGet();

  MembershipOperations(Machine machine, Replica replica, GroupLock lock) {
    this.replica = replica;
    this.lock = lock;
    this.machine = machine;
    connectDeadlineMillis = machine.environment().clock().getMonotonicMillis() + CONNECT_MILLIS;
  }

  /** Returns the members; the list is empty until the founding record has arrived. */
  public List<Member> getMembers() {
    List<Member> members = cachedMembers;
    return members != null ? members : readMembership(this::loadMembers);
  }

  public List<InvitationInfo> getInvitations() {
    return readMembership(
        membership -> mapList(membership.getInvitations(), MembershipOperations::toInvitationInfo));
  }

  /**
   * Returns how long to wait for the first sync before {@link #createInvitation}. A use limit names
   * the hosts for good, and a group that has just been opened may know only former ones.
   */
  public Duration getSyncTimeout(InvitationOptions options) {
    long remainingMillis =
        connectDeadlineMillis - machine.environment().clock().getMonotonicMillis();
    return options.maxUses() != null
            && remainingMillis > 0
            && !readMembership(Membership::getHosts).isEmpty()
        ? Duration.ofMillis(remainingMillis)
        : Duration.ZERO;
  }

  public IssuedInvitation createInvitation(InvitationOptions options) {
    var terms =
        new app.dunhollow.db.replication.invitation.InvitationOptions(
            toMembershipRole(options.role()),
            Arguments.toMillis(options.expiresIn()),
            options.maxUses() == null ? 0 : options.maxUses(),
            options.linkDevice());
    return updateReplica(
        () -> {
          checkLinkRole(options);
          var issued =
              app.dunhollow.db.replication.invitation.IssuedInvitation.create(
                  replica.getMembership(),
                  replica.getId(),
                  listOwnAddresses(),
                  replica.getKeyRing().getHeadKeys(),
                  terms,
                  machine.environment());
          if (issued.invitation().getDonors().stream()
              .allMatch(donor -> donor.addresses().isEmpty())) {
            throw new InvalidRequestException(
                "Nobody could redeem the invitation, because the group has no hosts, and neither this device nor another writer has an address; open the device with listen, relay or lanDiscovery (--listen, --relay)");
          }
          replica.appendControl(issued.controlRecord());
          return new IssuedInvitation(issued.invitationId(), issued.invitation().encode());
        });
  }

  public void changeRole(String memberId, Role role) {
    editMembership(editor -> editor.createRoleChange(memberId, toMembershipRole(role)));
  }

  public void rotateKey() {
    runUpdate(replica::rotateKey);
  }

  public void setRetention(long seconds) {
    runUpdate(() -> replica.setRetention(seconds));
  }

  public void purge() {
    runUpdate(replica::purge);
  }

  public void requireFeatureLevel(int level) {
    runUpdate(() -> replica.requireFeatureLevel(level));
  }

  /** Returns the text of a new recovery key, which replaces {@code presentKey} if that is given. */
  public String createRecoveryKey(@Nullable Invitation presentKey) {
    return updateReplica(
        () -> {
          var issued =
              app.dunhollow.db.replication.invitation.IssuedInvitation.createRecoveryKey(
                  replica.getMembership(),
                  new Endpoint(replica.getId(), listOwnAddresses()),
                  replica.getKeyRing().getHeadKeys(),
                  presentKey,
                  machine.environment().random());
          replica.appendControl(issued.controlRecord());
          return issued.invitation().encode();
        });
  }

  public boolean isRecoveryKeyActive(Invitation recoveryKey) {
    return lock.readExclusively(() -> recoveryKey.isRecoveryKeyOf(replica.getMembership()));
  }

  public void recoverAdmin(Invitation recoveryKey) {
    runUpdate(() -> replica.recoverAdmin(recoveryKey));
  }

  public void removeDevice(Supplier<MachineId> device) {
    runUpdate(() -> replica.removeDevice(device.get()));
  }

  /** Appends the control record that {@code createRecord} returns. */
  public void editMembership(Function<MembershipEditor, ByteString> createRecord) {
    updateReplica(
        () ->
            replica.appendControl(
                createRecord.apply(
                    new MembershipEditor(replica.getMembership(), replica.getId()))));
  }

  /**
   * Calls {@code edit} on the group's executor, if the gate is open, and makes its records durable.
   */
  public <T> T editReplica(Function<Replica, T> edit) {
    return updateReplica(() -> edit.apply(replica));
  }

  public <T> T readReplica(Function<Replica, T> reader) {
    return lock.readExclusively(() -> reader.apply(replica));
  }

  /** Returns a positive number that changes with the membership, and differs between engines. */
  public long getVersion() {
    return version;
  }

  void invalidateCache() {
    version = LAST_VERSION.incrementAndGet();
    cachedMembers = null;
  }

  private void runUpdate(Runnable update) {
    updateReplica(
        () -> {
          update.run();
          return update;
        });
  }

  private <T> T updateReplica(Supplier<T> update) {
    return lock.callExclusively(
        () -> {
          JoinState state = replica.getStatus().state();
          if (state != JoinState.READ_ONLY) {
            replica.checkWritable();
          }
          T result = update.get();
          replica.flush();
          return result;
        });
  }

  /** The recorded addresses include the relays that this device learned from its invitation. */
  private List<Address> listOwnAddresses() {
    Set<Address> addresses =
        new LinkedHashSet<>(replica.getMachine().network().getLocalAddresses());
    Endpoint recorded = replica.getMembership().getDevice(replica.getId());
    if (recorded != null) {
      addresses.addAll(recorded.addresses());
    }
    return List.copyOf(addresses);
  }

  private List<Member> loadMembers(Membership membership) {
    List<Member> members = mapList(membership.getMembers(), MembershipOperations::toMember);
    cachedMembers = members;
    return members;
  }

  private <T> List<T> readMembership(Function<Membership, List<T>> reader) {
    try {
      return lock.readExclusively(() -> reader.apply(replica.getMembership()));
    } catch (NotYetSyncedException e) {
      return List.of();
    }
  }

  private static Member toMember(MemberView view) {
    return new Member(
        view.memberId(),
        Role.valueOf(view.role().name()),
        mapList(view.devices(), MachineId::toString),
        mapList(view.unconfirmedDevices(), MachineId::toString));
  }

  /** Ignoring the role would give an admin's rights to a device that was meant to be a reader. */
  private void checkLinkRole(InvitationOptions options) {
    if (options.linkDevice()
        && options.role() != InvitationOptions.LINK_DEVICE.role()
        && toMembershipRole(options.role()) != replica.getMembership().getRole(replica.getId())) {
      throw new InvalidRequestException(
          "role is "
              + options.role()
              + ", but a linked device has the role of its member; omit role, or invite a new member");
    }
  }

  private static InvitationInfo toInvitationInfo(InvitationView view) {
    return new InvitationInfo(
        view.invitationId(),
        Role.valueOf(view.role().name()),
        Instant.ofEpochMilli(view.expiresAtMillis()),
        view.maxUses() == 0 ? null : view.maxUses(),
        view.useCount(),
        view.linkDevice(),
        view.revoked());
  }

  private static app.dunhollow.db.replication.membership.Role toMembershipRole(Role role) {
    return app.dunhollow.db.replication.membership.Role.valueOf(role.name());
  }

  private static <T, R> List<R> mapList(List<T> elements, Function<T, R> mapper) {
    return List.copyOf(elements.stream().map(mapper).collect(Collectors.toList()));
  }
}
