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
import app.dunhollow.db.replication.proto.LocalPeers;
import app.dunhollow.db.replication.proto.LocalReport;
import app.dunhollow.db.replication.proto.ObjectPurpose;
import app.dunhollow.db.replication.proto.ObjectRequest;
import app.dunhollow.db.replication.proto.ObjectSetId;
import app.dunhollow.db.replication.proto.SyncMessage;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A joiner's streams to the devices on its local network that share its snapshot. */
final class LocalSources {
  static final int MAX_PEER_COUNT = 4;

  /** Allows for a busy peer, but not for a device that is isolated. */
  private static final long CONNECT_TIMEOUT_MILLIS = 700;

  private final class Peer implements ChannelHandler {
    final Channel channel;
    final long connectDeadlineMillis = loop.getNowMillis() + CONNECT_TIMEOUT_MILLIS;
    boolean added;

    Peer(Endpoint endpoint) {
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
  private final ChannelTable channels;
  private final FetchScheduler fetchScheduler;
  private final Channel donor;
  private final SyncMessage opening;
  private final List<Peer> peers = new ArrayList<>();
  private boolean reported;

  LocalSources(
      EventLoop loop,
      ChannelTable channels,
      FetchScheduler fetchScheduler,
      Channel donor,
      ByteString snapshotId) {
    this.loop = loop;
    this.channels = channels;
    this.fetchScheduler = fetchScheduler;
    this.donor = donor;
    opening =
        SyncMessage.newBuilder()
            .setObjectRequest(
                ObjectRequest.newBuilder()
                    .setSet(ObjectSetId.newBuilder().setSnapshotId(snapshotId))
                    .setPurpose(ObjectPurpose.LOG_ITEM))
            .build();
  }

  void addPeers(LocalPeers introduction) {
    EndpointMessages.fromMessages(introduction.getPeersList()).stream()
        .limit(MAX_PEER_COUNT - peers.size())
        .forEach(endpoint -> peers.add(new Peer(endpoint)));
    if (introduction.getReachable() && !peers.isEmpty() && !reported) {
      fetchScheduler.postponeRequests(peers.get(0).connectDeadlineMillis);
    }
  }

  long getArrivedBytes() {
    return peers.stream().mapToLong(peer -> peer.channel.getStream().getArrivedBytes()).sum();
  }

  /** {@code objects} is null until the snapshot's manifest has arrived. */
  void updateSources(@Nullable ObjectSet objects) {
    for (Peer peer : peers) {
      if (!peer.channel.isConnected()) {
        if (!peer.channel.isClosed() && loop.pollDeadline(peer.connectDeadlineMillis)) {
          peer.channel.close();
        }
      } else if (objects != null && !peer.added) {
        peer.added = true;
        fetchScheduler.addLocalSource(objects, peer.channel);
      }
    }
    boolean connected = peers.stream().anyMatch(peer -> peer.channel.isConnected());
    if (!reported
        && !peers.isEmpty()
        && (connected || peers.stream().allMatch(peer -> peer.channel.isClosed()))) {
      reported = true;
      fetchScheduler.postponeRequests(Long.MIN_VALUE);
      donor.sendMessage(
          SyncMessage.newBuilder()
              .setLocalReport(LocalReport.newBuilder().setReachedPeer(connected)));
    }
  }

  void close() {
    fetchScheduler.postponeRequests(Long.MIN_VALUE);
    peers.forEach(peer -> peer.channel.close());
  }
}
