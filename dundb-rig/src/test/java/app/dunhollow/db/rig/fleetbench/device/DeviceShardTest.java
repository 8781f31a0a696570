package app.dunhollow.db.rig.fleetbench.device;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.FleetHost;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.rig.cluster.LocalCluster;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.fleetbench.socket.LinkConditions;
import app.dunhollow.db.server.host.Host;
import app.dunhollow.db.server.host.HostOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Load devices against production hosts, on real sockets. */
@EnabledOnOs(OS.LINUX)
class DeviceShardTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int ONLINE_COUNT = 12;

  @TempDir Path directory;
  private final Random random = new Random(1);
  private final List<Host> hosts = new ArrayList<>();
  private final Queue<String> failures = new ConcurrentLinkedQueue<>();
  private final LinkConditions conditions = new LinkConditions(2, 50);
  private final PopulationOptions options = new PopulationOptions();

  @AfterEach
  void stopHosts() {
    hosts.forEach(Host::close);
  }

  /** The members of the larger groups open their sessions with the hash of their frontier. */
  @ParameterizedTest
  @CsvSource({"0, 4", "100, 4", "0, 60"})
  void everyOperationEndsWhileOneHostIsCutOff(int tcpPercent, int groupSize) throws IOException {
    options.tcpPercent = tcpPercent;
    options.groupSize = groupSize;
    options.groupCount = 12;
    options.groupBytes = 100_000;
    FleetCredential credential = startFleet();
    try (DeviceShard shard = new DeviceShard(options, conditions, 1, 8, failures::add)) {
      shard.foundGroups(credential, 0, 1).join();
      shard.connectDevices(ONLINE_COUNT).join();
      conditions.setLoss(
          credential.getHostList().getHosts().get(0).endpoint().addresses().get(0), 1);

      long startNanos = System.nanoTime();
      long endNanos = startNanos + TimeUnit.SECONDS.toNanos(1);
      shard.resetTimings(startNanos).join();
      shard.startLoad(new Load(8, 4, 6, 40, ONLINE_COUNT, 60_000), startNanos, endNanos).join();
      Tasks.sleepUntil(endNanos);
      shard.startConvergenceCheck(endNanos).join();
      assertThat(Tasks.waitUntil(TIMEOUT, () -> !shard.hasPendingOperations().join())).isTrue();
      Map<OperationKind, NavigableMap<Integer, Histogram>> histograms =
          shard.stopLoad().join().getHistograms();

      assertThat(failures).isEmpty();
      assertThat(histograms.keySet())
          .containsAll(EnumSet.complementOf(EnumSet.of(OperationKind.FULL_JOIN)));
      assertThat(histograms.values().stream().flatMap(bySecond -> bySecond.values().stream()))
          .allMatch(histogram -> histogram.countUnfinished() == 0);
    }
  }

  private FleetCredential startFleet() throws IOException {
    Identity operator = Identity.generate(random);
    List<Identity> keys = Stream.generate(() -> Identity.generate(random)).limit(3).toList();
    List<FleetHost> entries = new ArrayList<>();
    try (LocalCluster cluster = LocalCluster.create(directory)) {
      for (Identity key : keys) {
        Address address = Address.parse(cluster.allocateAddress());
        entries.add(
            new FleetHost("host-" + entries.size(), new Endpoint(key.getId(), List.of(address))));
      }
    }
    HostList list = HostList.create(operator, 1, entries, List.of());
    for (Identity key : keys) {
      Path dataDirectory = directory.resolve("host-" + hosts.size());
      hosts.add(new Host(new HostOptions(key, list, dataDirectory, null, null)));
    }
    return FleetCredential.create(operator, list, FleetCredential.DEFAULT_QUOTA_BYTES, random);
  }
}
