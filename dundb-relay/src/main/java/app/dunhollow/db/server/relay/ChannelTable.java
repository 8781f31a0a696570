package app.dunhollow.db.server.relay;

import app.dunhollow.db.transport.packet.PacketChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Entries by their channels, with a timeout and a size limit. No lookup takes a lock, so the
 * entries have no order, and a cursor finds the expired ones. Thread-safe.
 */
final class ChannelTable<E extends RouteEntry> {
  /** A full table evicts the longest silent of this many entries. */
  private static final int SAMPLE_COUNT = 16;

  private static final int SWEEP_COUNT = 512;

  private final Map<PacketChannel, E> entries = new ConcurrentHashMap<>();
  private final int maxCount;
  private final Consumer<E> onRemoval;

  /** Guarded by this. */
  private Iterator<E> cursor = Collections.emptyIterator();

  /** {@code onRemoval} runs once for each entry that leaves, with no lock of this table held. */
  ChannelTable(int maxCount, Consumer<E> onRemoval) {
    this.maxCount = maxCount;
    this.onRemoval = onRemoval;
  }

  /** Records a packet on {@code channel}, and returns its entry. */
  @Nullable E refreshEntry(PacketChannel channel, long nowMillis) {
    E entry = entries.get(channel);
    if (entry != null) {
      entry.recordPacket(nowMillis);
    }
    return entry;
  }

  @Nullable E findEntry(PacketChannel channel) {
    return entries.get(channel);
  }

  /** The entry replaces that of its channel. */
  void addEntry(E entry) {
    if (entries.size() >= maxCount) {
      listNextEntries(SAMPLE_COUNT).stream()
          .min(Comparator.comparingLong(RouteEntry::getHeardMillis))
          .ifPresent(this::evictEntry);
    }
    E replaced = entries.put(entry.channel, entry);
    if (replaced != null) {
      onRemoval.accept(replaced);
    }
  }

  void removeChannel(PacketChannel channel) {
    E entry = entries.remove(channel);
    if (entry != null) {
      onRemoval.accept(entry);
    }
  }

  /** Removes {@code entry}, and closes its channel. */
  void evictEntry(E entry) {
    if (entries.remove(entry.channel, entry)) {
      onRemoval.accept(entry);
      entry.channel.close();
    }
  }

  /** Evicts {@code entry} if it has expired, and returns whether it has not. */
  boolean checkEntry(E entry, long nowMillis) {
    boolean expired = entry.isExpired(nowMillis);
    if (expired) {
      evictEntry(entry);
    }
    return !expired;
  }

  /** Checks a bounded number of entries, after those of the previous call. */
  void sweepEntries(long nowMillis) {
    listNextEntries(SWEEP_COUNT).forEach(entry -> checkEntry(entry, nowMillis));
  }

  /** Checks every entry, and counts the remaining ones that match {@code filter}. */
  long countEntries(Predicate<E> filter, long nowMillis) {
    return entries.values().stream()
        .filter(entry -> checkEntry(entry, nowMillis) && filter.test(entry))
        .count();
  }

  private synchronized List<E> listNextEntries(int count) {
    List<E> next = new ArrayList<>();
    if (!cursor.hasNext()) {
      cursor = entries.values().iterator();
    }
    while (next.size() < count && cursor.hasNext()) {
      next.add(cursor.next());
    }
    return next;
  }
}
