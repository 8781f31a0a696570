package app.dunhollow.db.replication.topology;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.HostEpoch;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.ChannelTable;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.session.DialTable;
import app.dunhollow.db.replication.session.OutgoingHandshake;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a host that was stopped, paused or restored may answer the devices of one group:
 * once it holds what each other host held at some time in this {@link HostEpoch}, or cannot reach
 * that host. See journal/host-catch-up.md.
 */
public final class HostCatchUp {
  /** For a host that answers polls, and so is busy rather than unreachable. */
  private static final long RESPONDING_TIMEOUT_MILLIS = 15_000;

  private static final long FORMER_HOST_EXPIRY_MILLIS = 5_000;

  private enum Stage {
    CATCHING_UP,

    /** No replica was reachable. Members are served, but nobody is admitted. */
    ISOLATED,

    CAUGHT_UP
  }

  private final ReplicaState state;
  private final EventLoop loop;
  private final ChannelTable channels;
  private final SyncSessionTable sessions;
  private final DialTable dials;
  private final HostPolicy policy;
  private final GroupId groupId;
  private final Map<MachineId, Source> sources = new HashMap<>();
  private HostEpoch epoch;
  private Stage stage;
  private long expiryMillis = Long.MIN_VALUE;

  public HostCatchUp(
      ReplicaState state,
      EventLoop loop,
      ChannelTable channels,
      SyncSessionTable sessions,
      DialTable dials,
      HostPolicy policy) {
    this.state = state;
    this.loop = loop;
    this.channels = channels;
    this.sessions = sessions;
    this.dials = dials;
    this.policy = policy;
    groupId = state.getGroupId();
    epoch = policy.getEpoch();
    stage = epoch.hasCaughtUp(groupId) ? Stage.CAUGHT_UP : Stage.CATCHING_UP;
  }

  /**
   * Treats a pause as a restart, and closes every stream. What hosts sent before it proves nothing
   * about the present, and what devices sent must not be accepted yet.
   */
  public void detectPause() {
    HostEpoch present = policy.getEpoch();
    if (!present.equals(epoch)) {
      epoch = present;
      stage = Stage.CATCHING_UP;
      sources.clear();
      channels.closeAll();
      loop.markTopologyChanged();
    }
  }

  /** Another host is answered at any time. */
  public boolean canAnswer(MachineId peer) {
    return stage != Stage.CATCHING_UP
        || (state.hasFounding() && state.getMembership().hasBeenHost(peer))
        || policy.getHostList().containsHost(peer);
  }

  public boolean canAdmit() {
    return stage == Stage.CAUGHT_UP;
  }

  /** Advances the stage as far as the summaries, sessions and timeouts allow. */
  public void updateStage() {
    if (!state.canSync()) {
      return;
    }
    if (hasExpired()) {
      stage = Stage.CATCHING_UP;
      sources.clear();
      loop.markTopologyChanged();
    }
    if (stage == Stage.CAUGHT_UP) {
      return;
    }
    List<Endpoint> otherHosts = policy.listOtherHosts(state.getMembership(), state.getSelf());
    List<MachineId> owners = policy.getHostList().selectHostIds(groupId);
    boolean anySynced =
        otherHosts.isEmpty()
            || sessions.stream().anyMatch(session -> session.isTrusted() && session.isCaughtUp());
    boolean anyPending = false;
    for (Endpoint host : otherHosts) {
      if (owners.contains(state.getSelf())
          && owners.contains(host.id())
          && epoch.isCoveredBySummaries(groupId, host.id())) {
        anySynced = true;
      } else {
        Source source = sources.computeIfAbsent(host.id(), Source::new);
        source.observeProgress();
        anySynced |= source.synced;
        anyPending |= !source.synced && !source.isUnreachable();
      }
    }
    if (anyPending) {
      return;
    }
    if (stage == Stage.CATCHING_UP) {
      expiryMillis = loop.getNowMillis() + FORMER_HOST_EXPIRY_MILLIS;
    }
    stage = anySynced ? Stage.CAUGHT_UP : Stage.ISOLATED;
    // A group that the summaries alone cover takes no memory once it is unloaded.
    if (anySynced && !sources.isEmpty()) {
      epoch.markCaughtUp(groupId);
      sources.clear();
    }
  }

  /** A former host attests commits, but learns of removals only in the sessions that it opens. */
  private boolean hasExpired() {
    Membership membership = state.getMembership();
    return stage != Stage.CATCHING_UP
        && !membership.isHost(state.getSelf())
        && membership.hasBeenHost(state.getSelf())
        && loop.getNowMillis() >= expiryMillis
        && sessions.stream().noneMatch(session -> session.isTrusted() && !session.isPeerHost());
  }

  /** The progress of the sync with one other host. */
  private final class Source {
    private final MachineId host;
    private boolean synced;
    private @Nullable Channel dialedChannel;
    private long progressMillis = loop.getNowMillis();

    /** The maximum of all sessions, so that a session which fails repeatedly is no progress. */
    private long receivedBytes;

    private long logEnd = state.getLog().getEnd();

    Source(MachineId host) {
      this.host = host;
    }

    void observeProgress() {
      OutgoingHandshake dial = dials.find(host);
      if (dial != null) {
        dialedChannel = dial.getChannel();
      }
      for (SyncSession session : sessions) {
        if (session.getPeer().equals(host) && session.getChannel().isBidirectional()) {
          synced |= session.isCaughtUp();
          long byteCount = session.getChannel().getReceivedBytes();
          if (byteCount > receivedBytes || isDeliveringEntries()) {
            receivedBytes = Math.max(receivedBytes, byteCount);
            progressMillis = loop.getNowMillis();
          }
        }
      }
    }

    private boolean isDeliveringEntries() {
      long previousEnd = logEnd;
      logEnd = state.getLog().getEnd();
      return logEnd > previousEnd;
    }

    boolean isUnreachable() {
      boolean responding = policy.isResponding(host);
      return policy.isUnreachable(host)
          || (!responding && dials.hasFailed(host))
          || (dialedChannel != null && dialedChannel.getRefusal() != null)
          || loop.pollDeadline(
              progressMillis
                  + (responding
                      ? RESPONDING_TIMEOUT_MILLIS
                      : HostTopology.UNREACHABLE_TIMEOUT_MILLIS));
    }
  }
}
