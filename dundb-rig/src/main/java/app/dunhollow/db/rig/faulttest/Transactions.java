package app.dunhollow.db.rig.faulttest;

import app.dunhollow.db.rig.checker.Event;
import app.dunhollow.db.rig.cluster.DeviceClient.Statement;
import app.dunhollow.db.rig.cluster.EmulatedDevice;
import app.dunhollow.db.rig.dataset.ValueGenerator;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Generates the workload's transactions, each with the cells that it sets. Thread-safe. */
final class Transactions {
  /** Receives one row from every transaction. */
  static final String COMMITS_TABLE = "commits";

  static final List<String> INITIAL_TABLES =
      List.of(COMMITS_TABLE, "registers", "items_0", "items_1", "items_2", "items_3");

  private static final int ITEM_TABLE_COUNT = 4;
  private static final int REGISTER_COUNT = 100;
  private static final int LARGE_VALUE_BYTES = 1_000;
  private static final int MAX_RECORDED_LENGTH = 40;

  /** A row in a table whose primary key is {@code id}. */
  record Row(String table, String id) {
    String getCellName(String column) {
      return table + "/" + id + "/" + column;
    }
  }

  /** A transaction; {@code requiredSchema} must be ensured before it runs. */
  static final class Transaction {
    final List<String> requiredSchema = new ArrayList<>();
    final List<Statement> statements = new ArrayList<>();
    final Map<String, String> cells = new HashMap<>();
    final List<Row> rows = new ArrayList<>();

    private void insertRow(Row row, String value, String conflictClause) {
      addChange(
          row,
          value,
          Statement.of(
              "INSERT INTO " + row.table() + " (id, value) VALUES (?, ?)" + conflictClause,
              row.id(),
              value));
    }

    private void addChange(Row row, String value, Statement statement) {
      statements.add(statement);
      rows.add(row);
      cells.put(row.getCellName("value"), abbreviateValue(value));
    }
  }

  private final Random random;
  private final AtomicLong transactionCount = new AtomicLong();
  private final Map<String, Row> lastItemByMember = new ConcurrentHashMap<>();

  Transactions(long seed) {
    random = new Random(seed);
  }

  static String getCreateSql(String table, String extraColumns) {
    return "CREATE TABLE IF NOT EXISTS "
        + table
        + " (id TEXT PRIMARY KEY NOT NULL, value TEXT"
        + extraColumns
        + ")";
  }

  /** Returns the form of {@code value} in the history: a long value is replaced by its hash. */
  static String abbreviateValue(String value) {
    return value.length() <= MAX_RECORDED_LENGTH
        ? value
        : UUID.nameUUIDFromBytes(value.getBytes(StandardCharsets.UTF_8)).toString();
  }

  /** Inserts an incompressible value, which lengthens joins and brings on snapshots. */
  Transaction generateLargeInsert() {
    String id = allocateId();
    byte[] value = new byte[LARGE_VALUE_BYTES];
    random.nextBytes(value);
    Transaction transaction = beginTransaction(id);
    transaction.insertRow(new Row("items_0", id), Base64.getEncoder().encodeToString(value), "");
    return transaction;
  }

  /**
   * New tables and columns are named after {@code epoch}, so that devices add them concurrently.
   */
  Transaction generateTransaction(TestGroup group, EmulatedDevice device, int epoch) {
    int percentile = random.nextInt(100);
    if (percentile < 5) {
      return generateLargeInsert();
    }
    String id = allocateId();
    String member = group.name + "/" + device.getName();
    Transaction transaction = beginTransaction(id);
    if (percentile < 55) {
      Row register =
          new Row("registers", "r" + ValueGenerator.drawZipfIndex(random, REGISTER_COUNT));
      transaction.insertRow(register, id, " ON CONFLICT (id) DO UPDATE SET value = excluded.value");
    } else if (percentile < 75) {
      Row item = new Row("items_" + ValueGenerator.drawZipfIndex(random, ITEM_TABLE_COUNT), id);
      transaction.insertRow(item, id, "");
      lastItemByMember.put(member, item);
    } else if (percentile < 83) {
      Row item = lastItemByMember.remove(member);
      if (item != null) {
        transaction.addChange(
            item,
            Event.ABSENT,
            Statement.of("DELETE FROM " + item.table() + " WHERE id = ?", item.id()));
      }
    } else if (percentile < 96) {
      String table = "added_" + epoch;
      group.tables.add(table);
      transaction.statements.add(Statement.of(getCreateSql(table, "")));
      transaction.insertRow(new Row(table, id), id, "");
    } else {
      String column = "added_" + epoch;
      transaction.requiredSchema.add(getCreateSql(COMMITS_TABLE, ", " + column + " TEXT"));
      transaction.statements.add(
          Statement.of("UPDATE " + COMMITS_TABLE + " SET " + column + " = id WHERE id = ?", id));
      transaction.cells.put(new Row(COMMITS_TABLE, id).getCellName(column), id);
    }
    return transaction;
  }

  private String allocateId() {
    return "w" + transactionCount.incrementAndGet();
  }

  private static Transaction beginTransaction(String id) {
    Transaction transaction = new Transaction();
    transaction.insertRow(new Row(COMMITS_TABLE, id), id, "");
    return transaction;
  }
}
