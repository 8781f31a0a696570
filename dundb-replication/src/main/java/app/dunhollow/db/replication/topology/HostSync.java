package app.dunhollow.db.replication.topology;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.HostSyncResult;
import app.dunhollow.db.replication.channel.ChannelTable;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.fetch.RecordRepair;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * One request to store a host's log and current snapshot on the group's other hosts in its fleet.
 */
public final class HostSync {
  /** Runs only while no stream is held back by flow control, so a large group can finish. */
  private static final long CONFIRMATION_TIMEOUT_MILLIS = 15_000;

  private final ReplicaState state;
  private final EventLoop loop;
  private final ChannelTable channels;
  private final SyncSessionTable sessions;
  private final RecordRepair repair;
  private final HostPolicy policy;
  private final Predicate<MachineId> targets;
  private final CompletableFuture<HostSyncResult> result;
  private long targetPosition = -1;
  private long deadlineMillis;
  private boolean usedByOthers;

  public HostSync(
      ReplicaState state,
      EventLoop loop,
      ChannelTable channels,
      SyncSessionTable sessions,
      RecordRepair repair,
      HostPolicy policy,
      Predicate<MachineId> targets,
      CompletableFuture<HostSyncResult> result) {
    this.state = state;
    this.loop = loop;
    this.channels = channels;
    this.sessions = sessions;
    this.repair = repair;
    this.policy = policy;
    this.targets = targets;
    this.result = result;
    deadlineMillis = loop.getNowMillis() + CONFIRMATION_TIMEOUT_MILLIS;
  }

  boolean isTarget(MachineId host) {
    return targets.test(host);
  }

  /** Returns the end of the log at the first call, which must follow a commit. */
  long getTargetPosition() {
    if (targetPosition < 0) {
      targetPosition = state.getLog().getEnd();
    }
    return targetPosition;
  }

  /** Completes the result once every reachable host has confirmed, and returns whether it did. */
  boolean tryComplete() {
    Membership membership = state.getMembership();
    usedByOthers |=
        channels.getOpen().stream().anyMatch(channel -> !sessions.isHost(channel.getPeer()));
    List<MachineId> hosts = new ArrayList<>();
    List<MachineId> confirmedHosts = new ArrayList<>();

    boolean pending = repair.isPending();
    for (Endpoint host : membership.getHostsInFleet(policy.getHostList())) {
      hosts.add(host.id());
      if (hasReachedTarget(host.id())) {
        confirmedHosts.add(host.id());

      } else if (!host.id().equals(state.getSelf()) && isTarget(host.id())) {
        pending |=
            !sessions.getDefaultRoute().getUnreachableHostsList().contains(host.id().bytes());
      }
    }
    if (sessions.stream()
        .anyMatch(
            session -> session.isPeerHost() && !session.getChannel().getStream().isWritable())) {
      deadlineMillis = loop.getNowMillis() + CONFIRMATION_TIMEOUT_MILLIS;
    }
    if (pending && !loop.pollDeadline(deadlineMillis)) {
      return false;
    }
    result.complete(new HostSyncResult(hosts, confirmedHosts, usedByOthers));
    return true;
  }

  void abort() {
    result.complete(HostSyncResult.FAILED);
  }

  private boolean hasReachedTarget(MachineId host) {
    boolean confirmed = false;
    for (SyncSession session : sessions) {
      if (session.getPeer().equals(host)) {
        if (session.getOptionalSnapshots().isOfferingSnapshot()) {
          return false;
        }
        confirmed |= session.getConfirmations().getPeerStoredPosition() >= getTargetPosition();
      }
    }
    return confirmed;
  }
}
