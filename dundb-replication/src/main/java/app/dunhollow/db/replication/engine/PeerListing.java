package app.dunhollow.db.replication.engine;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.ConnectedPeer;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.ChannelTable;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.proto.GateRecord;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Describes the connected peers of a replica, and changes nothing. */
final class PeerListing {
  private PeerListing() {}

  /** Returns the trusted peers, or a joiner's connected donors, in the order of their ids. */
  static List<ConnectedPeer> listPeers(
      ReplicaState state, ChannelTable channels, SyncSessionTable sessions) {
    boolean joining = state.getGate().getPhase() == GateRecord.Phase.JOINING;
    Map<MachineId, Boolean> activeByPeer = new TreeMap<>();
    Map<MachineId, Long> startTimes = new TreeMap<>();
    for (Channel channel : channels.getOpen()) {
      if (joining && channel.isConnected()) {
        activeByPeer.put(channel.getPeer(), false);
      }
    }
    for (SyncSession session : sessions) {
      if (joining || session.isTrusted()) {
        activeByPeer.merge(session.getPeer(), session.isActive(), Boolean::logicalOr);
        startTimes.merge(session.getPeer(), session.getStartMillis(), Math::max);
      }
    }
    List<ConnectedPeer> peers = new ArrayList<>();
    activeByPeer.forEach(
        (peer, active) ->
            peers.add(describePeer(state, peer, active, startTimes.getOrDefault(peer, 0L))));
    return peers;
  }

  private static ConnectedPeer describePeer(
      ReplicaState state, MachineId peer, boolean active, long startMillis) {
    if (!state.hasFounding()) {
      return new ConnectedPeer(peer, null, false, active, startMillis);
    }
    Membership membership = state.getMembership();
    return new ConnectedPeer(
        peer, membership.getMemberId(peer), membership.hasBeenHost(peer), active, startMillis);
  }
}
