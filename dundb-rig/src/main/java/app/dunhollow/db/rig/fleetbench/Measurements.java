package app.dunhollow.db.rig.fleetbench;

import app.dunhollow.db.error.InvalidRequestException;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * What one machine has measured. It keeps every timing, because percentiles cannot be merged.
 *
 * @param foundedBytesPerGroup the size of a group's entries after the setup, or 0 without groups
 * @param lateGroupCount see {@link WriteCheck#LATE}
 */
record Measurements(
    Origin origin,
    double setupSeconds,
    long foundedBytesPerGroup,
    List<PhaseMeasurements> phases,
    int lateGroupCount,
    List<String> failures) {
  /** Identifies the run and the machine. */
  record Origin(long startEpochSeconds, int machineIndex, int machineCount) {}

  /**
   * One phase. Times count from its scheduled start.
   *
   * @param timings by the name of the operation
   * @param event null unless this machine caused the event
   */
  record PhaseMeasurements(
      Phase phase,
      Map<String, List<Timing>> timings,
      List<HostUsage> hosts,
      double generatorCores,
      @Nullable Interval event) {}

  /**
   * One operation.
   *
   * @param latencyMillis infinite if the operation failed or was given up
   * @param affected whether its group is the classroom, or has the failed host as its upstream
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Timing(
      long scheduledMillis, double latencyMillis, boolean affected, @Nullable String failure) {}

  /**
   * One host at the end of a phase.
   *
   * @param cores its CPU seconds per second of the phase
   * @param mebibytes its proportional set size
   */
  record HostUsage(
      int hostIndex, double cores, long mebibytes, long storedGroupCount, long connectionCount) {}

  /** From the start of an event until the fleet has absorbed it. */
  record Interval(long startMillis, long endMillis) {
    boolean containsTime(long timeMillis) {
      return timeMillis >= startMillis && timeMillis < endMillis;
    }
  }

  static Measurements readFile(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      return new ObjectMapper().readValue(new GZIPInputStream(input), Measurements.class);
    } catch (IOException e) {
      throw new InvalidRequestException("Cannot read the measurements in " + file + ": " + e, e);
    }
  }

  /** Writes gzip-compressed JSON. */
  void writeFile(Path file) throws IOException {
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      new ObjectMapper().writeValue(output, this);
    }
  }
}
