package app.dunhollow.db;

import static app.dunhollow.db.TestDevices.INSERT_CHORE;
import static app.dunhollow.db.TestDevices.SCHEMA;
import static app.dunhollow.db.TestDevices.queryColumn;
import static app.dunhollow.db.TestDevices.waitForTitles;
import static app.dunhollow.db.TestDevices.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.FeatureLevelException;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.error.NotYetSyncedException;
import app.dunhollow.db.error.PermissionDeniedException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class NamedMigrationSyncTest {

  private static final String CAPITALIZE = "UPDATE chores SET title = upper(title)";

  @TempDir Path directory;
  @RegisterExtension final TestDevices devices = new TestDevices(() -> directory);

  @Test
  void offlineWritesOfAnOldVersionAreMigratedWithoutACall() throws InterruptedException {
    Group founder = devices.foundGroup();
    devices.joinGroup("old", founder.createInvitation()).ensureSchema(SCHEMA);
    devices.getDevice("old").close();
    assertThat(founder.migrate("capitalize", CAPITALIZE)).isTrue();
    devices.getDevice("founder").close();
    Group old = devices.restartDevice("old");
    old.execute(INSERT_CHORE, "cook");

    waitForTitles(devices.restartDevice("founder"), "COOK");
    waitUntil(old, () -> old.getMigrationNames().equals(List.of("capitalize")));
    assertThat(queryColumn(old, "SELECT title FROM chores")).containsExactly("cook");
    assertThat(old.migrate("capitalize", CAPITALIZE)).isFalse();
    old.ensureSchema(SCHEMA);
    waitForTitles(old, "COOK");
  }

  @Test
  void importedExportRunsNoMigrationAgain() {
    String append = "UPDATE chores SET title = title || '!'";
    Group founder = devices.foundGroup();
    founder.execute(INSERT_CHORE, "cook");
    founder.migrate("capitalize", CAPITALIZE);
    founder.migrate("append", append);
    founder.exportDatabase(directory.resolve("export.db"));

    Group copy = devices.getDevice("founder").importGroup("Copy", directory.resolve("export.db"));

    assertThat(copy.migrate("append", append)).isFalse();
    assertThat(copy.getMigrationNames()).containsExactly("capitalize", "append");
    assertThat(queryColumn(copy, "SELECT title FROM chores")).containsExactly("COOK!");
    assertThat(queryColumn(copy, "SELECT name FROM sqlite_schema WHERE name LIKE 'dundb%'"))
        .isEmpty();
  }

  @Test
  void readerCanOnlySkipAMigration() {
    Group founder = devices.foundGroup();
    founder.execute(INSERT_CHORE, "cook");
    founder.migrate("capitalize", CAPITALIZE);
    Group reader =
        devices.joinGroup(
            "reader", founder.createInvitation(InvitationOptions.DEFAULT.withRole(Role.READER)));

    assertThat(reader.migrate("capitalize", CAPITALIZE)).isFalse();
    reader.ensureSchema(SCHEMA);
    assertThat(queryColumn(reader, "SELECT title FROM chores")).containsExactly("COOK");
    assertThatThrownBy(() -> reader.migrate("other", CAPITALIZE))
        .isInstanceOf(PermissionDeniedException.class);
  }

  @Test
  void promotedReaderRunsItsMigrationsBeforeItsFirstWrite() throws InterruptedException {
    String rename = "ALTER TABLE notes RENAME name TO title";
    Group founder = devices.foundGroup();
    founder.execute("CREATE TABLE notes (id INTEGER PRIMARY KEY, name TEXT)");
    founder.execute("INSERT INTO notes VALUES (1, 'cook')");
    Group reader =
        devices.joinGroup(
            "reader", founder.createInvitation(InvitationOptions.DEFAULT.withRole(Role.READER)));
    assertThatThrownBy(() -> reader.migrate("rename", rename))
        .isInstanceOf(PermissionDeniedException.class);
    reader.ensureSchema(List.of("CREATE TABLE notes (id INTEGER PRIMARY KEY, title TEXT)"));
    founder.changeRole(reader.getStatus().memberId(), Role.WRITER);
    waitUntil(reader, () -> reader.getStatus().state() == GroupState.WRITABLE);

    reader.execute("INSERT INTO notes (id, title) VALUES (2, 'shop')");

    assertThat(reader.migrate("rename", rename)).isFalse();
    assertThat(queryColumn(reader, "SELECT title FROM notes ORDER BY id"))
        .containsExactly("cook", "shop");
  }

  @Test
  void promotedReaderCannotPreemptItsHandWrittenMigration() throws InterruptedException {
    String rename = "ALTER TABLE notes RENAME name TO title";
    String insert = "INSERT INTO notes (id, title) VALUES (2, 'shop')";
    Group founder = devices.foundGroup();
    founder.execute("CREATE TABLE notes (id INTEGER PRIMARY KEY, name TEXT)");
    founder.execute("INSERT INTO notes VALUES (1, 'cook')");
    Group reader =
        devices.joinGroup(
            "reader", founder.createInvitation(InvitationOptions.DEFAULT.withRole(Role.READER)));
    assertThatThrownBy(() -> reader.execute(rename)).isInstanceOf(PermissionDeniedException.class);
    reader.ensureSchema(List.of("CREATE TABLE notes (id INTEGER PRIMARY KEY, title TEXT)"));
    assertThatThrownBy(() -> reader.execute(insert)).isInstanceOf(PermissionDeniedException.class);
    founder.changeRole(reader.getStatus().memberId(), Role.WRITER);
    waitUntil(reader, () -> reader.getStatus().state() == GroupState.WRITABLE);

    assertThatThrownBy(() -> reader.execute(insert))
        .hasMessageContaining("run its migrations first");

    reader.execute(INSERT_CHORE, "sweep");
    founder.execute(rename);
    founder.execute("INSERT INTO notes VALUES (3, 'wash')");
    waitUntil(reader, () -> queryColumn(reader, "SELECT id FROM notes").size() == 2);
    reader.execute(insert);
    assertThat(queryColumn(reader, "SELECT title FROM notes ORDER BY id"))
        .containsExactly("cook", "shop", "wash");
  }

  @Test
  void failedMigrationChangesNothingAndNamesItsStatement() {
    Group founder = devices.foundGroup();
    founder.execute(INSERT_CHORE, "cook");
    assertThatThrownBy(
            () -> founder.migrate("broken", CAPITALIZE + "; UPDATE chores SET done = json(title)"))
        .isInstanceOfSatisfying(
            InvalidSqlException.class,
            failure -> assertThat(failure.getStatementIndex()).isEqualTo(1));
    assertThatThrownBy(() -> founder.migrate("", CAPITALIZE))
        .isInstanceOf(InvalidRequestException.class);

    assertThat(founder.getMigrationNames()).isEmpty();
    assertThat(queryColumn(founder, "SELECT title FROM chores")).containsExactly("cook");
  }

  @Test
  void joinerCannotMigrateBeforeItHasSynced() {
    IssuedInvitation invitation = devices.foundGroup().createInvitation();
    devices.getDevice("founder").close();
    Group joiner = devices.openDevice("joiner").joinGroup(invitation.text());
    assertThatThrownBy(() -> joiner.migrate("capitalize", CAPITALIZE))
        .isInstanceOf(NotYetSyncedException.class);
  }

  @Test
  void dropStaysInEffectWhenItsMigrationRaisesTheLevel() {
    Group founder = devices.foundGroup();
    founder.execute("CREATE TABLE notes (body TEXT)");
    founder.migrate("capitalize", "DROP TABLE notes;" + CAPITALIZE);

    assertThat(founder.getStatus().featureLevel()).isEqualTo(2);
    assertThat(devices.restartDevice("founder").getTableNames()).containsExactly("chores");
  }

  @Test
  void conversionInPlaceDeleteAndPositionsInDefinitionsNeedFeatureLevelTwo() {
    Group founder =
        devices
            .openDevice("founder", builder -> builder.maxFeatureLevel(1))
            .createGroup("Home", SCHEMA);
    assertThat(
            founder.migrate(
                "add", "ALTER TABLE chores ADD label TEXT; UPDATE chores SET label = title"))
        .isTrue();
    assertThatThrownBy(() -> founder.migrate("capitalize", CAPITALIZE))
        .isInstanceOf(FeatureLevelException.class);
    assertThatThrownBy(() -> founder.migrate("purge", "DELETE FROM chores"))
        .isInstanceOf(FeatureLevelException.class);
    assertThat(founder.getMigrationNames()).containsExactly("add");
    assertThat(founder.query("SELECT position_between(NULL, NULL)").rows()).hasSize(1);
    assertThatThrownBy(
            () -> founder.execute("CREATE VIEW next AS SELECT position_between(NULL, NULL)"))
        .isInstanceOf(FeatureLevelException.class);
  }
}
