package app.dunhollow.db.internal.events;

import app.dunhollow.db.ChangeEvent;
import app.dunhollow.db.Cursor;
import app.dunhollow.db.QueryResult;
import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.error.NotYetSyncedException;
import app.dunhollow.db.internal.engine.GroupReader;
import app.dunhollow.db.internal.engine.ResultCodec;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.Parameters;
import app.dunhollow.db.tables.storage.MemoryBudget;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A query and the hash of its latest result. One thread uses it at a time. */
public final class LiveQuery {
  private final GroupReader reader;
  private final SqlStatement query;
  private final String searchText;

  /** Null before the first result, and empty after a failure. */
  private @Nullable ByteString latestHash;

  /** Throws if {@code query} is invalid for a reason that no later commit can remove. */
  public LiveQuery(GroupReader reader, SqlStatement query) {
    this.reader = reader;
    List<@Nullable Object> parameters = new ArrayList<>(query.parameters());
    // The app may edit an array or a date while the query is watched.
    parameters.replaceAll(
        value ->
            value instanceof byte[] bytes
                ? bytes.clone()
                : value instanceof java.util.Date ? Parameters.toValue(value) : value);
    this.query = new SqlStatement(query.sql(), parameters);
    searchText = toSearchText(query.sql());
    readIfDefined(() -> reader.openCursor(query)).ifPresent(Cursor::close);
  }

  /** Returns the result after {@code event}, if there is one and it differs from the latest. */
  Optional<QueryResult> refreshResult(ChangeEvent event, MemoryBudget.Reservation memory) {
    if (!event.schemaChanged() && !mayReadAny(event.tables())) {
      return Optional.empty();
    }
    ByteString previousHash = latestHash;
    Supplier<QueryResult> runQuery = () -> reader.runQuery(query, memory);
    latestHash = previousHash == null ? null : ByteString.EMPTY;
    Optional<QueryResult> result =
        previousHash == null ? readIfDefined(runQuery) : Optional.of(runQuery.get());
    result.ifPresent(rows -> latestHash = ResultCodec.hashResult(rows));
    return Objects.equals(latestHash, previousHash) ? Optional.empty() : result;
  }

  /** A query can read only the tables that it names, unless it names a view. */
  private boolean mayReadAny(Set<String> tables) {
    return !tables.isEmpty()
        && (tables.stream().anyMatch(this::containsName)
            || reader.getCatalog().getIndexesAndViews().stream()
                .anyMatch(definition -> containsName(definition.name())));
  }

  private boolean containsName(String name) {
    return searchText.contains(toSearchText(name));
  }

  /** Removes what can differ between two spellings of one identifier. */
  private static String toSearchText(String text) {
    return Names.normalize(text).replaceAll("[\"'`]", "");
  }

  private static <T> Optional<T> readIfDefined(Supplier<T> read) {
    try {
      return Optional.of(read.get());
    } catch (NotYetSyncedException e) {
      return Optional.empty();
    } catch (InvalidSqlException e) {
      if (GroupReader.isMissingDefinition(e)) {
        return Optional.empty();
      }
      throw e;
    }
  }
}
