package app.dunhollow.db.internal;

import static java.nio.charset.StandardCharsets.UTF_8;

import app.dunhollow.db.GroupState;
import app.dunhollow.db.core.files.PrivateFiles;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.LimitExceededException;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.proto.PushState;
import app.dunhollow.db.replication.push.PushCall;
import app.dunhollow.db.replication.push.PushRegistrar;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects a device's groups and its file {@code push-token} to a {@link PushRegistrar}. A device
 * that has never had a token does not create one. Thread-safe.
 */
final class DevicePushToken {
  private static final Logger LOG = LoggerFactory.getLogger(DevicePushToken.class);

  /** A busy group changes its status with each commit, and its hosts hardly ever. */
  private static final long UPDATE_DELAY_MILLIS = 200;

  private final Machine machine;
  private final Path file;
  private final Map<GroupId, DefaultGroup> groups;
  private final Set<GroupId> changedGroupIds = ConcurrentHashMap.newKeySet();
  private volatile @Nullable PushRegistrar registrar;
  private boolean closed;

  /** {@code groups} is a live view. */
  DevicePushToken(Machine machine, Path dataDirectory, Map<GroupId, DefaultGroup> groups) {
    this.machine = machine;
    this.groups = groups;
    file = dataDirectory.resolve("push-token");
  }

  /** Call once the device has listed its groups. */
  synchronized void resumeToken() {
    if (Files.exists(file)) {
      try {
        installRegistrar(createRegistrar(PushState.parseFrom(Files.readAllBytes(file))));
      } catch (IOException | IllegalArgumentException e) {
        LOG.warn("Ignored an unreadable push token: file={}, cause={}", file, e.toString());
      }
    }
  }

  synchronized void setToken(String token) {
    if (token.isEmpty() || !UTF_8.newEncoder().canEncode(token)) {
      throw new InvalidRequestException("token is empty or has an unpaired surrogate");
    }
    int byteCount = token.getBytes(UTF_8).length;
    if (byteCount > PushCall.MAX_TOKEN_BYTES) {
      throw new LimitExceededException(
          "token has " + byteCount + " bytes, limit " + PushCall.MAX_TOKEN_BYTES);
    }
    PushRegistrar present = registrar;
    if (present != null) {
      present.setToken(token);
    } else if (!closed) {
      PushRegistrar created = createRegistrar(PushState.getDefaultInstance());
      created.setToken(token);
      installRegistrar(created);
    }
  }

  void deleteToken() {
    PushRegistrar present = registrar;
    if (present != null) {
      present.setToken("");
    }
  }

  /** Call when the status of a group has changed, and after it was added or removed. */
  void markChanged(GroupId groupId) {
    PushRegistrar present = registrar;
    if (present != null && changedGroupIds.add(groupId)) {
      machine
          .environment()
          .scheduler()
          .schedule(
              UPDATE_DELAY_MILLIS,
              () ->
                  machine
                      .environment()
                      .scheduler()
                      .execute(
                          () -> {
                            changedGroupIds.remove(groupId);
                            var unused = updateGroup(present, groupId);
                          }));
    }
  }

  void retryNow() {
    PushRegistrar present = registrar;
    if (present != null) {
      machine.environment().scheduler().execute(present::retryNow);
    }
  }

  /** See {@link PushRegistrar#whenRegistered}. The wait ends when {@code deadline} completes. */
  CompletableFuture<Void> whenRegistered(CompletableFuture<?> deadline) {
    PushRegistrar present = registrar;
    if (present == null) {
      return CompletableFuture.completedFuture(null);
    }
    return CompletableFuture.allOf(
            groups.keySet().stream()
                .map(groupId -> updateGroup(present, groupId))
                .toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            updated -> {
              CompletableFuture<Void> wait = present.whenRegistered();
              var unused = deadline.whenComplete((result, failure) -> wait.cancel(false));
              return wait;
            });
  }

  synchronized void close() {
    closed = true;
    PushRegistrar present = registrar;
    if (present != null) {
      present.close();
    }
  }

  private CompletableFuture<Void> updateGroup(PushRegistrar target, GroupId groupId) {
    DefaultGroup group = groups.get(groupId);
    if (group != null && !group.getHolder().isAvailable()) {
      return CompletableFuture.completedFuture(null);
    }
    GroupState state = group == null ? GroupState.REMOVED : group.getStatus().state();
    if (group == null || (state != GroupState.WRITABLE && state != GroupState.READ_ONLY)) {
      target.setGroup(groupId, machine, List.of());
      return CompletableFuture.completedFuture(null);
    }
    return group
        .getHolder()
        .requestHosts()
        .thenAcceptAsync(
            hosts ->
                hosts.ifPresent(
                    present -> target.setGroup(groupId, present.machine(), present.hosts())),
            machine.environment().scheduler());
  }

  private PushRegistrar createRegistrar(PushState state) {
    return new PushRegistrar(machine.environment(), state, groups.keySet(), this::saveState);
  }

  private void installRegistrar(PushRegistrar created) {
    registrar = created;
    groups.keySet().forEach(this::markChanged);
  }

  private void saveState(PushState state) {
    try {
      PrivateFiles.writeAtomically(file, state.toByteArray());
    } catch (IOException e) {
      String message = "Cannot write " + file + ": " + e;
      throw file.resolveSibling(".").toFile().getUsableSpace() == 0
          ? StorageException.forFullDisk(message, e)
          : StorageException.forFailure(message, e);
    }
  }

  /** The hosts of a group, and the device under its key in that group. */
  record GroupHosts(Machine machine, List<Endpoint> hosts) {}
}
