package app.dunhollow.db.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.rig.cluster.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the rig's commands at a small size on real processes. Each checks its own results. */
class RigProcessTest {
  @TempDir Path directory;

  @Test
  void joinBenchmarkFinishesAndChecksEveryJoin() throws IOException {
    String result =
        runRig(
            "bench join --rows 200 --joiners 3 --donor relayed-member --warmup-joins 0 --settle-s 0");
    assertThat(result)
        .contains("\"join_seconds\":{\"count\":3", "\"unfinished_count\":0", "\"failures\":[]");
  }

  @Test
  void rigRelayResetsConnections() throws IOException {
    try (LocalCluster cluster = LocalCluster.create(directory)) {
      String address =
          cluster
              .startRigRelay("relay", List.of("--drop-after-s=0.5", "--delay-ms=30000"))
              .address();
      int port = Address.parse(address).getServerUri().getPort();
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
        socket.setSoTimeout(30_000);
        assertThatThrownBy(() -> socket.getInputStream().read()).hasMessageContaining("reset");
      }
    }
  }

  private String runRig(String command) throws IOException {
    List<String> arguments = new ArrayList<>(List.of(("rig " + command + " --seed 1").split(" ")));
    arguments.add("--jvm-option=-XX:TieredStopAtLevel=1");
    arguments.add("--data-dir=" + directory);
    arguments.add("--output-dir=" + directory);
    assertThat(Main.createCommandLine().execute(arguments.toArray(String[]::new))).isZero();
    return Files.readString(directory.resolve("result.json"));
  }
}
