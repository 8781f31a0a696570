package app.dunhollow.db.tables.capture;

import app.dunhollow.db.error.UnsupportedSchemaException;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.TableCopy;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.sql.StatementNames;
import app.dunhollow.db.tables.sql.TokenStream;
import app.dunhollow.db.tables.storage.SqlConnection;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The rows whose assigned keys a copy has omitted. They get new keys, as in any INSERT, so that
 * they cannot collide with another device's. Only a rebuild returns the source's keys to them.
 */
final class OmittedKeys {
  /** One statement's rows. {@code sourceKeys} has their keys in the source, by their new keys. */
  private record Part(ByteString sourceId, ByteString targetId, Map<Long, Long> sourceKeys) {}

  private final TableStore store;
  private List<Part> parts = new ArrayList<>();

  /** The tables whose new keys a statement may have read. */
  private Set<ByteString> exposedIds = new HashSet<>();

  OmittedKeys(TableStore store) {
    this.store = store;
  }

  /** Call after {@code copy} has run, with the result of {@link SqlConnection#takeKeyPairs}. */
  void addCopy(TableCopy copy, long[] keyPairs) {
    CatalogTable target = store.getCatalog().getTable(copy.statement().table());
    Set<Object> insertedKeys = new HashSet<>();
    if (keyPairs.length > 0) {
      String sql = "SELECT %1$s FROM %2$s WHERE %1$s >= ?";
      store
          .getConnection()
          .queryRows(formatSql(sql, target), keyPairs[0])
          .forEach(insertedKeys::addAll);
    }
    Map<Long, Long> sourceKeys = new LinkedHashMap<>();
    for (int index = 0; index < keyPairs.length; index += 2) {
      if (insertedKeys.contains(keyPairs[index])) {
        sourceKeys.put(keyPairs[index], keyPairs[index + 1]);
      }
    }
    parts.add(new Part(copy.sourceId(), copy.targetId(), sourceKeys));
    // The copy's own triggers have run before its part existed.
    recordDefinitions(copy.statement());
    if (copy.statement().returnsRows()) {
      TokenStream tokens = new TokenStream(copy.statement().sql());
      tokens.skipUntil("RETURNING");
      String resultSql = copy.statement().sql().substring(tokens.next().end());
      recordSql("SELECT " + resultSql + " FROM " + Names.quote(target.getName()), "");
    }
  }

  /** Call before each query and row change. */
  void recordStatement(ParsedStatement statement) {
    if (!parts.isEmpty()) {
      recordSql(
          statement.sql(),
          statement.kind() == ParsedStatement.Kind.INSERT ? statement.table() : "");
      recordDefinitions(statement);
    }
  }

  /** Records the views and triggers that {@code statement} can run, directly or through others. */
  private void recordDefinitions(ParsedStatement statement) {
    Set<Definition> visited = new HashSet<>();
    Deque<ParsedStatement> pending = new ArrayDeque<>(List.of(statement));
    while (!pending.isEmpty()) {
      ParsedStatement current = pending.remove();
      recordViews(current.sql(), visited);
      for (Definition.Trigger trigger : store.getCatalog().getTriggers()) {
        if (trigger.table().equals(current.table())
            && (trigger.event() == current.kind()
                || (trigger.event() == ParsedStatement.Kind.UPDATE
                    && !current.assignedColumns().isEmpty()))
            && visited.add(trigger)) {
          recordSql(trigger.toSql(), "");
          recordViews(trigger.condition(), visited);
          trigger.statements().forEach(sql -> pending.add(ParsedStatement.parse(sql)));
        }
      }
    }
  }

  private void recordViews(String sql, Set<Definition> visited) {
    for (String name : StatementNames.listNames(sql)) {
      if (store.getCatalog().findDefinition(name) instanceof Definition.View view
          && visited.add(view)) {
        recordSql(view.body(), "");
        recordViews(view.body(), visited);
      }
    }
  }

  /** One occurrence of {@code insertedTable} in {@code sql} is the target of an INSERT, no read. */
  private void recordSql(String sql, String insertedTable) {
    Set<String> names = StatementNames.listNames(sql);
    Long lastInsertKey = store.getConnection().getLastInsert().getKey();
    for (Part part : parts) {
      CatalogTable target = store.getCatalog().findTableById(part.targetId());
      if (target == null) {
        continue;
      }
      String name = Names.normalize(target.getName());
      boolean readsKey =
          StatementNames.countOccurrences(sql, name) > (name.equals(insertedTable) ? 1 : 0)
              && (!Collections.disjoint(names, Names.ROWID_NAMES)
                  || !Collections.disjoint(names, target.getDefinition().keyIds())
                  || (!target.getDefinition().hasHiddenKey()
                      && StatementNames.selectsAllColumns(sql)));
      if (readsKey
          || (names.contains("last_insert_rowid")
              && part.sourceKeys().containsKey(lastInsertKey))) {
        exposedIds.add(part.targetId());
      }
    }
  }

  /** Calls {@code action} while the rows of {@code target} have their keys of {@code source}. */
  <T> T callWithSourceKeys(CatalogTable source, CatalogTable target, Supplier<T> action) {
    if (exposedIds.contains(target.getId())) {
      throw new UnsupportedSchemaException(
          String.format(
              "The rebuild of %1$s has used the new keys of %2$s, which would not stay; copy the key or rowid of %1$s in the INSERT ... SELECT",
              source.getName(), target.getName()));
    }
    Map<Long, Long> movedKeys = new HashMap<>();
    T result;
    TableStore.Savepoint trial = store.createSavepoint();
    try {
      // Of several rows from one row of the source, the first gets its key.
      String sql =
          formatSql("UPDATE OR IGNORE %2$s SET %1$s = ? WHERE %1$s = ? RETURNING 1", target);
      for (Part part : parts) {
        if (part.sourceId().equals(source.getId()) && part.targetId().equals(target.getId())) {
          part.sourceKeys()
              .forEach(
                  (newKey, sourceKey) -> {
                    if (!store.getConnection().queryRows(sql, sourceKey, newKey).isEmpty()) {
                      movedKeys.put(newKey, sourceKey);
                    }
                  });
        }
      }
      result = action.get();
    } finally {
      trial.rollback();
    }
    parts.removeIf(
        part -> part.targetId().equals(target.getId()) || part.sourceId().equals(source.getId()));
    // The copies of target become copies of source.
    parts.replaceAll(
        part -> {
          if (!part.sourceId().equals(target.getId())) {
            return part;
          }
          Map<Long, Long> sourceKeys = new LinkedHashMap<>(part.sourceKeys());
          sourceKeys.replaceAll((newKey, key) -> movedKeys.getOrDefault(key, key));
          return new Part(source.getId(), part.targetId(), sourceKeys);
        });
    return result;
  }

  /** Returns an action that restores the present state. */
  Runnable markState() {
    List<Part> initialParts = List.copyOf(parts);
    Set<ByteString> initialIds = Set.copyOf(exposedIds);
    return () -> {
      parts = new ArrayList<>(initialParts);
      exposedIds = new HashSet<>(initialIds);
    };
  }

  private static String formatSql(String template, CatalogTable table) {
    return String.format(template, table.getRowNumberColumn(), Names.quote(table.getName()));
  }
}
