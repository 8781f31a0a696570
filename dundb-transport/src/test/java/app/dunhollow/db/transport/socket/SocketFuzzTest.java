package app.dunhollow.db.transport.socket;

import java.nio.charset.StandardCharsets;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;

/** A Jazzer target for the TCP and WebSocket framing of a listening port. */
public class SocketFuzzTest {
  static final String UPGRADE_REQUEST =
      String.join(
          "\r\n",
          "GET / HTTP/1.1",
          "Host: localhost",
          "Connection: Upgrade",
          "Upgrade: websocket",
          "Sec-WebSocket-Version: 13",
          "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==");

  public static void fuzzerTestOneInput(byte[] input) {
    try (EmbeddedServer server = new EmbeddedServer()) {
      server.onPacket = channel -> channel.sendPacket(new byte[1]);
      for (String prefix : List.of("", UPGRADE_REQUEST, UPGRADE_REQUEST + "\r\n\r\n")) {
        EmbeddedServer.Client client = server.connectClient();
        client.sendBytes(prefix.getBytes(StandardCharsets.UTF_8));
        client.sendBytes(input);
        server.runTasks();
      }
    }
  }

  @Property(seed = "1", tries = 200)
  void retainsNothingAfterArbitraryInput(@ForAll @Size(max = 1_000) byte[] input) throws Exception {
    fuzzerTestOneInput(input);
  }
}
