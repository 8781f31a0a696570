package app.dunhollow.db.rig.simulator;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.attachment.MemoryAttachmentDisk;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.net.PeerNetwork;
import app.dunhollow.db.internal.engine.GroupEngine;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.attachment.AttachmentCache;
import app.dunhollow.db.replication.attachment.AttachmentChannel;
import app.dunhollow.db.replication.attachment.AttachmentIndex;
import app.dunhollow.db.replication.proto.AttachmentMessage;
import app.dunhollow.db.server.attachment.MemoryBucket;
import app.dunhollow.db.server.host.HostService;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The attachment files of every machine, and the fleet's bucket. Machines have none until {@link
 * #enable}, so the rest of a seed runs as without them. A restart loses what was not synced.
 */
final class AttachmentDisks {
  private final Map<SimulatedMachine, MemoryAttachmentDisk> disks = new HashMap<>();
  private final Map<SimulatedMachine, MemoryAttachmentDisk> backups = new HashMap<>();
  private final Map<SimulatedMachine, AttachmentCache> caches = new HashMap<>();
  private @Nullable Choices choices;
  private @Nullable MemoryBucket bucket;

  /** Applies to the processes that start from now on. */
  void enable(Choices newChoices, @Nullable MemoryBucket newBucket) {
    choices = newChoices;
    bucket = newBucket;
  }

  void startHost(SimulatedHost host, HostService service, Machine machine) {
    if (choices != null) {
      service.startAttachments(machine, reopenDisk(host, choices), bucket, host.getRuntime());
    }
  }

  /** Returns {@code acceptor}, extended by attachment streams. Half of the caches keep nothing. */
  PeerNetwork.StreamAcceptor startDevice(
      SimulatedDevice device, PeerNetwork.StreamAcceptor acceptor) {
    if (choices == null) {
      return acceptor;
    }
    long limitBytes = choices.drawPercent(50) ? 0 : choices.drawLogUniform(1 << 20);
    caches.put(
        device, new AttachmentCache(reopenDisk(device, choices), limitBytes, device.getRuntime()));
    return (stream, openingMessage) -> {
      AttachmentMessage opening = AttachmentChannel.parseOpening(openingMessage);
      GroupId groupId = AttachmentChannel.findGroupId(opening);
      DeviceReplica replica =
          groupId == null ? null : device.findReplica(device.world.getGroup(groupId)).orElse(null);
      return opening == null || replica == null
          ? acceptor.acceptStream(stream, openingMessage)
          : replica.getDatabase().getEngine().getAttachments().acceptStream(stream, opening);
    };
  }

  void attachEngine(SimulatedDevice device, GroupEngine engine) {
    AttachmentCache cache = caches.get(device);
    if (cache != null) {
      engine.getAttachments().setCache(cache);
    }
  }

  void saveBackup(SimulatedMachine machine) {
    backups.put(machine, copyDisk(machine, getDisk(machine), false));
  }

  void restoreBackup(SimulatedMachine machine) {
    disks.put(machine, copyDisk(machine, requireNonNull(backups.get(machine)), false));
  }

  void eraseDisk(SimulatedMachine machine) {
    disks.remove(machine);
  }

  MemoryAttachmentDisk getDisk(SimulatedMachine machine) {
    return disks.computeIfAbsent(
        machine, unused -> new MemoryAttachmentDisk(machine.world.scheduler, () -> false));
  }

  /** Returns what {@code machine} would find after a loss of power now. */
  AttachmentIndex readDurableIndex(SimulatedMachine machine, GroupId groupId) {
    return new AttachmentIndex(
        getDisk(machine)
            .copyDisk(machine.world.scheduler, () -> false, true)
            .getDirectory(groupId));
  }

  private MemoryAttachmentDisk reopenDisk(SimulatedMachine machine, Choices random) {
    disks.put(machine, copyDisk(machine, getDisk(machine), random.drawPercent(50)));
    return getDisk(machine);
  }

  private static MemoryAttachmentDisk copyDisk(
      SimulatedMachine machine, MemoryAttachmentDisk disk, boolean syncedOnly) {
    return disk.copyDisk(
        machine.getRuntime(),
        () -> machine.getCommitFault() == SimulatedMachine.CommitFault.DISK_FULL,
        syncedOnly);
  }
}
