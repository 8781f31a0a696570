package app.dunhollow.db.server.relay;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.server.relay.EmbeddedRelay.Client;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/**
 * A Jazzer target for everything that a relay decodes. An unexpected exception fails it, and so
 * does state that outlives the sockets.
 */
public class RelayFuzzTest {
  private static final Identity OWNER = Identity.generate(new Random(1));
  private static final String UPGRADE_REQUEST =
      """
      GET / HTTP/1.1\r
      Host: localhost\r
      Connection: Upgrade\r
      Upgrade: websocket\r
      Sec-WebSocket-Version: 13\r
      Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
      \r
      """;

  public static void fuzzerTestOneInput(byte[] input) throws IOException {
    try (EmbeddedRelay relay = new EmbeddedRelay()) {
      Client machine = relay.registerMachine(OWNER);
      relay.connectClient().sendBytes(input);
      relay.connectClient().sendPacket(ByteString.copyFrom(input));
      for (String prefix : List.of(UPGRADE_REQUEST, UPGRADE_REQUEST.stripTrailing())) {
        relay
            .connectClient()
            .sendBytes(
                ByteString.copyFromUtf8(prefix).concat(ByteString.copyFrom(input)).toByteArray());
      }
      relay.dialMachine(OWNER.getId());
      relay.dialMachine(OWNER.getId()).sendBytes(input);
      assertThat(machine.isOpen()).as("registration after the input of other sockets").isTrue();

      for (int offset = 0; offset < input.length; ) {
        int length = Math.min(Byte.toUnsignedInt(input[offset]), input.length - offset - 1);
        machine.sendPacket(ByteString.copyFrom(input, offset + 1, length));
        offset += 1 + length;
      }
    }
  }

  @Property(seed = "1", tries = 200)
  void retainsNothingAfterArbitraryInput(@ForAll byte[] input) throws IOException {
    fuzzerTestOneInput(input);
  }
}
