package app.dunhollow.db.replication.join;

import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.proto.JoinAccepted;
import app.dunhollow.db.replication.proto.LocalPeers;
import app.dunhollow.db.replication.proto.LocalReport;
import app.dunhollow.db.replication.snapshot.Manifest;
import app.dunhollow.db.replication.state.OwnAddresses;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * On a donor: introduces the admitted devices behind one IP address to each other, so that their
 * uplink carries a snapshot only a few times. See journal/classroom-uplink.md.
 */
public final class LocalIntroductions {
  /** The first joiners open no port, so a household rarely does. */
  private static final int MIN_JOIN_COUNT = 3;

  private static final long MIN_SNAPSHOT_BYTES = 256 * 1024;
  private static final long EXPIRY_MILLIS = LocalSharing.DURATION_MILLIS / 2;
  private static final int MAX_OFFER_COUNT = 32;

/** So many timeouts in a row show isolation, and not merely busy peers. */
private static final int MAX_REACHABILITY = 8;

  private record Offer(
      Channel channel, Endpoint endpoint, ByteString snapshotId, long expiryMillis) {}

  private static final class LocalNetwork {
    final List<Offer> offers = new ArrayList<>(0);
    int joinCount;
    long expiryMillis;

    /** The reports of a reached peer minus the others, within limits. */
int reachability;
  }

  private final EventLoop loop;
  private final Random random;

  /** In the order of their expiry. */
  private final Map<Object, LocalNetwork> networks = new LinkedHashMap<>(0);

  public LocalIntroductions(EventLoop loop, Random random) {
    this.loop = loop;
    this.random = random;
  }

  public void handleReport(Channel channel, LocalReport report) {
    RefusedInputException.checkInput(
        report.getAddressesCount() <= OwnAddresses.MAX_ADDRESSES,
        "LocalReport has " + report.getAddressesCount() + " addresses");
    LocalNetwork network = networks.get(channel.getStream().getPublicAddressKey());
    if (network == null) {
      return;
    }
    if (report.hasReachedPeer()) {
      network.reachability = Math.max(0, Math.min(MAX_REACHABILITY, network.reachability + (report.getReachedPeer() ? 1 : -1)));
    }
    if (report.getAddressesCount() > 0) {
      Endpoint endpoint =
          new Endpoint(
              channel.getPeer(), EndpointMessages.parseAddresses(report.getAddressesList()));
      network.offers.removeIf(offer -> offer.endpoint().id().equals(endpoint.id()));
      network.offers.add(
          new Offer(
              channel, endpoint, report.getSnapshotId(), loop.getNowMillis() + EXPIRY_MILLIS));
      if (network.offers.size() > MAX_OFFER_COUNT) {
        network.offers.remove(0);
      }
    }
  }

  /** Adds to {@code accepted} the devices that share {@code snapshot} with the admitted joiner. */
  void introduceJoiner(Channel channel, Manifest snapshot, JoinAccepted.Builder accepted) {
    Object key = channel.getStream().getPublicAddressKey();
    if (key == null || snapshot.getByteCount() < MIN_SNAPSHOT_BYTES) {
      return;
    }
    LocalNetwork network = recordJoin(key);
    if (network.joinCount < MIN_JOIN_COUNT) {
      return;
    }
    network.offers.removeIf(
        offer -> offer.channel().isClosed() || offer.expiryMillis() <= loop.getNowMillis());
    List<Endpoint> peers = new ArrayList<>();
    for (Offer offer : network.offers) {
      if (offer.snapshotId().equals(snapshot.getId())
          && !offer.endpoint().id().equals(channel.getPeer())) {
        peers.add(offer.endpoint());
      }
    }
    Collections.shuffle(peers, random);
    accepted.setLocalPeers(
        LocalPeers.newBuilder()
            .addAllPeers(
                EndpointMessages.toMessages(
                    peers.subList(0, Math.min(peers.size(), LocalSources.MAX_PEER_COUNT))))
            .setReachable(network.reachability > 0 && !peers.isEmpty()));
  }

  private LocalNetwork recordJoin(Object key) {
    Iterator<LocalNetwork> oldest = networks.values().iterator();
    while (oldest.hasNext() && oldest.next().expiryMillis <= loop.getNowMillis()) {
      oldest.remove();
    }
    LocalNetwork known = networks.remove(key);
    LocalNetwork network = known == null ? new LocalNetwork() : known;
    networks.put(key, network);
    network.joinCount++;
    network.expiryMillis = loop.getNowMillis() + EXPIRY_MILLIS;
    return network;
  }
}
