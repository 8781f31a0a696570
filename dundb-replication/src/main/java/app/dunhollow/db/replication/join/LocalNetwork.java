package app.dunhollow.db.replication.join;

import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.proto.LocalPeers;
import app.dunhollow.db.replication.proto.LocalReport;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.snapshot.Manifest;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A donor's view of the joiners behind one IP address. */
final class LocalNetwork {
  /** The first joiners open no port, so a household rarely does. */
  private static final int MIN_JOIN_COUNT = 3;

  /** Fills an uplink of 150 Mbit/s for the three seconds of a distant join. */
  private static final long MAX_PUSHED_BYTES = 56_000_000;

  private static final int MIN_PUSH_COUNT = 8;
  private static final int MAX_OFFER_COUNT = 128;
  private static final int MAX_JOINERS_PER_OFFER = 4;
  private static final long EXPIRY_MILLIS = LocalSharing.DURATION_MILLIS / 2;

  /** So many timeouts in a row show isolation, and not merely busy peers. */
  private static final int MAX_REACHABILITY = 8;

  private record Transfer(SyncSession session, long expiryMillis) {}

  private record Offer(
      Channel channel,
      Endpoint endpoint,
      ByteString snapshotId,
      long expiryMillis,
      List<Transfer> transfers) {}

  private final EventLoop loop;
  private final List<Offer> offers = new ArrayList<>(0);
  private final List<Transfer> pushes = new ArrayList<>(1);
  private int joinCount;
  private long expiryMillis;

  /** The reports of a reached peer minus the others, within limits. */
  private int reachability;

  LocalNetwork(EventLoop loop) {
    this.loop = loop;
  }

  boolean hasExpired() {
    return expiryMillis <= loop.getNowMillis();
  }

  void handleReport(Channel channel, LocalReport report) {
    if (report.hasReachedPeer()) {
      reachability =
          Math.max(
              0, Math.min(MAX_REACHABILITY, reachability + (report.getReachedPeer() ? 1 : -1)));
    }
    if (report.getAddressesCount() > 0) {
      Endpoint endpoint =
          new Endpoint(
              channel.getPeer(), EndpointMessages.parseAddresses(report.getAddressesList()));
      offers.removeIf(offer -> offer.endpoint().id().equals(endpoint.id()));
      offers.add(
          0,
          new Offer(
              channel,
              endpoint,
              report.getSnapshotId(),
              loop.getNowMillis() + EXPIRY_MILLIS,
              new ArrayList<>()));
      offers.subList(Math.min(offers.size(), MAX_OFFER_COUNT), offers.size()).clear();
    }
  }

  /** Returns whether the uplink or a local device can deliver {@code snapshot} now. */
  boolean hasCapacity(Manifest snapshot) {
    removeEndedTransfers(pushes);
    return pushes.size() < MIN_PUSH_COUNT
        || (reachability > 0
            ? !listFreeOffers(snapshot).isEmpty()
            : pushes.size() < MAX_PUSHED_BYTES / snapshot.getByteCount());
  }

  /** Returns what {@code joiner} is told about the others, if anything. */
  @Nullable LocalPeers addJoiner(SyncSession joiner, Manifest snapshot) {
    expiryMillis = loop.getNowMillis() + EXPIRY_MILLIS;
    offers.removeIf(offer -> offer.endpoint().id().equals(joiner.getPeer()));
    List<Offer> free = listFreeOffers(snapshot);
    boolean local = reachability > 0 && !free.isEmpty();
    (local ? free.get(0).transfers() : pushes).add(new Transfer(joiner, expiryMillis));

    // While it is unknown whether the local network is open, any device serves as a probe.
    List<Offer> introduced = reachability > 0 ? free : offers;
    List<Endpoint> peers =
        introduced.stream()
            .limit(LocalSources.MAX_PEER_COUNT)
            .map(Offer::endpoint)
            .collect(Collectors.toList());
    return ++joinCount < MIN_JOIN_COUNT
        ? null
        : LocalPeers.newBuilder()
            .addAllPeers(EndpointMessages.toMessages(peers))
            .setReachable(local)
            .build();
  }

  /** The least used come first. */
  private List<Offer> listFreeOffers(Manifest snapshot) {
    offers.removeIf(
        offer -> offer.channel().isClosed() || offer.expiryMillis() <= loop.getNowMillis());
    offers.forEach(offer -> removeEndedTransfers(offer.transfers()));
    return offers.stream()
        .filter(
            offer ->
                offer.transfers().size() < MAX_JOINERS_PER_OFFER
                    && offer.snapshotId().equals(snapshot.getId()))
        .sorted(Comparator.comparingInt(offer -> offer.transfers().size()))
        .collect(Collectors.toList());
  }

  private void removeEndedTransfers(List<Transfer> transfers) {
    transfers.removeIf(
        transfer ->
            !transfer.session().isServingJoin()
                || transfer.session().getChannel().isClosed()
                || transfer.session().getChannel().isSuspected()
                || transfer.expiryMillis() <= loop.getNowMillis());
  }
}
