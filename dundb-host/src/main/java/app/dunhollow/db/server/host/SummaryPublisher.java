package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.feature.Feature;
import app.dunhollow.db.server.proto.FleetRequest;
import app.dunhollow.db.server.proto.RangeDigests;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Tells each other host what this one stores of the groups that they should share, so that it can
 * fetch what it lacks. It first sends the digests of its buckets, and then lists the groups of
 * those that differ. It also starts the handover of the groups that this host does not own.
 * Confined to the maintenance executor.
 */
final class SummaryPublisher {
  /** Finds the differences that no restart, outage or new host list has announced. */
  static final long SCAN_INTERVAL_MILLIS = 300_000;

  /** Merges the requests that one event causes, and limits the rate of retries. */
  private static final long SCAN_DELAY_MILLIS = 200;

  /** A slow host fails many groups in a row, and each comparison adds to its load. */
  private static final long SLOW_PEER_DELAY_MILLIS = 10_000;

  /** A range's digest then takes about 1% of the bytes of its summaries. */
  private static final int MIN_GROUPS_PER_RANGE = 16;

  private final MaintenanceContext context;
  private final DigestIndex index;
  private final RepairQueue repairQueue;
  private final Set<MachineId> requestedPeers = new LinkedHashSet<>();

  /** The peers with a running comparison. Each has at most one. */
  private final Set<MachineId> comparingPeers = new HashSet<>();

  private final List<SummaryScan.Recipient> nextRecipients = new ArrayList<>();
  private final Set<MachineId> delayedPeers = new LinkedHashSet<>();
  private boolean roundScheduled;
  private boolean scanning;

  private volatile boolean scanPending = true;

  SummaryPublisher(MaintenanceContext context, DigestIndex index, RepairQueue repairQueue) {
    this.context = context;
    this.index = index;
    this.repairQueue = repairQueue;
  }

  /** Compares with every reachable host now, and again after each {@link #SCAN_INTERVAL_MILLIS}. */
  void scanPeriodically() {
    context.executor().schedule(SCAN_INTERVAL_MILLIS, this::scanPeriodically);
    scheduleRound(context.peers().listReachablePeers());
  }

  /** Returns whether stored groups await the first comparison or a requested one. Any thread. */
  boolean isScanPending() {
    return scanPending && context.storage().getGroupCount() > 0;
  }

  void requestScan(Collection<MachineId> recipients) {
    scanPending = true;
    scheduleRound(recipients);
  }

  /** Like {@link #requestScan}, at most once per {@link #SLOW_PEER_DELAY_MILLIS}. */
  void requestDelayedScan(Collection<MachineId> recipients) {
    scanPending = true;
    if (delayedPeers.isEmpty()) {
      context
          .executor()
          .schedule(
              SLOW_PEER_DELAY_MILLIS,
              () -> {
                scheduleRound(delayedPeers);
                delayedPeers.clear();
              });
    }
    delayedPeers.addAll(recipients);
  }

  private void scheduleRound(Collection<MachineId> peers) {
    requestedPeers.addAll(peers);
    if (!roundScheduled) {
      roundScheduled = true;
      context.executor().schedule(SCAN_DELAY_MILLIS, () -> index.runWhenLoaded(this::startRound));
    }
  }

  private void startRound() {
    roundScheduled = false;
    if (!index.isComplete()) {
      scheduleRound(List.of());
      return;
    }
    PlacedGroups groups = index.getCurrentGroups();
    groups.listForeignGroups().forEach(repairQueue::addHandover);
    // The other hosts refuse the summaries of a drained one. A peer's first answer to a poll
    // requests a scan.
    requestedPeers.removeIf(
        peer -> !context.peers().isSelfListed() || !context.peers().hasAnswered(peer));
    for (MachineId peer : List.copyOf(requestedPeers)) {
      if (comparingPeers.add(peer)) {
        requestedPeers.remove(peer);
        compareBuckets(peer, groups);
      }
    }
    startScan();
    updatePending();
  }

  private void compareBuckets(MachineId peer, PlacedGroups groups) {
    long instance = context.peers().getInstance(peer);
    BitSet buckets = new BitSet();
    SummaryScan.Recipient recipient =
        new SummaryScan.Recipient(
            peer, instance, groups, buckets, done -> finishComparison(peer, done));
    if (!context.policy().getSharedFeatures(peer).contains(Feature.BUCKET_DIGESTS)) {
      buckets.set(0, DigestIndex.BUCKET_COUNT);
      nextRecipients.add(recipient);
      return;
    }
    int rangeCount =
        Math.min(
            DigestIndex.BUCKET_COUNT,
            Integer.highestOneBit(groups.countSharedGroups(peer) / MIN_GROUPS_PER_RANGE | 1));
    RangeDigests.Builder digests = RangeDigests.newBuilder().setReceiverInstance(instance);
    Arrays.stream(groups.computeRangeDigests(peer, rangeCount)).forEach(digests::addDigests);
    context
        .peers()
        .callPeer(
            peer,
            FleetRequest.newBuilder().setRangeDigests(digests),
            response -> {
              boolean done = response != null && response.getDone();
              if (response != null && done) {
                int rangeSize = DigestIndex.BUCKET_COUNT / rangeCount;
                BitSet.valueOf(response.getDifferentRanges().asReadOnlyByteBuffer())
                    .get(0, rangeCount)
                    .stream()
                    .forEach(range -> buckets.set(range * rangeSize, (range + 1) * rangeSize));
              }
              if (buckets.isEmpty()) {
                finishComparison(peer, done);
              } else {
                nextRecipients.add(recipient);
                startScan();
              }
            });
  }

  /** One scan serves all recipients that have arrived during the previous one. */
  private void startScan() {
    if (scanning || nextRecipients.isEmpty()) {
      return;
    }
    scanning = true;
    SummaryScan scan =
        new SummaryScan(
            context,
            nextRecipients,
            () -> {
              scanning = false;
              startScan();
            });
    nextRecipients.clear();
    context.executor().execute(scan::readPage);
  }

  private void finishComparison(MachineId peer, boolean done) {
    comparingPeers.remove(peer);
    if (!done && context.peers().listReachablePeers().contains(peer)) {
      requestScan(List.of(peer));
    } else if (requestedPeers.contains(peer)) {
      scheduleRound(List.of());
    }
    updatePending();
  }

  private void updatePending() {
    if (!roundScheduled && comparingPeers.isEmpty() && delayedPeers.isEmpty()) {
      scanPending = false;
    }
  }
}
