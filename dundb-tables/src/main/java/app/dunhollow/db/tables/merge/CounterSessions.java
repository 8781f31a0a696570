package app.dunhollow.db.tables.merge;

import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The sessions under which this process increments counters. A clone of its memory continues the
 * same running totals, of which a merge keeps only one, so this class computes totals that add the
 * rest. See journal/bugs/memory-clones-share-counter-total.md.
 */
public final class CounterSessions {
  private static final int MAX_KNOWN_VERSION_COUNT = 65_536;

  /** Turns the id of a session into that of its corrections, and keeps the author's half. */
  private static final long CORRECTION_MASK = 0x5555_5555L;

  /**
   * The wall clock steps further than this when a VM snapshot is resumed, which ends the session.
   */
  private static final long MAX_CLOCK_STEP_MILLIS = 10_000;

  /** A phone's clocks step at each wake-up, and each session would enlarge its counters. */
  private static final boolean DETECTS_RESUMPTION =
      !"Dalvik".equals(System.getProperty("java.vm.name"));

  private record Slot(
      ByteString tableId, ByteString key, Version anchor, String columnId, long sessionId) {}

  /** The increments that a slot's total lacks, among the {@code knownCount} of all clones. */
  private record Deficit(long count, long sum, long knownCount) {}

  private final Environment environment;
  private final Set<Long> sessionIds = new HashSet<>();
  private final Map<Slot, Deficit> deficits = new LinkedHashMap<>();
  private @Nullable Long sessionId;
  private long clockOffsetMillis;
  private Runnable deficitListener = () -> {};

  /** The timestamp and the salt of each commit whose increments this process has counted. */
  private long[] knownVersions = new long[2];

  private int knownLength;

  /** A commit up to this timestamp may have left {@link #knownVersions}. */
  private long forgottenTimestamp = -1;

  public CounterSessions(Environment environment) {
    this.environment = environment;
  }

  /**
   * {@code listener} runs inside a merge, and must arrange a commit of {@link #listCorrections}.
   */
  public void setDeficitListener(Runnable listener) {
    deficitListener = listener;
  }

  /** Call when the totals of the present session must not continue. */
  public void endSession() {
    sessionId = null;
  }

  /**
   * Returns the session of the local increments at {@code version}. It is never stored, so a cloned
   * disk gets another. The clock separates clones that share the state of the random generator.
   */
  public long assignSessionId(Version version) {
    Clock clock = environment.clock();
    long offsetMillis = clock.getWallMillis() - clock.getMonotonicMillis();
    if (DETECTS_RESUMPTION && Math.abs(offsetMillis - clockOffsetMillis) > MAX_CLOCK_STEP_MILLIS) {
      endSession();
    }
    clockOffsetMillis = offsetMillis;
    if (sessionId == null) {
      sessionId =
          Increments.createSessionId(
              version.author(), environment.random().nextLong() + clock.getWallMillis());
      sessionIds.add(sessionId);
    }
    if (knownLength == 0 || !isKnownAt(knownLength - 2, version)) {
      addKnownVersion(version);
    }
    return sessionId;
  }

  /**
   * Returns the changes that the rows of {@code store} lack. {@code createVersion} takes the held
   * one.
   */
  public List<RowUpdate> listCorrections(TableStore store, UnaryOperator<Version> createVersion) {
    List<RowUpdate> updates = new ArrayList<>();
    deficits.forEach(
        (slot, deficit) -> {
          RowState state = store.getRows(slot.tableId()).readState(slot.key());
          Increments.SessionTotal correction =
              new Increments.SessionTotal(
                  slot.anchor(),
                  slot.anchor(),
                  slot.columnId(),
                  slot.sessionId() ^ CORRECTION_MASK,
                  deficit.knownCount(),
                  deficit.sum());
          if (updates.size() < Limits.MAX_COMMIT_ROWS
              && state.base().anchor().equals(slot.anchor())
              && findTotal(state, correction).count() < correction.count()) {
            Cell cell =
                Increments.createCell(correction, createVersion.apply(state.getHighestVersion()));
            updates.add(
                new RowUpdate(
                    slot.tableId(),
                    slot.key(),
                    new RowState(Base.NONE, Map.of(Increments.COLUMN_ID, cell)),
                    Set.of()));
          }
        });
    return updates;
  }

  /** Call before {@code store} merges the {@code rows} of a commit by a key of this device. */
  void inspectCommit(TableStore store, Iterable<RowUpdate> rows, boolean isCovered) {
    Map<Version, Boolean> isNewByVersion = new LinkedHashMap<>();
    for (RowUpdate row : rows) {
      for (Increments.SessionTotal total :
          Increments.listTotals(row.change().cells().get(Increments.COLUMN_ID))) {
        if (sessionIds.contains(total.sessionId())
            && row.amounts().get(total.columnId()) instanceof Long amount
            && isNewByVersion.computeIfAbsent(total.highestVersion(), this::isNewVersion)
            && !isCovered) {
          addIncrement(store, row, total, amount);
        }
      }
    }
    isNewByVersion.values().removeIf(isNew -> !isNew);
    if (!isNewByVersion.isEmpty()) {
      isNewByVersion.keySet().forEach(this::addKnownVersion);
      endSession();
      deficitListener.run();
    }
  }

  private void addIncrement(
      TableStore store, RowUpdate row, Increments.SessionTotal total, long amount) {
    RowState state = store.getRows(row.tableId()).readState(row.key());
    Increments.SessionTotal before = findTotal(state, total);
    Increments.SessionTotal after = findTotal(state.merge(row.change()), total);
    // After a gap in the commits, the difference of the totals includes further increments.
    if (before.count() == 0 || after.count() > before.count() + 1) {
      return;
    }
    Slot slot =
        new Slot(row.tableId(), row.key(), total.anchor(), total.columnId(), total.sessionId());
    Deficit previous = deficits.getOrDefault(slot, new Deficit(0, 0, 0));
    long count = previous.count() + before.count() + 1 - after.count();
    if (count > 0) {
      deficits.put(
          slot,
          new Deficit(
              count, previous.sum() + before.sum() + amount - after.sum(), after.count() + count));
    }
  }

  private static Increments.SessionTotal findTotal(RowState state, Increments.SessionTotal slot) {
    return Increments.listTotals(state.cells().get(Increments.COLUMN_ID)).stream()
        .filter(slot::hasSlotOf)
        .findAny()
        .orElse(slot.withCount(0, 0));
  }

  private boolean isNewVersion(Version version) {
    for (int index = 0; index < knownLength; index += 2) {
      if (isKnownAt(index, version)) {
        return false;
      }
    }
    return version.timestamp() > forgottenTimestamp;
  }

  private boolean isKnownAt(int index, Version version) {
    return knownVersions[index] == version.timestamp()
        && knownVersions[index + 1] == version.salt();
  }

  private void addKnownVersion(Version version) {
    if (knownLength == 2 * MAX_KNOWN_VERSION_COUNT) {
      knownLength /= 2;
      for (int index = 0; index < knownLength; index += 2) {
        forgottenTimestamp = Math.max(forgottenTimestamp, knownVersions[index]);
      }
      System.arraycopy(knownVersions, knownLength, knownVersions, 0, knownLength);
    } else if (knownLength == knownVersions.length) {
      knownVersions = Arrays.copyOf(knownVersions, 2 * knownLength);
    }
    knownVersions[knownLength++] = version.timestamp();
    knownVersions[knownLength++] = version.salt();
  }
}
