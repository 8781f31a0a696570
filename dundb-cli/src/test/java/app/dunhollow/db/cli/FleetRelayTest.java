package app.dunhollow.db.cli;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.GroupState;
import app.dunhollow.db.rig.cluster.LocalCluster;
import app.dunhollow.db.server.fleet.FleetFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FleetRelayTest {
  @Test
  void onlyDevicesWithAHostedGroupRegisterAtAStrictRelay(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = LocalCluster.createTemporary(directory)) {
      LocalCluster.Fleet fleet = cluster.initFleet(1, List.of());
      String relay =
          cluster
              .startRelay(
                  "relay",
                  List.of(
                      "--fleet",
                      fleet.directory().resolve("fleet.json").toString(),
                      "--refuse-unauthorized"))
              .address();
      String credential = FleetFiles.readCredential(Path.of(fleet.getClientFile())).encode();
      try (Device hosted =
              Device.builder(directory.resolve("hosted"))
                  .relay(relay)
                  .fleetCredential(credential)
                  .open();
          Device stranger = Device.builder(directory.resolve("stranger")).relay(relay).open();
          Device joiner = Device.builder(directory.resolve("joiner")).open()) {
        Group refused = joiner.joinGroup(createInvitation(stranger));

        // No host runs, so only the relay leads to the founder.
        Group served = joiner.joinGroup(createInvitation(hosted));

        assertThat(served.awaitWritable(TestClusters.TIMEOUT).state())
            .isEqualTo(GroupState.WRITABLE);
        assertThat(refused.awaitWritable(Duration.ofSeconds(1)).state())
            .isEqualTo(GroupState.CONNECTING);
      }
    }
  }

  private static String createInvitation(Device founder) {
    return founder
        .createGroup("Home", List.of("CREATE TABLE chores (title TEXT PRIMARY KEY)"))
        .createInvitation()
        .text();
  }
}
