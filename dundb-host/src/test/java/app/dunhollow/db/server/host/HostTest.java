package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.files.RestoreDetector;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.error.ErrorCode;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.fleet.FleetHost;
import app.dunhollow.db.replication.fleet.HostList;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class HostTest {
  private static final Address EPHEMERAL_ADDRESS = Address.parse("127.0.0.1:0");

  private static final int GROUP_COUNT = 10;

  enum LogDamage {
    NONE,
    TORN_APPEND,
    PAYLOAD_BIT,
    PAYLOAD_BIT_AFTER_CRASH,
    LENGTH_BIT,
    TRUNCATION
  }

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
  void failedFileWriteAtTheStartIsAFullDiskOnlyWithoutUsableSpace() throws IOException {
    Path file = Files.createFile(directory.resolve("file"));
    StorageException failure =
        catchThrowableOfType(
            StorageException.class, () -> new HostListFiles(file, key.getId()).saveList(hostList));

    assertThat(Host.classifyFailure(failure, 0))
        .hasMessage(failure.getMessage())
        .hasFieldOrPropertyWithValue("code", ErrorCode.STORAGE_FULL);
    assertThat(Host.classifyFailure(failure, 4_096)).isSameAs(failure);
    assertThatThrownBy(() -> startHost(key, "file/data", null))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STORAGE_FAILURE);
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
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    try (Host host = startHost(key, "data", null)) {
      host.bindTo(registry);

      assertThat(registry.scrape()).contains("dundb_stored_groups 0", "dundb_loaded_groups 0");
    }
  }

  @ParameterizedTest
  @EnumSource
  void hostWithADamagedWriteAheadLogReportsItAndCountsAsRestored(LogDamage damage)
      throws IOException {
    Path storage = directory.resolve("data/groups");
    startHost(key, "data", null).close();
    Files.delete(storage.resolve("restore-record"));
    RestoreDetector.readLossMillis(storage, 1_000, 1_000);
    try (HostStorage engine = new RocksDbEngine(storage)) {
      for (int index = 0; index < GROUP_COUNT; index++) {
        SortedMap<ByteString, ByteString> changes = new TreeMap<>(Bytes.ORDER);
        changes.put(HostStorage.DIGEST_KEY, Bytes.generateRandom(random, 16));
        engine.getStore(new GroupId(Bytes.generateRandom(random, GroupId.LENGTH))).commit(changes);
      }
    }
    damageLog(storage, damage);

    for (int startCount = 0; startCount < 2; startCount++) {
      MeterRegistry registry = new SimpleMeterRegistry();
      try (Host host = startHost(key, "data", null)) {
        host.bindTo(registry);
        boolean intact = damage == LogDamage.NONE || damage == LogDamage.TORN_APPEND;
        assertThat(registry.get("dundb.stored.groups").gauge().value() == GROUP_COUNT)
            .isEqualTo(intact);
        assertThat(registry.get("dundb.disk.intact.since.seconds").gauge().value() == 1)
            .isEqualTo(intact);
      }
    }
  }

  private static void damageLog(Path storage, LogDamage damage) throws IOException {
    Path log;
    try (Stream<Path> files = Files.list(storage)) {
      log =
          files.filter(file -> file.toString().endsWith(".log")).max(Path::compareTo).orElseThrow();
    }
    byte[] bytes = Files.readAllBytes(log);
    // A record starts with a checksum of 4 bytes, a little-endian length of 2, and a type.
    int recordLength = bytes.length / GROUP_COUNT;
    switch (damage) {
      case NONE -> {}
      case TORN_APPEND -> {
        bytes = Arrays.copyOf(bytes, bytes.length + recordLength / 2);
        System.arraycopy(bytes, 0, bytes, GROUP_COUNT * recordLength, recordLength / 2);
      }
      case PAYLOAD_BIT -> bytes[3 * recordLength - 1] ^= 1;
      case PAYLOAD_BIT_AFTER_CRASH -> {
        bytes[3 * recordLength - 1] ^= 1;
        Files.deleteIfExists(storage.resolve("stop-sequence"));
      }
      case LENGTH_BIT -> bytes[3 * recordLength + 5] ^= 0x40;
      case TRUNCATION -> bytes = Arrays.copyOf(bytes, 3 * recordLength);
    }
    Files.write(log, bytes);
  }

  private Host startHost(Identity hostKey, String directoryName, @Nullable Address listenAddress) {
    return new Host(
        new HostOptions(hostKey, hostList, directory.resolve(directoryName), listenAddress, null));
  }
}
