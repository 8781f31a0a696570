package app.dunhollow.db.internal.engine;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.Environment;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A virtual machine is reverted to a snapshot of its memory and its disk. */
class CounterCorrectorTest extends VirtualGroupFixture {
  @Test
  void incrementsBeforeAndAfterTheRevertAllCount() throws IOException {
    founder.execute("CREATE TABLE scores (points INTEGER COUNTER DEFAULT 0)");
    founder.execute("INSERT INTO scores VALUES (0)");
    writer.stop();
    byte[] image = Files.readAllBytes(writer.file);
    // Gives every process of the writer the same session id.
    Random sharedSession =
        new Random(2) {
          @Override
          public long nextLong() {
            return 7 - scheduler.getWallMillis();
          }
        };
    writer.deviceEnvironment = new Environment(environment.clock(), sharedSession, scheduler);
    writer.start();
    writer.execute("UPDATE scores SET points = points + 1");
    writer.execute("UPDATE scores SET points = points + 20");
    writer.stop();
    founder.stop();

    Files.write(writer.file, image);
    writer.start();
    writer.execute("UPDATE scores SET points = points + 300");
    founder.start();
    scheduler.advanceTime(120_000);

    for (TestDevice device : devices) {
      assertThat(device.queryColumn("SELECT points FROM scores")).containsExactly(321L);
    }
  }
}
