package app.dunhollow.db.rig.fleetbench;

import app.dunhollow.db.rig.cluster.ChildProcess;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One host under test, on Linux. */
record HostProcess(int index, ChildProcess process, Path dataDirectory, String metricsAddress) {
  private static final int METRICS_TIMEOUT_MILLIS = 2_000;

  /** Returns null if the host is stopped, or does not answer in time. */
  Measurements.@Nullable HostState readState(int second) {
    try {
      String status = Files.readString(Path.of("/proc/" + process.getPid() + "/status"));
      String metrics = fetchMetrics();
      return new Measurements.HostState(
          second,
          index,
          parseNumber(status, "VmRSS:") / 1024,
          parseNumber(metrics, "dundb_stored_groups "),
          parseNumber(metrics, "dundb_loaded_groups "),
          parseNumber(metrics, "dundb_connections "),
          parseNumber(metrics, "dundb_groups_pending_repair "));
    } catch (IOException e) {
      return null;
    }
  }

  /** Returns the size of the table and blob files, so that no record counts in the log too. */
  long measureStoredBytes() {
    try (Stream<Path> files = Files.list(dataDirectory.resolve("groups"))) {
      return files
          .filter(file -> file.toString().endsWith(".sst") || file.toString().endsWith(".blob"))
          .mapToLong(file -> file.toFile().length())
          .sum();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Forces a full garbage collection, and returns the size of the objects that remain. */
  long measureLiveHeapBytes() {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    ProcessBuilder command =
        new ProcessBuilder(jcmd, String.valueOf(process.getPid()), "GC.class_histogram");
    try (InputStream output = command.start().getInputStream()) {
      String text = new String(output.readAllBytes(), StandardCharsets.UTF_8).strip();
      // The last line is "Total INSTANCES BYTES".
      return Long.parseLong(text.substring(text.lastIndexOf(' ') + 1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String fetchMetrics() throws IOException {
    URLConnection connection =
        URI.create("http://" + metricsAddress + "/metrics").toURL().openConnection();
    connection.setConnectTimeout(METRICS_TIMEOUT_MILLIS);
    connection.setReadTimeout(METRICS_TIMEOUT_MILLIS);
    try (InputStream input = connection.getInputStream()) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  /** Returns the number that follows {@code prefix} at the start of a line. */
  private static long parseNumber(String text, String prefix) throws IOException {
    String line =
        text.lines()
            .filter(each -> each.startsWith(prefix))
            .findFirst()
            .orElseThrow(() -> new IOException("No line starts with " + prefix));
    return (long) Double.parseDouble(line.substring(prefix.length()).trim().split(" ", -1)[0]);
  }
}
