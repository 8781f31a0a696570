package app.dunhollow.db.replication.join;

import app.dunhollow.db.core.net.LocalPort;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.ChannelHandler;
import app.dunhollow.db.replication.channel.ChannelTable;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.fetch.FetchScheduler;
import app.dunhollow.db.replication.fetch.ObjectServer;
import app.dunhollow.db.replication.objects.ObjectSet;
import app.dunhollow.db.replication.proto.JoinAccepted;
import app.dunhollow.db.replication.proto.LocalPeers;
import app.dunhollow.db.replication.proto.LocalReport;
import app.dunhollow.db.replication.proto.ObjectPurpose;
import app.dunhollow.db.replication.proto.ObjectRequest;
import app.dunhollow.db.replication.proto.ObjectSetId;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.session.SyncComponent;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.CorruptRecordException;
import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * On a device that joins behind the same IP address as others: fetches the snapshot from them, and
 * passes it on. The snapshot's id, which only admitted devices learn, authorizes a request; the
 * objects are encrypted.
 */
public final class LocalSharing implements SyncComponent {
  static final long DURATION_MILLIS = 60_000;

  private final ReplicaState state;
  private final EventLoop loop;
  private final ChannelTable channels;
  private final FetchScheduler fetchScheduler;
  private final Consumer<CorruptRecordException> onCorruption;
  private final Map<Channel, ObjectServer> servers = new LinkedHashMap<>(0);
  private ByteString snapshotId = ByteString.EMPTY;
  private @Nullable LocalPort port;
  private @Nullable LocalSources sources;
  private long endMillis = Long.MIN_VALUE;

  /** The donor, until this device has the snapshot. */
  private @Nullable Channel donor;

  private boolean congested;

  public LocalSharing(
      ReplicaState state,
      EventLoop loop,
      ChannelTable channels,
      FetchScheduler fetchScheduler,
      Consumer<CorruptRecordException> onCorruption) {
    this.state = state;
    this.loop = loop;
    this.channels = channels;
    this.fetchScheduler = fetchScheduler;
    this.onCorruption = onCorruption;
  }

  /** Answers a stream that starts with {@code request}. */
  public void servePeer(Channel channel, ObjectRequest request) {
    if (findObjects(request.getSet()) == null) {
      channel.close();
      return;
    }
    channel.getStream().markAuthorized();
    ObjectServer server = new ObjectServer(channel, this::findObjects, onCorruption);
    servers.put(channel, server);
    channel.setHandler(
        new ChannelHandler() {
          @Override
          public void handleMessage(SyncMessage message) {
            if (message.hasObjectRequest()) {
              server.handleRequest(message.getObjectRequest());
            }
          }

          @Override
          public void handleClose() {
            server.close();
            servers.remove(channel);
          }
        });
    server.handleRequest(request);
  }

  @Override
  public void handleMessage(SyncSession session, SyncMessage message) {
    if (message.hasLocalPeers() && session.getChannel() == donor) {
      addPeers(session.getChannel(), message.getLocalPeers());
    }
  }

  /** Sends what is due. Call it in every pass. */
  public void sendPending() {
    ObjectSet objects = donor == null ? null : findSnapshotObjects();
    if (donor != null && objects != null && objects.listMissing().isEmpty()) {
      sendOffer(donor);
      closeSources();
    } else if (donor != null && donor.isClosed()) {
      closeSources();
    } else if (sources != null) {
      sources.updateSources(objects);
    }
    if (port != null && donor == null && loop.pollDeadline(endMillis)) {
      stop();
    }
    List.copyOf(servers.values()).forEach(server -> server.sendObjects(ObjectPurpose.LOG_ITEM));
  }

  /** Closes the port and the local streams. */
  public void stop() {
    closeSources();
    List.copyOf(servers.keySet()).forEach(Channel::close);
    if (port != null) {
      port.lease().cancel();
      port = null;
    }
  }

  void startJoin(Channel newDonor, JoinAccepted accepted) {
    stop();
    snapshotId = accepted.getSnapshotId();
    donor = snapshotId.isEmpty() ? null : newDonor;
    congested = false;
    if (accepted.hasLocalPeers() && donor != null) {
      addPeers(newDonor, accepted.getLocalPeers());
    }
  }

  /** Returns whether the donor has reported that many joiners share this device's link. */
  boolean isLinkCongested() {
    return congested;
  }

  /** Returns how much has arrived from local devices during the present download. */
  long getArrivedBytes() {
    return sources == null ? 0 : sources.getArrivedBytes();
  }

  private void addPeers(Channel channel, LocalPeers peers) {
    congested |= peers.getCongested();
    if (sources == null) {
      port = state.getMachine().network().openLocalPort();
      sources = new LocalSources(loop, channels, fetchScheduler, channel, snapshotId);
    }
    if (port != null) {
      sources.addPeers(peers);
    }
  }

  private void closeSources() {
    if (sources != null) {
      sources.close();
    }
    sources = null;
    donor = null;
  }

  private void sendOffer(Channel channel) {
    if (port != null) {
      LocalReport.Builder report = LocalReport.newBuilder().setSnapshotId(snapshotId);
      port.addresses().forEach(address -> report.addAddresses(address.uri()));
      channel.sendMessage(SyncMessage.newBuilder().setLocalReport(report));
      endMillis = loop.getNowMillis() + DURATION_MILLIS;
    }
  }

  private @Nullable ObjectSet findObjects(ObjectSetId id) {
    return port != null && id.getSnapshotId().equals(snapshotId) ? findSnapshotObjects() : null;
  }

  private @Nullable ObjectSet findSnapshotObjects() {
    StoredSnapshot snapshot = state.getSnapshots().findById(snapshotId);
    return snapshot == null ? null : snapshot.getObjects();
  }
}
