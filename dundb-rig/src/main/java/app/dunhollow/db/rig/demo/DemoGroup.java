package app.dunhollow.db.rig.demo;

import app.dunhollow.db.rig.cluster.DeviceClient;
import app.dunhollow.db.rig.cluster.DeviceClient.Statement;
import app.dunhollow.db.rig.cluster.Tasks;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A group of 40 tables with random rows, and the rows that every member is expected to hold. */
public final class DemoGroup {
  static final int TABLE_COUNT = 40;

  private static final int INITIAL_ROWS_PER_TABLE = 50;
  private static final List<String> TABLES =
      IntStream.range(0, TABLE_COUNT)
          .mapToObj(index -> index == 0 ? "chores" : "list_" + index)
          .toList();
  private static final String SELECT_ALL_ROWS =
      TABLES.stream()
          .map(table -> "SELECT '" + table + "', id, title FROM " + table)
          .collect(Collectors.joining(" UNION ALL "));

  private record TableRow(String table, String id, String title) {
    Statement toInsert() {
      return Statement.of("INSERT INTO " + table + " (id, title) VALUES (?, ?)", id, title);
    }
  }

  private final Set<TableRow> expectedRows = ConcurrentHashMap.newKeySet();
  private final String groupId;
  private final String invitation;

  /** Creates the group, its rows and an invitation on {@code founder}. */
  public DemoGroup(DeviceClient founder) {
    groupId =
        founder.createGroup(
            "Household",
            TABLES.stream()
                .map(
                    table ->
                        "CREATE TABLE " + table + " (id TEXT PRIMARY KEY NOT NULL, title TEXT)")
                .toList());
    for (String table : TABLES) {
      List<TableRow> rows =
          Stream.generate(() -> createRow(table, "Item " + UUID.randomUUID()))
              .limit(INITIAL_ROWS_PER_TABLE)
              .toList();
      founder.execute(groupId, rows.stream().map(TableRow::toInsert).toList()).requireSuccess();
      expectedRows.addAll(rows);
    }
    invitation = founder.createInvitation(groupId);
  }

  public String getId() {
    return groupId;
  }

  public String getInvitation() {
    return invitation;
  }

  public int getRowCount() {
    return expectedRows.size();
  }

  /** Tries to insert a row, which is expected everywhere if and only if it is acknowledged. */
  public DeviceClient.Response insertChore(DeviceClient author, String title) {
    TableRow row = createRow("chores", title);
    DeviceClient.Response response = author.execute(groupId, List.of(row.toInsert()));
    if (response.isSuccess()) {
      expectedRows.add(row);
    }
    return response;
  }

  /** Returns whether the synced {@code device} holds exactly the acknowledged rows. */
  public boolean hasExpectedRows(DeviceClient device) {
    Set<TableRow> rows = new HashSet<>();
    for (JsonNode row : device.queryRows(groupId, SELECT_ALL_ROWS)) {
      rows.add(new TableRow(row.path(0).asText(), row.path(1).asText(), row.path(2).asText()));
    }
    return rows.equals(expectedRows);
  }

  /** Waits for {@link #hasExpectedRows}, and returns false after a timeout. */
  public boolean awaitExpectedRows(DeviceClient device) {
    return Tasks.waitUntil(Duration.ofMinutes(1), () -> hasExpectedRows(device));
  }

  private static TableRow createRow(String table, String title) {
    return new TableRow(table, UUID.randomUUID().toString(), title);
  }
}
