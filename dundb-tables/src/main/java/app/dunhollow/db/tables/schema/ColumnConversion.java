package app.dunhollow.db.tables.schema;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.DropMarks;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.row.VersionBoundary;
import app.dunhollow.db.tables.sql.Names;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Says that a migration has computed values from a column, and then replaced or dropped it. Its
 * change is the DROP_COLUMN of a column that cannot exist, so no catalog depends on it.
 *
 * @param start precedes the versions of the migration's transaction; null from an earlier release
 * @param timestamps by author, the latest of the column's values that the migration has read
 * @param sums by {@link #computeTotalId}, the sums of the first session totals that it has read
 */
public record ColumnConversion(
    ByteString tableId,
    String storedId,
    String columnName,
    @Nullable VersionBoundary start,
    Map<String, BigInteger> timestamps,
    Map<Long, Sum> sums) {
  /** The {@code amount} of a session's first {@code count} increments. */
  public record Sum(long count, long amount) {}

  /** No stored id has an upper-case ASCII letter. */
  private static final String MARKER = "CONVERTED";

  private static final Pattern TIMESTAMP_ENTRY = Pattern.compile("(.+):([0-9]+)");

  private static final Pattern COUNTER_ENTRY =
      Pattern.compile("([0-9a-f]{1,16})=([0-9a-f]{1,16}),([0-9a-f]{1,16})");

  private static final Pattern START_ENTRY = Pattern.compile(">([0-9a-f]{1,16}),([0-9a-f]{1,16})");

  /** The sums stay in every catalog. */
  private static final int MAX_SUM_COUNT = 10_000;

  /** Returns null unless {@code change} is a conversion. */
  public static @Nullable ColumnConversion parse(SchemaChange change) {
    List<String> ids = change.storedIds();
    if (change.action() != SchemaChange.Action.DROP_COLUMN
        || ids.size() < 2
        || !ids.get(0).equals(MARKER)) {
      return null;
    }
    Map<String, BigInteger> timestamps = new HashMap<>();
    Map<Long, Sum> sums = new HashMap<>();
    VersionBoundary start = null;
    for (String entry : ids.subList(2, ids.size())) {
      Matcher boundary = START_ENTRY.matcher(entry);
      if (boundary.matches()) {
        start =
            new VersionBoundary(
                Long.parseUnsignedLong(boundary.group(1), 16),
                Long.parseUnsignedLong(boundary.group(2), 16));
      }
      Matcher counter = COUNTER_ENTRY.matcher(entry);
      if (counter.matches()) {
        long id = Long.parseUnsignedLong(counter.group(1), 16);
        long count = Long.parseUnsignedLong(counter.group(2), 16);
        sums.put(id, new Sum(count, Long.parseUnsignedLong(counter.group(3), 16)));
      }
      Matcher matcher = TIMESTAMP_ENTRY.matcher(entry);
      if (matcher.matches()) {
        timestamps.put(matcher.group(1), new BigInteger(matcher.group(2)));
      }
    }
    String columnName = ((Definition.Table) change.definition()).columns().get(0).name();
    return new ColumnConversion(change.tableId(), ids.get(1), columnName, start, timestamps, sums);
  }

  public SchemaChange toChange(Version version, int revision) {
    List<String> ids = new ArrayList<>(List.of(MARKER, storedId));
    if (start != null) {
      ids.add(String.format(">%x,%x", start.salt(), start.timestamp()));
    }
    new TreeMap<>(timestamps).forEach((author, timestamp) -> ids.add(author + ":" + timestamp));
    new TreeMap<>(sums)
        .forEach((id, sum) -> ids.add(String.format("%x=%x,%x", id, sum.count(), sum.amount())));
    return new SchemaChange(
        version,
        SchemaStatement.parseDefinition("CREATE TABLE _ (" + Names.quote(columnName) + ")"),
        0,
        SchemaChange.Action.DROP_COLUMN,
        revision,
        tableId,
        ids);
  }

  /** Returns the session totals that the column shows in {@code state}. */
  public List<Increments.SessionTotal> listTotals(RowState state) {
    List<Increments.SessionTotal> totals =
        Increments.listTotals(state.cells().get(Increments.COLUMN_ID));
    totals.removeIf(
        total ->
            !state.isVisible()
                || !total.columnId().equals(storedId)
                || !total.anchor().equals(state.base().anchor()));
    return totals;
  }

  public void addReadRow(ByteString key, RowState state) {
    Cell cell = state.findVisibleCell(storedId);
    if (cell != null && state.isVisible()) {
      timestamps.merge(
          cell.version().author().toString(), toTimestamp(cell.version()), BigInteger::max);
    }
    for (Increments.SessionTotal total : listTotals(state)) {
      if (hasAllSums()) {
        sums.put(computeTotalId(key, total), new Sum(total.count(), total.sum()));
      }
    }
  }

  public boolean hasAllSums() {
    return sums.size() < MAX_SUM_COUNT;
  }

  /** Returns the column of the marks that name the totals which {@link #sums} lacks. */
  public String getMarkColumnId() {
    return DropMarks.toColumnId(
        Hashes.computeHash("dundb/converted-column/1", ByteString.copyFromUtf8(storedId)));
  }

  public boolean needsMark(ByteString key, RowState state) {
    return listTotals(state).stream()
        .anyMatch(total -> !sums.containsKey(computeTotalId(key, total)));
  }

  /**
   * Returns the part of {@code total} that the migration has not read, or null if it has read all.
   */
  public @Nullable Long findUnreadAmount(
      ByteString key, RowState state, Increments.SessionTotal total) {
    Sum read = sums.get(computeTotalId(key, total));
    if (read != null) {
      return read.count() < total.count() ? total.sum() - read.amount() : null;
    }
    DropMarks marks = new DropMarks(Set.of(getMarkColumnId()));
    return marks.coversTotal(state, total) ? null : total.sum() - marks.findSeenSum(state, total);
  }

  private static long computeTotalId(ByteString key, Increments.SessionTotal total) {
    return Hashes.computeHash("dundb/converted-total/1", key, total.toVersion().author().bytes())
        .asReadOnlyByteBuffer()
        .getLong();
  }

  /**
   * Returns whether the migration whose change has {@code version} can have written {@code cell}.
   */
  public boolean hasWritten(Version version, Cell cell) {
    return cell.version().author().equals(version.author())
        && !cell.version().isAfter(version)
        && (start == null || start.precedes(cell.version(), version));
  }

  public boolean hasReadVersion(Version version) {
    BigInteger latest = timestamps.get(version.author().toString());
    return latest != null && toTimestamp(version).compareTo(latest) <= 0;
  }

  /** Appends the salt, which orders the versions of one author within a millisecond. */
  private static BigInteger toTimestamp(Version version) {
    return version
        .overflow()
        .add(BigInteger.valueOf(version.timestamp()))
        .shiftLeft(Long.SIZE)
        .add(BigInteger.valueOf(version.salt()));
  }
}
