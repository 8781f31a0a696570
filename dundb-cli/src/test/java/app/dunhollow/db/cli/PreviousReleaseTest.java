package app.dunhollow.db.cli;

import static app.dunhollow.db.cli.TestClusters.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.rig.cluster.Build;
import app.dunhollow.db.rig.cluster.ChildProcess;
import app.dunhollow.db.rig.cluster.DeviceClient;
import app.dunhollow.db.rig.cluster.LocalCluster;
import app.dunhollow.db.rig.cluster.LocalCluster.Node;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.server.node.ApiClient;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** This build together with the built checkout that {@link #PROPERTY} names, on real processes. */
@EnabledIfSystemProperty(named = PreviousReleaseTest.PROPERTY, matches = ".+")
@Timeout(300)
class PreviousReleaseTest {
  static final String PROPERTY = "dundb.previousRelease";

  private static final String SUMMARY_QUERY = "SELECT count(*), sum(length(body)) FROM notes";

  private final Build oldBuild = Build.findInCheckout(Path.of(System.getProperty(PROPERTY)));
  private final Build newBuild = Build.getCurrent();
  private final List<String> deviceOptions = new ArrayList<>();
  private LocalCluster cluster;
  private List<ChildProcess> hosts = List.of();
  private String groupId;
  private int nodeCount;
  private int noteCount;

  @BeforeEach
  void createCluster(@TempDir Path directory) throws IOException {
    cluster = TestClusters.createCluster(directory);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void eachReleaseInvitesTheOtherAndTheLevelRisesWithTheLastUpgrade(boolean hosted) {
    startServers(hosted ? List.of(oldBuild, newBuild, newBuild) : List.of());
    Node newFounder = foundGroup(newBuild);
    Node oldAdmin = joinAndWrite(oldBuild, newFounder);
    Node newMember = joinAndWrite(newBuild, oldAdmin);
    List<Node> devices = List.of(newFounder, oldAdmin, newMember);
    assertConvergence(devices);
    JsonNode status = getStatus(newMember);
    assertThat(status.path("feature_level").asInt()).isEqualTo(1);
    assertThat(status.path("outdated_device_ids"))
        .containsExactly(getStatus(oldAdmin).path("device_id"));

    restartWith(oldAdmin.process(), newBuild);
    if (hosted) {
      awaitStatus(
          newMember,
          each ->
              each.path("outdated_device_ids").isEmpty()
                  && each.path("outdated_host_ids").size() == 1);
      assertThat(getStatus(newMember).path("feature_level").asInt()).isEqualTo(1);
      restartWith(hosts.get(0), newBuild);
    }

    devices.forEach(this::awaitLatestLevel);
    assertConvergence(List.of(newFounder, oldAdmin, joinAndWrite(newBuild, oldAdmin)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oldDeviceReportsARaisedLevelAndDeliversItsWritesAfterItsUpgrade(boolean hosted) {
    startServers(hosted ? List.of(newBuild, newBuild, newBuild) : List.of());
    Node oldMember = foundGroup(oldBuild);
    Node admin = joinAndWrite(newBuild, oldMember);
    assertConvergence(List.of(oldMember, admin));
    oldMember.process().terminate();
    admin.getClient().send("PUT", getPath("feature-level"), Map.of("level", 2)).requireSuccess();
    Node newJoiner = joinAndWrite(newBuild, admin);
    oldMember.process().start();
    Node oldJoiner = startNode(oldBuild);
    oldJoiner.getClient().joinGroup(editAndInvite(admin));

    for (Node device : List.of(oldMember, oldJoiner)) {
      awaitStatus(
          device, status -> status.at("/last_error/code").asText().equals("UPGRADE_REQUIRED"));
      assertThat(getStatus(device).path("caught_up").asBoolean()).isFalse();
    }
    assertThat(writeNote(oldJoiner).getErrorCode()).isEqualTo("NOT_YET_SYNCED");
    writeNote(oldMember).requireSuccess();
    awaitStatus(admin, status -> status.path("outdated_device_ids").size() == 2);

    restartWith(oldMember.process(), newBuild);
    restartWith(oldJoiner.process(), newBuild);
    awaitStatus(oldJoiner, status -> status.path("state").asText().equals("WRITABLE"));
    writeNote(oldJoiner).requireSuccess();
    assertConvergence(List.of(oldMember, admin, newJoiner, oldJoiner));
    awaitStatus(admin, status -> status.path("outdated_device_ids").isEmpty());
  }

  @Test
  void hostsThatAreRolledBackKeepARaisedGroupInSyncAndReturnToIt() {
    startServers(List.of(newBuild, newBuild, newBuild));
    Node founder = foundGroup(newBuild);
    awaitLatestLevel(founder);
    Node member = joinAndWrite(newBuild, founder);
    restartWith(hosts.get(0), oldBuild);
    assertConvergence(List.of(founder, member, joinAndWrite(newBuild, founder)));

    hosts.subList(1, 3).forEach(host -> restartWith(host, oldBuild));
    member.process().terminate();
    writeNote(founder).requireSuccess();
    awaitStatus(founder, status -> status.path("replicated").asBoolean());
    String expected = founder.getClient().queryRows(groupId, SUMMARY_QUERY).toString();
    founder.process().terminate();
    member.process().start();
    awaitRows(member, expected);
    awaitStatus(member, status -> !status.path("outdated_host_ids").isEmpty());

    hosts.forEach(host -> restartWith(host, newBuild));
    assertConvergence(List.of(member, joinAndWrite(newBuild, member)));
  }

  @Test
  void oldHostIsNamedAndAHostWithOrdersCanBeRolledBack() {
    startServers(List.of(oldBuild, newBuild, newBuild));
    Node founder = foundGroup(oldBuild);
    awaitStatus(founder, status -> status.path("replicated").asBoolean());
    String directory = cluster.getDirectory().resolve("fleet").toString();

    CommandResult.runCommand("fleet", "group", "block", "--dir", directory, "--", groupId)
        .assertFailure(ExitCode.RETRYABLE, "host-0 runs an older release");

    restartWith(hosts.get(0), newBuild);
    awaitStatus(
        founder, status -> status.at("/last_error/code").asText().equals("BLOCKED_BY_OPERATOR"));

    hosts.forEach(host -> restartWith(host, oldBuild));
    assertConvergence(List.of(founder, joinAndWrite(oldBuild, founder)));

    hosts.forEach(host -> restartWith(host, newBuild));
    awaitStatus(
        founder, status -> status.at("/last_error/code").asText().equals("BLOCKED_BY_OPERATOR"));
  }

  @Test
  void oldMemberPreventsCheckpointsUntilAnAdminRequiresThem() throws InterruptedException {
    startServers(List.of(newBuild, newBuild, newBuild));
    Node oldMember = foundGroup(oldBuild);
    Node admin = joinAndWrite(newBuild, oldMember);
    Node verifier = joinAndWrite(newBuild, admin);
    List<Node> devices = List.of(oldMember, admin, verifier);
    assertThat(admin.getClient().send("POST", getPath("purge"), null).body().path("code").asText())
        .isEqualTo("FEATURE_LEVEL_TOO_LOW");
    devices.forEach(device -> writeNote(device).requireSuccess());
    assertConvergence(devices);

    admin.getClient().send("PUT", getPath("feature-level"), Map.of("level", 2)).requireSuccess();
    admin
        .getClient()
        .send("PUT", getPath("retention"), Map.of("retention_seconds", 2))
        .requireSuccess();

    while (!admin
        .getClient()
        .send("GET", getPath("storage"), null)
        .body()
        .hasNonNull("erased_before")) {
      devices.forEach(device -> writeNote(device).requireSuccess());
      Thread.sleep(200);
    }

    devices.forEach(device -> writeNote(device).requireSuccess());
    awaitStatus(
        oldMember, status -> status.at("/last_error/code").asText().equals("UPGRADE_REQUIRED"));
    restartWith(oldMember.process(), newBuild);

    assertConvergence(devices);
  }

  @Test
  void oldMemberDeliversItsWritesAfterAPurgeAndItsUpgrade() {
    startServers(List.of(newBuild, newBuild, newBuild));
    Node oldMember = foundGroup(oldBuild);
    Node admin = joinAndWrite(newBuild, oldMember);
    assertConvergence(List.of(oldMember, admin));
    oldMember.process().terminate();
    admin.getClient().send("PUT", getPath("feature-level"), Map.of("level", 2)).requireSuccess();
    writeNote(admin).requireSuccess();
    admin.getClient().send("POST", getPath("purge"), null).requireSuccess();
    assertThat(
            Tasks.waitUntil(
                TIMEOUT,
                () ->
                    admin
                        .getClient()
                        .send("GET", getPath("storage"), null)
                        .body()
                        .hasNonNull("erased_before")))
        .isTrue();

    oldMember.process().start();
    writeNote(oldMember).requireSuccess();
    awaitStatus(
        oldMember, status -> status.at("/last_error/code").asText().equals("UPGRADE_REQUIRED"));
    restartWith(oldMember.process(), newBuild);

    assertConvergence(List.of(oldMember, admin, joinAndWrite(newBuild, oldMember)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void accountLinksADeviceBesideAnOldMemberAndRestoresOneAfterItsUpgrade(boolean oldHosts) {
    startServers(Collections.nCopies(3, oldHosts ? oldBuild : newBuild));
    Node oldFounder = foundGroup(oldBuild);
    Node phone = startNode(newBuild);
    Object key =
        Map.of("account_key", callAccount(phone, "POST", "", null).path("account_key").asText());
    Node laptop = startNode(newBuild);
    callAccount(laptop, "POST", "/link", callAccount(phone, "POST", "/link-codes", null));
    awaitAccount(laptop);

    phone.getClient().joinGroup(editAndInvite(oldFounder));
    awaitStatus(phone, status -> status.path("state").asText().equals("WRITABLE"));
    assertThat(awaitAccount(phone).path("uncovered_group_ids"))
        .hasToString("[\"" + groupId + "\"]");
    awaitAccount(laptop);
    writeNote(laptop).requireSuccess();
    assertConvergence(List.of(oldFounder, phone, laptop));
    assertThat(getStatus(laptop).path("member_id")).isEqualTo(getStatus(phone).path("member_id"));

    hosts.forEach(host -> restartWith(host, newBuild));
    restartWith(oldFounder.process(), newBuild);
    awaitLatestLevel(phone);
    assertThat(awaitAccount(phone).path("uncovered_group_ids")).isEmpty();
    List.of(oldFounder, phone, laptop).forEach(node -> node.process().kill());
    Node restored = startNode(newBuild);
    callAccount(restored, "POST", "/restore", key);
    awaitAccount(restored);
    assertConvergence(List.of(restored));
  }

  private static JsonNode callAccount(
      Node device, String method, String resource, @Nullable Object body) {
    return device.getClient().send(method, "/v1/account" + resource, body).requireSuccess();
  }

  private static JsonNode awaitAccount(Node device) {
    JsonNode status = callAccount(device, "GET", "?wait=synced&timeout_ms=50000", null);
    assertThat(status.path("synced").asBoolean()).as(status::toString).isTrue();
    return status;
  }

  private void startServers(List<Build> hostBuilds) {
    if (hostBuilds.isEmpty()) {
      cluster.setBuild("relay", oldBuild, List.of());
      deviceOptions.add("--relay=" + cluster.startRelay("relay", List.of()).address());
      return;
    }
    for (int index = 0; index < hostBuilds.size(); index++) {
      cluster.setBuild("host-" + index, hostBuilds.get(index), List.of());
    }
    LocalCluster.Fleet fleet = cluster.initFleet(hostBuilds.size(), List.of());
    hosts =
        cluster.startHosts(fleet, index -> List.of()).stream()
            .map(LocalCluster.Host::process)
            .toList();
    deviceOptions.add("--fleet=" + fleet.getClientFile());
  }

  private Node startNode(Build build) {
    String name = "device-" + nodeCount++;
    cluster.setBuild(name, build, List.of());
    return cluster.startNode(name, deviceOptions);
  }

  /** The rows are large enough for a snapshot of several chunks. */
  private Node foundGroup(Build build) {
    Node founder = startNode(build);
    DeviceClient client = founder.getClient();
    groupId =
        client.createGroup(
            "notes", List.of("CREATE TABLE notes (id TEXT PRIMARY KEY NOT NULL, body TEXT)"));
    client
        .execute(
            groupId,
            "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 2000)"
                + " INSERT INTO notes SELECT 'first-' || n, hex(randomblob(100)) FROM numbers")
        .requireSuccess();
    return founder;
  }

  /** The overwritten value makes the invitation need a snapshot. */
  private String editAndInvite(Node inviter) {
    inviter
        .getClient()
        .execute(groupId, "UPDATE notes SET body = body || '.' WHERE id = 'first-1'")
        .requireSuccess();
    return inviter
        .getClient()
        .send("POST", getPath("invitations"), Map.of("role", "admin"))
        .requireSuccess()
        .path("invitation")
        .asText();
  }

  private Node joinAndWrite(Build build, Node inviter) {
    String invitation = editAndInvite(inviter);
    Node joiner = startNode(build);
    joiner.getClient().joinGroup(invitation);
    awaitStatus(joiner, status -> status.path("state").asText().equals("WRITABLE"));
    writeNote(joiner).requireSuccess();
    return joiner;
  }

  private DeviceClient.Response writeNote(Node device) {
    DeviceClient.Response response =
        device
            .getClient()
            .execute(groupId, "INSERT INTO notes VALUES (?, 'x')", "note-" + noteCount);
    noteCount += response.isSuccess() ? 1 : 0;
    return response;
  }

  private void assertConvergence(List<Node> devices) {
    for (Node device : devices) {
      awaitQuery(
          device, "SELECT count(*) FROM notes WHERE id LIKE 'note-%'", "[[" + noteCount + "]]");
      awaitStatus(device, status -> status.path("caught_up").asBoolean());
    }
    String expected = devices.get(0).getClient().queryRows(groupId, SUMMARY_QUERY).toString();
    devices.forEach(device -> awaitRows(device, expected));
  }

  private void awaitRows(Node device, String expected) {
    awaitQuery(device, SUMMARY_QUERY, expected);
  }

  private void awaitQuery(Node device, String sql, String expected) {
    Tasks.waitUntil(
        TIMEOUT, () -> device.getClient().queryRows(groupId, sql).toString().equals(expected));
    assertThat(device.getClient().queryRows(groupId, sql)).hasToString(expected);
  }

  private void awaitLatestLevel(Node device) {
    awaitStatus(device, status -> status.path("feature_level").asInt() == 2);
  }

  private void awaitStatus(Node device, Predicate<JsonNode> condition) {
    assertThat(Tasks.waitUntil(TIMEOUT, () -> condition.test(getStatus(device))))
        .as(() -> device.process().getName() + " has the status " + getStatus(device))
        .isTrue();
  }

  private JsonNode getStatus(Node device) {
    return device.getClient().getStatus(groupId);
  }

  private String getPath(String resource) {
    return ApiClient.getGroupPath(groupId, resource);
  }

  private static void restartWith(ChildProcess process, Build build) {
    process.terminate();
    process.setBuild(build, List.of());
    process.start();
  }
}
