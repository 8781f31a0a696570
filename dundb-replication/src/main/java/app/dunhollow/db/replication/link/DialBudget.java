package app.dunhollow.db.replication.link;

import app.dunhollow.db.core.id.MachineId;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Limits the connection attempts of a machine that has many unreachable peers. Thread-safe. */
final class DialBudget {
  /** A device cut off from 40 members would otherwise hold 1,000 sockets. */
  private static final int MAX_UNRESTRICTED_PEER_COUNT = 8;

  private static final long SWEEP_MILLIS_PER_PEER = 70;

  /** Leaves 6 s of the 10-second budget for a connection and two hops at 900 ms. */
  private static final long MAX_SWEEP_MILLIS = 4_000;

  private final Set<MachineId> unreachablePeers =
      Collections.newSetFromMap(new ConcurrentHashMap<>());
  private final Set<MachineId> lowPriorityPeers =
      Collections.newSetFromMap(new ConcurrentHashMap<>());
  private final AtomicLong recoveryMillis = new AtomicLong(Long.MIN_VALUE);

  /** Records whether {@code peer} had pending streams at the latest tick. */
  void setUnreachable(MachineId peer, boolean unreachable) {
    setMember(unreachablePeers, peer, unreachable);
  }

  /** Records whether {@code peer} has pending streams, and all are {@link DialPriority#LOW}. */
  void setLowPriority(MachineId peer, boolean lowPriority) {
    setMember(lowPriorityPeers, peer, lowPriority);
  }

  /** Returns whether a round for {@code peer} uses only one relay and ends old attempts. */
  boolean isRestricted(MachineId peer) {
    return unreachablePeers.size() > MAX_UNRESTRICTED_PEER_COUNT && unreachablePeers.contains(peer);
  }

  /**
   * Returns the time in which each low-priority peer is dialed once, or 0 if {@code peer} is not
   * limited.
   */
  long getSweepMillis(MachineId peer) {
    int peerCount = lowPriorityPeers.size();
    return peerCount > MAX_UNRESTRICTED_PEER_COUNT && lowPriorityPeers.contains(peer)
        ? Math.min(peerCount * SWEEP_MILLIS_PER_PEER, MAX_SWEEP_MILLIS)
        : 0;
  }

  /** Records that an attempt that started at {@code startMillis} overtook an unanswered one. */
  void recordRecovery(long startMillis) {
    recoveryMillis.accumulateAndGet(startMillis, Math::max);
  }

  /** Returns whether a link has recovered since an attempt started at {@code startMillis}. */
  boolean hasRecoveredSince(long startMillis) {
    return recoveryMillis.get() > startMillis;
  }

  private static void setMember(Set<MachineId> peers, MachineId peer, boolean member) {
    if (member) {
      peers.add(peer);
    } else {
      peers.remove(peer);
    }
  }
}
