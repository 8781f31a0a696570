package app.dunhollow.db.cli;

import static app.dunhollow.db.cli.CommandResult.runCommand;
import static app.dunhollow.db.cli.TestClusters.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.rig.cluster.Build;
import app.dunhollow.db.rig.cluster.ChildProcess;
import app.dunhollow.db.rig.cluster.DeviceClient;
import app.dunhollow.db.rig.cluster.LocalCluster;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** {@code dundb push-token} and {@code dundb host --push-url}, with a mock receiver. */
@Timeout(300)
class PushProcessTest {
  @TempDir Path directory;
  private final BlockingQueue<String> bodies = new LinkedBlockingQueue<>();
  private HttpServer receiver;
  private LocalCluster cluster;
  private List<ChildProcess> hosts;
  private DeviceClient writer;
  private String groupId;

  @BeforeEach
  void joinGroup() throws IOException {
    receiver = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    receiver.createContext(
        "/",
        exchange -> {
          try (exchange) {
            bodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
            exchange.sendResponseHeaders(204, -1);
          }
        });
    receiver.start();
    cluster = TestClusters.createCluster(directory);
    LocalCluster.Fleet fleet = cluster.initFleet(3, List.of());
    // Unlike the other options, those of a build can be replaced by a rollback.
    for (int index = 0; index < 3; index++) {
      cluster.setBuild("host-" + index, Build.getCurrent(), getPushOptions());
    }
    hosts =
        cluster.startHosts(fleet, index -> List.of()).stream()
            .map(LocalCluster.Host::process)
            .toList();
    writer = cluster.startNode("writer", List.of("--fleet=" + fleet.getClientFile())).getClient();
    groupId = writer.createGroup("Family", List.of("CREATE TABLE notes (body)"));
    runOnPhone("join", writer.createInvitation(groupId)).requireSuccess();
    setToken("first");
  }

  @AfterEach
  void closeAll() {
    cluster.close();
    receiver.stop(0);
  }

  @Test
  void commitWakesThePhoneAlsoAfterEachHostIsKilled() throws InterruptedException {
    runOnPhone("push-token").assertFailure(ExitCode.INVALID_INPUT, "TOKEN or --delete");

    for (ChildProcess host : hosts) {
      host.kill();
      writeAndExpectPush("first");
      runOnPhone("sync").requireSuccess();
      host.start();
    }

    assertThat(runOnPhone("sql", "--json", "SELECT count(*) FROM notes").requireSuccess())
        .contains("[[3]]");
  }

  @Test
  @EnabledIfSystemProperty(named = PreviousReleaseTest.PROPERTY, matches = ".+")
  void hostsOfThePreviousReleaseKeepTheTokensAndDoNotBlockASync() throws InterruptedException {
    Build oldBuild =
        Build.findInCheckout(Path.of(System.getProperty(PreviousReleaseTest.PROPERTY)));
    for (ChildProcess host : hosts) {
      host.terminate();
      host.setBuild(oldBuild, List.of());
      host.start();
    }
    setToken("second");

    for (ChildProcess host : hosts) {
      host.terminate();
      host.setBuild(Build.getCurrent(), getPushOptions());
      host.start();
    }

    writeAndExpectPush("first");
    runOnPhone("sync").requireSuccess();
    writeAndExpectPush("second");
  }

  private List<String> getPushOptions() {
    return List.of("--push-url=http://127.0.0.1:" + receiver.getAddress().getPort());
  }

  private void setToken(String token) {
    assertThat(runOnPhone("push-token", "--replication-timeout=60", token).errors()).isEmpty();
  }

  private void writeAndExpectPush(String token) throws InterruptedException {
    bodies.clear();
    writer.execute(groupId, "INSERT INTO notes VALUES ('reminder')").requireSuccess();
    assertThat(writer.awaitStatus(groupId, "replicated", TIMEOUT).path("replicated").asBoolean())
        .isTrue();
    // Shorter than the minute after which a deferred push would follow.
    assertThat(bodies.poll(30, TimeUnit.SECONDS)).isEqualTo("{\"tokens\":[\"" + token + "\"]}");
  }

  private CommandResult runOnPhone(String... arguments) {
    String[] allArguments = Arrays.copyOf(arguments, arguments.length + 1);
    allArguments[arguments.length] = "--data-dir=" + directory.resolve("phone");
    return runCommand(allArguments);
  }
}
