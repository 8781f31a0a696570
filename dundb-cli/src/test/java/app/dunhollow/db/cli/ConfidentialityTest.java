package app.dunhollow.db.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.keys.KeyRing;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.rig.cluster.ChildProcess;
import app.dunhollow.db.rig.cluster.DeviceClient;
import app.dunhollow.db.rig.cluster.LocalCluster;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.tables.GroupDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Searches all that hosts and relays store, log and carry for the group's secrets. */
@Timeout(300)
class ConfidentialityTest {
  private static final String TABLE_NAME = "qzTableWv8Kp3xJ";
  private static final String ROW_VALUE = "mhRowValue5Yd7Fg";
  private static final String GROUP_NAME = "btGroup2Lc9NsE";

  @TempDir Path directory;
  private final Map<String, byte[]> secrets = new LinkedHashMap<>();

  @Test
  void serversAndTrafficHoldNoSecret() throws IOException {
    Map<String, String> contents = new LinkedHashMap<>();
    String hostedGroupId;
    String relayedGroupId;
    String relayedDeviceId;
    try (RecordingProxy proxy = new RecordingProxy();
        LocalCluster cluster = TestClusters.createCluster(directory)) {
      cluster.addJvmOptions(List.of("-Dorg.slf4j.simpleLogger.log.app.dunhollow=trace"));
      String relay = cluster.startRelay("relay", List.of()).address();
      LocalCluster.Fleet fleet = cluster.initFleet(3, List.of(relay));
      cluster.startHosts(fleet, index -> List.of(proxy.getProxyOption()));
      List<String> options = List.of("--fleet=" + fleet.getClientFile(), "--relay=" + relay);
      List<DeviceClient> devices =
          Tasks.mapInParallel(
              2,
              index ->
                  cluster
                      .startNode(
                          "device-" + index, List.of(options.get(index), proxy.getProxyOption()))
                      .getClient());
      hostedGroupId = shareGroup(devices.get(0), devices.get(1));
      relayedGroupId = shareGroup(devices.get(1), devices.get(0));
      relayedDeviceId =
          devices.get(1).send("GET", "/v1/device", null).body().path("device_id").asText();
      Tasks.runInParallel(cluster.getProcesses(), ChildProcess::terminate);
      proxy
          .getRecordings()
          .forEach(
              bytes -> contents.put("traffic-" + contents.size(), new String(bytes, ISO_8859_1)));
    }
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        contents.put(directory.relativize(file).toString(), Files.readString(file, ISO_8859_1));
      }
    }

    addContentKeys(directory.resolve("device-0"), hostedGroupId);
    addContentKeys(directory.resolve("device-1"), relayedGroupId);

    // The same search finds what a device stores in plain text, and what servers need to see.
    for (String text : List.of(TABLE_NAME, ROW_VALUE, GROUP_NAME)) {
      secrets.put(text, text.getBytes(UTF_8));
      assertThat(findSources(contents, text.getBytes(UTF_8)))
          .anyMatch(name -> name.startsWith("device-"));
    }
    assertThat(findSources(contents, Base64.getUrlDecoder().decode(hostedGroupId)))
        .anyMatch(name -> name.startsWith("host-"));
    assertThat(findSources(contents, Base64.getUrlDecoder().decode(relayedDeviceId)))
        .anyMatch(name -> name.startsWith("traffic-"));
    secrets.forEach(
        (label, secret) ->
            assertThat(findSources(contents, secret))
                .as(label)
                .allMatch(name -> name.startsWith("device-")));
  }

  /** Derives the group's keys as its founder does, because no file holds them in plain text. */
  private void addContentKeys(Path device, String groupIdText) throws IOException {
    GroupId groupId = GroupId.parse(groupIdText);
    Identity identity = new Identity(Bytes.wrap(Files.readAllBytes(device.resolve("device.key"))));
    VirtualScheduler scheduler = new VirtualScheduler();
    Environment environment = new Environment(scheduler, new Random(1), scheduler);
    Path file =
        device.resolve("groups/" + HexFormat.of().formatHex(groupId.bytes().toByteArray()) + ".db");
    try (GroupDatabase database =
        new GroupDatabase(file, groupId, identity.getId(), environment, changes -> {})) {
      KeyRing keys =
          new ReplicaState(new Machine(identity, environment, null), groupId, database, database)
              .getKeyRing();
      secrets.put(
          "content key of " + groupId,
          keys.findKey(keys.getEncryptionKeyId()).getSecret().toByteArray());
    }
  }

  private String shareGroup(DeviceClient founder, DeviceClient joiner) {
    String insert = "INSERT INTO " + TABLE_NAME + " VALUES (?)";
    String groupId =
        founder.createGroup(
            GROUP_NAME, List.of("CREATE TABLE " + TABLE_NAME + " (id TEXT PRIMARY KEY NOT NULL)"));
    founder.execute(groupId, insert, ROW_VALUE + 1).requireSuccess();
    String invitation = founder.createInvitation(groupId);
    secrets.put("invitation to " + groupId, invitation.getBytes(UTF_8));
    // The encoded content starts with the group id and the secret.
    byte[] content =
        Base64.getUrlDecoder().decode(invitation.substring(invitation.indexOf('_') + 1));
    int secretOffset = Base64.getUrlDecoder().decode(groupId).length;
    secrets.put(
        "invitation secret of " + groupId,
        Arrays.copyOfRange(content, secretOffset, secretOffset + 15));
    joiner.joinGroup(invitation);
    joiner.awaitStatus(groupId, "writable", TestClusters.TIMEOUT);
    joiner.execute(groupId, insert, ROW_VALUE + 2).requireSuccess();
    assertThat(
            Tasks.waitUntil(
                TestClusters.TIMEOUT,
                () -> founder.queryRows(groupId, "SELECT * FROM " + TABLE_NAME).size() == 2))
        .isTrue();
    return groupId;
  }

  /** Returns the names of the sources that hold {@code bytes}: raw, in hex or in Base64. */
  private static List<String> findSources(Map<String, String> contents, byte[] bytes) {
    List<String> encodings =
        List.of(
            new String(bytes, ISO_8859_1),
            HexFormat.of().formatHex(bytes),
            Base64.getUrlEncoder().withoutPadding().encodeToString(bytes));
    return contents.keySet().stream()
        .filter(name -> encodings.stream().anyMatch(contents.get(name)::contains))
        .toList();
  }
}
