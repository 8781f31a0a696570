package app.dunhollow.db.cli.user;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.Device;
import app.dunhollow.db.cli.ApiUrlFile;
import app.dunhollow.db.cli.CommandException;
import app.dunhollow.db.core.files.PrivateFiles;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.server.command.NetworkOptions;
import app.dunhollow.db.server.node.ApiClient;
import app.dunhollow.db.server.node.ApiServer;
import app.dunhollow.db.server.node.ApiToken;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpResponse;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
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
  private static final String UNREADABLE_STATE = "UNREADABLE";

  private final @Nullable Device embeddedDevice;
  private @Nullable ApiServer embeddedServer;
  private @Nullable ApiClient client;

  /** Uses the running node that {@code client} reaches. */
  DeviceSession(ApiClient client) {
    this(client, null);
  }

  private DeviceSession(@Nullable ApiClient client, @Nullable Device embeddedDevice) {
    this.client = client;
    this.embeddedDevice = embeddedDevice;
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
    return new DeviceSession(null, network.createBuilder(dataDirectory, 0).open());
  }

  /** Returns the device if this process has opened it, in which case it syncs only until close. */
  @Nullable Device getEmbeddedDevice() {
    return embeddedDevice;
  }

  /** Returns the body of a successful response, or throws {@link ApiException}. */
  JsonNode sendRequest(String method, String path, @Nullable Object body) throws IOException {
    return sendRequest(method, path, body, Duration.ZERO);
  }

  /** Sends a request that asks the server to wait for up to {@code serverWait}. */
  JsonNode sendRequest(String method, String path, @Nullable Object body, Duration serverWait)
      throws IOException {
    try (InputStream response = openResponse(method, path, body, serverWait)) {
      return Json.MAPPER.readTree(response);
    }
  }

  /** Streams the body of a successful response, or throws {@link ApiException}. */
  InputStream openResponse(String method, String path, @Nullable Object body) throws IOException {
    return openResponse(method, path, body, Duration.ZERO);
  }

  /** Durably creates {@code file} with the whole body at {@code path}, and returns its size. */
  long downloadFile(String path, Path file) throws IOException {
    if (Files.exists(file)) {
      throw new InvalidRequestException("File " + file + " already exists");
    }
    Path outputDirectory = requireNonNull(file.toAbsolutePath().getParent());
    Path partialFile = Files.createTempFile(outputDirectory, "dundb-", ".partial");
    try {
      // An export answers only once it has every attachment.
      try (InputStream content = openResponse("GET", path, null, Duration.ofDays(1));
          FileChannel output = FileChannel.open(partialFile, StandardOpenOption.WRITE)) {
        content.transferTo(Channels.newOutputStream(output));
        output.force(true);
      }
      long byteCount = Files.size(Files.move(partialFile, file));
      PrivateFiles.syncDirectory(outputDirectory);
      return byteCount;
    } finally {
      Files.deleteIfExists(partialFile);
    }
  }

  private InputStream openResponse(
      String method, String path, @Nullable Object body, Duration serverWait) throws IOException {
    HttpResponse<InputStream> response =
        getClient()
            .exchangeRequest(
                method, path, body, serverWait, HttpResponse.BodyHandlers.ofInputStream());
    if (response.statusCode() / 100 == 2) {
      return response.body();
    }
    throw new ApiException(Json.MAPPER.readTree(response.body()));
  }

  JsonNode awaitStatus(String groupId, String condition, Duration timeout) throws IOException {
    String path = ApiClient.getWaitPath(groupId, condition, timeout);
    return sendRequest("GET", path, null, timeout);
  }

  /** Returns the account's status once it is synced or has ended, or after {@code timeout}. */
  JsonNode awaitAccount(Duration timeout) throws IOException {
    return sendRequest(
        "GET", "/v1/account?wait=synced&timeout_ms=" + timeout.toMillis(), null, timeout);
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
                        Json.MAPPER
                            .createObjectNode()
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
    if (embeddedServer != null) {
      embeddedServer.close();
    }
    if (embeddedDevice != null) {
      embeddedDevice.close();
    }
  }

  /** The server starts with the first request, because it takes longer to load than a join. */
  private ApiClient getClient() {
    if (client == null) {
      ApiToken token = ApiToken.generate();
      InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
      embeddedServer = new ApiServer(address, token, Map.of("", requireNonNull(embeddedDevice)));
      client = new ApiClient(embeddedServer.getLocalUrl(), token.getSecret());
    }
    return client;
  }
}
