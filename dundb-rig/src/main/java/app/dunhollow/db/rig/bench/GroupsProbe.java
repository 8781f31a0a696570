package app.dunhollow.db.rig.bench;

import app.dunhollow.db.Device;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;

/**
 * The app of {@link GroupsBenchCommand}, on the public API of every release. It prints one line
 * when its write is acknowledged, one when all groups are synced, and then its descriptors and
 * heap.
 */
public final class GroupsProbe {
  private static final long SETTLE_MILLIS = 3_000;

  private GroupsProbe() {}

  /** The arguments are a data directory, and optionally a group's id and a write. */
  public static void main(String[] arguments) throws InterruptedException {
    try (Device device = Device.builder(Path.of(arguments[0])).open()) {
      if (arguments.length > 1) {
        device.getGroup(arguments[1]).execute(arguments[2]);
      }
      System.out.println("written");
      System.out.println(device.syncOnce(Duration.ofMinutes(3)));
      Thread.sleep(SETTLE_MILLIS);
      System.gc();
      System.out.println(Objects.requireNonNull(new File("/proc/self/fd").list()).length);
      System.out.println(Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory());
    }
  }
}
