package app.dunhollow.db.rig.fleetbench.device;

import app.dunhollow.db.replication.log.Entry;
import java.util.List;

/** Gives the devices of a group its {@link InitialLog}, and uploads that in one session. */
final class GroupFounder {
  /** A host asks for a snapshot of a group above this size. */
  private static final int MIN_SNAPSHOT_BYTES = 16 * 1024;

  private final LoadMember founder;
  private final List<Entry> entries;

  /** The first of {@code devices} is the founder. */
  GroupFounder(InitialLog log, List<LoadDevice> devices) {
    entries = log.entries;
    List<LoadMember> members =
        devices.stream().map(device -> new LoadMember(device, log.group, false)).toList();
    members.forEach(member -> member.adoptChain(log.findLatestCommit(member.device.key.getId())));
    founder = members.get(0);
    members.subList(1, members.size()).forEach(member -> member.log.addGroupTips());
  }

  /** Replaces {@link #uploadGroup} for a group that is already on its owners' disks. */
  void markImported() {
    founder.log.appendEntries(entries, () -> {});
    founder.log.markReplicated(founder.log.getPosition());
  }

  /** Runs {@code onEnd} once the log is replicated, and one host has a snapshot if it needs one. */
  void uploadGroup(Runnable onEnd) {
    Runnable stopFounder =
        () -> {
          founder.stop();
          onEnd.run();
        };
    founder.log.appendEntries(
        entries,
        () -> {
          HostSession upstream = founder.getUpstream();
          long logBytes = entries.stream().mapToLong(entry -> entry.toByteString().size()).sum();
          if (upstream != null && logBytes > MIN_SNAPSHOT_BYTES) {
            upstream.offerSnapshot(stopFounder);
          } else {
            stopFounder.run();
          }
        });
    founder.start(null, () -> {});
  }

  /** Abandons {@link #uploadGroup}, and returns whether the log was replicated. */
  boolean cancelUpload() {
    founder.stop();
    return !founder.log.hasUnreplicatedEntries();
  }
}
