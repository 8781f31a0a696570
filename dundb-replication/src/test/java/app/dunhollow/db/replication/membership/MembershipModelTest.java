package app.dunhollow.db.replication.membership;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.PermissionDeniedException;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.invitation.IssuedInvitation;
import app.dunhollow.db.replication.membership.MembershipModel.DeviceState;
import app.dunhollow.db.replication.membership.MembershipModel.Kind;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares random histories of partitions and heals with {@link MembershipModel}. */
class MembershipModelTest {
  private static final int ROUND_COUNT = 6;

  /** {@code endedIn} has the partitions in which {@code issued} must admit nobody. */
  private record OpenInvitation(
      IssuedInvitation issued,
      int inviter,
      String memberId,
      Role role,
      boolean link,
      Set<Integer> endedIn) {}

  private final List<ControlReplica> devices = new ArrayList<>();
  private final List<OpenInvitation> invitations = new ArrayList<>();

  /** The authors of a removal or role change, which their confirmation may put into effect. */
  private final Set<Integer> revokers = new HashSet<>();

  /** The targets of proposals, which a demotion of their member puts into effect. */
  private final Set<Integer> proposedRemovals = new HashSet<>();

  private final List<String> trace = new ArrayList<>();
  private ControlGroup group;
  private Random random;
  private MembershipModel model;
  private int partition;
  private List<ControlReplica> machines;

  static LongStream getSeeds() {
    long firstSeed = Long.getLong("membership.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("membership.seedCount", 40));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void membershipMatchesTheModel(long seed) {
    group = new ControlGroup(seed);
    random = new Random(group.random.nextLong());
    devices.add(group.founder);
    devices.add(group.addMember(group.founder, Role.ADMIN));
    devices.add(group.addMember(devices.get(1), Role.ADMIN));
    devices.add(group.addMember(devices.get(2), Role.WRITER));
    devices.add(group.linkDevice(devices.get(3)));
    healPartitions();
    model = new MembershipModel(readView(group.founder), devices.size());
    try {
      for (int round = 0; round < ROUND_COUNT && !group.founder.membership.isDeleted(); round++) {
        runRound(1 + random.nextInt(3));
      }
    } catch (AssertionError e) {
      throw new AssertionError(
          "seed=" + seed + " " + e.getMessage() + "\n" + String.join("\n", trace), e);
    }
  }

  private void runRound(int partitionCount) {
    model.splitView(partitionCount);
    List<List<ControlReplica>> partitions = new ArrayList<>();
    for (int index = 0; index < partitionCount; index++) {
      partitions.add(new ArrayList<>(index == 0 ? group.hosts : List.of()));
    }
    devices.forEach(device -> selectRandom(partitions).add(device));
    for (partition = 0; partition < partitionCount; partition++) {
      machines = partitions.get(partition);
      proposedRemovals.clear();
      trace.add("partition " + partition + " has " + listActors());
      for (int step = random.nextInt(6); step > 0 && !listActors().isEmpty(); step--) {
        runOperation(selectRandom(listActors()));
      }
    }
    deleteOnRemovedAdmins();
    healPartitions();
    trace.add("healed: " + readView(group.founder));
    model.checkHeal(readView(group.founder), devices.size());
    assertThat(group.founder.membership.isDeleted()).as("void deletion").isFalse();
    checkKeys();
    invitations.forEach(invitation -> invitation.endedIn().clear());
  }

  private void runOperation(int actor) {
    ControlReplica device = devices.get(actor);
    Map<Integer, DeviceState> view = model.getView(partition);
    String actorMemberId = view.get(actor).memberId();
    int target =
        selectRandom(
            List.copyOf(random.nextInt(3) == 0 ? listDevices(actorMemberId) : view.keySet()));
    try {
      switch (random.nextInt(20)) {
        case 0, 1, 2, 3 -> redeemInvitation(createInvitation(actor), actor);
        case 4 -> createInvitation(actor);
        case 5, 6 -> {
          if (!invitations.isEmpty()) {
            redeemInvitation(selectRandom(invitations), actor);
          }
        }
        case 7, 8, 9, 10 -> removeDevices(actor, target, false);
        case 11 -> removeDevices(actor, target, true);
        case 12, 13, 14, 15 -> changeRole(actor, target);
        case 16 -> recoverAdmin(actor);
        case 17 -> revokeInvitation(actor);
        default -> confirmDevice(actor);
      }
    } catch (PermissionDeniedException | InvalidRequestException e) {
      // SeniorityTest covers who may do what. A refused operation must change nothing.
    }
    syncMachines();
    assertThat(readView(device)).isEqualTo(view);
    assertThat(device.membership.isDeleted()).as("void deletion").isFalse();
  }

  private OpenInvitation createInvitation(int actor) {
    Role role = selectRandom(List.of(Role.values()));
    boolean link = model.getView(partition).get(actor).role() != Role.ADMIN || random.nextBoolean();
    IssuedInvitation issued =
        devices.get(actor).issueInvitation(new InvitationOptions(role, 1_000, 0, link));
    trace.add(actor + " creates invitation " + invitations.size() + ": " + (link ? "link" : role));
    invitations.add(
        new OpenInvitation(
            issued,
            actor,
            model.getView(partition).get(actor).memberId(),
            role,
            link,
            new HashSet<>()));
    return invitations.get(invitations.size() - 1);
  }

  private void redeemInvitation(OpenInvitation invitation, int donor) {
    Map<Integer, DeviceState> view = model.getView(partition);
    int formerIndex = random.nextInt(devices.size());
    int index = view.containsKey(formerIndex) ? devices.size() : formerIndex;
    ControlReplica joiner = index == formerIndex ? devices.get(index) : group.createDevice();
    Invitation secret = invitation.issued().invitation();
    if ((index == formerIndex && !machines.contains(joiner))
        || !(joiner.redeemInvitation(secret, devices.get(donor))
            instanceof AdmissionDecision.Admit)) {
      return;
    }
    trace.add(index + " joins through " + donor + " with " + invitations.indexOf(invitation));
    assertThat(invitation.endedIn()).as("revoked invitation").doesNotContain(partition);
    if (index != formerIndex) {
      devices.add(joiner);
      machines.add(joiner);
    }
    if (invitation.link()) {
      Role role =
          view.values().stream()
              .filter(state -> state.confirmed() && state.memberId().equals(invitation.memberId()))
              .map(DeviceState::role)
              .findFirst()
              .orElse(joiner.getRoleOf(joiner));
      view.put(index, new DeviceState(invitation.memberId(), role, true));
    } else {
      view.put(
          index,
          new DeviceState(joiner.membership.getMemberId(joiner.getId()), invitation.role(), true));
    }
    recordOperation(Kind.JOIN, List.of(donor, invitation.inviter()), Set.of(index), "");
  }

  private void removeDevices(int actor, int target, boolean wholeMember) {
    Map<Integer, DeviceState> view = model.getView(partition);
    DeviceState state = view.get(target);
    Set<Integer> targets = wholeMember ? listDevices(state.memberId()) : Set.of(target);
    ControlReplica device = devices.get(actor);
    device.applyEdit(
        editor ->
            wholeMember
                ? editor.createMemberRemoval(state.memberId())
                : editor.createDeviceRemoval(devices.get(target).getId()));
    trace.add(actor + " removes " + targets);
    boolean byAdmin = view.get(actor).role() == Role.ADMIN && !targets.contains(actor);
    boolean awaitsWitnesses =
        partition != 0
            && byAdmin
            && state.equals(view.get(actor))
            && readView(device).containsKey(target);
    if (awaitsWitnesses) {
      proposedRemovals.add(target);
    } else {
      view.keySet().removeAll(targets);
      invitations.stream()
          .filter(invitation -> byAdmin || targets.contains(invitation.inviter()))
          .forEach(invitation -> invitation.endedIn().add(partition));
    }
    recordOperation(awaitsWitnesses ? Kind.PROPOSAL : Kind.REMOVAL, List.of(actor), targets, "");
  }

  private void changeRole(int actor, int target) {
    Role role = selectRandom(List.of(Role.values()));
    String memberId = model.getView(partition).get(target).memberId();
    devices.get(actor).changeRole(devices.get(target), role);
    trace.add(actor + " makes " + target + " " + role);
    setRole(memberId, role);
    model
        .getView(partition)
        .keySet()
        .removeIf(
            index ->
                proposedRemovals.contains(index)
                    && !readView(devices.get(actor)).containsKey(index));
    recordOperation(Kind.ROLE_CHANGE, List.of(actor), Set.of(), memberId);
  }

  private void recoverAdmin(int actor) {
    devices.get(actor).recoverAdmin(group.recoveryInvitation);
    trace.add(actor + " recovers");
    String memberId = new Membership(group.founding).getMemberId(group.founder.getId());
    model.getView(partition).put(actor, new DeviceState(memberId, Role.ADMIN, true));
    setRole(memberId, Role.ADMIN);
    recordOperation(Kind.RECOVERY, List.of(actor), Set.of(actor), memberId);
  }

  private void revokeInvitation(int actor) {
    ControlReplica device = devices.get(actor);
    OpenInvitation invitation = invitations.isEmpty() ? null : selectRandom(invitations);
    if (invitation != null && invitation.issued().invitation().isRecordedIn(device.membership)) {
      device.applyEdit(
          editor -> editor.createInvitationRevocation(invitation.issued().invitationId()));
      trace.add(actor + " revokes invitation " + invitations.indexOf(invitation));
      invitation.endedIn().add(partition);
      recordOperation(Kind.INVITATION_REVOCATION, List.of(actor), Set.of(), "");
    }
  }

  private void confirmDevice(int actor) {
    Map<Integer, DeviceState> view = model.getView(partition);
    List<Integer> unconfirmed =
        view.keySet().stream().filter(index -> !view.get(index).confirmed()).toList();
    if (unconfirmed.isEmpty()) {
      return;
    }
    int target = selectRandom(unconfirmed);
    ControlReplica device = devices.get(actor);
    device.applyEdit(editor -> editor.createConfirmation(devices.get(target).getId()));
    trace.add(actor + " confirms " + target);
    Map<Integer, DeviceState> actual = readView(device);
    assertThat(actual.get(target).confirmed()).isTrue();
    // This also confirms the devices that the target has admitted, and applies its restrictions.
    Set<Integer> targets = new HashSet<>(revokers.contains(target) ? view.keySet() : unconfirmed);
    targets.removeIf(index -> view.get(index).equals(actual.get(index)));
    targets.forEach(index -> view.compute(index, (unused, state) -> actual.get(index)));
    recordOperation(Kind.CONFIRMATION, List.of(actor), targets, "");
  }

  /** An admin that has not learned of its removal deletes the group, which must stay void. */
  private void deleteOnRemovedAdmins() {
    for (int index = 0; index < devices.size(); index++) {
      ControlReplica device = devices.get(index);
      if (device.getRoleOf(device) == Role.ADMIN && model.mustBeRemoved(index)) {
        device.applyEdit(MembershipEditor::createDeletion);
        trace.add(index + " deletes the group");
      }
    }
  }

  /** Removed devices hold every record here, as if a host had leaked the log to them. */
  private void checkKeys() {
    Map<Integer, DeviceState> view = readView(group.founder);
    view.values().removeIf(state -> !state.confirmed());
    ByteString keyId = devices.get(selectRandom(List.copyOf(view.keySet()))).prepareEncryptionKey();
    syncMachines();
    for (int index = 0; index < devices.size(); index++) {
      assertThat(devices.get(index).holdsKey(keyId) && !view.containsKey(index))
          .as("device %d has a new key", index)
          .isFalse();
    }
  }

  private void setRole(String memberId, Role role) {
    model
        .getView(partition)
        .replaceAll(
            (index, state) ->
                state.memberId().equals(memberId)
                    ? new DeviceState(
                        memberId,
                        role == Role.ADMIN && !state.confirmed() ? Role.WRITER : role,
                        state.confirmed())
                    : state);
  }

  private void recordOperation(
      Kind kind, List<Integer> authors, Set<Integer> targets, String memberId) {
    if (kind == Kind.REMOVAL || kind == Kind.ROLE_CHANGE) {
      revokers.add(authors.get(0));
    }
    model.recordOperation(partition, kind, authors, targets, memberId);
  }

  private void healPartitions() {
    machines = new ArrayList<>(devices);
    machines.addAll(group.hosts);
    syncMachines();
  }

  /** Passes the records along a random ring until no machine writes another. */
  private void syncMachines() {
    Collections.shuffle(machines, random);
    for (boolean changed = true; changed; ) {
      changed = false;
      for (int index = 0; index < machines.size(); index++) {
        ControlReplica receiver = machines.get((index + 1) % machines.size());
        changed |= receiver.receiveBatches(machines.get(index), 1 + random.nextInt(8));
      }
    }
  }

  private Map<Integer, DeviceState> readView(ControlReplica observer) {
    Map<Integer, DeviceState> view = new TreeMap<>();
    for (ControlReplica device : devices) {
      Role role = observer.getRoleOf(device);
      if (role != null) {
        view.put(
            devices.indexOf(device),
            new DeviceState(
                observer.membership.getMemberId(device.getId()),
                role,
                !observer.membership.isUnconfirmed(device.getId())));
      }
    }
    return view;
  }

  private List<Integer> listActors() {
    Map<Integer, DeviceState> view = model.getView(partition);
    return view.keySet().stream()
        .filter(index -> view.get(index).confirmed() && machines.contains(devices.get(index)))
        .toList();
  }

  private Set<Integer> listDevices(String memberId) {
    Map<Integer, DeviceState> view = model.getView(partition);
    return view.keySet().stream()
        .filter(index -> view.get(index).memberId().equals(memberId))
        .collect(toSet());
  }

  private <T> T selectRandom(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
