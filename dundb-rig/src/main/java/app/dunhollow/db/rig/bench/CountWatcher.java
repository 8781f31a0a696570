package app.dunhollow.db.rig.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import app.dunhollow.db.rig.cluster.DeviceClient.Statement;
import app.dunhollow.db.rig.cluster.EmulatedDevice;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.server.node.ApiClient;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records when a live query on one device reports each count, until that device's process ends.
 * Polling many devices every few milliseconds would take the CPU that they need for syncing.
 */
final class CountWatcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(CountWatcher.class);
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String DATA_PREFIX = "data:";

  private record Result(long count, long arrivalNanos) {}

  private volatile Result latest = new Result(-1, 0);

  /** {@code sql} returns one integer that never decreases. */
  CountWatcher(EmulatedDevice device, String groupId, String sql) {
    InputStream events =
        device
            .client()
            .openStream("POST", ApiClient.getGroupPath(groupId, "live-query"), Statement.of(sql))
            .body();
    var unused = Tasks.runAsync(() -> readEvents(events));
  }

  /**
   * Returns the seconds from {@code startNanos} until the device reported {@code expectedCount}: 0
   * if it did so before, and infinite after a timeout.
   */
  double awaitCount(long expectedCount, long startNanos) {
    return Tasks.waitUntil(EmulatedDevice.SETUP_TIMEOUT, () -> latest.count() == expectedCount)
        ? Math.max(0, latest.arrivalNanos() - startNanos) / 1e9
        : Double.POSITIVE_INFINITY;
  }

  private void readEvents(InputStream events) {
    try (BufferedReader lines = new BufferedReader(new InputStreamReader(events, UTF_8))) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        long arrivalNanos = System.nanoTime();
        if (line.startsWith(DATA_PREFIX)) {
          long count =
              JSON.readTree(line.substring(DATA_PREFIX.length())).at("/rows/0/0").asLong(-1);
          latest = new Result(count, arrivalNanos);
        }
      }
    } catch (IOException e) {
      LOGGER.debug("The live query has ended", e);
    }
  }
}
