package app.dunhollow.db.rig.fleetbench;

import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.rig.fleetbench.device.DeviceShard;
import app.dunhollow.db.rig.fleetbench.device.Histogram;
import app.dunhollow.db.rig.fleetbench.device.OperationKind;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * What one machine has measured in a fleet benchmark. Seconds count from the first phase.
 *
 * @param notes the outcomes of the events
 * @param usage one element for each second of the phases
 * @param hostStates the local hosts at the end of each phase
 * @param disks the sequences on the local hosts' disks, by host, group and chain
 * @param quiet whether the fleet had no work left before those disks were read
 */
record Measurements(
    Origin origin,
    List<Phase> phases,
    List<String> notes,
    Map<OperationKind, NavigableMap<Integer, Histogram>> histograms,
    List<Usage> usage,
    List<HostState> hostStates,
    List<WriteCheck.ExpectedGroup> expectedGroups,
    boolean quiet,
    Map<String, Map<String, Map<String, Long>>> disks,
    List<String> failures) {
  /** Identifies the run, and this machine in it. */
  record Origin(long startEpochSeconds, int machineIndex, int machineCount) {}

  /**
   * One second of one machine.
   *
   * @param hostCores by the host's index
   * @param threadCores those of all hosts, by the kind of thread
   * @param udpDropCount the datagrams that the machine has dropped, because a socket's buffer was
   *     full
   * @param devices the load devices' traffic in this second
   */
  record Usage(
      Map<Integer, Double> hostCores,
      Map<String, Double> threadCores,
      double generatorCores,
      double busyCores,
      double stolenCores,
      long udpDropCount,
      DeviceShard.Sample devices) {}

  /** One host at one time. */
  record HostState(
      int second,
      int hostIndex,
      long residentMebibytes,
      long storedGroupCount,
      long loadedGroupCount,
      long connectionCount,
      long pendingRepairCount) {}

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
