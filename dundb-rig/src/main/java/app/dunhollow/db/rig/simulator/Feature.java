package app.dunhollow.db.rig.simulator;

import java.util.EnumMap;
import java.util.Map;
import java.util.Set;

/**
 * An optional part of the workload. Each has a random stream of its own, so adding or disabling one
 * changes no draw of the base workload or of another feature.
 */
public enum Feature {
  /** Some devices share a second group, and with it their connections, processes and disks. */
  SECOND_GROUP(15),

  /** The first group grows to at least 11 devices. */
  MANY_DEVICES(10),

  /** The operator adds, drains and replaces hosts; an admin gives a hostless group a fleet. */
  FLEET_CHANGES(25),

  /** A fleet of three or more hosts has zones, from the start or from one of its changes on. */
  ZONES(50),

  /** Stored log entries and snapshot chunks fail their checksums. */
  CORRUPTION(20),

  /** A device's rows, their metadata or its schema are damaged, so that it rebuilds its tables. */
  DAMAGED_ROWS(20),

  /** Links lose up to 3% of the datagrams, delay, reorder and duplicate them, and vary in queue. */
  PACKET_LOSS(30),

  /** Firewalls discard the datagrams of some machines, from the start or after the first few. */
  BLOCKED_UDP(15),

  /** The public addresses of a device's datagram sockets change. */
  NAT_REBINDING(20),

  /** Some commits are so large that they are split into parts. */
  LARGE_COMMITS(10),

  /** Devices enter background mode. */
  BACKGROUND_MODE(15),

  /** Members link devices, remove single devices and leave, in seeds that change membership. */
  LINKED_DEVICES(40),

  /**
   * At the end, a host misses writes or a removal, and returns to a member that reaches only it.
   */
  STALE_HOST(30),

  /** At the end, an invitation is redeemed before and after its expiry, with one wrong clock. */
  INVITATION_EXPIRY(15),
  /** At the end, two devices of one founder compete, and the recovery key overrides the winner. */
  OWNERSHIP(15),

  /** At the end, an account's devices are linked, restored, stolen and removed under faults. */
  ACCOUNTS(15),

  /** At the end, a lost device's backup starts with a new key, and the old key is removed. */
  RESTORED_KEYS(15),

  /** At the end, a device is destroyed once it reports that its write is safe. */
  AUTHOR_LOSS(20),

  /** At the end, random devices are destroyed once they report that this is safe. */
  DEVICE_LOSS(20),

  /** Until the next heal, some commits and snapshots have a format that a device does not know. */
  UNKNOWN_FORMATS(15),

  /** Machines run the previous release and are upgraded, and hosts are rolled back. */
  MIXED_RELEASES(25),

  /** Devices sign snapshots that lack rows or have a wrong digest. */
  INVALID_SNAPSHOTS(15),

  /** Writes increment a counter, and rename, alter and rebuild its table. */
  MIGRATIONS(20),
  /** At the end, devices call one named migration between writes, partitions, crashes and joins. */
  NAMED_MIGRATIONS(15),
  /** A snapshot's chunks have one or a few rows, so that later snapshots reuse many. */
  TINY_CHUNKS(75),
  /** A device writes or crashes while it verifies a snapshot in slices. */
  INTERRUPTED_CATCH_UP(50),
  /**
   * Even a small snapshot is merged into a copy of the file, while its device writes or crashes.
   */
  STAGED_MERGES(50),
  /** A host delays the work of devices, and refuses most handshakes, for some seconds. */
  OVERLOADED_HOSTS(25),

  /** Hosts act as if they stored many groups, and so rely on digests and tails, not on sessions. */
  LARGE_HOSTS(50),

  /**
   * Groups have a retention period of seconds, and admins purge. At the end, a faulty builder
   * proposes a checkpoint, and a device returns from below the erased range with unsent writes.
   */
  COMPACTION(50),
  /** With {@link #COMPACTION}, the key of an item includes a text, so its tombstone gets hashed. */
  TEXT_KEYS(40),
  /** At the end, devices add, revive, read and purge attachments, while disks are lost. */
  ATTACHMENTS(20),
  /** At the end, an admin deletes the group under faults. */
  DELETION(10);

  private final int seedPercent;

  Feature(int seedPercent) {
    this.seedPercent = seedPercent;
  }

  /** Returns the random stream of each of the {@code candidates} that {@code seed} enables. */
  static Map<Feature, Choices> selectFeatures(long seed, Set<Feature> candidates) {
    Map<Feature, Choices> streams = new EnumMap<>(Feature.class);
    for (Feature feature : candidates) {
      Choices choices = new Choices(seed ^ ((long) feature.name().hashCode() << Integer.SIZE));
      if (choices.drawPercent(feature.seedPercent)) {
        streams.put(feature, choices);
      }
    }
    return streams;
  }
}
