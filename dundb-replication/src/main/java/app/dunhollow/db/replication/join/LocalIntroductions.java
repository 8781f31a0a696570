package app.dunhollow.db.replication.join;

import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.proto.JoinAccepted;
import app.dunhollow.db.replication.proto.LocalPeers;
import app.dunhollow.db.replication.proto.LocalReport;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.session.SyncComponent;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.snapshot.Manifest;
import app.dunhollow.db.replication.state.OwnAddresses;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * On a donor: introduces the admitted devices behind one IP address to each other, so that their
 * uplink carries a snapshot only a few times. Requests wait while that uplink is full. See
 * journal/classroom-uplink.md.
 */
public final class LocalIntroductions implements SyncComponent {
  static final long MIN_SNAPSHOT_BYTES = 256 * 1024;
  private static final long POLL_MILLIS = 1_000;

  private record WaitingJoin(LocalNetwork network, Manifest snapshot) {}

  private final EventLoop loop;

  /** In the order of their expiry. */
  private final Map<Object, LocalNetwork> networks = new LinkedHashMap<>(0);

  private final Map<Channel, WaitingJoin> waitingJoins = new LinkedHashMap<>(0);

  public LocalIntroductions(EventLoop loop) {
    this.loop = loop;
  }

  @Override
  public void handleMessage(SyncSession session, SyncMessage message) {
    if (message.hasLocalReport()) {
      handleReport(session.getChannel(), message.getLocalReport());
    }
  }

  private void handleReport(Channel channel, LocalReport report) {
    RefusedInputException.checkInput(
        report.getAddressesCount() <= OwnAddresses.MAX_ADDRESSES,
        "LocalReport has " + report.getAddressesCount() + " addresses");
    LocalNetwork network = networks.get(channel.getStream().getPublicAddressKey());
    if (network != null) {
      network.handleReport(channel, report);
    }
  }

  /** Returns whether the request on {@code channel} must wait, and records that. */
  boolean deferRequest(Channel channel, Manifest snapshot) {
    LocalNetwork network = networks.get(channel.getStream().getPublicAddressKey());
    if (network != null) {
      waitingJoins.put(channel, new WaitingJoin(network, snapshot));
    }
    return keepsWaiting(channel);
  }

  /** Returns whether a deferred request must still wait. */
  boolean keepsWaiting(Channel channel) {
    return waitingJoins.computeIfPresent(channel, (unused, join) -> canStart(join) ? null : join)
        != null;
  }

  boolean isRetryDue() {
    Iterator<LocalNetwork> oldest = networks.values().iterator();
    while (oldest.hasNext() && oldest.next().hasExpired()) {
      oldest.remove();
    }
    waitingJoins.keySet().removeIf(Channel::isClosed);
    if (waitingJoins.isEmpty()) {
      return false;
    }
    loop.runAgainBy(loop.getNowMillis() + POLL_MILLIS);
    return waitingJoins.values().stream().distinct().anyMatch(LocalIntroductions::canStart);
  }

  /** Adds to {@code accepted} the devices that share {@code snapshot} with the admitted joiner. */
  void introduceJoiner(SyncSession joiner, Manifest snapshot, JoinAccepted.Builder accepted) {
    Object key = joiner.getChannel().getStream().getPublicAddressKey();
    if (key == null || snapshot.getByteCount() < MIN_SNAPSHOT_BYTES) {
      return;
    }
    LocalNetwork known = networks.remove(key);
    LocalNetwork network = known == null ? new LocalNetwork(loop) : known;
    networks.put(key, network);
    LocalPeers peers = network.addJoiner(joiner, snapshot);
    if (peers != null) {
      accepted.setLocalPeers(peers);
    }
  }

  private static boolean canStart(WaitingJoin join) {
    return join.network().hasCapacity(join.snapshot());
  }
}
