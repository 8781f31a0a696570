package app.dunhollow.db.internal.engine;

import app.dunhollow.db.error.BusyException;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.tables.GroupDatabase;
import app.dunhollow.db.tables.storage.SearchIndexes;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/** Builds a search index when the first query on a read connection needs it. Thread-safe. */
record SearchIndexBuilder(GroupDatabase database, Replica replica, GroupLock lock) {
  /**
   * Calls {@code query} again, after {@code prepareRetry}, for each index that it has to wait for.
   */
  <T> T callWithIndexes(Supplier<T> query, Runnable prepareRetry) {
    Set<String> builtNames = new HashSet<>();
    while (true) {
      try {
        return query.get();
      } catch (InvalidSqlException e) {
        String name = SearchIndexes.getMissingIndex(database.getCatalog(), e).name();
        if (lock.isOwner() || !builtNames.add(name)) {
          lock.executeIfOpen(() -> tryBuildIndex(name));
          throw new BusyException(
              "Search index "
                  + name
                  + " is not built yet; retry after the open transaction has ended");
        }
        lock.acquireForWrite();
        try {
          buildIndex(name);
        } finally {
          lock.release();
        }
        prepareRetry.run();
      }
    }
  }

  private void tryBuildIndex(String name) {
    try {
      buildIndex(name);
    } catch (DunDbException e) {
      LoggerFactory.getLogger(SearchIndexBuilder.class)
          .warn("Cannot build a search index: code={}", e.getCode());
    }
  }

  private void buildIndex(String name) {
    try {
      database.buildSearchIndex(name);
    } catch (StorageException e) {
      throw replica.discardUnflushed(e);
    }
    replica.flush();
  }
}
