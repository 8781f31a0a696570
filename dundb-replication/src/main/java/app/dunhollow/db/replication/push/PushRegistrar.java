package app.dunhollow.db.replication.push;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.SerialExecutor;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.proto.PushGroupState;
import app.dunhollow.db.replication.proto.PushRequest;
import app.dunhollow.db.replication.proto.PushResponse;
import app.dunhollow.db.replication.proto.PushState;
import app.dunhollow.db.replication.proto.PushSubscription;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Sends a device's push token to every host of each of its groups, until that host has stored it.
 * The confirmations are stored too, so an ordinary start sends nothing. Thread-safe.
 */
public final class PushRegistrar {
  /** Repairs what the owners' comparison cannot, such as the replacement of all three. */
  static final long REFRESH_MILLIS = TimeUnit.DAYS.toMillis(7);

  private static final long CALL_TIMEOUT_MILLIS = 10_000;
  private static final long MIN_RETRY_DELAY_MILLIS = 250;
  private static final long MAX_RETRY_DELAY_MILLIS = TimeUnit.MINUTES.toMillis(15);

  /** Groups that are added within this time share their calls. */
  private static final long BATCH_DELAY_MILLIS = 20;

  private record Target(Machine machine, List<Endpoint> hosts) {}

  private record LinkKey(MachineId device, MachineId host) {}

  private final Environment environment;
  private final SerialExecutor executor;
  private final Consumer<PushState> saveState;
  private final Map<GroupId, Target> targets = new LinkedHashMap<>();
  private final Map<GroupId, PushGroupState> confirmations = new LinkedHashMap<>();
  private final Map<LinkKey, Link> links = new HashMap<>();
  private final List<CompletableFuture<Void>> waits = new ArrayList<>();
  private PushSubscription subscription;
  private long refreshedAtMillis;
  private boolean passScheduled;
  private boolean stateChanged;
  private boolean closed;

  /**
   * @param groupIds the groups of the device; the confirmations of all others are discarded
   * @param saveState stores the state durably, or throws
   */
  public PushRegistrar(
      Environment environment,
      PushState state,
      Set<GroupId> groupIds,
      Consumer<PushState> saveState) {
    this.environment = environment;
    this.saveState = saveState;
    executor = new SerialExecutor(environment.scheduler());
    subscription = state.getSubscription();
    refreshedAtMillis = state.getRefreshedAtMillis();
    state.getGroupsList().forEach(group -> confirmations.put(getGroupId(group), group));
    confirmations.keySet().retainAll(groupIds);
  }

  /** Stores {@code token} before it returns. An empty one deletes the token at the hosts. */
  public synchronized void setToken(String token) {
    if (closed || token.equals(subscription.getToken())) {
      return;
    }
    long wallMillis = environment.clock().getWallMillis();
    PushSubscription next =
        PushSubscription.newBuilder()
            .setToken(token)
            .setVersion(Math.max(subscription.getVersion() + 1, wallMillis))
            .build();
    saveState.accept(
        PushState.newBuilder().setSubscription(next).setRefreshedAtMillis(wallMillis).build());
    subscription = next;
    refreshedAtMillis = wallMillis;
    confirmations.clear();
    retryNow();
  }

  /** Sets the key and the hosts of a group. Without {@code hosts}, the group is removed. */
  public synchronized void setGroup(GroupId groupId, Machine machine, List<Endpoint> hosts) {
    if (hosts.isEmpty()) {
      targets.remove(groupId);
    } else {
      targets.put(groupId, new Target(machine, hosts));
    }
    PushGroupState known = confirmations.get(groupId);
    if (known != null) {
      List<ByteString> hostIds = new ArrayList<>();
      if (known.getDeviceId().equals(machine.identity().getId().bytes())) {
        hosts.forEach(host -> hostIds.add(host.id().bytes()));
        hostIds.retainAll(known.getHostIdsList());
      }
      if (hostIds.size() < known.getHostIdsCount()) {
        confirmations.remove(groupId);
        hostIds.forEach(host -> addConfirmation(groupId, machine, host));
        stateChanged = true;
      }
    }
    schedulePass();
  }

  /** Ends every backoff. */
  public synchronized void retryNow() {
    links.values().forEach(Link::resetBackoff);
    schedulePass();
  }

  /**
   * Completes once a majority of each group's hosts has stored the token, or runs a release without
   * push. Cancel the result to end the wait.
   */
  public synchronized CompletableFuture<Void> whenRegistered() {
    CompletableFuture<Void> result = new CompletableFuture<>();
    waits.add(result);
    // A host without push stays in its backoff, or each sync would call it.
    links.values().stream().filter(link -> !link.unsupported).forEach(Link::resetBackoff);
    executor.execute(this::runPass);
    return result;
  }

  /** No state is saved after this call. */
  public synchronized void close() {
    closed = true;
    links.values().forEach(link -> link.timer.cancel());
  }

  private void schedulePass() {
    if (!passScheduled) {
      passScheduled = true;
      executor.schedule(BATCH_DELAY_MILLIS, this::runPass);
    }
  }

  private void runPass() {
    // Outside the monitor, because the dependent stages are the caller's.
    advanceState().forEach(wait -> wait.complete(null));
  }

  /** Starts the due calls, and returns the waits that have ended. */
  private synchronized List<CompletableFuture<Void>> advanceState() {
    passScheduled = false;
    if (closed) {
      return List.of();
    }
    long wallMillis = environment.clock().getWallMillis();
    if (!subscription.getToken().isEmpty()
        && Math.abs(wallMillis - refreshedAtMillis) >= REFRESH_MILLIS) {
      refreshedAtMillis = wallMillis;
      confirmations.clear();
    }
    boolean registered = true;
    Map<Link, List<GroupId>> dueGroups = new LinkedHashMap<>();
    for (Map.Entry<GroupId, Target> entry : targets.entrySet()) {
      Target target = entry.getValue();
      int missingCount = 0;
      for (Endpoint host : target.hosts()) {
        if (!isConfirmed(entry.getKey(), host)) {
          Link link = getLink(target.machine(), host);
          missingCount += link.unsupported ? 0 : 1;
          dueGroups.computeIfAbsent(link, unused -> new ArrayList<>()).add(entry.getKey());
        }
      }
      registered &= 2 * missingCount < target.hosts().size();
    }
    dueGroups.forEach(Link::sendIfIdle);
    saveConfirmations();
    waits.removeIf(CompletableFuture::isDone);
    return registered ? new ArrayList<>(waits) : List.of();
  }

  private void saveConfirmations() {
    if (stateChanged) {
      stateChanged = false;
      try {
        saveState.accept(
            PushState.newBuilder()
                .setSubscription(subscription)
                .setRefreshedAtMillis(refreshedAtMillis)
                .addAllGroups(confirmations.values())
                .build());
      } catch (StorageException e) {
        // The next start repeats the calls.
      }
    }
  }

  private Link getLink(Machine machine, Endpoint host) {
    Link link =
        links.computeIfAbsent(
            new LinkKey(machine.identity().getId(), host.id()), key -> new Link(machine, host));
    link.host = host;
    return link;
  }

  private boolean isConfirmed(GroupId groupId, Endpoint host) {
    PushGroupState known = confirmations.get(groupId);
    return known != null && known.getHostIdsList().contains(host.id().bytes());
  }

  private void addConfirmation(GroupId groupId, Machine machine, ByteString hostId) {
    confirmations.put(
        groupId,
        confirmations.getOrDefault(groupId, PushGroupState.getDefaultInstance()).toBuilder()
            .setGroupId(groupId.bytes())
            .setDeviceId(machine.identity().getId().bytes())
            .addHostIds(hostId)
            .build());
    stateChanged = true;
  }

  private static GroupId getGroupId(PushGroupState group) {
    return new GroupId(group.getGroupId());
  }

  /** The calls of one key to one host. Guarded by the registrar's monitor. */
  private final class Link {
    final Machine machine;
    Endpoint host;
    Cancellable timer = () -> {};
    boolean unsupported;

    /** They wait for the backoff, and do not delay the other groups. */
    private final Set<GroupId> failedGroupIds = new HashSet<>();

    private boolean calling;
    private long retryDelayMillis = MIN_RETRY_DELAY_MILLIS;

    Link(Machine machine, Endpoint host) {
      this.machine = machine;
      this.host = host;
    }

    void resetBackoff() {
      timer.cancel();
      failedGroupIds.clear();
      retryDelayMillis = MIN_RETRY_DELAY_MILLIS;
    }

    void sendIfIdle(List<GroupId> dueGroupIds) {
      dueGroupIds.removeAll(failedGroupIds);
      if (calling || dueGroupIds.isEmpty()) {
        return;
      }
      calling = true;
      PushSubscription sent = subscription;
      PushRequest.Builder request = PushRequest.newBuilder().setSubscription(sent);
      dueGroupIds.stream()
          .limit(PushCall.MAX_GROUP_COUNT)
          .forEach(groupId -> request.addGroupIds(groupId.bytes()));
      var unused =
          PushCall.callHost(machine, host, request.build(), CALL_TIMEOUT_MILLIS)
              .thenAcceptAsync(
                  response -> {
                    recordResponse(sent, dueGroupIds, response);
                    runPass();
                  },
                  executor);
    }

    /** The call had the first of {@code dueGroupIds}. */
    private void recordResponse(
        PushSubscription sent, List<GroupId> dueGroupIds, Optional<PushResponse> response) {
      synchronized (PushRegistrar.this) {
        calling = false;
        if (closed || !sent.equals(subscription)) {
          return;
        }
        List<Boolean> stored = response.orElse(PushResponse.getDefaultInstance()).getStoredList();
        unsupported = response.isPresent() && stored.isEmpty();
        boolean inBackoff = !failedGroupIds.isEmpty();
        if (stored.isEmpty()) {
          failedGroupIds.addAll(dueGroupIds);
        }
        for (int index = 0; index < Math.min(stored.size(), dueGroupIds.size()); index++) {
          GroupId groupId = dueGroupIds.get(index);
          Target target = targets.get(groupId);
          if (!stored.get(index)) {
            failedGroupIds.add(groupId);
          } else if (target != null && target.machine().identity().equals(machine.identity())) {
            addConfirmation(groupId, machine, host.id().bytes());
          }
        }
        if (failedGroupIds.isEmpty()) {
          retryDelayMillis = MIN_RETRY_DELAY_MILLIS;
        } else if (!inBackoff) {
          scheduleRetry();
        }
      }
    }

    /** The jitter spreads the retries of all devices after an outage. */
    private void scheduleRetry() {
      long delayMillis = unsupported ? MAX_RETRY_DELAY_MILLIS : retryDelayMillis;
      retryDelayMillis = Math.min(2 * retryDelayMillis, MAX_RETRY_DELAY_MILLIS);
      timer =
          executor.schedule(
              delayMillis + environment.random().nextInt((int) delayMillis),
              () -> {
                synchronized (PushRegistrar.this) {
                  failedGroupIds.clear();
                }
                runPass();
              });
    }
  }
}
