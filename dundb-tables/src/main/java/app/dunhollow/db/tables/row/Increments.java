package app.dunhollow.db.tables.row;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The increments of a row's counters, which a {@link RowState} holds as one cell in a reserved
 * column. Each session has its own running total, so that a merge is idempotent. See
 * journal/counters.md.
 */
public final class Increments {
  public static final String COLUMN_ID = "_dundb_increments";

  /**
   * The column in which an insert or a delete repeats the increments that its author saw. That cell
   * has the version of its base, so no merged state keeps it.
   */
  public static final String SEEN_COLUMN_ID = "_dundb_seen";

  /** The column in which a payload states what it adds to its session's totals. No state has it. */
  public static final String AMOUNTS_COLUMN_ID = "_dundb_amounts";

  /** The session of the total that a named migration computes for a counter. */
  public static final long RESULT_SESSION_ID = 0x6D69_6772_6174_6564L;

  /**
   * Starts the column id of the totals with which a reset lists what it saw of a source counter.
   */
  private static final String SOURCE_PREFIX = "_dundb_reset";

  /** Marks the count of a total that cancels the session with the inverted id, for a reset. */
  private static final long CANCEL_FLAG = 1L << 62;

  /**
   * The session of the total with which resets cancel an inserted value, until an update replaces
   * that.
   */
  private static final long ASSIGNED_VALUE_SESSION_ID = 0;

  /**
   * The {@code sum} of one session's first {@code count} increments of a column.
   *
   * @param highestVersion of all increments with that {@code anchor}
   */
  public record SessionTotal(
      Version anchor,
      Version highestVersion,
      String columnId,
      long sessionId,
      long count,
      long sum) {
    /** Returns whether both are totals of one session, column and anchor. */
    public boolean hasSlotOf(SessionTotal other) {
      return sessionId == other.sessionId
          && columnId.equals(other.columnId)
          && anchor.equals(other.anchor);
    }

    /** Returns a total of the same session, column and anchor. */
    public SessionTotal withCount(long otherCount, long otherSum) {
      return new SessionTotal(anchor, highestVersion, columnId, sessionId, otherCount, otherSum);
    }

    /** Returns a stand-in for the version of the last increment: its timestamp is the count. */
    public Version toVersion() {
      BinaryWriter writer = new BinaryWriter();
      writer.writeFixed(sessionId, Long.BYTES);
      writer.writeFixed(anchor.computeFingerprint(), Integer.BYTES);
      writer.writeText(columnId);
      return new Version(
          count,
          BigInteger.ZERO,
          new MachineId(Hashes.computeHash("dundb/session-total/1", writer.toByteString())),
          0);
    }
  }

  private static final Increments NONE = new Increments(new TreeMap<>());

  /** One session's changes of one column. */
  private record Slot(String columnId, long sessionId) {
    static final Comparator<Slot> ORDER =
        Comparator.comparing(Slot::columnId).thenComparingLong(Slot::sessionId);
  }

  /** The {@code sum} of a slot's first {@code count} increments. */
  private record Total(long count, long sum) {
    Total selectLater(Total other) {
      return count > other.count || (count == other.count && sum > other.sum) ? this : other;
    }
  }

  /** The increments of the rows with one anchor, and the highest version among them. */
  private record Totals(Version version, SortedMap<Slot, Total> bySlot) {
    Totals mergeWith(Totals other) {
      SortedMap<Slot, Total> merged = new TreeMap<>(bySlot);
      other.bySlot.forEach((slot, total) -> merged.merge(slot, total, Total::selectLater));
      return new Totals(Version.max(version, other.version), merged);
    }
  }

  private final SortedMap<Version, Totals> byAnchor;

  private Increments(SortedMap<Version, Totals> byAnchor) {
    this.byAnchor = byAnchor;
  }

  /** Returns the sum and the version of the increments of a visible row's column, or null. */
  public static @Nullable Cell findSum(RowState state, String columnId) {
    return findSum(state, columnId, state.cells().containsKey(columnId));
  }

  private static @Nullable Cell findSum(RowState state, String columnId, boolean isUpdated) {
    Cell cell = state.cells().get(COLUMN_ID);
    return cell == null || !state.isVisible()
        ? null
        : sumColumn(parseCell(cell).byAnchor.get(state.base().anchor()), columnId, isUpdated);
  }

  /** Returns a session id whose high half identifies {@code author}. */
  public static long createSessionId(MachineId author, long randomBits) {
    return ((long) author.bytes().asReadOnlyByteBuffer().getInt() << Integer.SIZE)
        | (randomBits & 0xFFFFFFFFL);
  }

  /** Returns the first bytes of the id of the author of {@code sessionId}. */
  public static ByteString getAuthorPrefix(long sessionId) {
    return Bytes.wrap(
        ByteBuffer.allocate(Integer.BYTES).putInt((int) (sessionId >> Integer.SIZE)).array());
  }

  /** Returns the totals of the increments in {@code cell}, including those that a reset cancels. */
  public static List<SessionTotal> listTotals(@Nullable Cell cell) {
    List<SessionTotal> totals = new ArrayList<>(0);
    parseCell(cell)
        .byAnchor
        .forEach(
            (anchor, anchored) ->
                anchored
                    .bySlot()
                    .forEach(
                        (slot, total) -> {
                          if (total.count() < CANCEL_FLAG) {
                            totals.add(
                                new SessionTotal(
                                    anchor,
                                    anchored.version(),
                                    slot.columnId(),
                                    slot.sessionId(),
                                    total.count(),
                                    total.sum()));
                          }
                        }));
    return totals;
  }

  private static @Nullable Cell sumColumn(
      @Nullable Totals totals, String columnId, boolean isUpdated) {
    if (totals == null) {
      return null;
    }
    return totals.bySlot().entrySet().stream()
        .filter(entry -> entry.getKey().columnId().equals(columnId))
        .filter(entry -> !isUpdated || entry.getKey().sessionId() != ASSIGNED_VALUE_SESSION_ID)
        .map(entry -> entry.getValue().sum())
        .reduce(Long::sum)
        .map(sum -> new Cell(totals.version(), sum))
        .orElse(null);
  }

  /** Returns what a column shows whose last assigned value is {@code value}. */
  public static @Nullable Object addSum(RowState state, String columnId, @Nullable Object value) {
    return value instanceof Long number && state.cells().containsKey(COLUMN_ID)
        ? (Object) (number + getSum(findSum(state, columnId)))
        : value;
  }

  /** Returns the value of an update after which the column shows {@code value}. */
  public static @Nullable Object subtractSum(
      RowState state, String columnId, @Nullable Object value) {
    return value instanceof Long number && state.cells().containsKey(COLUMN_ID)
        ? (Object) (number - getSum(findSum(state, columnId, /* isUpdated= */ true)))
        : value;
  }

  /**
   * Returns the cell of a commit that adds {@code amounts}, by column id, to the row {@code state},
   * after it has cancelled the assigned {@code resetValues} and their held increments; null if it
   * has no totals.
   *
   * @param listSources returns the counters from which named migrations compute a column
   */
  public static @Nullable Cell createCell(
      RowState state,
      Version version,
      long sessionId,
      Map<String, Long> amounts,
      Map<String, Long> resetValues,
      Function<String, Set<String>> listSources) {
    Map<Slot, Total> heldTotals = findTotals(state);
    SortedMap<Slot, Total> totals = new TreeMap<>(Slot.ORDER);
    heldTotals.forEach(
        (slot, total) -> {
          if (resetValues.containsKey(slot.columnId()) && total.count() < CANCEL_FLAG) {
            // Concurrent resets write the same slot, so the increments are cancelled once.
            totals.put(
                new Slot(slot.columnId(), ~slot.sessionId()),
                new Total(total.count() | CANCEL_FLAG, -total.sum()));
          }
        });
    resetValues.forEach(
        (columnId, value) -> {
          Slot slot = new Slot(columnId, ASSIGNED_VALUE_SESSION_ID);
          Total total = heldTotals.getOrDefault(slot, new Total(CANCEL_FLAG, 0));
          if (total.sum() != -value && total.count() < Long.MAX_VALUE) {
            totals.put(slot, new Total(total.count() + 1, -value));
          }
        });
    for (String columnId : resetValues.keySet()) {
      addSeenSources(heldTotals, columnId, listSources.apply(columnId), totals);
    }
    amounts.forEach(
        (columnId, amount) -> {
          Slot slot = new Slot(columnId, sessionId);
          // Only a modified peer exhausts a count.
          while (heldTotals.getOrDefault(slot, new Total(0, 0)).count() == Long.MAX_VALUE) {
            slot = new Slot(columnId, slot.sessionId() + 1);
          }
          Total total = heldTotals.getOrDefault(slot, new Total(0, 0));
          totals.put(slot, new Total(total.count() + 1, total.sum() + amount));
        });
    return totals.isEmpty()
        ? null
        : new Increments(new TreeMap<>(Map.of(state.base().anchor(), new Totals(version, totals))))
            .toCell();
  }

  /** Adds to {@code totals} what a reset of {@code columnId} sees of its {@code sourceIds}. */
  private static void addSeenSources(
      Map<Slot, Total> heldTotals,
      String columnId,
      Set<String> sourceIds,
      Map<Slot, Total> totals) {
    if (sourceIds.isEmpty()) {
      return;
    }
    totals.put(createResetSlot(columnId), new Total(CANCEL_FLAG, 0));
    heldTotals.forEach(
        (slot, total) -> {
          if (sourceIds.contains(slot.columnId()) && total.count() < CANCEL_FLAG) {
            Slot seen = new Slot(toSourceId(columnId, slot.columnId()), ~slot.sessionId());
            Total cancellation = new Total(total.count() | CANCEL_FLAG, -total.sum());
            if (!cancellation.equals(heldTotals.get(seen))) {
              totals.put(seen, cancellation);
            }
          }
        });
  }

  /** Returns whether a reset of {@code columnId} has listed what it saw of its source counters. */
  public static boolean hasResetOfSources(RowState state, String columnId) {
    return findTotals(state).containsKey(createResetSlot(columnId));
  }

  /** Returns the part of a migration's result for {@code columnId} that the resets subtract. */
  public static long getCancelledResult(RowState state, String columnId) {
    Total total = findTotals(state).get(new Slot(columnId, ~RESULT_SESSION_ID));
    return total == null ? 0 : -total.sum();
  }

  /**
   * Returns the sum of the increments of {@code columnId} that neither its own resets nor those of
   * the counters {@code resetIds} saw.
   */
  public static long sumUnseenIncrements(
      RowState state, String columnId, List<String> resetIds, boolean includesResult) {
    Map<Slot, Total> totals = findTotals(state);
    Total none = new Total(0, 0);
    long sum = 0;
    for (Map.Entry<Slot, Total> entry : totals.entrySet()) {
      long sessionId = entry.getKey().sessionId();
      if (entry.getKey().columnId().equals(columnId)
          && entry.getValue().count() < CANCEL_FLAG
          && (includesResult || sessionId != RESULT_SESSION_ID)) {
        Total seen = totals.getOrDefault(new Slot(columnId, ~sessionId), none);
        for (String resetId : resetIds) {
          seen =
              seen.selectLater(
                  totals.getOrDefault(new Slot(toSourceId(resetId, columnId), ~sessionId), none));
        }
        sum += entry.getValue().sum() + seen.sum();
      }
    }
    return sum;
  }

  /** Returns whether {@code cell} has a migration's result, or a reset of a converted counter. */
  public static boolean affectsResults(@Nullable Cell cell) {
    return parseCell(cell).byAnchor.values().stream()
        .flatMap(totals -> totals.bySlot().keySet().stream())
        .anyMatch(
            slot ->
                slot.sessionId() == RESULT_SESSION_ID || slot.columnId().startsWith(SOURCE_PREFIX));
  }

  private static Map<Slot, Total> findTotals(RowState state) {
    Totals totals = parseCell(state.cells().get(COLUMN_ID)).byAnchor.get(state.base().anchor());
    return totals == null ? Map.of() : totals.bySlot();
  }

  private static Slot createResetSlot(String columnId) {
    return new Slot(toSourceId(columnId, ""), ASSIGNED_VALUE_SESSION_ID);
  }

  private static String toSourceId(String resetId, String sourceId) {
    return SOURCE_PREFIX + resetId.length() + ":" + resetId + sourceId;
  }

  /** Returns the cell of a commit at {@code version} that sets one {@code total}. */
  public static Cell createCell(SessionTotal total, Version version) {
    SortedMap<Slot, Total> totals = new TreeMap<>(Slot.ORDER);
    totals.put(
        new Slot(total.columnId(), total.sessionId()), new Total(total.count(), total.sum()));
    return new Increments(new TreeMap<>(Map.of(total.anchor(), new Totals(version, totals))))
        .toCell();
  }

  /**
   * Returns the cell that adds the totals of {@code source} whose anchor {@code isMoved} to {@code
   * anchor} of {@code state}; null if that has them all. They keep their sessions, so that each
   * counts once, however many devices move it.
   */
  static @Nullable Cell moveTotals(
      @Nullable Cell source,
      Predicate<Version> isMoved,
      RowState state,
      Version anchor,
      Version version) {
    Totals held = parseCell(state.cells().get(COLUMN_ID)).byAnchor.get(anchor);
    Map<Slot, Total> heldTotals = held == null ? Map.of() : held.bySlot();
    SortedMap<Slot, Total> totals = new TreeMap<>(Slot.ORDER);
    parseCell(source)
        .byAnchor
        .forEach(
            (former, moved) -> {
              if (isMoved.test(former)) {
                moved
                    .bySlot()
                    .forEach((slot, total) -> totals.merge(slot, total, Total::selectLater));
              }
            });
    totals
        .entrySet()
        .removeIf(
            entry ->
                heldTotals.containsKey(entry.getKey())
                    && heldTotals.get(entry.getKey()).count() >= entry.getValue().count());
    return totals.isEmpty()
        ? null
        : new Increments(new TreeMap<>(Map.of(anchor, new Totals(version, totals)))).toCell();
  }

  /** Returns the union of the totals in two cells; null if it is empty. */
  public static @Nullable Cell mergeCells(@Nullable Cell first, @Nullable Cell second) {
    return mergeCells(first, second, Version.ZERO);
  }

  /**
   * Returns the union of two cells without the anchors before {@code anchor}; null if it is empty.
   */
  static @Nullable Cell mergeCells(@Nullable Cell first, @Nullable Cell second, Version anchor) {
    SortedMap<Version, Totals> merged = new TreeMap<>(parseCell(first).byAnchor);
    parseCell(second)
        .byAnchor
        .forEach((key, totals) -> merged.merge(key, totals, Totals::mergeWith));
    merged.headMap(anchor).clear();
    return merged.isEmpty() ? null : new Increments(merged).toCell();
  }

  /**
   * Writes each total of {@code state} to {@code writer}, and then passes its anchor to {@code
   * listener}.
   */
  public static void writeEachTotal(
      RowState state, BinaryWriter writer, Consumer<Version> listener) {
    parseCell(state.cells().get(COLUMN_ID))
        .byAnchor
        .forEach(
            (anchor, totals) ->
                totals
                    .bySlot()
                    .forEach(
                        (slot, total) -> {
                          writeTotal(writer, slot, total);
                          listener.accept(anchor);
                        }));
  }

  private static long getSum(@Nullable Cell cell) {
    return cell != null && cell.value() instanceof Long sum ? sum : 0;
  }

  /** A malformed cell has no increments. */
  private static Increments parseCell(@Nullable Cell cell) {
    if (cell == null || !(cell.value() instanceof ByteString bytes)) {
      return NONE;
    }
    Increments increments = parseValue(bytes);
    for (Totals totals : increments.byAnchor.values()) {
      if (totals.version().isAfter(cell.version())) {
        return NONE;
      }
    }
    return increments;
  }

  private static Increments parseValue(ByteString bytes) {
    SortedMap<Version, Totals> byAnchor = new TreeMap<>();
    try {
      for (BinaryReader reader = new BinaryReader(bytes); reader.hasRemaining(); ) {
        Version anchor = reader.readVersionWithAuthor();
        Totals totals = new Totals(reader.readVersionWithAuthor(), new TreeMap<>(Slot.ORDER));
        MalformedDataException.checkData(
            totals.version().isAfter(anchor), "versions are out of order");
        for (int count = reader.readCount(); count > 0; count--) {
          totals
              .bySlot()
              .put(
                  new Slot(reader.readText(), reader.readFixed(Long.BYTES)),
                  new Total(
                      reader.readNumber(), CodedInputStream.decodeZigZag64(reader.readNumber())));
        }
        byAnchor.put(anchor, totals);
      }
    } catch (MalformedDataException e) {
      return NONE;
    }
    return new Increments(byAnchor);
  }

  private Cell toCell() {
    BinaryWriter writer = new BinaryWriter();
    byAnchor.forEach(
        (anchor, totals) -> {
          for (Version version : List.of(anchor, totals.version())) {
            writer.writeBytes(version.author().bytes());
            writer.writeVersion(version);
          }
          writer.writeNumber(totals.bySlot().size());
          totals.bySlot().forEach((slot, total) -> writeTotal(writer, slot, total));
        });
    return new Cell(
        byAnchor.values().stream().map(Totals::version).reduce(Version.ZERO, Version::max),
        writer.toByteString());
  }

  private static void writeTotal(BinaryWriter writer, Slot slot, Total total) {
    writer.writeText(slot.columnId());
    writer.writeFixed(slot.sessionId(), Long.BYTES);
    writer.writeNumber(total.count());
    writer.writeNumber(CodedOutputStream.encodeZigZag64(total.sum()));
  }
}
