package app.dunhollow.db.server.attachment;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.Device;
import app.dunhollow.db.DeviceBuilder;
import app.dunhollow.db.Group;
import app.dunhollow.db.GroupStatus;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.FleetHost;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.server.fleet.FleetDirectory;
import app.dunhollow.db.server.fleet.FleetFiles;
import app.dunhollow.db.server.fleet.GroupAdministration;
import app.dunhollow.db.server.host.Host;
import app.dunhollow.db.server.host.HostOptions;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Hosts and devices in this process, on loopback sockets and real disks. */
final class LocalFleet implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  static final List<String> SCHEMA =
      List.of("CREATE TABLE photos (id TEXT PRIMARY KEY, photo TEXT ATTACHMENT)");

  private final Random random;
  private final Identity operator;
  private final Path root;
  private final List<Identity> keys = new ArrayList<>();
  private final List<FleetHost> listedHosts = new ArrayList<>();
  private final Map<Integer, Host> hosts = new TreeMap<>();
  private final Map<String, Device> devices = new TreeMap<>();
  private final @Nullable ObjectBucket bucket;
  private HostList hostList;
  private long quotaBytes = FleetCredential.DEFAULT_QUOTA_BYTES;

  LocalFleet(Path root, @Nullable ObjectBucket bucket) throws IOException {
    this(root, bucket, 1);
  }

  /** {@code seed} determines the keys of the operator and the hosts. */
  LocalFleet(Path root, @Nullable ObjectBucket bucket, long seed) throws IOException {
    random = new Random(seed);
    operator = Identity.generate(random);
    this.root = root;
    this.bucket = bucket;
    for (int index = 0; index < 4; index++) {
      keys.add(Identity.generate(random));
      Address address = Address.parse("127.0.0.1:" + findFreePort());
      listedHosts.add(
          new FleetHost("host-" + index, new Endpoint(keys.get(index).getId(), List.of(address))));
    }
    hostList = HostList.create(operator, 1, listedHosts.subList(0, 3), List.of());
    IntStream.range(0, 3).forEach(this::startHost);
  }

  static byte[] createContent(int size) {
    byte[] content = new byte[size];
    new Random(size).nextBytes(content);
    return content;
  }

  static String addPhoto(Group group, String id, byte[] content) throws IOException {
    String reference = group.getAttachments().addAttachment(new ByteArrayInputStream(content));
    group.execute("INSERT INTO photos VALUES (?, ?)", id, reference);
    return reference;
  }

  static byte[] readAll(Group group, String reference) throws IOException {
    try (InputStream content =
        group.getAttachments().openAttachment(reference, 0, Long.MAX_VALUE, TIMEOUT)) {
      return content.readAllBytes();
    }
  }

  static void waitUntilReplicated(Group group) {
    GroupStatus status = group.awaitReplicated(TIMEOUT);
    assertThat(status.replicated()).as("replicated in %s", status).isTrue();
  }

  static void purgeAndWait(Group admin) throws InterruptedException {
    Instant start = Instant.now();
    admin.purge();
    waitUntil(
        () -> {
          Instant erasedBefore = admin.getStorage().erasedBefore();
          return erasedBefore != null && erasedBefore.isAfter(start);
        });
  }

  static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(deadlineNanos - System.nanoTime())
          .as("nanoseconds until the timeout")
          .isPositive();
      Thread.sleep(20);
    }
  }

  void setQuotaBytes(long byteCount) {
    quotaBytes = byteCount;
  }

  /** Returns the address of host 3, which only a drain starts. */
  private String getUnusedAddress() {
    return listedHosts.get(3).endpoint().addresses().get(0).getServerUri().getAuthority();
  }

  Path getDirectory(String name) {
    return root.resolve(name);
  }

  /** Returns the complete attachments in the data directory {@code name}. */
  List<Path> listContentFiles(String name) {
    List<Path> files = new ArrayList<>();
    for (java.io.File group : listFiles(getDirectory(name).resolve("attachments").toFile())) {
      listFiles(group).stream()
          .filter(file -> file.getName().matches("[0-9a-f]+"))
          .forEach(file -> files.add(file.toPath()));
    }
    return files;
  }

  int countHostCopies() {
    return IntStream.range(0, keys.size())
        .map(index -> listContentFiles("host-" + index).size())
        .sum();
  }

  void startHost(int index) {
    hosts.put(
        index,
        new Host(
            new HostOptions(keys.get(index), hostList, getDirectory("host-" + index), null, null),
            bucket));
  }

  int countPendingRepairs(int index) {
    MeterRegistry registry = new SimpleMeterRegistry();
    hosts.get(index).bindTo(registry);
    return (int) registry.get("dundb.attachments.pending.repair").gauge().value();
  }

  void stopHost(int index) {
    hosts.remove(index).close();
  }

  /** Starts host 3 with a list in which it replaces host 0. */
  void drainFirstHost() {
    hostList = HostList.create(operator, 2, listedHosts.subList(1, 4), List.of());
    startHost(3);
  }

  String createCredential() {
    return FleetCredential.create(operator, hostList, quotaBytes, random).encode();
  }

  /** Does what {@code dundb fleet group} does. */
  <T> T callAsOperator(Function<GroupAdministration, T> action) {
    FleetDirectory directory = new FleetDirectory(getDirectory("operator"));
    try {
      if (!Files.exists(directory.path())) {
        Files.createDirectories(directory.path());
        FleetFiles.writeKey(directory.getOperatorKeyFile(), operator);
        FleetFiles.writeHostList(directory.getHostListFile(), hostList);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return GroupAdministration.callFleet(directory, null, action);
  }

  /** Restarts the device {@code name} behind a proxy whose port is closed. */
  Group openOffline(String name) {
    return openDevice(name, builder -> builder.proxy("socks5://" + getUnusedAddress()))
        .getGroups()
        .get(0);
  }

  Device openDevice(String name, UnaryOperator<DeviceBuilder> configure) {
    closeDevice(name);
    String credential = createCredential();
    devices.put(
        name,
        configure.apply(Device.builder(getDirectory(name)).fleetCredential(credential)).open());
    return devices.get(name);
  }

  void closeDevice(String name) {
    if (devices.containsKey(name)) {
      devices.remove(name).close();
    }
  }

  /** Founds a group on the device "founder", and waits until it can have attachments. */
  Group foundGroup() throws InterruptedException {
    return foundGroup(builder -> builder);
  }

  Group foundGroup(UnaryOperator<DeviceBuilder> configure) throws InterruptedException {
    Group group = openDevice("founder", configure).createGroup("Home", SCHEMA);
    waitUntil(() -> group.getStatus().featureLevel() == 2);
    return group;
  }

  Group joinGroup(String name, Group inviter, UnaryOperator<DeviceBuilder> configure) {
    Group group = openDevice(name, configure).joinGroup(inviter.createInvitation().text());
    assertThat(group.whenWritable()).succeedsWithin(TIMEOUT);
    return group;
  }

  @Override
  public void close() {
    devices.values().forEach(Device::close);
    hosts.values().forEach(Host::close);
  }

  private static List<java.io.File> listFiles(java.io.File directory) {
    java.io.File[] files = directory.listFiles();
    return files == null ? List.of() : List.of(files);
  }

  /** Stays below the ephemeral range, where any connection could take a stopped host's port. */
  private static int findFreePort() throws IOException {
    while (true) {
      int port = ThreadLocalRandom.current().nextInt(10_000, 30_000);
      try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        return socket.getLocalPort();
      } catch (BindException e) {
        // Another process has it.
      }
    }
  }
}
