package app.dunhollow.db.replication.fetch;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.objects.ObjectSet;
import app.dunhollow.db.replication.proto.ObjectPurpose;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Divides the missing objects of one set among its sources, so that each is sent once. */
final class Download {
  /** What one local source is asked for at a time, so that a slow one holds back little. */
  private static final long LOCAL_WINDOW_BYTES = 128 * 1024;

  final ObjectSet objects;
  final Cancellable retention;
  final List<Source> sources = new ArrayList<>(1);

  /** How much may be requested at a time. */
  long windowBytes;

  Download(ObjectSet objects) {
    this.objects = objects;
    retention = objects.retain();
  }

  void addLocalSource(Channel peer, EventLoop loop) {
    Source source =
        new Source(
            objects,
            peer,
            ObjectPurpose.LOG_ITEM,
            0,
            new FetchScheduler.Listener() {},
            loop.getNowMillis());
    source.local = true;
    sources.add(source);
  }

  /**
   * A working source keeps what it was asked for, and the nearest one gets the rest. What no
   * working source has is requested from all others.
   */
  void assignObjects(EventLoop loop) {
    long nowMillis = loop.getNowMillis();
    BitSet missing = objects.listMissing();
    sources.forEach(source -> source.updateProgress(missing, loop));
    if (tryAssignLocally(loop)) {
      return;
    }
    List<Source> working = new ArrayList<>(sources);
    working.removeIf(Source::isStalled);
    BitSet unassigned = limitToWindow(objects.listRequestable(), windowBytes);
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

  /** Drops the local sources that have failed, and returns whether any is left. */
  private boolean tryAssignLocally(EventLoop loop) {
    List<Source> local = new ArrayList<>(sources);
    local.removeIf(source -> !source.local);
    for (Source source : local) {
      if (source.isStalled() || !source.unavailable.isEmpty()) {
        source.peer.close();
      }
    }
    local.retainAll(sources);
    if (local.isEmpty()) {
      return false;
    }
    BitSet unassigned = objects.listRequestable();
    local.forEach(source -> unassigned.andNot(source.getRequested()));
    for (Source source : sources) {
      BitSet share = new BitSet();
      if (source.local) {
        share =
            limitToWindow(
                unassigned, LOCAL_WINDOW_BYTES - objects.countBytes(source.getRequested()));
        unassigned.andNot(share);
        share.or(source.getRequested());
      }
      source.setRequested(share, loop);
    }
    return true;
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

  private BitSet limitToWindow(BitSet missing, long limitBytes) {
    long byteCount = 0;
    int index = missing.nextSetBit(0);
    for (; index >= 0 && byteCount < limitBytes; index = missing.nextSetBit(index + 1)) {
      byteCount += objects.getObjectBytes(index);
    }
    return missing.get(0, index < 0 ? missing.length() : index);
  }
}
