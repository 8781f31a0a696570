package app.dunhollow.db.rig.bench;

import static app.dunhollow.db.rig.cluster.OptionChecks.requireAtLeast;

import app.dunhollow.db.rig.bench.AttachmentFiles.Added;
import app.dunhollow.db.rig.cluster.DeviceClient;
import app.dunhollow.db.rig.cluster.EmulatedDevice;
import app.dunhollow.db.rig.cluster.LocalCluster;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.report.Report;
import app.dunhollow.db.server.node.ApiClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code dundb rig bench large-file}: one attachment through a host, over loopback. */
@Command(
    name = "large-file",
    showDefaultValues = true,
    sortOptions = false,
    description =
        "Adds, uploads and downloads one attachment in small heaps, and measures a host's CPU time.")
final class LargeFileBenchCommand implements Callable<Integer> {
  record LargeFileReport(Map<String, Double> results, List<String> failures) implements Report {
    @Override
    public List<String> formatLines() {
      return results.entrySet().stream()
          .map(
              result ->
                  String.format(Locale.ROOT, "%-44s %9.3f", result.getKey(), result.getValue()))
          .toList();
    }
  }

  @Option(names = "--bytes", description = "Size of the attachment.")
  long size = 2L << 30;

  @Option(names = "--hosts", description = "Host processes.")
  int hostCount = 1;

  @Option(names = "--reads", description = "Downloads by a device without a cache.")
  int readCount = 3;

  @Option(names = "--jvm-option", description = "An option for every JVM. Repeatable.")
  List<String> jvmOptions = new ArrayList<>(List.of("-Xmx128m"));

  @Option(names = "--data-dir", description = "Parent of the temporary data directory.")
  @Nullable Path dataDirectory;

  @Override
  public Integer call() throws IOException {
    requireAtLeast("--hosts", hostCount, 1);
    Map<String, Double> results = new LinkedHashMap<>();
    try (LocalCluster cluster = LocalCluster.createTemporary(dataDirectory)) {
      cluster.addJvmOptions(jvmOptions);
      LocalCluster.Fleet fleet = cluster.initFleet(hostCount, List.of());
      List<LocalCluster.Host> hosts = cluster.startHosts(fleet, index -> List.of());
      LocalCluster.Node author =
          cluster.startNode("author", List.of("--fleet", fleet.getClientFile()));
      DeviceClient reader =
          cluster.startNode("reader", List.of("--attachment-cache-bytes", "0")).getClient();
      String groupId = author.getClient().createGroup("Home", AttachmentFiles.SCHEMA);
      reader.joinGroup(author.getClient().createInvitation(groupId));
      reader.awaitStatus(groupId, "writable", EmulatedDevice.SETUP_TIMEOUT);
      Tasks.waitUntil(
          EmulatedDevice.SETUP_TIMEOUT,
          () -> author.getClient().getStatus(groupId).path("feature_level").asInt() > 1);

      long startNanos = System.nanoTime();
      Added file = AttachmentFiles.addFile(author.getClient(), groupId, size);
      results.put("add, MB/s", size * 1e3 / (System.nanoTime() - startNanos));
      results.put(
          "local read, MB/s",
          size / 1e6 / AttachmentFiles.readFile(author.getClient(), groupId, file));
      results.put(
          "author's disk / size",
          (double) AttachmentFiles.countBytes(author.dataDirectory().resolve("attachments"))
              / size);
      AttachmentFiles.awaitReplicated(author.getClient(), groupId);
      results.put("add until replicated, MB/s", size * 1e3 / (System.nanoTime() - startNanos));
      for (int index = 0; index < readCount; index++) {
        Tasks.waitUntil(
            EmulatedDevice.SETUP_TIMEOUT,
            () ->
                reader
                        .send("GET", ApiClient.getGroupPath(groupId, "attachments"), null)
                        .body()
                        .path("local_bytes")
                        .asLong()
                    == 0);
        CpuMeter meter = new CpuMeter(hosts.stream().map(LocalCluster.Host::process).toList());
        meter.start();
        results.put(
            "download " + index + ", MB/s",
            size / 1e6 / AttachmentFiles.readFile(reader, groupId, file));
        meter.stop();
        results.put(
            "download " + index + ", MB per CPU second of hosts",
            size / 1e3 / meter.getMillisPer(1));
      }
      results.put(
          "host's disk / size",
          (double) AttachmentFiles.countBytes(hosts.get(0).dataDirectory().resolve("attachments"))
              / size);
    }
    return new LargeFileReport(results, List.of()).publishTo(null);
  }
}
