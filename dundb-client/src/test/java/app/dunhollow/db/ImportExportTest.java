package app.dunhollow.db;

import static app.dunhollow.db.TestDevices.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.ConstraintViolationException;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.PermissionDeniedException;
import app.dunhollow.db.error.UnsupportedSchemaException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.jdbi.v3.core.Handle;
import org.jdbi.v3.core.Jdbi;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ImportExportTest {
  @TempDir Path directory;
  @RegisterExtension final TestDevices devices = new TestDevices(() -> directory);

  @Test
  void importedDatabaseReachesAJoinerAndExportsUnchanged() {
    Path source =
        createDatabase(
            "CREATE TABLE \"odd \"\"tasks\" (id INTEGER PRIMARY KEY, list TEXT NOT NULL REFERENCES lists,"
                + " successor INTEGER REFERENCES \"odd \"\"tasks\", payload BLOB)",
            "CREATE TABLE lists (name TEXT PRIMARY KEY, weight REAL DEFAULT 1.5) WITHOUT ROWID",
            "CREATE INDEX by_weight ON lists (weight)",
            "CREATE VIEW report AS SELECT id, name, weight, successor, quote(payload) AS payload"
                + " FROM \"odd \"\"tasks\" JOIN lists ON list = name ORDER BY id",
            "INSERT INTO lists (name) VALUES ('Küche')",
            "INSERT INTO \"odd \"\"tasks\" VALUES (1, 'Küche', 2, x'00ff'), (2, 'Küche', 1, x'')");
    Group founder = devices.openDevice("founder").importGroup("Home", source);
    Path export = directory.resolve("export?.db");

    devices.joinGroup("joiner", founder.createInvitation()).exportDatabase(export);

    for (String sql :
        List.of(
            "SELECT * FROM report",
            "SELECT type, name FROM sqlite_schema WHERE sql NOTNULL ORDER BY name")) {
      assertThat(queryFile(export, sql)).isNotEmpty().isEqualTo(queryFile(source, sql));
    }
    assertThatThrownBy(() -> founder.exportDatabase(export)).hasMessageContaining("exists");
    assertThat(
            devices.getDevice("founder").importGroup("Copy", export).query("SELECT * FROM report"))
        .isEqualTo(founder.query("SELECT * FROM report"));
  }

  @Test
  void importSkipsAndroidMetadata() {
    Path source =
        createDatabase("CREATE TABLE android_metadata (locale TEXT)", "CREATE TABLE notes (body)");
    assertThat(devices.openDevice("founder").importGroup("Home", source).getTableNames())
        .containsExactly("notes");
  }

  @Test
  void assignedKeysAndUniqueKeysSurviveImportAndExport() {
    Path source =
        createDatabase(
            "CREATE TABLE tags (id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT UNIQUE)",
            "CREATE TABLE log (line)",
            "INSERT INTO tags (name) VALUES ('a')",
            "INSERT INTO log (rowid, line) VALUES (5, 'x'), (9, 'x')");
    Group group = devices.openDevice("founder").importGroup("Home", source);
    group.execute("INSERT OR IGNORE INTO tags (name) VALUES ('a'), ('b')");
    group.ensureSchema(List.of("CREATE UNIQUE INDEX by_line ON log (line)"));
    Path export = directory.resolve("export.db");

    devices.joinGroup("joiner", group.createInvitation()).exportDatabase(export);

    String log = "SELECT rowid, * FROM log";
    assertThat(queryFile(export, log)).hasSize(2).isEqualTo(queryFile(source, log));
    assertThat(queryFile(export, "SELECT * FROM tags")).hasSize(2);
    assertThat(queryFile(export, "SELECT name FROM sqlite_schema WHERE sql LIKE '%UNIQUE%'"))
        .hasToString("[{name=tags}]");
  }

  @Test
  void importAndExportKeepTriggersAndSearchIndexesWithoutFiringThem() {
    Path source =
        createDatabase(
            "CREATE TABLE notes (id INTEGER PRIMARY KEY, body, saves DEFAULT 0)",
            "CREATE VIRTUAL TABLE search USING fts5(body, content=notes, content_rowid=id)",
            "CREATE TRIGGER saved AFTER INSERT ON notes BEGIN UPDATE notes SET saves = saves + 1; INSERT INTO search (rowid, body) VALUES (new.id, new.body); END",
            "INSERT INTO notes (body) VALUES ('Äpfel')");
    Group group = devices.openDevice("founder").importGroup("Home", source);
    group.execute("INSERT INTO notes (body) VALUES ('ÄPFEL')");
    Path export = directory.resolve("export.db");

    devices.joinGroup("joiner", group.createInvitation()).exportDatabase(export);

    assertThat(
            queryFile(
                export,
                "SELECT saves FROM notes JOIN search('äpfel') ON id = search.rowid ORDER BY id"))
        .hasToString("[{saves=2}, {saves=1}]");
  }

  @Test
  void generatedColumnsSurviveImportAndExport() throws SQLException {
    Path source =
        createDatabase(
            "CREATE TABLE notes (tag AS (body ->> 'tag') STORED, size AS (length(body)), body)",
            "INSERT INTO notes VALUES (json_object('tag', 'red'))");
    Group group = devices.openDevice("founder").importGroup("Home", source);
    Path export = directory.resolve("export.db");
    devices.joinGroup("joiner", group.createInvitation()).exportDatabase(export);

    try (Connection connection = group.getDataSource().getConnection()) {
      for (String sql :
          List.of(
              "SELECT tag || size FROM notes",
              "SELECT group_concat(cid || name) FROM pragma_table_info('notes')",
              "SELECT group_concat(cid || name || hidden) FROM pragma_table_xinfo('notes')")) {
        assertThat(queryFile(export, sql)).hasSize(1).isEqualTo(queryFile(source, sql));
        ResultSet result = connection.createStatement().executeQuery(sql);
        assertThat(result.next()).isTrue();
        assertThat(queryFile(source, sql).get(0)).containsValue(result.getString(1));
      }
    }
  }

  @Test
  void readerKeepsALocalTableThatNoExportContains() {
    Group founder = devices.foundGroup();
    Group reader =
        devices.joinGroup(
            "reader", founder.createInvitation(InvitationOptions.DEFAULT.withRole(Role.READER)));
    reader.ensureSchema(List.of("CREATE LOCAL TABLE drafts (body)"));
    reader.execute("INSERT INTO drafts VALUES ('secret')");
    assertThatThrownBy(
            () ->
                reader.runTransaction(
                    transaction -> {
                      transaction.execute("DELETE FROM drafts");
                      transaction.execute(TestDevices.INSERT_CHORE, "Cook");
                    }))
        .isInstanceOf(PermissionDeniedException.class);

    Group restarted = devices.restartDevice("reader");
    Path export = directory.resolve("export.db");
    restarted.exportDatabase(export);
    assertThat(
            TestDevices.queryColumn(
                restarted, "SELECT body FROM drafts UNION SELECT title FROM chores"))
        .containsExactly("secret");
    assertThat(restarted.getSchema()).contains("CREATE LOCAL TABLE `drafts` (`body`)");
    assertThat(queryFile(export, "SELECT name FROM sqlite_schema WHERE type = 'table'"))
        .hasToString("[{name=chores}]");
  }

  @Test
  void importListsEveryUnsupportedDefinition() {
    Path source =
        createDatabase(
            "CREATE TABLE measured (a REAL PRIMARY KEY)",
            "CREATE TABLE named (id TEXT PRIMARY KEY COLLATE NOCASE)",
            "CREATE TABLE people (id TEXT PRIMARY KEY, email TEXT)",
            "CREATE INDEX by_email ON people (email ->> 'a')",
            "CREATE VIEW everyone AS SELECT * FROM people",
            "CREATE TRIGGER audit INSTEAD OF INSERT ON everyone BEGIN SELECT 1; END");
    assertThatThrownBy(() -> devices.openDevice("founder").importGroup("Home", source))
        .isInstanceOf(UnsupportedSchemaException.class)
        .hasMessageContainingAll(
            "table measured", "table named", "index by_email", "trigger audit");
    assertThat(devices.getDirectory("founder").resolve("groups")).isEmptyDirectory();
  }

  @ParameterizedTest
  @CsvSource({"UTF-8, t.name is not valid UTF-8", "UTF-16le, encoding is UTF-16"})
  void importRefusesTextThatIsNotUtf8(String encoding, String expectedMessage) {
    Path source =
        createDatabase(
            "PRAGMA encoding = '" + encoding + "'",
            "CREATE TABLE t (name TEXT PRIMARY KEY)",
            "INSERT INTO t VALUES (''), (CAST(x'4bfc636865' AS TEXT))");

    assertThatThrownBy(() -> devices.openDevice("founder").importGroup("Home", source))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void importOfABadRowOrFileLeavesNoGroup() throws IOException {
    Device device = devices.openDevice("founder");
    Path nullKey =
        createDatabase("CREATE TABLE t (id TEXT PRIMARY KEY)", "INSERT INTO t VALUES (NULL)");
    assertThatThrownBy(() -> device.importGroup("Home", nullKey))
        .isInstanceOf(ConstraintViolationException.class);
    assertThatThrownBy(() -> device.importGroup("Home", directory.resolve("missing")))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("does not exist");
    Path emptyFile = Files.createFile(directory.resolve("empty"));
    assertThatThrownBy(() -> device.importGroup("Home", emptyFile))
        .hasMessageContaining("lacks a definition");
    Path textFile = Files.writeString(directory.resolve("text"), "x".repeat(999));
    assertThatThrownBy(() -> device.importGroup("Home", textFile))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("not a database");
    assertThat(devices.getDirectory("founder").resolve("groups")).isEmptyDirectory();
  }

  @Test
  void importSplitsADatabaseThatExceedsOneCommit() {
    Path source =
        createDatabase(
            "CREATE TABLE photos (id INTEGER PRIMARY KEY, content BLOB)",
            "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 80)"
                + " INSERT INTO photos SELECT i, randomblob(500000) FROM n");
    Group group = devices.openDevice("founder").importGroup("Home", source);
    assertThat(queryColumn(group, "SELECT sum(length(content)) FROM photos"))
        .containsExactly(40_000_000L);
  }

  @Test
  void exportKeepsTheRowsOfConflictingDefinitions() throws Exception {
    Group founder = devices.foundGroup();
    devices.joinGroup("joiner", founder.createInvitation());
    devices.getDevice("joiner").close();
    founder.execute("CREATE TABLE notes (id TEXT PRIMARY KEY, body TEXT NOT NULL)");
    founder.execute("CREATE TABLE tags (name TEXT PRIMARY KEY)");
    founder.execute("CREATE INDEX by_name ON tags (name)");
    devices.getDevice("founder").close();
    Group joiner = devices.restartDevice("joiner");
    joiner.execute("CREATE TABLE notes (id TEXT PRIMARY KEY)");
    joiner.execute("CREATE TABLE tags (number INTEGER PRIMARY KEY)");
    joiner.execute("CREATE INDEX by_number ON tags (number)");
    Commit commit = joiner.execute("INSERT INTO notes VALUES ('a')");
    Group merged = devices.restartDevice("founder");
    assertThat(commit.whenReplicated()).succeedsWithin(TestDevices.TIMEOUT);

    merged.exportDatabase(directory.resolve("export.db"));

    assertThat(queryFile(directory.resolve("export.db"), "SELECT id FROM notes WHERE body IS NULL"))
        .containsExactly(Map.of("id", "a"));
  }

  @Test
  void exportOfAMergePastTheLimitsAndConstraintsCanBeImported() {
    Group founder = devices.foundGroup();
    founder.execute("CREATE TABLE files (id TEXT PRIMARY KEY, name TEXT, a BLOB, b BLOB)");
    founder.execute("INSERT INTO files (id) VALUES ('a')");
    devices.joinGroup("joiner", founder.createInvitation());
    devices.getDevice("joiner").close();
    founder.execute("UPDATE files SET a = zeroblob(5e6)");
    founder.execute(createWideTable("a", "rank CHECK (rank > 0)"));
    devices.getDevice("founder").close();
    Group joiner = devices.restartDevice("joiner");
    joiner.execute("UPDATE files SET b = zeroblob(5e6)");
    joiner.execute(createWideTable("b", "rank"));
    Commit commit = joiner.execute("INSERT INTO wide (id, rank, b299) VALUES ('a', 0, 7)");
    Group merged = devices.restartDevice("founder");
    assertThat(commit.whenReplicated()).succeedsWithin(TestDevices.TIMEOUT);

    merged.exportDatabase(directory.resolve("export.db"));
    Group copy = devices.getDevice("founder").importGroup("Copy", directory.resolve("export.db"));
    copy.execute("UPDATE files SET name = 'edited'");

    Group member = devices.joinGroup("member", copy.createInvitation());
    assertThat(member.getSchema()).isEqualTo(merged.getSchema());
    assertThat(
            queryColumn(
                member,
                "SELECT json_array(name, length(a), length(b), rank, b299) FROM files, wide"))
        .containsExactly("[\"edited\",5000000,5000000,0,7]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"search_content", "search_docsize"})
  void importDoesNotOmitATableThatIsNamedLikeAShadowTable(String table) throws IOException {
    String[] statements = {
      "CREATE TABLE notes (id INTEGER PRIMARY KEY, body)",
      "CREATE VIRTUAL TABLE search USING fts5(body, content=notes, columnsize=0)",
      "CREATE TABLE " + table + " (body)",
      "INSERT INTO " + table + " VALUES ('expected')"
    };
    Path dump = Files.writeString(directory.resolve("dump.sql"), String.join(";\n", statements));
    Device device = devices.openDevice("founder");
    for (Path source : List.of(createDatabase(statements), dump)) {
      assertThatThrownBy(() -> device.importGroup("Home", source)).hasMessageContaining(table);
    }
    assertThat(device.getGroups()).isEmpty();
  }

  @Test
  void exportKeepsAMergedRowForWhichAGeneratedColumnFails() {
    Group founder = devices.foundGroup();
    founder.execute(
        "CREATE TABLE notes (id INTEGER PRIMARY KEY, body, size AS (length(body)) STORED UNIQUE)");
    devices.joinGroup("joiner", founder.createInvitation());
    devices.getDevice("joiner").close();
    founder.execute("ALTER TABLE notes ADD COLUMN due AS (body ->> 'due')");
    founder.execute("INSERT INTO notes (id, body) VALUES (1, json_object('due', 5))");
    devices.getDevice("founder").close();
    Commit commit =
        devices.restartDevice("joiner").execute("INSERT INTO notes (id, body) VALUES (2, 'plain')");
    Group merged = devices.restartDevice("founder");
    assertThat(commit.whenReplicated()).succeedsWithin(TestDevices.TIMEOUT);

    Path export = directory.resolve("export.db");
    merged.exportDatabase(export);

    assertThat(queryFile(export, "SELECT due FROM notes WHERE id = 1")).hasToString("[{due=5}]");
    assertThat(queryFile(export, "SELECT body FROM notes WHERE size = 5"))
        .hasToString("[{body=plain}]");
    Group copy = devices.getDevice("founder").importGroup("Copy", export);
    assertThat(queryColumn(copy, "SELECT id FROM notes ORDER BY id")).containsExactly(1L, 2L);
  }

  private static String createWideTable(String columnPrefix, String firstColumn) {
    StringBuilder sql = new StringBuilder("CREATE TABLE wide (id TEXT PRIMARY KEY, " + firstColumn);
    for (int index = 0; index < 300; index++) {
      sql.append(", ").append(columnPrefix).append(index);
    }
    return sql + ")";
  }

  private Path createDatabase(String... statements) {
    Path file = directory.resolve("source.db");
    try (Handle handle = Jdbi.open("jdbc:sqlite:" + file.toUri())) {
      List.of(statements).forEach(handle::execute);
    }
    return file;
  }

  private static List<Map<String, Object>> queryFile(Path file, String sql) {
    try (Handle handle = Jdbi.open("jdbc:sqlite:" + file.toUri())) {
      return handle.select(sql).mapToMap().list();
    }
  }
}
