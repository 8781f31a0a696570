package app.dunhollow.db.tools;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.SqlStatement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import liquibase.Contexts;
import liquibase.LabelExpression;
import liquibase.Liquibase;
import liquibase.changelog.ChangeSet;
import liquibase.database.Database;
import liquibase.database.jvm.JdbcConnection;
import liquibase.resource.DirectoryResourceAccessor;
import liquibase.sql.Sql;
import liquibase.sqlgenerator.SqlGeneratorFactory;
import org.flywaydb.core.Flyway;
import org.flywaydb.core.api.MigrationInfo;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The recipes of docs/migrations.md, on two devices that each run a data migration offline. */
class MigrationRecipeTest {

  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String CREATE_CHORES =
      "CREATE TABLE chores (id TEXT PRIMARY KEY, is_urgent INTEGER, tag TEXT, points INTEGER COUNTER DEFAULT 0)";
  private static final String COPY_TAGS =
      "CREATE TABLE tags (id INTEGER PRIMARY KEY, chore_id TEXT, name TEXT); INSERT INTO tags (chore_id, name) SELECT id, tag FROM chores;";

  private interface Recipe {
    void migrateGroup(Group group) throws Exception;
  }

  @TempDir Path directory;
  private Path scripts;
  private Device founderDevice;
  private Device joinerDevice;
  private Group founder;

  @BeforeEach
  void foundGroup() throws IOException {
    System.setProperty("liquibase.analytics.enabled", "false");
    scripts = Files.createDirectory(directory.resolve("scripts"));
    founderDevice = Device.builder(directory.resolve("founder")).listen("127.0.0.1:0").open();
    joinerDevice = Device.builder(directory.resolve("joiner")).open();
    founder = founderDevice.createGroup("Home", List.of());
  }

  @AfterEach
  void closeDevices() {
    founderDevice.close();
    joinerDevice.close();
  }

  @Test
  void flywayScriptsHaveTheEffectOfOneRun() throws Exception {
    Files.writeString(scripts.resolve("V1__create.sql"), CREATE_CHORES + ";");
    loadFlyway(founder).migrate();
    Files.writeString(
        scripts.resolve("V2__priority.sql"),
        "\uFEFF-- Version 2\r\nALTER TABLE chores ADD priority TEXT;\r\nUPDATE chores SET priority = iif(is_urgent, 'high', 'normal');\r\n");
    Files.writeString(
        scripts.resolve("V10__points.sql"), "UPDATE chores SET points = points * 10;" + COPY_TAGS);

    checkOfflineRuns(
        group -> {
          for (MigrationInfo pending : loadFlyway(group).info().pending()) {
            group.migrate(
                pending.getScript(), Files.readString(scripts.resolve(pending.getScript())));
          }
        });
  }

  @Test
  void liquibaseChangesHaveTheEffectOfOneRun() throws Exception {
    String changelog =
        "databaseChangeLog:\n- changeSet: {id: create, author: test, changes: [sql: {sql: \""
            + CREATE_CHORES
            + "\"}]}\n";
    Files.writeString(scripts.resolve("changelog.yaml"), changelog);
    try (Liquibase liquibase = openLiquibase(founder)) {
      liquibase.update(new Contexts());
    }
    Files.writeString(
        scripts.resolve("changelog.yaml"),
        changelog
            + """
            - changeSet:
                id: priority
                author: test
                changes:
                - addColumn: {tableName: chores, columns: [column: {name: priority, type: text}]}
                - addColumn: {tableName: chores, columns: [column: {name: due, type: date}]}
                - update: {tableName: chores, columns: [column: {name: priority, valueComputed: "iif(is_urgent, 'high', 'normal')"}]}
                - sql: {sql: "UPDATE chores SET points = points * 10; %s"}
                - insert: {tableName: tags, columns: [column: {name: name, value: none}]}
                - delete: {tableName: tags, where: "chore_id ISNULL"}
                - renameColumn: {tableName: chores, oldColumnName: due, newColumnName: due_on}
            """
                .formatted(COPY_TAGS));

    checkOfflineRuns(this::migrateWithLiquibase);
  }

  private void migrateWithLiquibase(Group group) throws Exception {
    try (Liquibase liquibase = openLiquibase(group)) {
      Database database = liquibase.getDatabase();
      for (ChangeSet changeSet :
          liquibase.listUnrunChangeSets(new Contexts(), new LabelExpression(), false)) {
        for (int index = 0; index < changeSet.getChanges().size(); index++) {
          String name = changeSet.getAuthor() + "/" + changeSet.getId() + "/" + index;
          List<SqlStatement> statements = new ArrayList<>();
          if (!group.getMigrationNames().contains(name)) {
            group.ensureSchema(List.of());
            database.commit();
            for (Sql sql :
                SqlGeneratorFactory.getInstance()
                    .generateSql(changeSet.getChanges().get(index), database)) {
              statements.add(SqlStatement.of(sql.toSql()));
            }
          }
          group.migrate(name, statements);
        }
      }
    }
  }

  private void checkOfflineRuns(Recipe recipe) throws Exception {
    founder.execute("INSERT INTO chores VALUES ('cat', 0, 'pets', 5)");
    Group joiner = joinerDevice.joinGroup(founder.createInvitation().text());
    assertThat(joiner.whenWritable()).succeedsWithin(TIMEOUT);
    // Each device converts a column in place while the other is offline.
    founder.requireFeatureLevel(2);
    for (long deadline = System.nanoTime() + TIMEOUT.toNanos();
        joiner.getStatus().featureLevel() < 2;
        Thread.sleep(10)) {
      assertThat(deadline - System.nanoTime()).as("nanoseconds left to reach level 2").isPositive();
    }
    joinerDevice.close();
    recipe.migrateGroup(founder);
    founder.execute("UPDATE chores SET priority = 'low'");
    String address = founderDevice.getAddresses().get(0);
    founderDevice.close();

    joinerDevice = Device.builder(directory.resolve("joiner")).open();
    joiner = joinerDevice.getGroups().get(0);
    joiner.execute("UPDATE chores SET points = points + 1");
    recipe.migrateGroup(joiner);
    founderDevice = Device.builder(directory.resolve("founder")).listen(address).open();
    founder = founderDevice.getGroups().get(0);
    assertThat(joiner.whenReplicated()).succeedsWithin(TIMEOUT);

    for (Group group : List.of(founder, joiner)) {
      assertThat(group.whenCaughtUp()).succeedsWithin(TIMEOUT);
      recipe.migrateGroup(group);
      assertThat(
              group
                  .query("SELECT priority, points, (SELECT count(*) FROM tags) FROM chores")
                  .rows()
                  .get(0)
                  .getValues())
          .containsExactly("low", 60L, 1L);
      assertThat(group.getConflicts()).isEmpty();
    }
  }

  private Flyway loadFlyway(Group group) {
    return Flyway.configure()
        .dataSource(group.getDataSource())
        .locations("filesystem:" + scripts)
        .load();
  }

  private Liquibase openLiquibase(Group group) throws Exception {
    return new Liquibase(
        "changelog.yaml",
        new DirectoryResourceAccessor(scripts),
        new JdbcConnection(group.getDataSource().getConnection()));
  }
}
