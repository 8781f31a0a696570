package app.dunhollow.db.tables.storage;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Names what a connection writes while a copy of its file must follow it. The names can include
 * writes that a savepoint has undone. Any write to the file must either add its name, call {@link
 * #stop}, or change SQLite's {@code schema_version}.
 */
public final class WriteTracker {
  /** Bounds the memory, at about 20 MB. */
  private static final int MAX_NAME_COUNT = 150_000;

  /** A row of a replicated or local table, with its metadata, lost values and equal writes. */
  public record RowId(ByteString tableId, ByteString key) {}

  /** The properties with names from {@code first} to {@code last}, both included. */
  public record PropertyRange(String first, String last) {}

  /** A new conflict needs no name, because the ids of conflicts increase. */
  public record Writes(
      Set<RowId> rows,
      Set<ByteString> recordKeys,
      Set<PropertyRange> properties,
      Set<Long> dismissedConflictIds) {
    Writes() {
      this(
          new LinkedHashSet<>(),
          new LinkedHashSet<>(),
          new LinkedHashSet<>(),
          new LinkedHashSet<>());
    }

    int countNames() {
      return rows.size() + recordKeys.size() + properties.size() + dismissedConflictIds.size();
    }
  }

  private @Nullable Writes writes;

  public void start() {
    writes = new Writes();
  }

  /** Ends the tracking, so that no copy can follow the file any longer. */
  public void stop() {
    writes = null;
  }

  /** Returns the writes since {@link #start}, or null if the tracking has ended. */
  public @Nullable Writes getWrites() {
    return writes;
  }

  public void addRow(ByteString tableId, ByteString key) {
    if (writes != null) {
      addName(writes, writes.rows(), new RowId(tableId, key));
    }
  }

  public void addRecords(Collection<ByteString> keys) {
    if (writes != null) {
      Writes present = writes;
      keys.forEach(key -> addName(present, present.recordKeys(), key));
    }
  }

  void addProperties(String firstName, String lastName) {
    if (writes != null) {
      addName(writes, writes.properties(), new PropertyRange(firstName, lastName));
    }
  }

  public void addDismissedConflict(long conflictId) {
    if (writes != null) {
      addName(writes, writes.dismissedConflictIds(), conflictId);
    }
  }

  private <T> void addName(Writes present, Set<T> names, T name) {
    if (names.add(name) && present.countNames() > MAX_NAME_COUNT) {
      stop();
    }
  }
}
