package app.dunhollow.db.internal.jdbc;

import app.dunhollow.db.Cursor;
import app.dunhollow.db.QueryResult;
import app.dunhollow.db.Row;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A cursor over rows that are already in memory. */
final class ListCursor implements Cursor {
  private final List<String> columns;
  private final Iterator<Row> rows;

  ListCursor(QueryResult result) {
    columns = result.columns();
    rows = result.rows().iterator();
  }

  @Override
  public List<String> getColumns() {
    return columns;
  }

  @Override
  public @Nullable Row readRow() {
    return rows.hasNext() ? rows.next() : null;
  }

  @Override
  public void close() {}
}
