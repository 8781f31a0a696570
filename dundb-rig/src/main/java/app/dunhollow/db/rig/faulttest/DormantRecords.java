package app.dunhollow.db.rig.faulttest;

import app.dunhollow.db.rig.cluster.Build;
import app.dunhollow.db.rig.cluster.EmulatedDevice;
import app.dunhollow.db.rig.cluster.Tasks;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts dormant groups by their records in the data directories, because no request tells whether
 * a group is dormant.
 */
final class DormantRecords {
  /** A device with no more groups keeps all of them open. */
  static final int OPEN_GROUP_COUNT = 12;

  private static final Logger LOGGER = LoggerFactory.getLogger(DormantRecords.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private DormantRecords() {}

  /**
   * Throws unless each device of this build gets a dormant group, so that a run covers them. A
   * device that has lost its disk is exempt until it has joined enough of {@code groups} again.
   */
  static void awaitRecords(List<EmulatedDevice> devices, List<TestGroup> groups) {
    long endNanos = System.nanoTime() + TIMEOUT.toNanos();
    for (EmulatedDevice device : devices) {
      boolean expectsRecord =
          device.process().getBuild().equals(Build.getCurrent())
              && groups.stream().filter(group -> group.devices.contains(device)).count()
                  > OPEN_GROUP_COUNT;
      while (expectsRecord && countRecords(device) == 0) {
        if (System.nanoTime() > endNanos) {
          throw new IllegalStateException(
              device.getName() + " has no dormant group after " + TIMEOUT.toSeconds() + " s");
        }
        Tasks.sleep(POLL_INTERVAL);
      }
    }
  }

  /** Logs how many groups of {@code devices} are dormant at {@code event}, if any is. */
  static void logCount(String event, List<EmulatedDevice> devices) {
    int recordCount = devices.stream().mapToInt(DormantRecords::countRecords).sum();
    if (recordCount > 0) {
      LOGGER.info("{}: deviceCount={}, dormantGroupCount={}", event, devices.size(), recordCount);
    }
  }

  private static int countRecords(EmulatedDevice device) {
    String[] names =
        device
            .dataDirectory()
            .resolve("groups")
            .toFile()
            .list((directory, name) -> name.endsWith(".db-dormant"));
    return names == null ? 0 : names.length;
  }
}
