package app.dunhollow.db;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Opens named devices on loopback sockets, and closes them after each test. */
public final class TestDevices implements AfterEachCallback {
  public static final Duration TIMEOUT = Duration.ofSeconds(60);
  public static final List<String> SCHEMA =
      List.of(
          "CREATE TABLE chores (id TEXT PRIMARY KEY DEFAULT (uuid()), title TEXT NOT NULL,"
              + " done INTEGER NOT NULL DEFAULT 0)");
  public static final String INSERT_CHORE = "INSERT INTO chores (title) VALUES (?)";
  public static final String SELECT_TITLES = "SELECT title FROM chores ORDER BY title";

  private final Supplier<Path> rootDirectory;
  private final Map<String, Device> devices = new HashMap<>();

  public TestDevices(Supplier<Path> rootDirectory) {
    this.rootDirectory = rootDirectory;
  }

  public static List<Object> queryColumn(Group group, String sql) {
    return getFirstColumn(group.query(sql));
  }

  public static List<Object> getFirstColumn(QueryResult result) {
    return result.rows().stream().map(row -> row.getValue(0)).toList();
  }

  /** Waits until {@code condition} holds after a change of the group's status or content. */
  public static void waitUntil(Group group, BooleanSupplier condition) throws InterruptedException {
    CountDownLatch satisfied = new CountDownLatch(1);
    Runnable check =
        () -> {
          if (condition.getAsBoolean()) {
            satisfied.countDown();
          }
        };
    try (Subscription changes = group.watchChanges(event -> check.run());
        Subscription statuses = group.watchStatus(status -> check.run())) {
      boolean inTime = satisfied.await(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      assertThat(inTime).as("condition in %s", group.getStatus()).isTrue();
    }
  }

  public static void waitForTitles(Group group, Object... titles) throws InterruptedException {
    waitUntil(group, () -> queryColumn(group, SELECT_TITLES).equals(List.of(titles)));
  }

  public Path getDirectory(String name) {
    return rootDirectory.get().resolve(name);
  }

  public Device getDevice(String name) {
    return devices.get(name);
  }

  public Device openDevice(String name) {
    return openDevice(name, builder -> builder);
  }

  /** Opens the device {@code name}, or restarts it on the port that it had. */
  public Device openDevice(String name, UnaryOperator<DeviceBuilder> configure) {
    String address = "127.0.0.1:0";
    if (devices.containsKey(name)) {
      address = devices.get(name).getAddresses().get(0);
      devices.get(name).close();
    }
    devices.put(name, configure.apply(Device.builder(getDirectory(name)).listen(address)).open());
    return devices.get(name);
  }

  /** Restarts the device {@code name}, and returns its only group. */
  public Group restartDevice(String name) {
    List<Group> groups = openDevice(name).getGroups();
    assertThat(groups).hasSize(1);
    return groups.get(0);
  }

  /** Opens the device "founder" and founds a group with {@link #SCHEMA}. */
  public Group foundGroup() {
    return openDevice("founder").createGroup("Home", SCHEMA);
  }

  /** Opens the device {@code name}, and waits for the end of its join. */
  public Group joinGroup(String name, IssuedInvitation invitation) {
    Group group = openDevice(name).joinGroup(invitation.text());
    assertThat(group.whenWritable()).succeedsWithin(TIMEOUT);
    return group;
  }

  @Override
  public void afterEach(ExtensionContext context) {
    devices.values().forEach(Device::close);
  }
}
