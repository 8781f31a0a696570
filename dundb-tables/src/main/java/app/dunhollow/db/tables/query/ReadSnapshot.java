package app.dunhollow.db.tables.query;

import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.storage.MemoryBudget;
import app.dunhollow.db.tables.storage.UserExecution;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One committed state, for several queries. Not thread-safe.
 *
 * @param commitCount at most the count of the commits with rows that the state includes
 */
public record ReadSnapshot(ReaderPool.PinnedReader reader, Catalog catalog, long commitCount)
    implements AutoCloseable {
  public StatementResult runQuery(
      ParsedStatement query,
      List<? extends @Nullable Object> parameters,
      MemoryBudget.Reservation memory) {
    try {
      return StatementResult.readFrom(
          UserExecution.startStatement(reader.connection(), query, parameters, catalog, () -> {}),
          false,
          memory);
    } finally {
      reader.connection().setLengthLimit(Integer.MAX_VALUE);
    }
  }

  @Override
  public void close() {
    reader.close();
  }
}
