package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.replication.fleet.FleetHost;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.server.metrics.MetricsServer;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostTest {
  private static final Address EPHEMERAL_ADDRESS = Address.parse("127.0.0.1:0");

  @TempDir Path directory;
  private final Random random = new Random(1);
  private final Identity key = Identity.generate(random);
  private final Identity operator = Identity.generate(random);
  private final HostList hostList =
      HostList.create(
          operator,
          1,
          List.of(new FleetHost("host-0", new Endpoint(key.getId(), List.of(EPHEMERAL_ADDRESS)))),
          List.of());

  @Test
  void failedStartNamesTheCauseAndReleasesItsDirectory() {
    try (Host running = startHost(key, "first", null)) {
      Address usedAddress = running.getListenAddress();

      assertThatThrownBy(() -> startHost(key, "first", null))
          .isInstanceOf(InvalidRequestException.class)
          .hasMessageContaining("first is in use");
      assertThatThrownBy(() -> startHost(key, "second", usedAddress))
          .isInstanceOf(InvalidRequestException.class)
          .hasMessageContaining(usedAddress.getServerUri().getAuthority());
      startHost(key, "second", null).close();
    }
  }

  @Test
  void unlistedKeyIsRefusedBeforeAnyFileIsWritten() {
    assertThatThrownBy(() -> startHost(Identity.generate(random), "data", null))
        .hasMessageContaining("is not in version 1 of the host list");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void restartKeepsANewerListAndADrainedHostKeepsItsAddress() {
    Endpoint other = new Endpoint(Identity.generate(random).getId(), List.of(EPHEMERAL_ADDRESS));
    HostList drained =
        HostList.create(operator, 2, List.of(new FleetHost("host-1", other)), List.of());
    HostListFiles files = new HostListFiles(directory, key.getId());
    files.saveList(hostList);
    files.saveList(drained);

    assertThat(files.readNewestList(hostList).getVersion()).isEqualTo(2);
    assertThat(files.selectListenAddress(drained, null)).isEqualTo(EPHEMERAL_ADDRESS);
    HostListFiles erased = new HostListFiles(directory.resolve("empty"), key.getId());
    assertThatThrownBy(() -> erased.selectListenAddress(drained, null))
        .hasMessageContaining("--listen");
    assertThat(erased.selectListenAddress(drained, EPHEMERAL_ADDRESS)).isEqualTo(EPHEMERAL_ADDRESS);
    HostList foreign =
        HostList.create(Identity.generate(random), 3, hostList.getHosts(), List.of());
    assertThatThrownBy(() -> files.readNewestList(foreign))
        .hasMessageContaining("belongs to the fleet");
  }

  @Test
  void exportsGroupCounts() {
    PrometheusMeterRegistry registry = MetricsServer.createRegistry();
    try (Host host = startHost(key, "data", null)) {
      host.bindTo(registry);

      assertThat(registry.scrape()).contains("dundb_stored_groups 0", "dundb_loaded_groups 0");
    }
  }

  private Host startHost(Identity hostKey, String directoryName, @Nullable Address listenAddress) {
    return new Host(
        new HostOptions(hostKey, hostList, directory.resolve(directoryName), listenAddress, null));
  }
}
