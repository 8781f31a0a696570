package app.dunhollow.db.internal.startup;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.GroupState;
import app.dunhollow.db.GroupStatus;
import app.dunhollow.db.replication.feature.FeatureSet;
import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.time.Duration;
import java.util.List;

/** The two processes of a small join, whose classes the build records for {@link Preloader}. */
public final class JoinWorkload {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  static final List<String> SCHEMA =
      List.of(
          "CREATE TABLE lists (id TEXT PRIMARY KEY NOT NULL, title TEXT NOT NULL DEFAULT '')",
          "CREATE TABLE items (id TEXT PRIMARY KEY NOT NULL, list_id TEXT REFERENCES lists (id), title TEXT, done INTEGER, created_at INTEGER)",
          "CREATE INDEX items_by_list ON items (list_id)");

  /** The update and the delete make an invitation require a snapshot. */
  static final List<String> HISTORY =
      List.of(
          "INSERT INTO lists VALUES ('list', 'Groceries')",
          "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 1000) INSERT INTO items SELECT uuid(), 'list', 'Item ' || n, 0, n FROM numbers",
          "UPDATE items SET done = 1 WHERE created_at % 3 = 0",
          "DELETE FROM items WHERE created_at % 4 = 0");

  static final String FIRST_WRITE = "INSERT INTO items VALUES (uuid(), 'list', 'Milk', 0, 0)";

  private JoinWorkload() {}

  /**
   * With a data directory as the argument, prints an invitation and serves it until standard input
   * ends. With an invitation as the second argument, joins and writes.
   */
  public static void main(String[] arguments) throws IOException {
    Path directory = Paths.get(arguments[0]);
    if (arguments.length > 1) {
      joinAndWrite(directory, arguments[1]);
      return;
    }
    try (Device founder = Device.builder(directory).listen("127.0.0.1:0").open()) {
      System.out.println(foundGroup(founder).createInvitation().text());
      var unused = System.in.read();
    }
  }

  private static Group foundGroup(Device founder) {
    Group group = founder.createGroup("Workload", SCHEMA);
    group.requireFeatureLevel(FeatureSet.LATEST_LEVEL);
    HISTORY.forEach(group::execute);
    return group;
  }

  private static void joinAndWrite(Path directory, String invitation) {
    Device device = Device.builder(directory).open();
    Group group = device.joinGroup(invitation);
    GroupStatus status = group.awaitWritable(TIMEOUT);
    if (status.state() != GroupState.WRITABLE) {
      throw new IllegalStateException("The join has status " + status + ", expected WRITABLE");
    }
    group.execute(FIRST_WRITE);
    group.query("SELECT * FROM items");
    // A close would add classes that no join needs.
    Runtime.getRuntime().halt(0);
  }
}
