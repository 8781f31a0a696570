package app.dunhollow.db.rig.faulttest;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.files.Directories;
import app.dunhollow.db.rig.checker.Event;
import app.dunhollow.db.rig.cluster.EmulatedDevice;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Backs up, restores and erases the data directories of stopped machines. Thread-safe. */
final class DiskFaults {
  /** The disk of a host, or of {@code device}. */
  record Disk(Path directory, @Nullable EmulatedDevice device) {
    Path getBackupDirectory() {
      return directory.resolveSibling(directory.getFileName() + ".backup");
    }
  }

  private record Backup(long timeMicros, List<TestGroup> joinedGroups) {}

  private final Workload workload;
  private final Recorder recorder;
  private final Map<Disk, Backup> backups = new ConcurrentHashMap<>();

  DiskFaults(Workload workload, Recorder recorder) {
    this.workload = workload;
    this.recorder = recorder;
  }

  boolean hasBackup(Disk disk) {
    return backups.containsKey(disk);
  }

  /** The founder of an active group keeps its disk, because the workload needs it as inviter. */
  boolean canLose(Disk disk) {
    return workload.getActiveGroups().stream()
        .noneMatch(group -> group.founder.equals(disk.device()));
  }

  /** Records which writes the running device reports as replicated; those must survive a loss. */
  void recordReplicationStatus(Disk disk) {
    getJoinedGroups(disk)
        .forEach(group -> recorder.readStatus(requireNonNull(disk.device()), group));
  }

  void backUpDisk(Disk disk) {
    Directories.copyTree(disk.directory(), disk.getBackupDirectory());
    backups.put(disk, new Backup(recorder.getTimeMicros(), getJoinedGroups(disk)));
  }

  void restoreDisk(Disk disk) {
    Directories.copyTree(disk.getBackupDirectory(), disk.directory());
    recordLoss(disk, requireNonNull(backups.get(disk)));
  }

  void eraseDisk(Disk disk) {
    Directories.deleteTree(disk.directory());
    backups.remove(disk);
    recordLoss(disk, new Backup(0, List.of()));
  }

  private List<TestGroup> getJoinedGroups(Disk disk) {
    return workload.getAllGroups().stream()
        .filter(group -> group.devices.contains(disk.device()))
        .toList();
  }

  /** The loss of a host's disk excuses nothing, so the checker is not told of it. */
  private void recordLoss(Disk disk, Backup backup) {
    EmulatedDevice device = disk.device();
    if (device != null) {
      workload.getAllGroups().stream()
          .filter(group -> !backup.joinedGroups().contains(group))
          .forEach(group -> group.devices.remove(device));
      recorder.recordEvent(
          new Event.DiskLoss(device.getName(), recorder.getTimeMicros(), backup.timeMicros()));
    }
  }
}
