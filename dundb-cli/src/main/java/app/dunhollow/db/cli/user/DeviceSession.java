package app.dunhollow.db.cli.user;

import app.dunhollow.db.Device;
import app.dunhollow.db.cli.ApiUrlFile;
import app.dunhollow.db.cli.CommandException;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.server.command.NetworkOptions;
import app.dunhollow.db.server.node.ApiClient;
import app.dunhollow.db.server.node.ApiServer;
import app.dunhollow.db.server.node.ApiToken;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A command's connection to a device. If a node holds the data directory, the command uses that
 * node's HTTP API. Otherwise it opens the device and serves the same API to itself, so both cases
 * share one code path.
 */
final class DeviceSession implements AutoCloseable {
  /** Decimals keep the digits that the API sent, {@code 9e999} included. */
  static final ObjectMapper JSON =
      new ObjectMapper(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
                  .build())
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .configure(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES, false);

  private static final String UNREADABLE_STATE = "UNREADABLE";

  private record EmbeddedNode(Device device, ApiServer server) {}

  private final ApiClient client;
  private final @Nullable EmbeddedNode embedded;

  /** Uses the running node that {@code client} reaches. */
  DeviceSession(ApiClient client) {
    this(client, null);
  }

  private DeviceSession(ApiClient client, @Nullable EmbeddedNode embedded) {
    this.client = client;
    this.embedded = embedded;
  }

  static DeviceSession open(Path dataDirectory, NetworkOptions network) throws IOException {
    String nodeUrl = ApiUrlFile.findUrl(dataDirectory);
    if (nodeUrl != null) {
      if (!network.isEmpty()) {
        throw new InvalidRequestException(
            "A running node holds "
                + dataDirectory
                + "; pass the network options to that node instead");
      }
      return new DeviceSession(
          new ApiClient(nodeUrl, ApiToken.loadOrCreate(dataDirectory).getSecret()));
    }
    Device device = network.createBuilder(dataDirectory, 0).open();
    ApiToken token = ApiToken.generate();
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    ApiServer server = new ApiServer(address, token, Map.of("", device));
    return new DeviceSession(
        new ApiClient(server.getLocalUrl(), token.getSecret()), new EmbeddedNode(device, server));
  }

  /** Returns the device if this process has opened it, in which case it syncs only until close. */
  @Nullable Device getEmbeddedDevice() {
    return embedded == null ? null : embedded.device();
  }

  /** Returns the body of a successful response, or throws {@link ApiException}. */
  JsonNode sendRequest(String method, String path, @Nullable Object body) throws IOException {
    return sendRequest(method, path, body, Duration.ZERO);
  }

  /** Sends a request that asks the server to wait for up to {@code serverWait}. */
  JsonNode sendRequest(String method, String path, @Nullable Object body, Duration serverWait)
      throws IOException {
    try (InputStream response = openResponse(method, path, body, serverWait)) {
      return JSON.readTree(response);
    }
  }

  /** Streams the body of a successful response, or throws {@link ApiException}. */
  InputStream openResponse(String method, String path, @Nullable Object body) throws IOException {
    return openResponse(method, path, body, Duration.ZERO);
  }

  private InputStream openResponse(
      String method, String path, @Nullable Object body, Duration serverWait) throws IOException {
    HttpResponse<InputStream> response =
        client.exchangeRequest(
            method, path, body, serverWait, HttpResponse.BodyHandlers.ofInputStream());
    if (response.statusCode() / 100 == 2) {
      return response.body();
    }
    throw new ApiException(JSON.readTree(response.body()));
  }

  JsonNode awaitStatus(String groupId, String condition, Duration timeout) throws IOException {
    String path = ApiClient.getWaitPath(groupId, condition, timeout);
    return sendRequest("GET", path, null, timeout);
  }

  /** Returns the status of every group; for an unreadable one, only its id and its state. */
  List<JsonNode> listGroups() throws IOException {
    JsonNode listing = sendRequest("GET", "/v1/groups", null);
    return Stream.concat(
            listing.path("groups").valueStream(),
            listing
                .path("unreadable_group_ids")
                .valueStream()
                .map(
                    id ->
                        JSON.createObjectNode()
                            .put("group_id", id.asText())
                            .put("state", UNREADABLE_STATE)))
        .toList();
  }

  static boolean isUnreadable(JsonNode status) {
    return status.path("state").asText().equals(UNREADABLE_STATE);
  }

  /** Throws the failure that keeps a group of {@code statuses} from opening, if there is one. */
  void checkReadable(List<JsonNode> statuses) throws IOException {
    for (JsonNode status : statuses) {
      if (isUnreadable(status)) {
        String groupId = status.path("group_id").asText();
        try {
          sendRequest("GET", ApiClient.getGroupPath(groupId, "status"), null);
        } catch (ApiException e) {
          throw new CommandException(
              e.getExitCode(), "Group " + groupId + " is unreadable: " + e.getMessage());
        }
      }
    }
  }

  @Override
  public void close() {
    if (embedded != null) {
      embedded.server().close();
      embedded.device().close();
    }
  }
}
