package app.dunhollow.db.rig.bench;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The app of {@link StartBenchCommand}: one class that uses only the public API of every release.
 * It prints the {@link System#nanoTime} of each of its phases on one line.
 */
public final class StartProbe {
  private StartProbe() {}

  /** The arguments are a data directory, an invitation, a write, and the pause after the open. */
  public static void main(String[] arguments) throws InterruptedException {
    StringBuilder times = new StringBuilder().append(System.nanoTime());
    try (Device device = Device.builder(Path.of(arguments[0])).open()) {
      Thread.sleep(Long.parseLong(arguments[3]));
      times.append(' ').append(System.nanoTime());
      Group group = device.joinGroup(arguments[1]);
      times.append(' ').append(System.nanoTime());
      group.awaitWritable(Duration.ofMinutes(1));
      times.append(' ').append(System.nanoTime());
      group.execute(arguments[2]);
      System.out.println(times.append(' ').append(System.nanoTime()));
      group.awaitReplicated(Duration.ofMinutes(1));
    }
  }
}
