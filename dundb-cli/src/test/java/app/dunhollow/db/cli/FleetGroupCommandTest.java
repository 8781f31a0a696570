package app.dunhollow.db.cli;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.GroupStatus;
import app.dunhollow.db.rig.cluster.LocalCluster;
import app.dunhollow.db.server.fleet.FleetFiles;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class FleetGroupCommandTest {
  private static final List<String> SCHEMA =
      List.of("CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT)");
  private static final String UNKNOWN_ID = "-" + "A".repeat(42);

  @TempDir Path directory;
  private LocalCluster cluster;
  private LocalCluster.Fleet fleet;

  @BeforeEach
  void createFleet() throws IOException {
    cluster = TestClusters.createCluster(directory);
    fleet = cluster.initFleet(3, List.of());
  }

  @AfterEach
  void stopFleet() {
    cluster.close();
  }

  @Test
  void ordersReachDevicesAndSurviveARestartOfAllHosts() throws Exception {
    List<LocalCluster.Host> hosts = cluster.startHosts(fleet, index -> List.of());
    String credential = FleetFiles.readCredential(Path.of(fleet.getClientFile())).encode();
    try (Device device =
        Device.builder(directory.resolve("device")).fleetCredential(credential).open()) {
      Group small = device.createGroup("small", SCHEMA);
      Group large = device.createGroup("large", SCHEMA);
      large.execute("INSERT INTO notes (body) VALUES (hex(randomblob(20000)))");
      small.awaitReplicated(TestClusters.TIMEOUT);
      large.awaitReplicated(TestClusters.TIMEOUT);

      JsonNode firstPage = runJson("list", "--limit=1");
      assertThat(firstPage.at("/groups/0/group_id").asText()).isEqualTo(large.getId());
      assertThat(firstPage.at("/groups/0/stored_bytes").asLong()).isGreaterThan(20_000);
      assertThat(firstPage.at("/groups/0/quota_bytes").asLong()).isEqualTo(4L << 30);
      assertThat(Instant.parse(firstPage.at("/groups/0/last_activity_at").asText()))
          .isBetween(Instant.now().minusSeconds(180), Instant.now());
      JsonNode lastPage = runJson("list", "--after", firstPage.get("next_cursor").asText());
      assertThat(lastPage.get("groups").findValuesAsText("group_id")).containsOnly(small.getId());
      assertThat(lastPage.get("next_cursor").isNull()).isTrue();

      assertThat(runJson("set-quota", "--", large.getId(), "1000").get("quota_bytes").asLong())
          .isEqualTo(1_000);
      large.execute("INSERT INTO notes (body) VALUES ('over the quota')");
      waitForErrorCode(large, "QUOTA_EXCEEDED");
      runJson("set-quota", "--", large.getId(), "default");
      assertThat(large.awaitReplicated(TestClusters.TIMEOUT).replicated()).isTrue();

      runJson("block", "--", small.getId());
      runJson("delete", "--", large.getId());
      waitForErrorCode(small, "BLOCKED_BY_OPERATOR");
      waitForErrorCode(large, "DELETED_BY_OPERATOR");
      hosts.forEach(host -> host.process().kill());
      hosts.forEach(host -> host.process().start());

      assertThat(runCommand("list").requireSuccess())
          .containsPattern("\\Q" + small.getId() + "\\E +blocked")
          .doesNotContain(large.getId());
      assertThat(runJson("show", "--", large.getId()).get("state").asText()).isEqualTo("deleted");
      runCommand("show", "--", UNKNOWN_ID).assertFailure(ExitCode.NOT_FOUND, UNKNOWN_ID);
      runJson("unblock", "--", small.getId());
      small.execute("INSERT INTO notes (body) VALUES ('unblocked')");
      assertThat(small.awaitReplicated(TestClusters.TIMEOUT).replicated()).isTrue();
    }
  }

  @Test
  void invalidArgumentsAreNamed() {
    runCommand("show", "abc").assertFailure(ExitCode.INVALID_INPUT, "Invalid group id");
    runCommand("set-quota", "--", UNKNOWN_ID, "0").assertFailure(ExitCode.INVALID_INPUT, "BYTES");
    runCommand("set-quota", "--", UNKNOWN_ID, "4GB").assertFailure(ExitCode.INVALID_INPUT, "4GB");
    runCommand("list", "--limit=10001").assertFailure(ExitCode.INVALID_INPUT, "10001", "10000");
    runCommand("list", "--sort=name").assertFailure(ExitCode.INVALID_INPUT, "idlest");
    runCommand("list", "--after=idlest.CAE").assertFailure(ExitCode.INVALID_INPUT, "cursor");
    runCommand("list", "--after=largest.CAE").assertFailure(ExitCode.INVALID_INPUT, "cursor");
    runCommand("list").assertFailure(ExitCode.RETRYABLE, "host-2 is unreachable");
  }

  private static void waitForErrorCode(Group group, String code) throws InterruptedException {
    for (GroupStatus status = group.getStatus();
        status.lastError() == null || !status.lastError().code().equals(code);
        status = group.getStatus()) {
      Thread.sleep(20);
    }
  }

  private JsonNode runJson(String subcommand, String... arguments) throws IOException {
    List<String> all = new ArrayList<>(List.of("--json"));
    all.addAll(List.of(arguments));
    return new ObjectMapper()
        .readTree(runCommand(subcommand, all.toArray(String[]::new)).requireSuccess());
  }

  private CommandResult runCommand(String subcommand, String... arguments) {
    List<String> all =
        new ArrayList<>(List.of("fleet", "group", subcommand, "--dir=" + fleet.directory()));
    all.addAll(List.of(arguments));
    return CommandResult.runCommand(all.toArray(String[]::new));
  }
}
