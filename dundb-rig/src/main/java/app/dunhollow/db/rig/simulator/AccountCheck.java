package app.dunhollow.db.rig.simulator;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.AccountState;
import app.dunhollow.db.GroupStatus;
import app.dunhollow.db.InvitationOptions;
import app.dunhollow.db.Role;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.error.NotFoundException;
import app.dunhollow.db.error.PermissionDeniedException;
import app.dunhollow.db.internal.account.AccountCommands;
import app.dunhollow.db.internal.engine.CommitReceipt;
import app.dunhollow.db.internal.engine.MembershipOperations;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.membership.AccountLinks;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.rig.simulator.AccountLedger.OwnedGroup;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One person links, restores, loses and removes devices, and replaces her key. Partitions, crashes
 * and other members' changes follow each step; after a heal, the {@link AccountLedger} is checked.
 */
final class AccountCheck {
  private static final List<String> SCHEMA = List.of("CREATE TABLE notes (id INTEGER PRIMARY KEY)");
  private static final int TIMEOUT_MILLIS = 120_000;
  private static final int POLL_MILLIS = 500;
  private static final int MAX_FAULT_MILLIS = 6_000;
  private static final int MAX_DEVICE_COUNT = 3;

  private final World world;
  private final Choices choices;
  private final @Nullable FleetCredential fleet;
  private final AccountLedger ledger = new AccountLedger();
  private final NetworkFaults network;
  private final AccountDevice friend;
  private long writeCount;

  AccountCheck(World world, Choices choices, @Nullable FleetCredential fleet) {
    this.world = world;
    this.choices = choices;
    this.fleet = fleet;
    network = new NetworkFaults(world);
    ProbeGroup.resetWorld(world);
    friend = new AccountDevice(world, fleet);
  }

  void runScenario() {
    AccountDevice phone = new AccountDevice(world, fleet);
    ledger.devices.add(phone);
    boolean foundsFirst = choices.drawPercent(50);
    if (foundsFirst) {
      foundGroup(phone);
    }
    ledger.accountKey = phone.callCommand(AccountCommands::createAccount);
    if (!foundsFirst) {
      foundGroup(phone);
    }
    joinFriendsGroup(phone);
    // A group without hosts needs a second device to reach feature level 2.
    if (fleet == null) {
      linkDevice();
    }
    settleAndCheck();
    for (int stepCount = choices.drawInt(3, 6); stepCount > 0; stepCount--) {
      runStep();
      settleAndCheck();
    }
  }

  private void runStep() {
    int draw = choices.drawInt(0, 99);
    boolean isFull = ledger.devices.size() == MAX_DEVICE_COUNT;
    if (draw < 15 && !isFull) {
      linkDevice();
    } else if (draw < 35 && !isFull && fleet != null) {
      restoreDevice();
    } else if (draw < 65) {
      loseDevice();
    } else if (draw < 78) {
      replaceKey();
    } else if (draw < 86) {
      changeMember();
    } else if (choices.drawPercent(50)) {
      joinFriendsGroup(choices.pickOne(ledger.devices));
      injectFaults(true);
    } else {
      foundGroup(choices.pickOne(ledger.devices));
      injectFaults(true);
    }
  }

  private void foundGroup(AccountDevice founder) {
    Founding founding = founder.createFounding(fleet, null);
    founder.foundGroup(founding, "own", SCHEMA);
    addGroup(founder, founding, null);
  }

  private void joinFriendsGroup(AccountDevice joiner) {
    Founding founding = friend.createFounding(choices.drawPercent(70) ? fleet : null, null);
    friend.foundGroup(founding, "shared", SCHEMA);
    joinGroup(
        joiner,
        friend,
        founding.getGroupId(),
        InvitationOptions.DEFAULT.withRole(choices.pickOne(List.of(Role.values()))));
    addGroup(joiner, founding, friend);
  }

  private void addGroup(AccountDevice device, Founding founding, @Nullable AccountDevice admin) {
    Membership membership = device.getEngine(founding.getGroupId()).getReplica().getMembership();
    ledger.groups.add(
        new OwnedGroup(
            founding.getGroupId(),
            founding.getHosting() != null,
            requireNonNull(membership.getMemberId(device.getId())),
            requireNonNull(membership.getRole(device.getId())),
            admin));
  }

  private void joinGroup(
      AccountDevice joiner, AccountDevice inviter, GroupId groupId, InvitationOptions options) {
    String text = inviter.getEngine(groupId).getMembership().createInvitation(options).text();
    joiner.joinGroup(Invitation.parse(text), false);
    waitUntil(
        Invariant.JOIN_COMPLETES,
        () ->
            requireNonNull(joiner.findStatus(groupId)).state().isJoining()
                    || inviter
                            .getEngine(groupId)
                            .getReplica()
                            .getMembership()
                            .getRole(joiner.getId())
                        == null
                ? joiner + " has " + joiner.findStatus(groupId)
                : null);
  }

  /** With hosts, the code's author may be offline until the new device has every hosted group. */
  private void linkDevice() {
    AccountDevice author = choices.pickOne(ledger.devices);
    String code = author.callCommand(AccountCommands::createLinkCode);
    AccountDevice device = new AccountDevice(world, fleet);
    world.trace.logEvent(author + " links " + device);
    boolean goesOffline = fleet != null && choices.drawPercent(50);
    if (goesOffline) {
      waitUntil(Invariant.ACCOUNT_HAS_ALL_GROUPS, () -> ledger.findMissingState(author));
      ledger.devices.forEach(other -> other.device.crash());
    }
    device.runCommand(commands -> commands.linkDevice(code));
    ledger.devices.add(device);
    if (goesOffline) {
      awaitGroups(device, group -> group.hosted);
    } else {
      injectFaults(false);
    }
  }

  /** Half of the restores must get every hosted group while all other devices are offline. */
  private AccountDevice restoreDevice() {
    AccountDevice device = new AccountDevice(world, fleet);
    world.trace.logEvent(device + " restores the account");
    boolean isAlone = choices.drawPercent(50);
    if (isAlone) {
      ledger.devices.forEach(other -> other.device.crash());
      friend.device.crash();
    }
    device.runCommand(commands -> commands.restoreAccount(ledger.accountKey));
    choices
        .pickMatching(ledger.groups, group -> choices.drawPercent(30))
        .ifPresent(group -> device.getSync().prioritizeGroup(group.id));
    ledger.devices.add(device);
    if (isAlone) {
      for (int crashCount = choices.drawInt(0, 3); crashCount > 0; crashCount--) {
        world.scheduler.advanceTime(choices.drawLogUniform(MAX_FAULT_MILLIS));
        device.device.crash();
        device.device.start();
      }
      awaitGroups(device, group -> group.hosted);
    } else {
      injectFaults(true);
    }
    return device;
  }

  private void awaitGroups(AccountDevice device, Predicate<OwnedGroup> filter) {
    waitUntil(
        Invariant.ACCOUNT_HAS_ALL_GROUPS,
        () ->
            ledger.listPresentGroups().stream()
                .filter(filter)
                .filter(
                    group -> {
                      GroupStatus status = device.findStatus(group.id);
                      return status == null
                          || status.state().isJoining()
                          || !group.memberId.equals(status.memberId());
                    })
                .map(
                    group ->
                        device
                            + " alone has "
                            + device.findStatus(group.id)
                            + " in group "
                            + group.id)
                .findFirst()
                .orElse(null));
  }

  /** The thief may link a device with an account of its own, and act offline before he connects. */
  private void loseDevice() {
    if (fleet == null && ledger.devices.size() == 1) {
      linkDevice();
      return;
    }
    AccountDevice lost = choices.pickOne(ledger.devices);
    world.trace.logEvent(lost + " is stolen");
    List<AccountDevice> thieves = new ArrayList<>(List.of(lost));
    if (fleet != null && choices.drawPercent(40)) {
      thieves.add(addAccomplice(lost));
    }
    ledger.devices.remove(lost);
    thieves.forEach(thief -> thief.device.crash());
    if (ledger.devices.isEmpty()) {
      restoreDevice();
      healFaults();
    }
    AccountDevice remover = choices.pickOne(ledger.devices);
    waitUntil(
        Invariant.ACCOUNT_HAS_ALL_GROUPS,
        () ->
            remover.getStatus().state() == AccountState.ACTIVE
                ? null
                : remover + " has " + remover.getStatus());
    orderRemoval(remover, lost);
    injectFaults(true);
    healFaults();
    ledger.removedDevices.addAll(thieves);
    settleAndCheck();
    returnLostDevice(lost, remover);
    thieves.forEach(thief -> thief.device.crash());
  }

  private AccountDevice addAccomplice(AccountDevice lost) {
    AccountDevice accomplice = new AccountDevice(world, fleet);
    OwnedGroup group = choices.pickOne(ledger.listPresentGroups());
    joinGroup(accomplice, lost, group.id, InvitationOptions.LINK_DEVICE);
    ledger.endedKeys.add(accomplice.callCommand(AccountCommands::createAccount));
    waitUntil(
        Invariant.ACCOUNT_HAS_ALL_GROUPS,
        () ->
            accomplice.getStatus().synced() ? null : accomplice + " has " + accomplice.getStatus());
    return accomplice;
  }

  private void orderRemoval(AccountDevice remover, AccountDevice lost) {
    world.trace.logEvent(remover + " removes " + lost);
    try {
      remover.runCommand(commands -> commands.removeDevice(lost.getId().toString(), true));
    } catch (PermissionDeniedException e) {
      remover.runCommand(commands -> commands.restoreAccount(ledger.accountKey));
      remover.runCommand(commands -> commands.removeDevice(lost.getId().toString(), true));
    }
  }

  private void returnLostDevice(AccountDevice lost, AccountDevice remover) {
    network.cutOffMachines(List.of(lost.device));
    lost.device.start();
    Set<GroupId> keptGroupIds = new HashSet<>();
    for (OwnedGroup group : ledger.groups) {
      if (!group.hosted || group.memberRemoved) {
        keptGroupIds.add(group.id);
      }
    }
    Optional<OwnedGroup> edited =
        choices.pickMatching(
            ledger.listPresentGroups(), group -> group.role.canWrite() && choices.drawPercent(30));
    long unsentWrite = edited.map(group -> writeNote(lost, group.id)).orElse(0L);
    edited.ifPresent(group -> keptGroupIds.add(group.id));
    // Without witnesses, seniority decides between two devices that remove each other.
    if (ledger.groups.stream().allMatch(group -> group.hosted) && choices.drawPercent(30)) {
      try {
        lost.runCommand(commands -> commands.removeDevice(remover.getId().toString(), false));
        world.scheduler.advanceTime(MAX_FAULT_MILLIS);
        // Its own proposal could still reverse its removal, as far as it knows.
        keptGroupIds.addAll(lost.listVisibleGroupIds());
      } catch (PermissionDeniedException | NotFoundException e) {
        world.trace.logEvent(lost + " cannot remove " + remover);
      }
    }
    network.healNetwork();
    if (fleet != null) {
      waitUntil(
          Invariant.ACCOUNT_ERASES,
          () ->
              keptGroupIds.containsAll(lost.listVisibleGroupIds())
                      && lost.getStatus().state() == AccountState.REMOVED
                  ? null
                  : lost
                      + " has "
                      + lost.getStatus()
                      + " and "
                      + lost.listGroupIds().stream().map(lost::findStatus).toList());
    }
    world.scheduler.advanceTime(HealBudget.PROMISED_MILLIS);
    edited.ifPresent(
        group ->
            Invariant.ACCOUNT_ERASES.check(
                lost.findStatus(group.id) != null
                    && AccountLedger.readWrites(lost, group.id).contains(unsentWrite),
                () -> lost + " has erased its unsent write " + unsentWrite));
  }

  private void replaceKey() {
    AccountDevice device = choices.pickOne(ledger.devices);
    world.trace.logEvent(device + " replaces the account key");
    ledger.endedKeys.add(ledger.accountKey);
    ledger.accountKey = device.callCommand(commands -> commands.replaceKey(ledger.accountKey));
    injectFaults(true);
  }

  private void changeMember() {
    choices
        .pickMatching(ledger.listPresentGroups(), group -> group.friend != null)
        .ifPresent(
            group -> {
              MembershipOperations membership = friend.getEngine(group.id).getMembership();
              group.memberRemoved = choices.drawPercent(50);
              world.trace.logEvent(friend + " changes the member; removed=" + group.memberRemoved);
              if (group.memberRemoved) {
                membership.editMembership(editor -> editor.createMemberRemoval(group.memberId));
              } else {
                group.role =
                    choices.pickOne(List.of(app.dunhollow.db.replication.membership.Role.values()));
                membership.editMembership(
                    editor -> editor.createRoleChange(group.memberId, group.role));
              }
              injectFaults(false);
            });
  }

  /** A removal revokes a link code's invitations, so {@code removesStranger} must not meet one. */
  private void injectFaults(boolean removesStranger) {
    List<SimulatedMachine> machines = new ArrayList<>(world.hosts);
    ledger.devices.forEach(device -> machines.add(device.device));
    for (int faultCount = choices.drawInt(0, 5); faultCount > 0; faultCount--) {
      SimulatedMachine machine = choices.pickOne(machines);
      switch (choices.drawInt(0, 5)) {
        case 0 -> network.cutOffMachines(List.of(machine));
        case 1 -> machine.crash();
        case 2 ->
            machine.setCommitFault(
                choices.drawPercent(50)
                    ? SimulatedMachine.CommitFault.CRASH_BEFORE_FSYNC
                    : SimulatedMachine.CommitFault.CRASH_AFTER_FSYNC);
        case 3 -> machine.recover();
        default -> changeFriendsGroup(removesStranger);
      }
      world.scheduler.advanceTime(choices.drawLogUniform(MAX_FAULT_MILLIS));
    }
  }

  /** The friend removes a device that it has linked for the purpose, or only rotates the key. */
  private void changeFriendsGroup(boolean removesStranger) {
    OwnedGroup group =
        choices.pickMatching(ledger.groups, each -> each.friend != null).orElseThrow();
    MembershipOperations membership = friend.getEngine(group.id).getMembership();
    if (removesStranger) {
      MachineId stranger = Identity.generate(choices.createRandom()).getId();
      membership.editReplica(
          replica -> {
            new AccountLinks(replica.getMembership(), replica.getId())
                .linkDevice(
                    stranger,
                    replica.getMachine().features(),
                    replica.getMachine().environment(),
                    replica::appendControl);
            return stranger;
          });
      membership.removeDevice(() -> stranger);
    } else {
      membership.rotateKey();
    }
    group.writes.add(writeNote(friend, group.id));
  }

  private long writeNote(AccountDevice device, GroupId groupId) {
    long number = ++writeCount;
    CommitReceipt.awaitReceipt(
        device
            .getEngine(groupId)
            .runTransaction(
                null, transaction -> transaction.execute("INSERT INTO notes VALUES (?)", number)));
    return number;
  }

  private void healFaults() {
    network.healNetwork();
    world.hosts.forEach(SimulatedMachine::recover);
    ledger.devices.forEach(device -> device.device.recover());
    friend.device.recover();
  }

  private void settleAndCheck() {
    healFaults();
    awaitDevices();
    // An exchange shows each device what the others have done meanwhile.
    ledger.devices.forEach(AccountDevice::requestAccountExchange);
    for (OwnedGroup group : ledger.listPresentGroups()) {
      if (group.role.canWrite()) {
        group.writes.add(writeNote(choices.pickOne(ledger.devices), group.id));
      }
    }
    awaitDevices();
    world.scheduler.advanceTime(HealBudget.PROMISED_MILLIS);
    awaitDevices();
    ledger.checkExclusions(
        new Environment(world.scheduler, choices.createRandom(), world.scheduler));
    Invariant.ACCOUNT_EXCLUDES.check(
        ledger.devices.stream().noneMatch(AccountDevice::storesAccountKey),
        () -> "A synced device stores the account key");
  }

  private void awaitDevices() {
    waitUntil(
        Invariant.ACCOUNT_HAS_ALL_GROUPS,
        () ->
            ledger.devices.stream()
                .map(ledger::findMissingState)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null));
  }

  /** {@code findFailure} returns null once the condition holds. */
  private void waitUntil(Invariant invariant, Supplier<@Nullable String> findFailure) {
    for (int millis = 0;
        millis < TIMEOUT_MILLIS && findFailure.get() != null;
        millis += POLL_MILLIS) {
      world.scheduler.advanceTime(POLL_MILLIS);
    }
    String failure = findFailure.get();
    invariant.check(failure == null, () -> String.valueOf(failure));
  }
}
