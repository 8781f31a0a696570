package app.dunhollow.db.cli.user;

import app.dunhollow.db.cli.CommandException;
import app.dunhollow.db.cli.ExitCode;
import app.dunhollow.db.server.node.ApiClient;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code dundb storage}. */
@Command(
    name = "storage",
    description = "Show what a group stores, after setting its retention period or purging it.")
public final class StorageCommand extends DeviceCommand {
  private static final long POLL_MILLIS = 250;
  private static final long CONNECTION_TIMEOUT_SECONDS = 3;

  @Mixin private final GroupOption group = new GroupOption();

  @Option(
      names = "--retention",
      paramLabel = "SECONDS",
      description = "Set how long deleted and overwritten values stay in the encrypted log.")
  private @Nullable Integer retentionSeconds;

  @Option(
      names = "--purge",
      description = "Erase all deleted and overwritten values now, and wait until that is done.")
  private boolean purges;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for the purge. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds = 60;

  @Override
  void runCommand(DeviceSession session) throws IOException {
    String groupId = group.selectGroupId(session);
    if (retentionSeconds != null) {
      session.sendRequest(
          "PUT",
          ApiClient.getGroupPath(groupId, "retention"),
          Map.of("retention_seconds", retentionSeconds));
      awaitReplication(session, groupId);
    }
    Instant requestedAt =
        purges
            ? Instant.parse(
                session
                    .sendRequest("POST", ApiClient.getGroupPath(groupId, "purge"), null)
                    .path("requested_at")
                    .asText())
            : null;
    if (session.getEmbeddedDevice() != null && !purges) {
      // Only a connected host can report its bytes.
      awaitConnection(session, groupId);
    }
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds);
    String path = ApiClient.getGroupPath(groupId, "storage");
    JsonNode storage = session.sendRequest("GET", path, null);
    while (!hasErased(storage, requestedAt) && System.nanoTime() < deadlineNanos) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_MILLIS));
      storage = session.sendRequest("GET", path, null);
    }
    printResult(
        storage,
        storage.properties().stream()
            .map(field -> "%-18s %s".formatted(field.getKey(), field.getValue().asText("-")))
            .collect(Collectors.joining("\n")));
    if (!hasErased(storage, requestedAt)) {
      throw new CommandException(
          ExitCode.RETRYABLE,
          "The purge has not ended within "
              + timeoutSeconds
              + " s. It continues whenever a writer syncs, and is done once erased_before has passed "
              + requestedAt);
    }
  }

  private void awaitConnection(DeviceSession session, String groupId) throws IOException {
    if (session
        .sendRequest("GET", ApiClient.getGroupPath(groupId, "storage"), null)
        .hasNonNull("quota_bytes")) {
      session.awaitStatus(groupId, "caught_up", Duration.ofSeconds(CONNECTION_TIMEOUT_SECONDS));
    }
  }

  private static boolean hasErased(JsonNode storage, @Nullable Instant requestedAt) {
    return requestedAt == null
        || (storage.hasNonNull("erased_before")
            && Instant.parse(storage.path("erased_before").asText()).isAfter(requestedAt));
  }
}
