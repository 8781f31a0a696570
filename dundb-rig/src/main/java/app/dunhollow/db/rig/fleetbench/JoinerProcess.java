package app.dunhollow.db.rig.fleetbench;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.rig.dataset.DatasetTable;
import app.dunhollow.db.rig.dataset.GeneratedDataset;
import app.dunhollow.db.rig.dataset.RowDigest;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The app of {@link FullDevices}. Once its first write is replicated, it prints the {@link
 * System#nanoTime} of the write's acknowledgement, and the digest of the rows that it had then. It
 * prints nothing after a timeout.
 */
public final class JoinerProcess {
  private JoinerProcess() {}

  /** The arguments are a data directory, an invitation, and the timeout in milliseconds. */
  public static void main(String[] arguments) {
    Duration timeout = Duration.ofMillis(Long.parseLong(arguments[2]));
    try (Device device = Device.builder(Path.of(arguments[0])).open()) {
      Group group = device.joinGroup(arguments[1]);
      group.awaitWritable(timeout);
      group.execute("INSERT INTO first_writes VALUES (?)", arguments[0]);
      long acknowledgedNanos = System.nanoTime();
      String digest = computeDigest(group);
      if (group.awaitReplicated(timeout).replicated()) {
        System.out.println(acknowledgedNanos + " " + digest);
      }
    } catch (DunDbException e) {
      if (!e.isRetryable()) {
        throw e;
      }
    }
  }

  private static String computeDigest(Group group) {
    RowDigest digest = new RowDigest();
    for (DatasetTable table :
        new GeneratedDataset(0, 0, GeneratedDataset.DEFAULT_TABLE_COUNT, 1).getTables()) {
      group
          .query(table.getSelectSql())
          .rows()
          .forEach(row -> digest.addRow(table.name(), row.getValues()));
    }
    return digest.toHex();
  }
}
