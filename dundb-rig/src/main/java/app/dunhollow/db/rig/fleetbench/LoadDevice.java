package app.dunhollow.db.rig.fleetbench;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.core.storage.MemoryGroupStore;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.LocalCommit;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.ReplicaListener;
import app.dunhollow.db.replication.ReplicaStatus;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.transport.SocketTransport;
import app.dunhollow.db.transport.session.SessionNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * A production replica of one group with its own key and sockets, on an in-memory store. It can go
 * offline and online again, like an app that is closed and opened.
 */
final class LoadDevice {
  final Identity key;
  final LoadState state = new LoadState();

  private final GroupId groupId;
  private final Environment environment;
  private final int delayMillis;
  private final GroupStore store = new MemoryGroupStore();

  LoadDevice(Identity key, GroupId groupId, Environment environment, int delayMillis) {
    this.delayMillis = delayMillis;
    this.key = key;
    this.groupId = groupId;
    this.environment = environment;
  }

  /** The previous run must have stopped. */
  Run startRun() {
    return new Run();
  }

  /** Returns the size of the entries of an offline device. */
  long countLogBytes() {
    EntryLog log = new EntryLog(new RecordStore(store));
    return log.getCommitBytes() + log.getControlBytes();
  }

  private record Waiter(Predicate<ReplicaStatus> condition, CompletableFuture<Void> result) {}

  /** The device while it is online. Thread-safe. */
  final class Run implements ReplicaListener {
    private final SocketTransport transport =
        SocketTransport.builder(key)
            .decorate(
                sockets ->
                    delayMillis == 0
                        ? sockets
                        : new DelayedNetwork(sockets, environment.scheduler(), delayMillis))
            .open();
    private final SessionNetwork network = transport.getNetwork();
    private final Replica replica =
        Replica.forDevice(new Machine(key, environment, network), groupId, store, state, this);
    private final List<Waiter> waiters = new ArrayList<>();

    LoadDevice getDevice() {
      return LoadDevice.this;
    }

    boolean isWritable() {
      return replica.getStatus().state() == JoinState.WRITABLE;
    }

    /** Runs {@code action}, which returns the condition that completes the result. */
    CompletableFuture<Void> runUntil(Function<Replica, Predicate<ReplicaStatus>> action) {
      CompletableFuture<Void> result = new CompletableFuture<>();
      return CompletableFuture.runAsync(
              () -> {
                Waiter waiter = new Waiter(action.apply(replica), result);
                replica.flush();
                waiters.add(waiter);
                onStatusChanged(replica.getStatus());
              },
              replica.getExecutor())
          .thenCompose(unused -> result);
    }

    CompletableFuture<Void> joinGroup(Invitation invitation) {
      return runUntil(
          opened -> {
            opened.join(invitation);
            return status -> status.state() == JoinState.WRITABLE;
          });
    }

    CompletableFuture<Void> catchUp() {
      return runUntil(
          opened -> {
            opened.open();
            return ReplicaStatus::caughtUp;
          });
    }

    /**
     * Commits one write. The result completes once a majority of the hosts has stored it, which
     * {@code group} then records.
     */
    CompletableFuture<Void> commitWrite(LoadGroup group, Runnable onAcknowledged) {
      AtomicLong writeNumber = new AtomicLong();
      return runUntil(
              opened -> {
                LocalCommit commit = opened.appendCommit(state.createWrite(key.getId()), false);
                writeNumber.set(state.getWriteCount(key.getId()));
                opened.flush();
                onAcknowledged.run();
                return status -> status.replicatedPosition() >= commit.position();
              })
          .thenRun(() -> group.writeCounts().merge(key.getId(), writeNumber.get(), Math::max));
    }

    /** The result completes like {@code outcome}, once this run has stopped. */
    <T> CompletableFuture<T> stopAfter(CompletableFuture<T> outcome) {
      return outcome
          .handle((unused, failure) -> this)
          .thenCompose(Run::stopRun)
          .thenCompose(unused -> outcome);
    }

    CompletableFuture<Void> stopRun() {
      return CompletableFuture.runAsync(
          () -> {
            replica.close();
            network.close();
            transport.close();
          },
          replica.getExecutor());
    }

    @Override
    public void onStatusChanged(ReplicaStatus status) {
      waiters.removeIf(waiter -> waiter.condition().test(status) && waiter.result().complete(null));
    }
  }
}
