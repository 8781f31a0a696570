package app.dunhollow.db.tables.staging;

import app.dunhollow.db.tables.merge.Merger;
import app.dunhollow.db.tables.storage.KeyValueTable;
import app.dunhollow.db.tables.storage.SqlConnection;
import app.dunhollow.db.tables.storage.TableStore;

/** The objects that write to one SQLite file of a group. */
public record TableFile(TableStore store, KeyValueTable records, Merger merger) {
  SqlConnection getConnection() {
    return store.getConnection();
  }
}
