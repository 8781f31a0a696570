package app.dunhollow.db;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The streamed rows of one query, all from one committed state. Not thread-safe. */
public interface Cursor extends AutoCloseable {
  /** Returns the column names. */
  List<String> getColumns();

  /** Returns the next row, or null after the last. */
  @Nullable Row readRow();

  /** Releases the database connection of the query. */
  @Override
  void close();
}
