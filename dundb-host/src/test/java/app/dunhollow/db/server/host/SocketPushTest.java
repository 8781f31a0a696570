package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.LimitExceededException;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.FleetHost;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.server.fleet.FleetDirectory;
import app.dunhollow.db.server.fleet.FleetFiles;
import app.dunhollow.db.server.push.HttpPushReceiver;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Push from the Java API to a mock receiver, through three hosts on real sockets. */
class SocketPushTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String TOKEN = "fcm:\"ü\\\n😀";
  private static final List<String> SCHEMA =
      List.of("CREATE TABLE notes (id TEXT PRIMARY KEY NOT NULL)");

  @TempDir Path directory;
  private final List<Host> hosts = new ArrayList<>();
  private final BlockingQueue<String> tokens = new LinkedBlockingQueue<>();
  private final AtomicInteger failureCount = new AtomicInteger();
  private HttpServer receiver;
  private FleetDirectory fleet;
  private HostList hostList;
  private Device writer;

  @BeforeEach
  void startFleet() throws IOException {
    receiver = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    receiver.createContext("/push", this::handlePost);
    receiver.start();
    fleet = new FleetDirectory(directory.resolve("fleet"));
    List<Address> addresses =
        Stream.generate(DormantGroupsTest::findFreeAddress).distinct().limit(3).toList();
    hostList =
        fleet.createFleet(addresses, List.of(), FleetCredential.DEFAULT_QUOTA_BYTES, new Random());
    hostList.getHosts().forEach(this::startHost);
    writer = openDevice("writer");
  }

  @AfterEach
  void closeAll() {
    writer.close();
    hosts.forEach(Host::close);
    receiver.stop(0);
  }

  @Test
  void pushWakesAClosedDeviceAfterARestartAndWithOneHostDown() throws InterruptedException {
    Group group = writer.createGroup("Family", SCHEMA);
    try (Device phone = openDevice("phone")) {
      // The token precedes the group, and outlasts the process.
      phone.setPushToken(TOKEN);
    }
    try (Device phone = openDevice("phone")) {
      joinGroup(phone, group);
      assertThat(phone.syncOnce(TIMEOUT)).isTrue();
    }
    hosts.forEach(Host::close);
    hosts.clear();
    hostList.getHosts().subList(0, 2).forEach(this::startHost);
    failureCount.set(2);

    writeAndExpectPush(group);
    assertThat(syncAndCountNotes(group)).isEqualTo(1);
    writeAndExpectPush(group);
    assertThat(syncAndCountNotes(group)).isEqualTo(2);
    assertThat(failureCount).hasValue(0);
  }

  @Test
  void tokenReachesTheHostsOfADormantGroupWithoutOpeningIt() throws Exception {
    List<Group> groups = new ArrayList<>();
    try (Device phone = openDevice("phone")) {
      for (int index = 0; index < 14; index++) {
        groups.add(writer.createGroup("Group " + index, SCHEMA));
        joinGroup(phone, groups.get(index));
      }
      assertThat(phone.syncOnce(TIMEOUT)).isTrue();
      DormantGroupsTest.waitUntil(() -> groups.stream().anyMatch(this::isDormant));
    }
    List<Group> dormantGroups;
    try (Device phone = openDevice("phone")) {
      assertThat(phone.syncOnce(TIMEOUT)).isTrue();
      dormantGroups = groups.stream().filter(this::isDormant).toList();
      phone.setPushToken(TOKEN);
      assertThat(phone.syncOnce(TIMEOUT)).isTrue();
      assertThat(dormantGroups).anyMatch(this::isDormant);
      dormantGroups = dormantGroups.stream().filter(this::isDormant).toList();
    }

    writeAndExpectPush(dormantGroups.get(0));
    assertThat(syncAndCountNotes(dormantGroups.get(0))).isEqualTo(1);
  }

  @Test
  void deletedTokenIsNotPosted() throws InterruptedException {
    Group group = writer.createGroup("Family", SCHEMA);
    try (Device phone = openDevice("phone");
        Device tablet = openDevice("tablet")) {
      phone.setPushToken("deleted");
      tablet.setPushToken(TOKEN);
      joinGroup(phone, group);
      joinGroup(tablet, group);
      assertThat(phone.syncOnce(TIMEOUT) && tablet.syncOnce(TIMEOUT)).isTrue();
      phone.deletePushToken();
      assertThat(phone.syncOnce(TIMEOUT)).isTrue();
    }
    // A busy machine can delay an acknowledgement, which causes a push.
    Thread.sleep(2_000);
    tokens.clear();
    try (Device tablet = openDevice("tablet")) {
      assertThat(tablet.syncOnce(TIMEOUT)).isTrue();
    }

    writeAndExpectPush(group);
    assertThat(tokens.poll(1, TimeUnit.SECONDS)).isNull();
  }

  @Test
  void syncOnceFailsWhileTheHostsLackTheToken() {
    Group group = writer.createGroup("Family", SCHEMA);
    assertThat(group.awaitReplicated(TIMEOUT).replicated()).isTrue();
    hosts.forEach(Host::close);
    hosts.clear();
    writer.setPushToken(TOKEN);
    assertThat(writer.syncOnce(Duration.ofMillis(300))).isFalse();

    hostList.getHosts().forEach(this::startHost);

    assertThat(writer.syncOnce(TIMEOUT)).isTrue();
  }

  @Test
  void invalidTokenIsRefused() {
    assertThatThrownBy(() -> writer.setPushToken("")).isInstanceOf(InvalidRequestException.class);
    assertThatThrownBy(() -> writer.setPushToken("\uD800"))
        .isInstanceOf(InvalidRequestException.class);
    assertThatThrownBy(() -> writer.setPushToken("ü".repeat(513)))
        .isInstanceOf(LimitExceededException.class)
        .hasMessageContaining("1026 bytes, limit 1024");
    assertThat(directory.resolve("writer/push-token")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "localhost:1", "ftp://localhost/", "http://user:secret@localhost/"})
  void invalidUrlIsRefusedWithoutBeingQuoted(String url) {
    assertThatThrownBy(() -> new HttpPushReceiver(url, null))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("--push-url")
        .hasMessageNotContaining("localhost");
  }

  private void writeAndExpectPush(Group group) throws InterruptedException {
    tokens.clear();
    group.execute("INSERT INTO notes VALUES (?)", UUID.randomUUID().toString());
    assertThat(group.awaitReplicated(TIMEOUT).replicated()).isTrue();
    // Shorter than the minute after which a deferred push would follow.
    assertThat(tokens.poll(30, TimeUnit.SECONDS)).isEqualTo(TOKEN);
  }

  private int syncAndCountNotes(Group group) {
    try (Device phone = openDevice("phone")) {
      assertThat(phone.syncOnce(TIMEOUT)).isTrue();
      return phone.getGroup(group.getId()).query("SELECT * FROM notes").rows().size();
    }
  }

  private static void joinGroup(Device device, Group group) {
    device.joinGroup(group.createInvitation().text()).awaitWritable(TIMEOUT);
  }

  private boolean isDormant(Group group) {
    String name = Bytes.encodeHex(GroupId.parse(group.getId()).bytes()) + ".db-dormant";
    return directory.resolve("phone/groups").resolve(name).toFile().length() > 0;
  }

  private void handlePost(HttpExchange exchange) throws IOException {
    try (exchange) {
      if (failureCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0
          || !"Bearer secret".equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
        exchange.sendResponseHeaders(503, -1);
        return;
      }
      new ObjectMapper()
          .readTree(exchange.getRequestBody())
          .path("tokens")
          .forEach(token -> tokens.add(token.textValue()));
      exchange.sendResponseHeaders(204, -1);
    }
  }

  private Device openDevice(String name) {
    String credential = FleetFiles.readCredential(fleet.getCredentialFile()).encode();
    return Device.builder(directory.resolve(name)).fleetCredential(credential).open();
  }

  private void startHost(FleetHost entry) {
    Host host =
        new Host(
            new HostOptions(
                FleetFiles.readKey(fleet.getHostKeyFile(entry.stableId())),
                hostList,
                directory.resolve(entry.stableId()),
                null,
                null));
    hosts.add(host);
    String url = "http://127.0.0.1:" + receiver.getAddress().getPort() + "/push";
    host.setPushReceiver(new HttpPushReceiver(url, "secret\n"));
  }
}
