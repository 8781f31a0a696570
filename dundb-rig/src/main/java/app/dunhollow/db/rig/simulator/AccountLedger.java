package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.GroupState;
import app.dunhollow.db.GroupStatus;
import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.replication.invitation.AccountInvitations;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.keys.KeyRing;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.membership.AdmissionDecision;
import app.dunhollow.db.replication.membership.AdmissionRequest;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the workload of {@link AccountCheck} has done, and so what each device and key must have and
 * lack. It shares no logic with the product's membership or accounts.
 */
final class AccountLedger {
  /** One group of the owner. */
  static final class OwnedGroup {
    final GroupId id;
    final boolean hosted;
    final String memberId;

    /** The admin of another member that founded it, or null if the owner did. */
    final @Nullable AccountDevice friend;

    final Set<Long> writes = new TreeSet<>();
    Role role;
    boolean memberRemoved;

    OwnedGroup(
        GroupId id, boolean hosted, String memberId, Role role, @Nullable AccountDevice friend) {
      this.id = id;
      this.hosted = hosted;
      this.memberId = memberId;
      this.role = role;
      this.friend = friend;
    }
  }

  final List<OwnedGroup> groups = new ArrayList<>();
  final List<AccountDevice> devices = new ArrayList<>();

  /** The removed devices of the account, and those that they had linked. */
  final List<AccountDevice> removedDevices = new ArrayList<>();

  /** The replaced keys, and the keys of thieves. */
  final List<String> endedKeys = new ArrayList<>();

  String accountKey = "";

  List<OwnedGroup> listPresentGroups() {
    return groups.stream().filter(group -> !group.memberRemoved).toList();
  }

  /** Returns what {@code device} lacks, or null if it has all groups and writes of the account. */
  @Nullable String findMissingState(AccountDevice device) {
    // A group that one device has to itself stays at feature level 1.
    List<String> uncoveredIds = new ArrayList<>(device.getStatus().uncoveredGroupIds());
    groups.stream()
        .filter(this::isUnshared)
        .forEach(group -> uncoveredIds.remove(group.id.toString()));
    if (!device.getStatus().synced() || !uncoveredIds.isEmpty()) {
      return device
          + " has "
          + device.getStatus()
          + " and "
          + device.listGroupIds().stream().map(device::findStatus).toList();
    }
    for (OwnedGroup group : listPresentGroups()) {
      GroupStatus status = device.findStatus(group.id);
      GroupState expectedState =
          group.role == Role.READER ? GroupState.READ_ONLY : GroupState.WRITABLE;
      if (status == null
          || status.state() != expectedState
          || !group.memberId.equals(status.memberId())
          || (!status.replicated() && !isUnshared(group))
          || getMembership(device, group).getRole(device.getId()) != group.role
          || !readWrites(device, group.id).containsAll(group.writes)) {
        return device
            + " lacks role "
            + group.role
            + " or writes "
            + group.writes
            + " of group "
            + group.id
            + ": "
            + status;
      }
    }
    return null;
  }

  /** Requires that the owner's devices and friends have synced. */
  void checkExclusions(Environment environment) {
    for (OwnedGroup group : groups) {
      AccountDevice writer = group.friend != null ? group.friend : devices.get(0);
      List<AccountDevice> excluded = new ArrayList<>(removedDevices);
      List<String> keys = new ArrayList<>(endedKeys);
      if (group.memberRemoved) {
        excluded.addAll(devices);
        keys.add(accountKey);
      }
      Membership membership = getMembership(writer, group);
      // Without a usable key, the writer's next commit creates one for the entitled recipients.
      Membership next = membership.copy();
      KeyRing ring = writer.getEngine(group.id).getReplica().getKeyRing();
      ByteString keyId = ring.getEncryptionKeyId();
      if (keyId == null) {
        ByteString rotation = ring.createRotationRecord(environment.random());
        addRecord(next, writer.getId(), rotation);
        keyId =
            RefusedInputException.parseInput(ControlRecord.parser(), rotation)
                .getKeys()
                .getKeys(0)
                .getKeyId();
      }
      for (AccountDevice device : excluded) {
        Invariant.ACCOUNT_EXCLUDES.check(
            membership.getRole(device.getId()) == null, () -> device + " is in group " + group.id);
        checkNoKey(next, device.device.identity, keyId, device.toString());
      }
      for (String text : keys) {
        Invitation key = AccountInvitations.TextKind.ACCOUNT_KEY.parse(text);
        checkNoKey(next, key.getKey(), keyId, "an ended account key");
        writer
            .listRegistrationIds(group.id)
            .forEach(id -> checkNoAdmission(membership, writer, id, key, environment));
      }
    }
  }

  private boolean isUnshared(OwnedGroup group) {
    return !group.hosted && group.friend == null && devices.size() == 1;
  }

  static Set<Long> readWrites(AccountDevice device, GroupId groupId) {
    return device
        .getEngine(groupId)
        .getReader()
        .runQuery(SqlStatement.of("SELECT id FROM notes"))
        .rows()
        .stream()
        .map(row -> row.getLong("id"))
        .collect(Collectors.toSet());
  }

  static Membership getMembership(AccountDevice device, OwnedGroup group) {
    return device.getEngine(group.id).getReplica().getMembership();
  }

  private static void checkNoKey(
      Membership membership, Identity identity, ByteString keyId, String holder) {
    Invariant.ACCOUNT_EXCLUDES.check(
        new KeyRing(membership, identity, List.of()).findKey(keyId) == null,
        () -> holder + " derives the key of group " + membership.getFounding().getGroupId());
  }

  /** An honest donor must refuse, and the admission of one that does not must have no effect. */
  private static void checkNoAdmission(
      Membership membership,
      AccountDevice donor,
      ByteString registrationId,
      Invitation key,
      Environment environment) {
    MachineId joiner = Identity.generate(environment.random()).getId();
    ByteString proof =
        AccountInvitations.forRegistration(
                AccountInvitations.describeDonors(membership, donor.getId()), registrationId, key)
            .createJoinProof(joiner);
    AdmissionRequest request =
        new AdmissionRequest(membership, donor.getId(), new Endpoint(joiner, List.of()), proof, 0);
    Invariant.ACCOUNT_EXCLUDES.check(
        request.decide() instanceof AdmissionDecision.Reject,
        () -> donor + " accepts an ended account key");
    ByteString admission = ((AdmissionDecision.Admit) request.createAdmission()).controlRecord();
    if (membership.acceptsRecord(donor.getId(), admission)) {
      Membership modified = membership.copy();
      addRecord(modified, donor.getId(), admission);
      Invariant.ACCOUNT_EXCLUDES.check(
          modified.getRole(joiner) == null,
          () -> "A modified " + donor + " can admit with an ended account key");
    }
  }

  private static void addRecord(Membership membership, MachineId author, ByteString payload) {
    membership.addRecord(Hashes.computeHash("simulated record", payload), author, payload);
  }
}
