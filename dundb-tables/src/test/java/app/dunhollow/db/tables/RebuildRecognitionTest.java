package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.tables.capture.LocalTransaction;
import app.dunhollow.db.tables.snapshot.TestSnapshot;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which copy continues a table's history, and which of its columns continue the source's. */
class RebuildRecognitionTest extends TwoDeviceFixture {
  private static final String CONTACTS =
      "CREATE TABLE contacts (id INTEGER PRIMARY KEY, name TEXT, street TEXT, city TEXT)";
  private static final String REPLACE_CONTACTS =
      "; DROP TABLE contacts; ALTER TABLE copy RENAME TO contacts";
  private static final String COPY_NAMES =
      "CREATE TABLE copy (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO copy SELECT id, name FROM contacts;";
  private static final String COPY_ADDRESSES =
      "CREATE TABLE addresses (contact INTEGER PRIMARY KEY, street TEXT, city TEXT); INSERT INTO addresses SELECT id, street, city FROM contacts";

  @ParameterizedTest
  @ValueSource(strings = {"INSERT", "INSERT OR IGNORE", "INSERT OR REPLACE"})
  void secondCopyOfARowGetsANewKey(String verb) {
    createContacts();
    first.execute(
        "CREATE TABLE lines (id INTEGER PRIMARY KEY, line TEXT)",
        verb + " INTO lines (line) SELECT street FROM contacts",
        verb + " INTO lines (line) SELECT city FROM contacts");
    assertSyncedRows("SELECT line FROM lines ORDER BY 1", "[[Elm], [Oak], [Oslo], [Rome]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id INTEGER PRIMARY KEY,", ""})
  void concurrentCopiesGetDistinctKeys(String keySql) {
    createContacts();
    for (TestDevice device : List.of(first, second)) {
      device.execute(
          "CREATE TABLE guests (" + keySql + "name TEXT)",
          "INSERT INTO guests (name) SELECT name FROM contacts");
    }
    assertSyncedRows("SELECT name FROM guests ORDER BY 1", "[[Ann], [Ann], [Ben], [Ben]]");
  }

  @Test
  void copyOfACopyKeepsOmittedKeys() {
    createContacts();
    executeScript(
        first,
        "CREATE TABLE middle (name TEXT); INSERT INTO middle SELECT name FROM contacts;"
            + "CREATE TABLE copy (name TEXT); INSERT INTO copy SELECT * FROM middle;"
            + "DROP TABLE contacts; DROP TABLE middle; ALTER TABLE copy RENAME TO contacts");
    second.execute("UPDATE contacts SET name = 'Bo' WHERE id = 2");
    assertSyncedRows("SELECT rowid, name FROM contacts ORDER BY 1", "[[1, Ann], [2, Bo]]");
  }

  @ParameterizedTest
  @CsvSource({
    "contacts, leads, contacts, leads",
    "contacts, leads, leads, contacts",
    "leads, contacts, leads, contacts"
  })
  void mergeOfTwoTablesContinuesTheOneWithItsName(
      String firstSource, String secondSource, String firstDrop, String secondDrop) {
    first.execute(
        CONTACTS.replace("contacts", "leads"), "INSERT INTO leads (id, name) VALUES (1, 'Lea')");
    createContacts();
    first.execute(
        CONTACTS.replace("contacts", "copy"),
        "INSERT INTO copy (name) SELECT name FROM " + firstSource,
        "INSERT INTO copy (name) SELECT name FROM " + secondSource,
        "DROP TABLE " + firstDrop,
        "DROP TABLE " + secondDrop,
        "ALTER TABLE copy RENAME TO contacts");
    second.execute(
        "UPDATE contacts SET name = name || '!'",
        "INSERT INTO contacts (id, name) VALUES (3, 'Cem')",
        "UPDATE leads SET name = 'Leo'");
    assertSyncedRows("SELECT name FROM contacts ORDER BY id", "[[Ann!], [Ben!], [Cem], [Lea]]");
    assertThat(listConflicts(second)).containsExactly("DELETED [1]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UUID", "TEXT"})
  void liquibaseKeepsTheTypeOfAKey(String declaredType) {
    first.execute(
        "CREATE TABLE items (id UUID PRIMARY KEY, name TEXT)",
        "INSERT INTO items VALUES ('a', 'Milk'), (5, 'Tea')");
    second.receiveFrom(first);
    first.execute(
        "ALTER TABLE items RENAME TO items_temporary",
        "CREATE TABLE items (id TEXT PRIMARY KEY, name TEXT, done INTEGER)",
        "INSERT INTO items (id, name) SELECT id, name FROM items_temporary",
        "DROP TABLE items_temporary");
    ensureSchema(
        first, "CREATE TABLE items (id " + declaredType + " PRIMARY KEY, name TEXT, done INTEGER)");
    second.execute("UPDATE items SET name = upper(name)", "INSERT INTO items VALUES ('b', 'Eggs')");
    assertSyncedRows("SELECT id, name FROM items ORDER BY id", "[[5, TEA], [a, MILK], [b, Eggs]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"contacts", "calls"})
  void rebuildOfALocalTableKeepsItsRelations(String table) {
    String calls =
        "CREATE TABLE calls (id INTEGER PRIMARY KEY, contact REFERENCES contacts ON DELETE CASCADE)";
    createLocalContacts();
    first.execute(
        calls.replace("TABLE", "LOCAL TABLE"),
        "INSERT INTO calls VALUES (1, 1)",
        "CREATE LOCAL VIEW names AS SELECT name FROM contacts");
    first.execute(
        "ALTER TABLE " + table + " RENAME TO former",
        table.equals("calls") ? calls : CONTACTS,
        "INSERT INTO " + table + " SELECT * FROM former",
        "DROP TABLE former");
    first.execute("INSERT INTO calls VALUES (2, 1)");
    assertThat(first.query("SELECT id, name FROM calls, names")).isEqualTo("[[1, Ann], [2, Ann]]");
    first.execute("DELETE FROM contacts");
    assertThat(first.query("SELECT id FROM calls")).isEqualTo("[]");
    assertThat(first.commits).isEmpty();
  }

  @Test
  void renameOfALocalParentKeepsItsChildren() {
    createLocalContacts();
    first.execute(
        "CREATE LOCAL TABLE calls (contact REFERENCES contacts (id))",
        "INSERT INTO calls VALUES (1)");
    first.execute(
        "ALTER TABLE contacts RENAME id TO number", "ALTER TABLE contacts RENAME TO people");
    assertThat(first.query("SELECT * FROM calls")).isEqualTo("[[1]]");
  }

  @Test
  void copyInTwoPartsKeepsOmittedKeys() {
    createContacts();
    executeScript(
        first,
        "CREATE TABLE copy (id INTEGER PRIMARY KEY, name TEXT, town TEXT);"
            + "INSERT INTO copy (name, town) SELECT name, 'None' FROM contacts WHERE id = 1;"
            + "INSERT INTO copy (town) SELECT city FROM contacts WHERE id = 2"
            + REPLACE_CONTACTS);
    second.execute("UPDATE contacts SET city = 'Bern' WHERE id = 2");
    assertSyncedRows("SELECT * FROM contacts ORDER BY 1", "[[1, Ann, None], [2, null, Bern]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        COPY_NAMES + COPY_ADDRESSES + REPLACE_CONTACTS,
        COPY_NAMES
            + COPY_ADDRESSES
            + "; DROP TABLE contacts; CREATE INDEX by_city ON addresses (city); ALTER TABLE copy RENAME TO contacts",
        COPY_NAMES
            + COPY_ADDRESSES
            + "; ALTER TABLE contacts RENAME TO former; ALTER TABLE copy RENAME TO contacts; DROP TABLE former"
      })
  void splitContinuesInTheCopyWithTheSourceName(String script) {
    createContacts();
    executeScript(first, script);
    second.execute(
        "UPDATE contacts SET name = 'Ann Lee' WHERE id = 1",
        "DELETE FROM contacts WHERE id = 2",
        "INSERT INTO contacts (id, name) VALUES (3, 'Cem')");
    assertSyncedRows("SELECT * FROM contacts ORDER BY 1", "[[1, Ann Lee], [3, Cem]]");
    assertSyncedRows("SELECT city FROM addresses ORDER BY 1", "[[Oslo], [Rome]]");
    assertThat(first.commits).noneMatch(LocalTransaction.Output::needsAdmin);
  }

  @Test
  void updateByAnOmittedKeyContinuesItsColumn() {
    createContacts();
    executeScript(
        first,
        "CREATE TABLE copy (name TEXT, town TEXT); INSERT INTO copy (name) SELECT name FROM contacts; UPDATE copy SET town = (SELECT city FROM contacts WHERE id = copy.rowid)"
            + REPLACE_CONTACTS);
    second.execute("UPDATE contacts SET city = 'Bern' WHERE id = 2");
    assertSyncedRows("SELECT * FROM contacts ORDER BY 1", "[[Ann, Oslo], [Ben, Bern]]");
  }

  @Test
  void copyThroughASubqueryContinuesTheSource() {
    createContacts();
    executeScript(
        first,
        "CREATE TABLE copy (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO copy SELECT * FROM (SELECT id, name FROM contacts)"
            + REPLACE_CONTACTS);
    second.execute("UPDATE contacts SET name = upper(name)");
    assertSyncedRows("SELECT name FROM contacts ORDER BY id", "[[ANN], [BEN]]");
  }

  @Test
  void rebuildThatWouldHideConcurrentValuesIsRefused() {
    String script =
        "CREATE TABLE copy (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO copy SELECT id + 0, name FROM contacts;"
            + COPY_ADDRESSES
            + REPLACE_CONTACTS;
    createContacts();
    List<String> expected = first.dumpDatabase();
    assertThatThrownBy(() -> executeScript(first, script))
        .hasMessageContaining("The rebuild of contacts");
    assertThat(first.dumpDatabase()).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT OR IGNORE INTO copy SELECT id, name FROM tags",
        "INSERT OR REPLACE INTO copy (id, name) SELECT t.* FROM tags t",
        "INSERT INTO copy SELECT tags.id, name FROM tags GROUP BY name"
      })
  void sameDeduplicationOnTwoDevicesKeepsOneRow(String copySql) {
    for (TestDevice device : List.of(first, second)) {
      device.execute(
          "CREATE TABLE tags (id TEXT PRIMARY KEY DEFAULT (uuid()), name TEXT)",
          "INSERT INTO tags (name) VALUES ('garden')");
    }
    assertSyncedRows("SELECT count(*) FROM tags", "[[2]]");
    for (TestDevice device : List.of(first, second)) {
      device.execute(
          "CREATE TABLE copy (id TEXT PRIMARY KEY, name TEXT UNIQUE)",
          copySql,
          "DROP TABLE tags",
          "ALTER TABLE copy RENAME TO tags");
    }
    assertSyncedRows("SELECT name FROM tags", "[[garden]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id, name label FROM contacts",
        "(id) id, ((c.name)) FROM contacts c",
        "id, CAST(name AS TEXT) AS label FROM contacts",
        "id, coalesce(name, '') COLLATE NOCASE FROM contacts",
        "id, NULL FROM contacts; UPDATE copy SET label = (SELECT name FROM contacts WHERE contacts.id = copy.id)",
        "id, NULL FROM contacts; UPDATE copy SET label = c.name FROM contacts c WHERE copy.id = c.id"
      })
  void renamedColumnKeepsConcurrentValues(String copySql) {
    createContacts();
    executeScript(
        first,
        "CREATE TABLE copy (id INTEGER PRIMARY KEY, label TEXT); INSERT INTO copy SELECT "
            + copySql
            + REPLACE_CONTACTS);
    second.execute("REPLACE INTO contacts (id, name) VALUES (2, 'Bo'), (3, 'Cem')");
    assertSyncedRows("SELECT label FROM contacts ORDER BY id", "[[Ann], [Bo], [Cem]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "count(*)"})
  void rowsWithNewKeysDoNotContinueTheSource(String term) {
    createContacts();
    first.execute(
        "CREATE TABLE other (number INTEGER PRIMARY KEY, total INTEGER)",
        "INSERT INTO other (total) SELECT " + term + " FROM contacts",
        "DROP TABLE contacts");
    second.execute("INSERT INTO contacts (id, name) VALUES (3, 'Cem')");
    assertSyncedRows("SELECT * FROM other WHERE total ISNULL", "[]");
    assertThat(listConflicts(second)).containsExactly("TABLE_DROPPED []");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        COPY_NAMES + COPY_ADDRESSES + REPLACE_CONTACTS,
        COPY_NAMES
            + "CREATE TABLE cities (id INTEGER PRIMARY KEY, city TEXT); INSERT INTO cities SELECT id, city FROM contacts; DROP TABLE contacts",
        "CREATE TABLE copy (id INTEGER PRIMARY KEY, address TEXT); INSERT INTO copy SELECT id, street || city FROM contacts"
            + REPLACE_CONTACTS,
        "CREATE TABLE copy (id INTEGER PRIMARY KEY, city TEXT); INSERT INTO copy SELECT id, upper(city) FROM contacts"
            + REPLACE_CONTACTS,
        "CREATE TABLE copy (id INTEGER PRIMARY KEY, code); INSERT INTO copy SELECT c.id, j.key FROM contacts c LEFT JOIN json_each('[]') j ON j.value = city"
            + REPLACE_CONTACTS,
        "ALTER TABLE contacts ADD address; UPDATE contacts SET address = street || city;"
            + COPY_NAMES
            + "DROP TABLE contacts",
        "ALTER TABLE contacts ADD address; UPDATE contacts SET address = street || city; ALTER TABLE contacts DROP city"
      })
  void valueThatMissesAConversionIsListedOnce(String script) {
    createContacts();
    second.execute("INSERT INTO contacts (id, city) VALUES (3, 'Lund')");
    first.receiveFrom(second);
    executeScript(first, script);
    second.execute(
        "UPDATE contacts SET city = 'Bern' WHERE id = 2",
        "INSERT INTO contacts (id, city) VALUES (4, 'Graz')");
    second.receiveFrom(first);
    second.receiveFrom(first);
    first.receiveFrom(second);
    assertThat(second.database.listConflicts())
        .map(conflict -> conflict.kind() + " " + conflict.primaryKey() + conflict.lostValues())
        .containsExactly("OVERWRITTEN [2]{city=Bern}", "OVERWRITTEN [4]{city=Graz}");
    assertThat(listConflicts(first)).doesNotContain("OVERWRITTEN [4]");
    assertThat(first.commits).noneMatch(LocalTransaction.Output::needsAdmin);
  }

  @Test
  void snapshotListsAValueThatMissesAConversion() {
    createContacts();
    executeScript(first, COPY_ADDRESSES + "; ALTER TABLE contacts DROP city");
    second.execute("UPDATE contacts SET city = 'Bern' WHERE id = 2");
    assertThat(TestSnapshot.build(first, 100).installInto(second)).isTrue();
    assertThat(listConflicts(second)).containsExactly("OVERWRITTEN [2]");
  }

  @Test
  void sameConversionOnTwoDevicesListsNoConflict() {
    createContacts();
    second.execute("INSERT INTO contacts VALUES (3, 'Cem', 'Ash', 'Lund')");
    for (TestDevice device : List.of(first, second)) {
      executeScript(
          device,
          "CREATE TABLE copy (id INTEGER PRIMARY KEY, address TEXT); INSERT INTO copy SELECT id, street || city FROM contacts"
              + REPLACE_CONTACTS);
    }
    assertSyncedRows(
        "SELECT address FROM contacts ORDER BY id", "[[ElmOslo], [OakRome], [AshLund]]");
    assertThat(listConflicts(second)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"CREATE INDEX by_name ON copy (name)", "SELECT * FROM sqlite_schema"})
  void backupDoesNotContinueTheSource(String interveningSql) {
    first.execute(CONTACTS, "CREATE INDEX by_name ON contacts (name)");
    second.receiveFrom(first);
    executeScript(
        first,
        CONTACTS.replace("contacts", "backup")
            + "; INSERT INTO backup SELECT * FROM contacts;"
            + COPY_NAMES
            + "DROP TABLE contacts;"
            + interveningSql
            + "; ALTER TABLE copy RENAME TO contacts");
    second.execute("INSERT INTO contacts (id, name) VALUES (3, 'Cem')");
    assertSyncedRows("SELECT * FROM contacts", "[[3, Cem]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SELECT * FROM sqlite_schema", "CREATE TABLE calls (contact REFERENCES contacts)"})
  void laterBackupDoesNotContinueTheSource(String interveningSql) {
    createContacts();
    executeScript(
        first,
        COPY_NAMES
            + CONTACTS.replace("contacts", "backup")
            + "; INSERT INTO backup SELECT * FROM contacts WHERE id = 1; DROP TABLE contacts;"
            + interveningSql
            + "; ALTER TABLE copy RENAME TO contacts");
    second.execute("UPDATE contacts SET name = upper(name)");
    assertSyncedRows("SELECT * FROM contacts ORDER BY id", "[[1, ANN], [2, BEN]]");
    assertSyncedRows("SELECT name FROM backup", "[[Ann]]");
  }

  @Test
  void rebuildThatStartsWithARenameKeepsSearchesAndLocalObjects() {
    createContacts();
    first.execute(
        "CREATE VIRTUAL TABLE search USING fts5(name, content='contacts')",
        "CREATE LOCAL INDEX by_name ON contacts (name)",
        "CREATE LOCAL VIEW names AS SELECT name FROM contacts INDEXED BY by_name");
    first.execute(
        "ALTER TABLE contacts RENAME TO former",
        CONTACTS,
        "INSERT INTO contacts SELECT * FROM former",
        "DROP TABLE former",
        "CREATE INDEX by_name ON contacts (name)");
    assertSyncedRows("SELECT name FROM search('ann')", "[[Ann]]");
    assertThat(first.query("SELECT * FROM names")).isEqualTo("[[Ann], [Ben]]");
    assertThat(second.database.getCatalog().findDefinition("by_name")).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "; DROP TABLE search"})
  void rebuildDropsASearchWithItsColumn(String lastSql) {
    createContacts();
    first.execute("CREATE VIRTUAL TABLE search USING fts5(city, content='contacts')");
    executeScript(first, COPY_NAMES + REPLACE_CONTACTS + lastSql);
    assertThat(first.database.getCatalog().findDefinition("search")).isNull();
  }

  @Test
  void counterStaysACounter() {
    first.execute(
        "CREATE TABLE contacts (id INTEGER PRIMARY KEY, calls INTEGER COUNTER DEFAULT 0)",
        "INSERT INTO contacts VALUES (1, 100)");
    executeScript(
        first,
        "CREATE TABLE copy (id INTEGER PRIMARY KEY, calls INTEGER); INSERT INTO copy SELECT * FROM contacts"
            + REPLACE_CONTACTS);
    second.receiveFrom(first);
    first.execute("UPDATE contacts SET calls = calls + 20");
    second.execute("UPDATE contacts SET calls = calls + 3");
    assertSyncedRows("SELECT calls FROM contacts", "[[123]]");
  }

  @Test
  void permutedKeyContinuesTheSource() {
    String template = "CREATE TABLE %s (position INTEGER, list TEXT, name TEXT, PRIMARY KEY (%s))";
    ensureSchema(first, template.formatted("contacts", "list, position"));
    first.execute("INSERT INTO contacts VALUES (1, 'home', 'Ann')");
    second.receiveFrom(first);
    executeScript(
        first,
        template.formatted("copy", "position, list")
            + "; INSERT INTO copy SELECT * FROM contacts"
            + REPLACE_CONTACTS);
    ensureSchema(
        first, template.formatted("contacts", "position, list").replace("name", "city, name"));
    second.execute("REPLACE INTO contacts VALUES (1, 'home', 'Ann Lee'), (2, 'home', 'Ben')");
    assertSyncedRows(
        "SELECT name, city FROM contacts ORDER BY position", "[[Ann Lee, null], [Ben, null]]");
  }

  @Test
  void computedValueLosesAlthoughAnotherColumnIsNewer() {
    createContacts();
    second.execute("UPDATE contacts SET city = 'Bern'");
    clock.wallMillis += 1000;
    first.execute("UPDATE contacts SET name = ' Al '");
    executeScript(
        first,
        CONTACTS.replace("contacts", "copy")
            + "; INSERT INTO copy SELECT id, trim(name), street, upper(city) FROM contacts"
            + REPLACE_CONTACTS);
    assertSyncedRows("SELECT DISTINCT name, city FROM contacts", "[[Al, Bern]]");
  }

  @Test
  void mergedOrphanOfADeferredKeyDoesNotFailTheCopy() {
    String calls =
        "CREATE TABLE calls (id TEXT PRIMARY KEY, contact REFERENCES contacts DEFERRABLE INITIALLY DEFERRED)";
    first.execute(calls);
    createContacts();
    first.execute("DELETE FROM contacts");
    second.execute("INSERT INTO calls VALUES ('a', 1)");
    first.receiveFrom(second);
    first.execute(
        calls.replace("calls", "copy"), "INSERT INTO copy SELECT * FROM calls", "DROP TABLE calls");
    assertSyncedRows("SELECT * FROM copy", "[[a, 1]]");
  }

  @Test
  void rebuildCanFollowOneThatKeepsItsBackup() {
    createContacts();
    executeScript(
        first,
        "ALTER TABLE contacts RENAME TO backup; CREATE TABLE contacts (id INTEGER PRIMARY KEY, label TEXT);"
            + "INSERT INTO contacts SELECT id, name FROM backup;"
            + "CREATE TABLE copy (id INTEGER PRIMARY KEY, title TEXT); INSERT INTO copy SELECT * FROM contacts"
            + REPLACE_CONTACTS);
    second.execute("UPDATE contacts SET name = 'Bo' WHERE id = 2");
    assertSyncedRows("SELECT title FROM contacts ORDER BY id", "[[Ann], [Bo]]");
    assertSyncedRows("SELECT name FROM backup ORDER BY id", "[[Ann], [Ben]]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reusedTemporaryNameMovesNoReference(boolean declared) {
    String view = "CREATE VIEW names AS SELECT name FROM contacts ORDER BY id";
    createContacts();
    first.execute(view);
    if (declared) {
      ensureSchema(first, CONTACTS, view);
    }
    executeScript(first, COPY_NAMES + REPLACE_CONTACTS);
    executeScript(
        first,
        COPY_NAMES
            + "DROP TABLE contacts;"
            + CONTACTS
            + "; INSERT INTO contacts (id, name) SELECT * FROM copy; DROP TABLE copy");
    assertSyncedRows("SELECT * FROM names", "[[Ann], [Ben]]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void searchIndexSurvivesARebuild(boolean createdAgain) {
    String search = "CREATE VIRTUAL TABLE search USING fts5(name, content='contacts')";
    createContacts();
    first.execute(search);
    executeScript(first, COPY_NAMES + REPLACE_CONTACTS + ";" + (createdAgain ? search : ""));
    second.execute("INSERT INTO contacts (id, name) VALUES (3, 'Cem')");
    assertSyncedRows("SELECT name FROM search('ann OR cem') ORDER BY 1", "[[Ann], [Cem]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        COPY_NAMES + "CREATE INDEX by_name ON copy (name)" + REPLACE_CONTACTS,
        "CREATE LOCAL VIEW names AS SELECT id, name FROM contacts; CREATE TABLE copy (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO copy SELECT * FROM names; DROP VIEW names"
            + REPLACE_CONTACTS,
        "ALTER TABLE contacts RENAME TO former;"
            + CONTACTS
            + "; INSERT INTO contacts SELECT * FROM former; DROP TABLE former",
        COPY_NAMES
            + "DROP TABLE contacts;"
            + CONTACTS
            + "; INSERT INTO contacts (id, name) SELECT * FROM copy; DROP TABLE copy"
      })
  void rebuiltLocalTableStaysLocal(String script) {
    createLocalContacts();
    executeScript(first, script);
    assertThat(first.commits).isEmpty();
    assertThat(first.query("SELECT id, name FROM contacts")).isEqualTo("[[1, Ann]]");
  }

  @Test
  void copyOfALocalTableUnderAnotherNameReplicates() {
    createLocalContacts();
    executeScript(first, COPY_NAMES + "DROP TABLE contacts");
    assertSyncedRows("SELECT * FROM copy", "[[1, Ann]]");
  }

  private void createLocalContacts() {
    first.execute(
        CONTACTS.replace("TABLE", "LOCAL TABLE"),
        "INSERT INTO contacts (id, name) VALUES (1, 'Ann')");
  }

  private void createContacts() {
    first.execute(
        CONTACTS,
        "INSERT INTO contacts VALUES (1, 'Ann', 'Elm', 'Oslo'), (2, 'Ben', 'Oak', 'Rome')");
    second.receiveFrom(first);
    clock.wallMillis += 1000;
  }
}
