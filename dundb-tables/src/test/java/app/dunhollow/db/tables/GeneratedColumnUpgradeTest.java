package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.tables.storage.SqlConnection;
import org.junit.jupiter.api.Test;

/** A generated column in a file of version 3 behaves like a new one after the upgrade. */
class GeneratedColumnUpgradeTest extends TwoDeviceFixture {

  @Test
  void mergedValueThatIsNotJsonCountsAsNull() {
    first.execute("CREATE TABLE notes (id TEXT PRIMARY KEY NOT NULL, body TEXT)");
    second.receiveFrom(first);
    first.execute("ALTER TABLE notes ADD title AS (body ->> 'title')");
    // Version 3 stored the expression without the JSON check.
    SqlConnection connection = first.database.getTableStore().getConnection();
    String storedSql =
        String.valueOf(connection.queryValue("SELECT sql FROM sqlite_schema WHERE name = 'notes'"));
    String releasedSql =
        storedSql.replaceAll(
            "iif\\(\\S+ = \\S+ AND NOT json_valid\\(body, 6\\), NULL, body\\)", "body");
    assertThat(releasedSql).isNotEqualTo(storedSql).doesNotContain("json_valid");
    connection.execute("PRAGMA writable_schema = ON");
    connection.queryRows(
        "UPDATE sqlite_schema SET sql = ? WHERE name = 'notes' RETURNING 1", releasedSql);
    connection.execute("DROP TABLE _dundb_equal_writes");
    connection.execute("PRAGMA user_version = 3");
    connection.commit();
    first = first.reopen();
    second.execute("INSERT INTO notes VALUES ('a', 'text')");
    assertSyncedRows("SELECT * FROM notes", "[[a, text, null]]");
  }
}
