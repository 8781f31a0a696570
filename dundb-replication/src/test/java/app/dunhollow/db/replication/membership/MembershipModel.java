package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What docs/membership.md lets the users expect after their operations. It reads no control record.
 * Within a partition it predicts every device's state. At a heal it predicts the state of each
 * device that no conflict affects, and adopts the others, which later operations must then keep.
 */
final class MembershipModel {
  /** The state of a present device. An unconfirmed admin has the role of a writer. */
  record DeviceState(String memberId, Role role, boolean confirmed) {
    @Override
    public String toString() {
      return memberId.substring(0, 2) + ":" + role + (confirmed ? "" : "?");
    }
  }

  enum Kind {
    JOIN,
    REMOVAL,
    /** The removal of a more senior own device, which awaits its witnesses. */
    PROPOSAL,
    ROLE_CHANGE,
    RECOVERY,
    CONFIRMATION,
    INVITATION_REVOCATION
  }

  /**
   * @param authors the devices on whose authority the operation depends; the acting one is first
   * @param targets the devices that it adds, removes or confirms
   * @param memberId the member whose role it sets, or the empty string
   */
  record Operation(
      int index,
      int partition,
      Kind kind,
      List<Integer> authors,
      Set<Integer> targets,
      String memberId) {}

  private final List<Map<Integer, DeviceState>> views = new ArrayList<>();
  private final List<Operation> operations = new ArrayList<>();

  /** The members to which each device has belonged since the last heal. */
  private final Map<Integer, Set<String>> memberIds = new HashMap<>();

  private Map<Integer, DeviceState> healedView;
  private int healedDeviceCount;

  MembershipModel(Map<Integer, DeviceState> initialView, int deviceCount) {
    healedDeviceCount = deviceCount;
    healedView = initialView;
  }

  void splitView(int partitionCount) {
    views.clear();
    operations.clear();
    memberIds.clear();
    recordMemberIds(healedView);
    for (int partition = 0; partition < partitionCount; partition++) {
      views.add(new HashMap<>(healedView));
    }
  }

  /** Returns the present devices by index. The caller applies each operation's effect to it. */
  Map<Integer, DeviceState> getView(int partition) {
    return views.get(partition);
  }

  void recordOperation(
      int partition, Kind kind, List<Integer> authors, Set<Integer> targets, String memberId) {
    operations.add(new Operation(operations.size(), partition, kind, authors, targets, memberId));
    recordMemberIds(getView(partition));
  }

  void checkHeal(Map<Integer, DeviceState> actual, int deviceCount) {
    for (int device = 0; device < deviceCount; device++) {
      List<Operation> changes = streamChanges(device).toList();
      if (changes.isEmpty()) {
        assertThat(actual.get(device))
            .as("device %d, which no operation names", device)
            .isEqualTo(healedView.get(device));
      } else if (mustBeRemoved(device)) {
        assertThat(actual.get(device)).as("removed device %d", device).isNull();
      } else if (changes.stream().map(Operation::partition).distinct().count() == 1) {
        DeviceState expected = getView(changes.get(0).partition()).get(device);
        if (changes.stream().noneMatch(change -> isDisputed(change, true))) {
          assertThat(actual.get(device)).as("device %d", device).isEqualTo(expected);
        } else if (changes.size() == 1 && isUndisputedFirstJoin(changes.get(0))) {
          assertThat(actual.get(device)).as("joiner %d", device).isNotNull();
        }
      }
    }
    healedView = actual;
    healedDeviceCount = deviceCount;
  }

  /** Returns whether a removal since the last heal must be in effect after the next one. */
  boolean mustBeRemoved(int device) {
    List<Operation> changes =
        streamChanges(device).filter(change -> change.targets().contains(device)).toList();
    return changes.stream()
        .filter(removal -> removal.kind() == Kind.REMOVAL && !isDisputed(removal, true))
        .anyMatch(
            removal ->
                changes.stream()
                    .allMatch(other -> other.kind() == Kind.REMOVAL || precedes(other, removal)));
  }

  private boolean isUndisputedFirstJoin(Operation join) {
    return join.kind() == Kind.JOIN
        && join.targets().stream().allMatch(device -> device >= healedDeviceCount)
        && !isDisputed(join, false);
  }

  /**
   * Returns whether another partition may void {@code operation} or, with {@code
   * needsConfirmation}, leave a device unconfirmed on which it depends.
   */
  private boolean isDisputed(Operation operation, boolean needsConfirmation) {
    if (operation.kind() == Kind.PROPOSAL) {
      return true;
    }
    if (operation.kind() == Kind.JOIN
        && needsConfirmation
        && operations.stream()
            .anyMatch(
                other ->
                    other.partition() != operation.partition()
                        && other.kind() != Kind.JOIN
                        && other.kind() != Kind.CONFIRMATION)) {
      return true;
    }
    // Of the last admins' concurrent resignations, one has no effect.
    if (isResignation(operation)
        && operations.stream()
            .anyMatch(
                other -> other.partition() != operation.partition() && isResignation(other))) {
      return true;
    }
    Set<Integer> devices = new HashSet<>(operation.authors());
    devices.addAll(operation.targets());
    return devices.stream()
        .flatMap(this::streamChanges)
        .distinct()
        .anyMatch(
            other ->
                other.partition() == operation.partition()
                    ? precedes(other, operation)
                        && isDisputed(other, needsConfirmation || other.kind() != Kind.JOIN)
                    : !outlasts(operation, other));
  }

  private boolean isResignation(Operation operation) {
    return (operation.kind() == Kind.REMOVAL || operation.kind() == Kind.ROLE_CHANGE)
        && streamChanges(operation.authors().get(0)).anyMatch(operation::equals);
  }

  /** Partition 0 has the hosts, whose receipts keep a removal. */
  private boolean outlasts(Operation operation, Operation concurrent) {
    if (operation.kind() != Kind.REMOVAL) {
      return false;
    }
    int author = operation.authors().get(0);
    boolean ownMember =
        operation.targets().stream()
            .flatMap(target -> memberIds.getOrDefault(target, Set.of()).stream())
            .anyMatch(memberIds.get(author)::contains);
    if (ownMember) {
      return concurrent.kind() == Kind.ROLE_CHANGE;
    }
    return operation.partition() == 0
        && (concurrent.kind() == Kind.ROLE_CHANGE || concurrent.kind() == Kind.REMOVAL);
  }

  private static boolean precedes(Operation first, Operation second) {
    return first.partition() == second.partition() && first.index() < second.index();
  }

  private Stream<Operation> streamChanges(int device) {
    return operations.stream()
        .filter(
            operation ->
                operation.targets().contains(device)
                    || memberIds.getOrDefault(device, Set.of()).contains(operation.memberId()));
  }

  private void recordMemberIds(Map<Integer, DeviceState> view) {
    view.forEach(
        (device, state) ->
            memberIds.computeIfAbsent(device, unused -> new HashSet<>()).add(state.memberId()));
  }
}
