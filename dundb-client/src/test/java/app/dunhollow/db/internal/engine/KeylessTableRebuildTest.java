package app.dunhollow.db.internal.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The rowid is the key of a table without a PRIMARY KEY, and VACUUM by itself renumbers it. */
class KeylessTableRebuildTest extends VirtualGroupFixture {
  private static final String SELECT_NOTES = "SELECT rowid || body FROM notes ORDER BY rowid";

  @BeforeEach
  void createNotes() {
    founder.execute("CREATE TABLE notes (body TEXT)");
    founder.execute("INSERT INTO notes VALUES ('first'), ('second'), ('third')");
  }

  @Test
  void rebuildKeepsHiddenKeys() throws Exception {
    writer.execute("CREATE LOCAL TABLE drafts (body TEXT)");
    writer.execute("INSERT INTO drafts VALUES ('first'), ('second')");
    List<Object> draftKeys = writer.queryColumn("SELECT rowid FROM drafts");
    writer.stop();
    Files.createFile(Path.of(writer.file + "-rebuild-due"));

    writer.start();

    assertThat(writer.queryColumn("SELECT rowid FROM drafts")).isEqualTo(draftKeys);
    assertNotesReplicate();
  }

  @Test
  void renumberedFileIsRepairedWhenItOpens() throws Exception {
    writer.stop();
    try (Connection connection = writer.openFile();
        Statement statement = connection.createStatement()) {
      statement.execute("VACUUM");
    }
    assertThat(writer.queryFile("SELECT min(rowid) FROM notes")).isOne();

    writer.start();

    assertNotesReplicate();
  }

  /** The verification of so large a file follows its first statements. */
  @Test
  void renumberedTableThatHadRowidOneIsRepairedBeforeItIsRead() throws Exception {
    founder.execute("DELETE FROM notes");
    founder.execute("INSERT INTO notes (rowid, body) VALUES (1, 'first'), (3, 'second')");
    writer.execute("CREATE LOCAL TABLE cache (content BLOB)");
    for (int index = 0; index < 3; index++) {
      writer.execute("INSERT INTO cache VALUES (zeroblob(6000000))");
    }
    writer.stop();
    try (Connection connection = writer.openFile();
        Statement statement = connection.createStatement()) {
      statement.execute("VACUUM");
    }

    writer.start();

    assertThat(writer.queryColumn(SELECT_NOTES)).containsExactly("1first", "3second");
  }

  private void assertNotesReplicate() {
    assertThat(writer.queryColumn(SELECT_NOTES)).isEqualTo(founder.queryColumn(SELECT_NOTES));
    founder.execute("DELETE FROM notes WHERE body = 'first'");
    writer.execute("UPDATE notes SET body = 'edited' WHERE body = 'second'");
    assertThat(writer.queryColumn(SELECT_NOTES))
        .hasSize(2)
        .isEqualTo(founder.queryColumn(SELECT_NOTES));
  }
}
