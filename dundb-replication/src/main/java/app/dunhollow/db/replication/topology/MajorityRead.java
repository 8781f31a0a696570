package app.dunhollow.db.replication.topology;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.channel.Candidate;
import app.dunhollow.db.replication.channel.ChannelTable;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.session.DialTable;
import app.dunhollow.db.replication.session.SyncSession;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Adds a second host to the upstream while an app waits until it is caught up. An upstream that has
 * just been cut off does not know that it lacks a replicated write, but one of any two hosts has
 * it. See journal/status-claims.md.
 */
final class MajorityRead {
  /** Exceeds the least interval of two dials, so that this delays no further wait. */
  private static final long RETENTION_MILLIS = 1_500;

  private final EventLoop loop;
  private final ChannelTable channels;
  private final DialTable dials;
  private final List<Endpoint> selected = new ArrayList<>(0);
  private boolean reading;
  private long startMillis;
  private long retentionEndMillis = Long.MIN_VALUE;

  MajorityRead(EventLoop loop, ChannelTable channels, DialTable dials) {
    this.loop = loop;
    this.channels = channels;
    this.dials = dials;
  }

  /** Call it in every pass. It starts after the upstream's backlog, which would arrive twice. */
  void detectChanges(List<Endpoint> hosts, @Nullable SyncSession upstream) {
    boolean wasReading = reading;
    reading =
        channels.isAwaitingMajority()
            && hosts.size() > 2
            && upstream != null
            && (reading || upstream.isCaughtUp());
    if (reading != wasReading) {
      startMillis = loop.getNowMillis();
      retentionEndMillis = startMillis + RETENTION_MILLIS;
      loop.markTopologyChanged();
    }
  }

  /** Returns the hosts to stay connected to beside {@code upstream}. */
  List<Candidate> selectHosts(
      List<Endpoint> hosts, SyncSession upstream, Set<MachineId> connected) {
    if (reading) {
      selectSecondHost(hosts, upstream, connected);
    } else if (!selected.isEmpty()) {
      boolean expired = loop.pollDeadline(retentionEndMillis);
      selected.removeIf(host -> expired || !connected.contains(host.id()));
    }
    List<Candidate> candidates = new ArrayList<>(selected.size());
    selected.forEach(host -> candidates.add(new Candidate(host, DialPriority.NORMAL)));
    return candidates;
  }

  /** Returns whether the session with {@code peer} must be active. */
  boolean isReadingFrom(MachineId peer) {
    return reading && selected.stream().anyMatch(host -> host.id().equals(peer));
  }

  private void selectSecondHost(
      List<Endpoint> hosts, SyncSession upstream, Set<MachineId> connected) {
    List<Endpoint> others = new ArrayList<>(hosts);
    others.removeIf(host -> host.id().equals(upstream.getPeer()));
    others.sort(
        Comparator.comparing((Endpoint host) -> !connected.contains(host.id()))
            .thenComparing(
                host ->
                    upstream.getPeerRoute().getUnreachableHostsList().contains(host.id().bytes())));
    selected.clear();
    for (Endpoint host : others) {
      selected.add(host);
      if (connected.contains(host.id())
          || !(dials.hasFailed(host.id())
              || loop.pollDeadline(startMillis + HostDialPolicy.HEDGE_DELAY_MILLIS))) {
        return;
      }
    }
  }
}
