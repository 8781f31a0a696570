package app.dunhollow.db.replication.topology;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the peers whose sessions were recently congested. On a slow link, the handshakes and
 * pings of passive sessions would otherwise leave no capacity for the upstream's backlog.
 */
final class CongestedPeers {
  private static final long MEMORY_MILLIS = 10_000;

  /** If this many peers are congested, the cause is probably this device's own link. */
  private static final int MIN_OWN_LINK_PEER_COUNT = 3;

  private final EventLoop loop;
  private final SyncSessionTable sessions;
  private final Map<MachineId, Long> expiryMillis = new LinkedHashMap<>(0);
  private @Nullable SyncSession upstream;
  private boolean ownLinkCongested;

  CongestedPeers(EventLoop loop, SyncSessionTable sessions) {
    this.loop = loop;
    this.sessions = sessions;
  }

  void updateCongestion(@Nullable SyncSession newUpstream) {
    upstream = newUpstream;
    for (SyncSession session : sessions) {
      if (session.getChannel().getStream().isCongested()) {
        expiryMillis.put(session.getPeer(), loop.getNowMillis() + MEMORY_MILLIS);
      }
    }
    expiryMillis.values().removeIf(loop::pollDeadline);
    ownLinkCongested = expiryMillis.size() >= (ownLinkCongested ? 1 : MIN_OWN_LINK_PEER_COUNT);
  }

  /** Returns whether a passive session with {@code peer} would add to a queue. */
  boolean shouldAvoid(MachineId peer) {
    return upstream != null && (ownLinkCongested || expiryMillis.containsKey(peer));
  }
}
