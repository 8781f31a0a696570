package app.dunhollow.db.internal.engine;

import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.JoinState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The named migrations that this process was refused as a reader. If it is promoted, they must
 * precede its first write, which would otherwise publish their columns as new ones. Confined to the
 * group's executor.
 */
final class DeferredMigrations {
  private static final Logger LOG = LoggerFactory.getLogger(DeferredMigrations.class);

  private final GroupEngine engine;
  private final Map<String, List<SqlStatement>> statementsByName = new LinkedHashMap<>(0);

  DeferredMigrations(GroupEngine engine) {
    this.engine = engine;
  }

  void addMigration(String name, List<SqlStatement> statements) {
    statementsByName.put(name, List.copyOf(statements));
  }

  boolean isEmpty() {
    return statementsByName.isEmpty();
  }

  /** Call before a local transaction. */
  void runIfPromoted() {
    while (!statementsByName.isEmpty()
        && engine.getReplica().getStatus().state() == JoinState.WRITABLE) {
      Map.Entry<String, List<SqlStatement>> first = statementsByName.entrySet().iterator().next();
      try (EngineTransaction transaction = engine.createBackgroundTransaction()) {
        transaction.runMigration(first.getKey(), first.getValue());
        transaction.commit();
        statementsByName.remove(first.getKey());
      } catch (StorageException e) {
        throw e;
      } catch (DunDbException e) {
        // The app's next call reports the failure. The later migrations depend on this one.
        LOG.warn("Cannot run a migration: groupId={}, code={}", engine.getGroupId(), e.getCode());
        statementsByName.clear();
      }
    }
  }
}
