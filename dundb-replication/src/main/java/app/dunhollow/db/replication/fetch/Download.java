package app.dunhollow.db.replication.fetch;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.objects.ObjectSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Divides the missing objects of one set among its sources, so that each is sent once. */
final class Download {
  final ObjectSet objects;
  final Cancellable retention;
  final List<Source> sources = new ArrayList<>(1);

  /** How much may be requested at a time. */
  long windowBytes;

  Download(ObjectSet objects) {
    this.objects = objects;
    retention = objects.retain();
  }

  /**
   * A working source keeps what it was asked for, and the nearest one gets the rest. What no
   * working source has is requested from all others.
   */
  void assignObjects(EventLoop loop) {
    long nowMillis = loop.getNowMillis();
    BitSet missing = objects.listMissing();
    sources.forEach(source -> source.updateProgress(missing, loop));
    List<Source> working = new ArrayList<>(sources);
    working.removeIf(Source::isStalled);
    BitSet unassigned = limitToWindow(objects.listRequestable());
    Map<Source, BitSet> shares = new HashMap<>();
    working.sort(Comparator.comparing(source -> source.isPaused(nowMillis)));
    working.forEach(
        source -> shares.put(source, takeObjects(unassigned, source.getRequested(), source)));
    working.sort(Comparator.comparingLong(Source::getRoundTripMillis));
    for (Source source : working) {
      BitSet share = requireNonNull(shares.get(source));
      share.or(takeObjects(unassigned, unassigned, source));
      for (Source other : working) {
        if (share.isEmpty() && other.needsHelp(source, nowMillis)) {
          BitSet otherShare = requireNonNull(shares.get(other));
          share.or(takeObjects(otherShare, selectLaterHalf(otherShare), source));
        }
      }
    }
    for (Source source : sources) {
      BitSet share = shares.getOrDefault(source, new BitSet());
      share.or(unassigned);
      source.setRequested(share, loop);
    }
  }

  /** Removes from {@code pool} the {@code candidates} that {@code source} has, and returns them. */
  private static BitSet takeObjects(BitSet pool, BitSet candidates, Source source) {
    BitSet taken = Bitmaps.subtract(candidates, source.unavailable);
    taken.and(pool);
    pool.andNot(taken);
    return taken;
  }

  private static BitSet selectLaterHalf(BitSet indexes) {
    BitSet half = new BitSet();
    indexes.stream().skip((indexes.cardinality() + 1) / 2).forEach(half::set);
    return half;
  }

  private BitSet limitToWindow(BitSet missing) {
    long byteCount = 0;
    int index = missing.nextSetBit(0);
    for (; index >= 0 && byteCount < windowBytes; index = missing.nextSetBit(index + 1)) {
      byteCount += objects.getObjectBytes(index);
    }
    return missing.get(0, index < 0 ? missing.length() : index);
  }
}
