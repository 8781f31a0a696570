package app.dunhollow.db.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import app.dunhollow.db.GroupState;
import app.dunhollow.db.GroupStatus;
import app.dunhollow.db.QueryResult;
import app.dunhollow.db.core.runtime.DaemonThreads;
import app.dunhollow.db.server.node.json.JsonOutput;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.time.Instant;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the classes of the HTTP codec and the JSON mapper, which would otherwise delay a new
 * process's first request by 300 ms; see journal/cold-start.md.
 */
final class ApiWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(ApiWarmUp.class);
  private static final int TIMEOUT_MILLIS = 10_000;

  /** It lacks the invitation, so it is refused before it reaches the device. */
  private static final String REQUEST =
      "POST /v1/joins HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nConnection: close\r\nContent-Length: 2\r\n\r\n{}";

  private ApiWarmUp() {}

  /** Sends one request to this process's own server at {@code address}, in the background. */
  static void start(InetSocketAddress address, ApiToken token) {
    DaemonThreads.startThread(
        "dundb-warm-up",
        () -> {
          sendRequest(address, token);
          encodeResponses();
        });
  }

  private static void sendRequest(InetSocketAddress address, ApiToken token) {
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      socket.setSoTimeout(TIMEOUT_MILLIS);
      socket.connect(address, TIMEOUT_MILLIS);
      socket.getOutputStream().write(REQUEST.formatted(token.getSecret()).getBytes(UTF_8));
      socket.getInputStream().transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      LOG.debug("The warm-up request failed: address={}", address, e);
    }
  }

  private static void encodeResponses() {
    GroupStatus status =
        new GroupStatus(
            "",
            "",
            "",
            GroupState.WRITABLE,
            0,
            0,
            0,
            0L,
            0,
            true,
            Instant.EPOCH,
            0,
            true,
            null,
            1,
            List.of(),
            List.of());
    JsonOutput.toBytes(
        List.of(new NamedStatus("", status), new QueryResult(List.of(), List.of(), 0)));
  }
}
