package app.dunhollow.db.replication.join;

import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.proto.LocalReport;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * On a donor: the devices behind one IP address that share a snapshot, and who fetches from whom.
 */
final class LocalTracker {
  /** With {@link LocalSources#MAX_PEER_COUNT} peers, a joiner gets half of one peer's rate. */
  private static final int MAX_JOINERS_PER_OFFER = 8;

  private static final int MAX_OFFER_COUNT = 128;

  /** So many timeouts in a row show isolation, and not merely busy peers. */
  private static final int MAX_REACHABILITY = 8;

  private record Offer(
      Channel channel,
      Endpoint endpoint,
      ByteString snapshotId,
      long expiryMillis,
      List<Channel> joiners) {}

  private final EventLoop loop;
  private final long lifetimeMillis;

  /** Newest first. */
  private final List<Offer> offers = new ArrayList<>(0);

  private final Map<Channel, Integer> peerCounts = new HashMap<>(0);

  /** The reports of a reached peer minus the others, within limits. */
  private int reachability;

  private boolean hasReachabilityReport;

  LocalTracker(EventLoop loop, long lifetimeMillis) {
    this.loop = loop;
    this.lifetimeMillis = lifetimeMillis;
  }

  /** Returns whether the latest joiners have reached their peers. */
  boolean isNetworkOpen() {
    return reachability > 0;
  }

  /** Returns whether the latest joiners have tried to reach their peers, and failed. */
  boolean areJoinersIsolated() {
    return hasReachabilityReport && !isNetworkOpen();
  }

  void handleReport(Channel channel, LocalReport report) {
    if (report.hasReachedPeer()) {
      hasReachabilityReport = true;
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
              loop.getNowMillis() + lifetimeMillis,
              new ArrayList<>()));
      offers.subList(Math.min(offers.size(), MAX_OFFER_COUNT), offers.size()).clear();
    }
  }

  /** Returns further peers for {@code joiner}, the least used first, until it has enough. */
  List<Endpoint> assignPeers(Channel joiner, ByteString snapshotId) {
    int lackedCount = LocalSources.MAX_PEER_COUNT - peerCounts.getOrDefault(joiner, 0);
    if (lackedCount == 0) {
      return List.of();
    }
    offers.removeIf(
        offer -> offer.channel().isClosed() || offer.expiryMillis() <= loop.getNowMillis());
    List<Offer> selected =
        offers.stream()
            .filter(
                offer ->
                    offer.joiners().size() < MAX_JOINERS_PER_OFFER
                        && offer.snapshotId().equals(snapshotId)
                        && !offer.endpoint().id().equals(joiner.getPeer())
                        && !offer.joiners().contains(joiner))
            .sorted(Comparator.comparingInt(offer -> offer.joiners().size()))
            .limit(lackedCount)
            .collect(Collectors.toList());
    selected.forEach(offer -> offer.joiners().add(joiner));
    peerCounts.merge(joiner, selected.size(), Integer::sum);
    return selected.stream().map(Offer::endpoint).collect(Collectors.toList());
  }

  void releasePeers(Channel joiner) {
    peerCounts.remove(joiner);
    offers.forEach(offer -> offer.joiners().remove(joiner));
  }
}
