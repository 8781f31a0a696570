package app.dunhollow.db.internal.account;

import static java.util.stream.Collectors.toList;

import app.dunhollow.db.AccountState;
import app.dunhollow.db.AccountStatus;
import app.dunhollow.db.SyncError;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.PermissionDeniedException;
import app.dunhollow.db.internal.events.CallbackExecutors;
import app.dunhollow.db.replication.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the passes of an {@link AccountSync} on the device's threads, and ends the waits.
 * Thread-safe.
 */
public final class AccountRunner {
  private static final Logger LOG = LoggerFactory.getLogger(AccountRunner.class);

  /** A download reports its progress much more often. */
  private static final long MIN_PASS_INTERVAL_MILLIS = 20;

  private static final long RETRY_DELAY_MILLIS = 5_000;

  /** How long a wait for a group's replication also waits for the account to cover the group. */
  private static final long COVERAGE_TIMEOUT_MILLIS = 10_000;

  private record Wait(BooleanSupplier condition, CompletableFuture<AccountStatus> future) {}

  private final Machine machine;
  private final AccountStore store;
  private final AccountSync sync;
  private final AccountCommands commands;
  private final CallbackExecutors executors;

  /** Guards {@link #sync} and {@link #commands}. Its owner can wait for the app's transactions. */
  private final Object passLock = new Object();

  private final Set<Wait> waits = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean passQueued = new AtomicBoolean();
  private final AtomicBoolean exchangeRequested = new AtomicBoolean();
  private final Map<GroupId, Long> coverageDeadlines = new ConcurrentHashMap<>();
  private volatile Cancellable timer = () -> {};
  private volatile long lastPassMillis = Long.MIN_VALUE / 2;
  private volatile boolean hasBegunPass;
  private volatile boolean hasRunPass;
  private volatile boolean closed;

  public AccountRunner(
      Machine machine, AccountGroups groups, AccountStore store, CallbackExecutors executors) {
    this.machine = machine;
    this.store = store;
    this.executors = executors;
    sync = new AccountSync(machine, groups, store);
    commands = new AccountCommands(machine, groups, store, sync);
  }

  public boolean isDirectory(GroupId groupId) {
    return store.isDirectory(groupId);
  }

  /** After the start, it waits for the first pass. */
  public AccountStatus getStatus() {
    if (!hasRunPass) {
      tryPass();
    }
    return sync.getStatus();
  }

  /** Call after each change of the status, rows or membership of a group. Does not block. */
  public void handleGroupEvent(GroupId groupId) {
    // The first pass follows the opening of all groups, which the app's calls overtake.
    if (hasBegunPass && sync.needsPass(groupId)) {
      requestPass();
    }
  }

  /** See {@link AccountSync#prioritizeGroup}. */
  public void prioritizeGroup(GroupId groupId) {
    if (sync.prioritizeGroup(groupId) && hasBegunPass) {
      requestPass();
    }
  }

  /** See {@link AccountSync#markForgotten}. */
  public void markForgotten(GroupId groupId) {
    sync.markForgotten(groupId);
  }

  /** See {@link AccountSync#cancelErasure}. */
  public void cancelErasure(GroupId groupId) {
    sync.cancelErasure(groupId);
  }

  public void requestPass() {
    if (!closed && !passQueued.getAndSet(true)) {
      schedule(lastPassMillis + MIN_PASS_INTERVAL_MILLIS, this::runQueuedPass);
    }
  }

  /**
   * A failure of the second pass does not fail the call, whose result may be the only copy of a
   * key.
   */
  public <T> T callCommand(Function<AccountCommands, T> command) {
    synchronized (passLock) {
      runPass();
      try {
        return command.apply(commands);
      } finally {
        tryPass();
      }
    }
  }

  public List<String> listRemovedDevices() {
    synchronized (passLock) {
      return sync.getRemovedDevices().stream().map(MachineId::toString).collect(toList());
    }
  }

  /** Completes after an exchange with the directory's peers that begins after this call. */
  public CompletableFuture<AccountStatus> whenExchanged() {
    exchangeRequested.set(true);
    return addWait(() -> !exchangeRequested.get() && sync.hasExchanged());
  }

  /** Like {@link #whenSettled}, after an exchange that begins after this call. */
  public CompletableFuture<AccountStatus> whenSynced() {
    exchangeRequested.set(true);
    return addWait(() -> !exchangeRequested.get() && isSettled());
  }

  /** Like {@link #whenSynced}, but does not wait for another device to link this one to a group. */
  public CompletableFuture<AccountStatus> whenIdle() {
    exchangeRequested.set(true);
    return addWait(() -> !exchangeRequested.get() && (sync.isIdle() || isSettled()));
  }

  /** Completes when the account is synced, needs its key, or is neither joining nor active. */
  public CompletableFuture<AccountStatus> whenSettled() {
    return addWait(this::isSettled);
  }

  /** Completes when the account's key would restore {@code groupId}, cannot, or is overdue. */
  public CompletableFuture<?> whenCovered(GroupId groupId) {
    if (store.findDirectoryId() == null || (hasRunPass && sync.isCovered(groupId))) {
      coverageDeadlines.remove(groupId);
      return CompletableFuture.completedFuture(null);
    }
    long deadlineMillis =
        coverageDeadlines.computeIfAbsent(groupId, id -> getNowMillis() + COVERAGE_TIMEOUT_MILLIS);
    CompletableFuture<AccountStatus> covered = addWait(() -> sync.isCovered(groupId));
    Cancellable timeout = schedule(deadlineMillis, () -> covered.complete(sync.getStatus()));
    var unused = covered.whenComplete((status, failure) -> timeout.cancel());
    return covered;
  }

  public void close() {
    closed = true;
    timer.cancel();
    waits.forEach(this::failWait);
  }

  private boolean isSettled() {
    AccountStatus status = sync.getStatus();
    SyncError error = status.lastError();
    return status.synced()
        || (sync.isIdle() && error != null && error.code().equals(AccountStatus.KEY_REQUIRED))
        || (status.state() != AccountState.ACTIVE && status.state() != AccountState.JOINING);
  }

  private CompletableFuture<AccountStatus> addWait(BooleanSupplier condition) {
    Wait wait = new Wait(condition, new CompletableFuture<>());
    waits.add(wait);
    var unused = wait.future().whenComplete((status, failure) -> waits.remove(wait));
    if (closed) {
      wait.future().completeExceptionally(new InvalidRequestException("The device is closed"));
    }
    requestPass();
    return wait.future();
  }

  private void failWait(Wait wait) {
    executors
        .background()
        .execute(
            () ->
                wait.future()
                    .completeExceptionally(new InvalidRequestException("The device is closed")));
  }

  private void runQueuedPass() {
    synchronized (passLock) {
      passQueued.set(false);
      tryPass();
    }
  }

  private void tryPass() {
    synchronized (passLock) {
      try {
        runPass();
      } catch (PermissionDeniedException e) {
        // The directory has removed this device during the pass, and its next status causes
        // another.
        LOG.debug("Cannot update the account", e);
      } catch (RuntimeException e) {
        if (!closed) {
          LOG.warn("Cannot update the account; retrying in {} ms", RETRY_DELAY_MILLIS, e);
          timer = schedule(getNowMillis() + RETRY_DELAY_MILLIS, this::requestPass);
        }
      }
    }
  }

  private void runPass() {
    if (closed) {
      throw new InvalidRequestException("The device is closed");
    }
    hasBegunPass = true;
    timer.cancel();
    // A wait that began during this pass must not be judged by its result.
    List<Wait> presentWaits = new ArrayList<>(waits);
    if (exchangeRequested.getAndSet(false)) {
      sync.requestExchange();
    }
    long nextPassMillis = sync.runPass();
    hasRunPass = true;
    lastPassMillis = getNowMillis();
    if (nextPassMillis != Long.MAX_VALUE) {
      timer = schedule(nextPassMillis, this::requestPass);
    }
    coverageDeadlines.keySet().removeIf(sync::isCovered);
    AccountStatus status = sync.getStatus();
    for (Wait wait : presentWaits) {
      if (wait.condition().getAsBoolean()) {
        executors.background().execute(() -> wait.future().complete(status));
      }
    }
  }

  private Cancellable schedule(long monotonicMillis, Runnable task) {
    return executors
        .timers()
        .schedule(
            Math.max(0, monotonicMillis - getNowMillis()),
            () -> executors.background().execute(task));
  }

  private long getNowMillis() {
    return machine.environment().clock().getMonotonicMillis();
  }
}
