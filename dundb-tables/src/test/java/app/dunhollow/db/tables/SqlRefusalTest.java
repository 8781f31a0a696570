package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.sql.Tokenizer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What cannot replicate, or reaches past the application's tables, is refused without effect. */
class SqlRefusalTest extends TwoDeviceFixture {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          CREATE TABLE t (a TEXT PRIMARY KEY ON CONFLICT REPLACE)   | OR REPLACE
          CREATE TABLE t (a CHECK (rowid > 0))                      | use the primary key
          CREATE TABLE t (a, _rowid_)                               | reserved
          CREATE TABLE t (a REAL PRIMARY KEY)                       | TEXT, INTEGER or BLOB
          CREATE TABLE t (a TEXT PRIMARY KEY COLLATE NOCASE)        | lower()
          CREATE TABLE t (a TEXT PRIMARY KEY, b AS (json(a)) UNIQUE)             | in an ordinary column
          CREATE TABLE t AS SELECT 1                                | INSERT ... SELECT
          CREATE TEMP TABLE t (a TEXT PRIMARY KEY)                  | ordinary table
          CREATE UNIQUE INDEX i ON chores (missing)                 | no such column
          CREATE INDEX i ON chores (title ->> 'a')                  | store the result in a column
          CREATE INDEX i ON chores (missing)                        | no such column
          CREATE TRIGGER t INSTEAD OF INSERT ON chores BEGIN SELECT 1; END | view's tables
          CREATE TRIGGER t INSERT ON missing BEGIN SELECT 1; END    | no such table
          CREATE TRIGGER t INSERT ON chores BEGIN SELECT padl(1, 2); END | no such function
          CREATE TRIGGER t INSERT ON chores BEGIN SELECT 1; END; DELETE FROM chores | separately
          CREATE VIEW v AS SELECT RAISE(ROLLBACK, 'x')              | no such function
          CREATE VIRTUAL TABLE t USING rtree(id, low, high)         | ordinary table
          CREATE VIRTUAL TABLE t USING fts5(title)                  | content='table'
          CREATE VIRTUAL TABLE t USING fts5(missing, content=chores) | no such column
          CREATE VIRTUAL TABLE title USING fts5(title, content=chores) | must differ
          CREATE VIRTUAL TABLE sqlite USING fts5(title, content=chores) | reserved
          CREATE VIRTUAL TABLE t USING fts5(title, content=chores, tokenize=icu) | unicode61
          ALTER TABLE chores ALTER title SET NOT NULL               | ADD, RENAME or DROP
          ALTER TABLE chores ADD due TEXT NOT NULL                  | constant default
          ALTER TABLE chores ADD due TEXT NOT NULL DEFAULT (NULL)   | constant default
          ALTER TABLE chores ADD due TEXT CHECK (due >= date('now')) | chores.due: SQLite fails each write
          ALTER TABLE chores ADD due CHECK (due ISNULL OR due > unixepoch()) | reads the clock
          ALTER TABLE chores ADD due CHECK (due < strftime('%Y'))   | reads the clock
          ALTER TABLE chores ADD due CHECK (due < date("NOW", '+1 day')) | reads the clock
          CREATE TABLE t (a TEXT PRIMARY KEY CHECK (date(a, 'localtime') NOTNULL)) | time zone
          CREATE TABLE t (a TEXT PRIMARY KEY, b DEFAULT (missing())) | missing
          ALTER TABLE chores ADD size INTEGER DEFAULT '0' CHECK (size > 0) | satisfies its constraints
          ALTER TABLE chores ADD size CHECK (size NOTNULL)          | satisfies its constraints
          ALTER TABLE chores ADD data DEFAULT '' CHECK (data ->> 'k') | satisfies its constraints
          ALTER TABLE chores ADD size CHECK (points > 5)            | must test that column
          ALTER TABLE chores ADD parent DEFAULT 'x' REFERENCES chores | insert that row first
          INSERT OR IGNORE INTO chores VALUES (NULL, 'x', 1)        | not assigned automatically
          INSERT OR FAIL INTO chores (title) VALUES ('x')           | OR ABORT
          INSERT INTO chores (title) VALUES ('x'), (CAST(x'ff' AS TEXT)) | BLOB
          DELETE FROM chores; DELETE FROM chores                    | separately
          DELETE FROM '_dundb_visible'                                 | reserved
          UPDATE '_dundb_visible' SET state = NULL                     | no such table
          INSERT INTO '_dundb_store' VALUES (1, 2)                  | no such table
          SELECT * FROM [_DUNDB_store]                              | reserved
          SELECT * FROM chores, /* ' */ ('_dundb_store')            | reserved
          SELECT * FROM chores JOIN (chores, ('_dundb_store'))      | reserved
          SELECT * FROM chores JOIN chores ON (SELECT 1 WHERE 1), '_dundb_store' | reserved
          CREATE TABLE t (n INT COUNTER DEFAULT 0)                  | INTEGER COUNTER
          SELECT (1, 2) IN '_dundb_store'                           | reserved
          SELECT 1 IN (SELECT 1 FROM chores, '_dundb_store')        | reserved
          SELECT 1 IN (SELECT 1 FROM ('_dundb_store'))              | reserved
          SELECT * FROM pragma_database_list                        | reserved
          SELECT * FROM sqlite_dbpage                               | reserved
          SELECT load_extension('library')                          | reserved
          SELECT last_insert_rowid()                                | RETURNING
          SELECT rowid FROM chores                                  | primary key
          UPDATE chores SET 'rowid' = 7                             | no such column
          INSERT INTO chores ('oid', title) VALUES (7, 'a')         | no such column
          SELECT oid FROM chores                                    | primary key
          EXPLAIN QUERY PLAN PRAGMA recursive_triggers = OFF        | expected SELECT
          PRAGMA recursive_triggers = OFF                           | Unsupported statement
          ATTACH ':memory:' AS other                                | Unsupported statement
          VACUUM                                                    | Unsupported statement
          COMMIT                                                    | as one transaction
          """)
  void statementIsRefusedWithAnAlternative(String sql, String expectedMessage) {
    first.execute(CHORES, "INSERT INTO chores VALUES ('sqlite_row', 'dbstat', 1)");
    List<String> expected = first.dumpDatabase();
    first.runTransaction(
        transaction ->
            assertThatThrownBy(() -> transaction.execute(ParsedStatement.parse(sql), List.of()))
                .isInstanceOf(DunDbException.class)
                .hasMessageContaining(expectedMessage));
    assertThat(first.commits).hasSize(1);
    assertThat(first.dumpDatabase()).isEqualTo(expected);
  }

  @Test
  void reservedNameIsTextInAValueList() {
    first.execute(CHORES, "INSERT INTO chores VALUES ('a', 'sqlite_sequence', 1)");
    first.execute(
        "CREATE VIEW v AS SELECT id FROM chores WHERE instr(title, 'sqlite_') UNION SELECT ('dbstat')");
    assertThat(first.database.getCatalog().findDefinition("v")).matches(Definition::isExtended);
    assertSyncedRows("SELECT * FROM v", "[[a], [dbstat]]");
    assertThat(
            first.query("SELECT id FROM chores WHERE title NOT IN ('sqlite_sequence', 'dbstat')"))
        .isEqualTo("[]");
  }

  @Test
  void misleadingWhitespaceIsNamed() {
    assertThat(Tokenizer.splitScript("-- note\r\nSELECT 1;\r\n-- end\r"))
        .containsExactly("SELECT 1");
    assertThatThrownBy(() -> Tokenizer.splitScript("-- note\rSELECT 1;\r"))
        .hasMessageContaining("expected LF or CRLF");
    assertThatThrownBy(() -> first.query("SELECT\u00a01")).hasMessageContaining("U+00A0");
  }

  @Test
  void errorsOmitRowValues() {
    first.execute(CHORES, "INSERT INTO chores VALUES ('a', 'secret', 1)");
    assertThatThrownBy(() -> first.query("SELECT json_extract('{}', title) FROM chores"))
        .hasMessage("bad JSON path")
        .hasNoCause();
  }
}
