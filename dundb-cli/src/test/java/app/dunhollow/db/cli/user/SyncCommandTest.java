package app.dunhollow.db.cli.user;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.Device;
import app.dunhollow.db.server.node.ApiClient;
import app.dunhollow.db.server.node.ApiServer;
import app.dunhollow.db.server.node.ApiToken;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class SyncCommandTest {
  @Test
  void timeoutMayExceedTheTimeoutOfARequest(@TempDir Path directory) {
    ApiToken token = ApiToken.generate();
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (Device device = Device.builder(directory).open();
        ApiServer server = new ApiServer(address, token, Map.of("", device))) {
      device.createGroup("Home", List.of("CREATE TABLE notes (body)"));
      DeviceSession session =
          new DeviceSession(
              new ApiClient(server.getLocalUrl(), token.getSecret(), Duration.ofSeconds(4)));
      SyncCommand command =
          CommandLine.populateCommand(new SyncCommand(), "--timeout=5", "--data-dir=" + directory);

      assertThatThrownBy(() -> command.runCommand(session))
          .hasMessageContaining("has synced within 5 s");
    }
  }
}
