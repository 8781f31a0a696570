package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.NotFoundException;
import app.dunhollow.db.error.PermissionDeniedException;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.invitation.IssuedInvitation;
import app.dunhollow.db.replication.membership.ControlReplica.ControlEntry;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Random concurrent histories of every membership operation. */
class MembershipPropertyTest {
  private static final int STEP_COUNT = 70;

  private final List<ControlReplica> devices = new ArrayList<>();
  private final List<Invitation> invitations = new ArrayList<>();
  private final Set<ByteString> usedKeyIds = new LinkedHashSet<>();
  private final List<List<ControlReplica>> singleUseJoiners = new ArrayList<>();
  private final List<Invitation> recoveryKeys = new ArrayList<>();
  private ControlGroup group;
  private Random random;
  private Runnable prepareGroup = () -> {};

  static LongStream getSeeds() {
    LongStream formerFailures = LongStream.of(99, 220, 247, 252, 361, 459, 599, 817);
    return LongStream.concat(
        LongStream.range(0, Long.getLong("membership.seedCount", 25)), formerFailures);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void invariantsHoldAfterARandomHistory(long seed) {
    checkRandomHistory(seed, this::runRandomOperation);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void invariantsHoldWithModifiedAndRestoredMachines(long seed) {
    checkRandomHistory(
        seed,
        device -> {
          if (random.nextInt(3) == 0) {
            runFaultyOperation(device);
          } else {
            runRandomOperation(device);
          }
          group.hosts.forEach(ControlReplica::reviewRevocations);
          devices.forEach(ControlReplica::reviewRevocations);
        });
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void invariantsHoldWithProposalsAndRestoredDevices(long seed) {
    checkRandomHistory(
        new ControlGroup(seed, /* hosted= */ seed % 2 == 0),
        device -> {
          if (random.nextBoolean()) {
            runOwnershipOperation(device);
          } else {
            runRandomOperation(device);
          }
          group.hosts.forEach(ControlReplica::reviewRevocations);
          devices.forEach(ControlReplica::reviewRevocations);
        });
  }

  @Test
  @ExpectedToFail("A void admin's key grant returns a former member as unconfirmed; not diagnosed")
  void keyGrantChangesNoMembershipAfterIgnoredResignations() {
    invariantsHoldWithModifiedAndRestoredMachines(65);
  }

  /** Most removals here name writers and readers, and use the compact lists of level 2. */
  @ParameterizedTest
  @MethodSource("getSeeds")
  void invariantsHoldWithManyFormerMembersAtLevelTwo(long seed) {
    prepareGroup =
        () -> {
          group.founder.applyEdit(editor -> editor.createLevelRecord(2));
          for (int index = 0; index < 9; index++) {
            group.founder.removeDevice(group.addMember(group.founder, Role.WRITER));
          }
          for (int index = 0; index < 6; index++) {
            devices.add(group.addMember(group.founder, index < 4 ? Role.WRITER : Role.READER));
          }
        };
    checkRandomHistory(
        new ControlGroup(seed, /* hosted= */ seed % 2 == 0),
        device -> {
          ControlReplica target = selectRandom(devices);
          switch (random.nextInt(8)) {
            case 0 -> selectRandom(devices.subList(0, 4)).removeDevice(target);
            case 1 -> group.syncThroughHosts(device, target);
            case 2 -> restoreDevice(device);
            default -> runRandomOperation(device);
          }
          devices.forEach(ControlReplica::reviewRevocations);
          device.appendFollowUps();
        });
  }

  private void checkRandomHistory(long seed, Consumer<ControlReplica> operation) {
    checkRandomHistory(new ControlGroup(seed), operation);
  }

  private void checkRandomHistory(ControlGroup newGroup, Consumer<ControlReplica> operation) {
    group = newGroup;
    recoveryKeys.add(group.recoveryInvitation);
    random = group.random;
    devices.add(group.founder);
    for (int index = 0; index < 3; index++) {
      devices.add(group.addMember(selectRandom(devices), Role.ADMIN));
    }
    prepareGroup.run();
    syncEverything();
    for (int step = 0; step < STEP_COUNT; step++) {
      ControlReplica device = selectRandom(devices);
      try {
        operation.accept(device);
      } catch (PermissionDeniedException | InvalidRequestException | NotFoundException e) {
        device.syncFrom(selectRandom(devices));
      }
      assertThat(devices)
          .as("an admin remains")
          .anyMatch(admin -> device.membership.getRole(admin.getId()) == Role.ADMIN);
    }
    syncEverything();
    checkEqualMembership();
    assertThat(singleUseJoiners)
        .noneMatch(joiners -> joiners.stream().allMatch(this::holdsFirstGrant));
    checkRemovedDevicesLackNewKeys();
    checkNoLockOut();
    checkGrantsEnd();
  }

  private void runRandomOperation(ControlReplica device) {
    MachineId target = selectRandom(devices).getId();
    String memberId = selectRandom(device.membership.getMembers()).memberId();
    Role role = selectRandom(List.of(Role.values()));
    switch (random.nextInt(16)) {
      case 0, 1 -> invitations.add(device.createInvitation(role));
      case 2 -> invitations.add(device.createLinkInvitation());
      case 3, 4, 5, 6 -> redeemRandomInvitation(device);
      case 7 -> device.applyEdit(editor -> editor.createDeviceRemoval(target));
      case 8 ->
          device.applyEdit(
              editor ->
                  random.nextBoolean()
                      ? editor.createMemberRemoval(memberId)
                      : editor.createLeave());
      case 9 -> device.applyEdit(editor -> editor.createRoleChange(memberId, role));
      case 10 ->
          device.applyEdit(
              editor ->
                  random.nextInt(6) == 0
                      ? group.recoveryInvitation.createRecoveryRecord(
                          device.membership, device.getId())
                      : editor.createConfirmation(target));
      case 11, 12 -> usedKeyIds.add(device.prepareEncryptionKey());
      case 13 -> device.grantKeys();
      default -> ControlGroup.syncAll(device, selectRandom(group.hosts), selectRandom(devices));
    }
  }

  private void runOwnershipOperation(ControlReplica device) {
    Membership membership = device.membership;
    switch (random.nextInt(8)) {
      case 0, 1 -> restoreDevice(device);
      case 2, 3 ->
          membership.getMembers().stream()
              .filter(
                  member ->
                      member.devices().contains(device.getId()) && member.devices().size() > 1)
              .forEach(
                  member ->
                      device.applyEdit(
                          editor -> editor.createDeviceRemoval(selectRandom(member.devices()))));
      case 4 -> {
        IssuedInvitation key =
            IssuedInvitation.createRecoveryKey(
                membership,
                new Endpoint(device.getId(), List.of()),
                device.getKeyRing().getHeadKeys(),
                selectRandom(recoveryKeys),
                random);
        device.appendRecord(key.controlRecord());
        recoveryKeys.add(key.invitation());
      }
      case 5 -> {
        device.appendRecord(
            selectRandom(recoveryKeys).createRecoveryRecord(membership, device.getId()));
        MemberView mostSenior = membership.getMembers().get(0);
        assertThat(mostSenior.devices()).startsWith(device.getId());
        assertThat(mostSenior.memberId())
            .isEqualTo(new Membership(group.founding).getMemberId(group.founder.getId()));
      }
      default -> group.hosts.forEach(host -> ControlGroup.syncAll(device, host));
    }
  }

  private void restoreDevice(ControlReplica original) {
    ControlReplica restored = group.createDevice();
    ByteString link =
        new KeyLinks(original.membership)
            .createRecord(original.identity, restored.identity, List::of);
    if (link != null) {
      original.appendRecord(link);
      original.grantKeys();
      restored.syncFrom(original);
      devices.add(restored);
    }
  }

  private void runFaultyOperation(ControlReplica device) {
    switch (random.nextInt(5)) {
      case 0 -> device.applyEdit(editor -> ResignationTest.omitSeenIds(editor.createLeave()));
      case 1 -> admitPastTheUseLimit(device);
      default -> group.hosts.forEach(host -> ControlGroup.syncAll(device, host));
    }
  }

  private void admitPastTheUseLimit(ControlReplica inviter) {
    Invitation invitation =
        inviter.issueInvitation(new InvitationOptions(Role.ADMIN, 1_000, 1, false)).invitation();
    List<ControlReplica> joiners = List.of(group.createDevice(), group.createDevice());
    for (ControlReplica joiner : joiners) {
      ControlReplica host = selectRandom(group.hosts);
      host.syncFrom(inviter);
      joiner.joinWithoutVote(invitation, host, random.nextInt(3));
    }
    devices.addAll(joiners);
    singleUseJoiners.add(joiners);
  }

  private void redeemRandomInvitation(ControlReplica device) {
    ControlReplica donor =
        random.nextBoolean() || device.membership.getHosts().isEmpty()
            ? device
            : selectRandom(group.hosts);
    donor.syncFrom(device);
    List<Invitation> known =
        invitations.stream()
            .filter(invitation -> invitation.isRecordedIn(donor.membership))
            .toList();
    ControlReplica joiner = random.nextInt(3) == 0 ? selectRandom(devices) : group.createDevice();
    if (!known.isEmpty()
        && joiner.redeemInvitation(selectRandom(known), donor) instanceof AdmissionDecision.Admit
        && !devices.contains(joiner)) {
      devices.add(joiner);
    }
  }

  private boolean holdsFirstGrant(ControlReplica device) {
    Membership membership = group.founder.membership;
    return membership
        .getResolution()
        .isActive(
            membership.getGraph().getGrants(device.getId()).stream()
                .filter(grant -> grant.invitation.isLimited())
                .findAny()
                .orElseThrow());
  }

  private void checkEqualMembership() {
    List<ControlEntry> entries = new ArrayList<>(group.founder.getEntries());
    entries.addAll(group.founder.getEntries());
    Collections.shuffle(entries, random);
    Membership expected = new Membership(group.founding);
    Membership incremental = new Membership(group.founding);
    for (ControlEntry entry : entries) {
      expected.addRecord(entry.hash(), entry.author(), entry.payload());
      ControlReplica.addAndCompare(incremental, entry);
    }
    for (ControlReplica device : devices.subList(0, 2)) {
      Membership inOrder = new Membership(group.founding);
      device.getEntries().forEach(entry -> ControlReplica.addAndCompare(inOrder, entry));
    }
    for (ControlReplica device : devices) {
      assertThat(device.membership.getMembers()).isEqualTo(expected.getMembers());
      assertThat(device.membership.getInvitations()).isEqualTo(expected.getInvitations());
      assertThat(device.membership.copy().getDevices()).isEqualTo(expected.getDevices());
    }
  }

  /** Removed devices hold every record here, as if a host had leaked the log to them. */
  private void checkRemovedDevicesLackNewKeys() {
    Membership membership = group.founder.membership;
    for (ControlReplica writer : devices) {
      if (membership.isTrustedForwarder(writer.getId())) {
        ByteString keyId = writer.prepareEncryptionKey();
        usedKeyIds.add(keyId);
        syncEverything();
        assertThat(devices)
            .noneMatch(device -> membership.isRemoved(device.getId()) && device.holdsKey(keyId));
      }
    }
  }

  private void checkNoLockOut() {
    Membership membership = group.founder.membership;
    ControlReplica admin =
        devices.stream()
            .filter(device -> membership.getRole(device.getId()) == Role.ADMIN)
            .findFirst()
            .orElseThrow();
    for (MemberView member : membership.getMembers()) {
      member.unconfirmedDevices().stream()
          .filter(member.devices()::contains)
          .forEach(device -> admin.applyEdit(editor -> editor.createConfirmation(device)));
    }
    runGrantRound();
    List<ControlReplica> members =
        devices.stream().filter(device -> membership.getRole(device.getId()) != null).toList();
    for (ByteString keyId : usedKeyIds) {
      if (members.stream().anyMatch(device -> device.holdsKey(keyId))) {
        assertThat(members)
            .as("every member holds each key that one holds")
            .allMatch(device -> device.holdsKey(keyId));
      }
    }
  }

  /** A writer does not rely on a reader's grant, so it repeats that grant in a second round. */
  private void checkGrantsEnd() {
    runGrantRound();
    assertThat(devices).as("grants come to an end").noneMatch(ControlReplica::grantKeys);
  }

  private void runGrantRound() {
    for (ControlReplica device : devices) {
      syncEverything();
      device.grantKeys();
    }
    syncEverything();
  }

  private void syncEverything() {
    group.hosts.forEach(group.founder::syncFrom);
    ControlGroup.syncAll(devices.toArray(ControlReplica[]::new));
  }

  private <T> T selectRandom(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
