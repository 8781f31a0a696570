package app.dunhollow.db.replication.join;

import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.channel.Candidate;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.ChannelHandler;
import app.dunhollow.db.replication.channel.ChannelTable;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.fetch.FetchScheduler;
import app.dunhollow.db.replication.objects.ObjectSet;
import app.dunhollow.db.replication.proto.JoinAccepted;
import app.dunhollow.db.replication.proto.LocalReport;
import app.dunhollow.db.replication.proto.ObjectPurpose;
import app.dunhollow.db.replication.proto.ObjectRequest;
import app.dunhollow.db.replication.proto.ObjectSetId;
import app.dunhollow.db.replication.proto.SyncMessage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A joiner's streams to the devices on its local network that share its snapshot. */
final class LocalSources {
  static final int MAX_PEER_COUNT = 2;

  /** Allows for a busy peer, but not for a device that is isolated. */
  private static final long CONNECT_TIMEOUT_MILLIS = 700;

  /** With the next rate, limits how long a slow peer keeps the joiner from asking its donor. */
  private static final long MIN_TRANSFER_TIMEOUT_MILLIS = 2_000;

  private static final long MIN_BYTES_PER_MILLISECOND = 250;

  private final class Peer implements ChannelHandler {
    final Channel channel;
    boolean added;

    Peer(ChannelTable channels, Endpoint endpoint, SyncMessage opening) {
      channel = channels.dial(this, new Candidate(endpoint, DialPriority.NORMAL), () -> opening);
    }

    @Override
    public void handleMessage(SyncMessage message) {
      fetchScheduler.handleReply(channel, message.getObjectReply());
    }

    @Override
    public void handleClose() {
      fetchScheduler.removePeer(channel);
    }
  }

  private final EventLoop loop;
  private final FetchScheduler fetchScheduler;
  private final Channel donor;
  private final List<Peer> peers = new ArrayList<>();
  private final long connectDeadlineMillis;
  private final long startMillis;

  /** False if the peers, which may lack the snapshot, only show whether the network is open. */
  private final boolean fetches;

  private boolean connecting;

  LocalSources(
      EventLoop loop,
      ChannelTable channels,
      FetchScheduler fetchScheduler,
      Channel donor,
      JoinAccepted accepted,
      List<Endpoint> endpoints) {
    this.loop = loop;
    this.fetchScheduler = fetchScheduler;
    this.donor = donor;
    connectDeadlineMillis = loop.getNowMillis() + CONNECT_TIMEOUT_MILLIS;
    startMillis = loop.getNowMillis();
    fetches = accepted.getLocalPeers().getReachable();
    SyncMessage opening =
        SyncMessage.newBuilder()
            .setObjectRequest(
                ObjectRequest.newBuilder()
                    .setSet(ObjectSetId.newBuilder().setSnapshotId(accepted.getSnapshotId()))
                    .setPurpose(ObjectPurpose.LOG_ITEM))
            .build();
    endpoints.stream()
        .limit(MAX_PEER_COUNT)
        .forEach(endpoint -> peers.add(new Peer(channels, endpoint, opening)));
    connecting = !peers.isEmpty();
    if (connecting) {
      fetchScheduler.postponeRequests(connectDeadlineMillis);
    }
  }

  long getArrivedBytes() {
    return peers.stream().mapToLong(peer -> peer.channel.getStream().getArrivedBytes()).sum();
  }

  /** {@code objects} is null until the snapshot's manifest has arrived. */
  void updateSources(@Nullable ObjectSet objects) {
    boolean connected = peers.stream().anyMatch(peer -> peer.channel.isConnected());
    if (connecting && (connected || loop.pollDeadline(connectDeadlineMillis))) {
      stopConnecting();
      donor.sendMessage(
          SyncMessage.newBuilder()
              .setLocalReport(LocalReport.newBuilder().setReachedPeer(connected)));
    }
    if (connecting) {
      return;
    }
    if (!connected
        || !fetches
        || loop.pollDeadline(
            startMillis
                + MIN_TRANSFER_TIMEOUT_MILLIS
                + getArrivedBytes() / MIN_BYTES_PER_MILLISECOND)
        || (objects != null && objects.listMissing().isEmpty())) {
      close();
      return;
    }
    for (Peer peer : peers) {
      if (objects != null && peer.channel.isConnected() && !peer.added) {
        peer.added = true;
        fetchScheduler.addSource(
            objects,
            peer.channel,
            ObjectPurpose.LOG_ITEM,
            0,
            true,
            new FetchScheduler.Listener() {});
      }
    }
  }

  void close() {
    stopConnecting();
    peers.forEach(peer -> peer.channel.close());
  }

  private void stopConnecting() {
    connecting = false;
    fetchScheduler.postponeRequests(Long.MIN_VALUE);
  }
}
