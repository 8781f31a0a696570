package app.dunhollow.db.tables;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Generates a schema that combines generated columns, partial and collated unique indexes, nested
 * triggers, a self-reference and a search index, and writes of several rows to it.
 */
final class RandomTreeSql {
  static final List<String> TABLES =
      List.of("(SELECT id, x, y, z, parent, total, label FROM nodes)", "inbox", "events", "totals");

  private final TestCluster cluster;
  private final String condition;
  private final String nameTerm;

  /** REPLACE deletes rows in an undefined order, which a trigger of a cascade would reveal. */
  private final boolean usesReplace;

  private final List<String> columns;
  private final List<String> generatedColumns;
  private final List<String> definitions = new ArrayList<>();

  RandomTreeSql(TestCluster cluster) {
    this.cluster = cluster;
    usesReplace = cluster.random.nextBoolean();
    condition = pickOne("", " WHERE z > 2", " WHERE z = '3'");
    nameTerm = pickOne("y", "y COLLATE NOCASE", "lower(y)", "label");
    columns =
        List.of(
            "id " + pickOne("INTEGER", "INT") + " PRIMARY KEY",
            "x INTEGER UNIQUE",
            "y TEXT" + pickOne("", " COLLATE NOCASE"),
            "z INTEGER DEFAULT 1",
            "parent INTEGER REFERENCES nodes ON UPDATE CASCADE ON DELETE "
                + pickOne("CASCADE", "SET NULL"));
    generatedColumns =
        List.of("total REAL AS (x + z)" + pickOne("", " STORED"), "label TEXT AS (upper(y))");
    definitions.add("CREATE UNIQUE INDEX by_name ON nodes (" + nameTerm + ")" + condition);
    definitions.add("CREATE TABLE inbox (x, y)");
    definitions.add("CREATE TABLE events (kind, detail)");
    definitions.add("CREATE TABLE totals (kind UNIQUE, n)");
    definitions.add(
        "CREATE TRIGGER receive AFTER INSERT ON inbox BEGIN INSERT INTO nodes (id, x, y, z) VALUES"
            + " (NEW.x + 4, NEW.x, NEW.y, 3), (NEW.x, NEW.x, 'd', 3), (7, 2, NEW.y, 1)"
            + " ON CONFLICT (x) DO UPDATE SET y = NEW.y, x = x + 1 ON CONFLICT DO NOTHING; END");
    for (String trigger :
        List.of(
            "added AFTER INSERT ON nodes BEGIN SELECT RAISE(IGNORE) WHERE NEW.z = 4; INSERT INTO events VALUES ('add', NEW.total); END",
            "renamed AFTER UPDATE OF y ON nodes BEGIN INSERT INTO events VALUES ('rename', OLD.id); END",
            "moved AFTER UPDATE OF parent ON nodes BEGIN INSERT INTO events VALUES ('move', NEW.parent); END",
            "removed AFTER DELETE ON nodes WHEN OLD.id <> '2' BEGIN INSERT INTO events VALUES ('remove', OLD.id); END",
            "releasing BEFORE INSERT ON nodes WHEN NEW.y = 'c' BEGIN UPDATE nodes SET x = NULL WHERE x = NEW.x; INSERT INTO events VALUES ('release', NEW.id); END",
            "counted AFTER INSERT ON events BEGIN INSERT INTO totals VALUES (NEW.kind, 1), ('all', 1), ('all', 2) ON CONFLICT (kind) DO UPDATE SET n = n + excluded.n; END")) {
      if (cluster.random.nextInt(3) > 0 && !(usesReplace && trigger.matches("(re)?moved .*"))) {
        definitions.add("CREATE TRIGGER " + trigger);
      }
    }
  }

  /**
   * SQLite rounds the integers of excluded after a generated column, so the reference has those
   * last.
   */
  List<String> listSchema(boolean isReference) {
    List<String> allColumns = new ArrayList<>(columns);
    for (String column : generatedColumns) {
      allColumns.add(
          isReference ? allColumns.size() : cluster.random.nextInt(allColumns.size() + 1), column);
    }
    List<String> schema = new ArrayList<>(definitions);
    schema.add(0, "CREATE TABLE nodes (" + String.join(", ", allColumns) + ")");
    if (!isReference) {
      schema.add(
          "CREATE VIRTUAL TABLE search USING fts5(id UNINDEXED, y, content='nodes', detail="
              + pickOne("full", "column", "none")
              + ")");
    }
    return schema;
  }

  String createStatement() {
    String policy = pickOne("", "", " OR IGNORE", usesReplace ? " OR REPLACE" : "");
    String where = " WHERE id = " + createKey();
    return switch (cluster.random.nextInt(10)) {
      case 0 -> "DELETE FROM " + pickOne("nodes" + where, "events", "inbox");
      case 1 ->
          "UPDATE nodes SET "
              + pickOne("id = " + createKey() + ", y = y", "parent = " + createKey())
              + where;
      case 2 ->
          "UPDATE"
              + pickOne("", " OR IGNORE")
              + " nodes SET "
              + createAssignment(createNumber(), createName())
              + where;
      case 3 -> "INSERT INTO inbox VALUES (" + createKey() + ", " + createName() + ")";
      case 4 -> "INSERT" + policy + " INTO nodes VALUES " + createRows();
      default ->
          "INSERT"
              + policy
              + " INTO nodes VALUES "
              + createRows()
              + createClauses()
              + pickOne("", " RETURNING id, x, y");
    };
  }

  /**
   * A clause without a target updates only if one key is left, because their order is undefined.
   */
  private String createClauses() {
    List<String> targets =
        new ArrayList<>(List.of("(id)", "(x)", "(" + nameTerm + ")" + condition));
    Collections.shuffle(targets, cluster.random);
    List<String> selected = targets.subList(0, 1 + cluster.random.nextInt(2));
    StringBuilder sql = new StringBuilder();
    selected.forEach(target -> sql.append(" ON CONFLICT ").append(target).append(createAction()));
    return sql
        + pickOne("", " ON CONFLICT" + (selected.size() == 2 ? createAction() : " DO NOTHING"));
  }

  private String createAction() {
    String update = " DO UPDATE SET " + createAssignment("excluded.z", "excluded.y");
    return pickOne(update, update, update + " WHERE z < excluded.z", " DO NOTHING");
  }

  private String createAssignment(String number, String name) {
    return pickOne(
        "x = " + number, "z = " + number, "y = " + name, "(x, y) = (x + 1, " + name + ")");
  }

  private String createRows() {
    List<String> rows = new ArrayList<>();
    do {
      rows.add(
          "(%s, %s, %s, %s, NULL)"
              .formatted(createKey(), createNumber(), createName(), createNumber()));
    } while (cluster.random.nextInt(3) > 0);
    return String.join(", ", rows);
  }

  private int createKey() {
    return cluster.random.nextInt(8);
  }

  private String createNumber() {
    return pickOne("NULL", "1", "2", "3", "'3'", "4", "5");
  }

  private String createName() {
    return pickOne("NULL", "'a'", "'A'", "'b'", "'c'", "'a b'");
  }

  private String pickOne(String... choices) {
    return cluster.pickOne(List.of(choices));
  }
}
