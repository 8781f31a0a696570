package app.dunhollow.db.rig.faulttest;

import app.dunhollow.db.rig.cluster.EmulatedDevice;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import org.jspecify.annotations.Nullable;

/** What the workload knows about one group. The checker uses none of it. Thread-safe. */
final class TestGroup {
  /** An invitation that the founder created after {@code requestedMicros}. */
  record IssuedInvitation(String text, long requestedMicros) {}

  final String name;
  final String id;
  final EmulatedDevice founder;

  /** The devices that have founded or begun to join the group, removed ones included. */
  final Set<EmulatedDevice> devices = new CopyOnWriteArraySet<>();

  /** The devices whose join request has not been answered yet. */
  final Set<EmulatedDevice> redeemingDevices = new CopyOnWriteArraySet<>();

  final Set<EmulatedDevice> removedDevices = new CopyOnWriteArraySet<>();

  /** Every table that any device has tried to create. */
  final Set<String> tables = new CopyOnWriteArraySet<>(Transactions.INITIAL_TABLES);

  /** Null while the group takes no joiners. */
  volatile @Nullable IssuedInvitation invitation;

  /** Whether devices may keep the group dormant, so that only rare requests must open it. */
  volatile boolean isRarelyUsed;

  TestGroup(String name, String id, EmulatedDevice founder) {
    this.name = name;
    this.id = id;
    this.founder = founder;
    devices.add(founder);
  }

  List<EmulatedDevice> getMembers() {
    return devices.stream().filter(device -> !removedDevices.contains(device)).toList();
  }
}
