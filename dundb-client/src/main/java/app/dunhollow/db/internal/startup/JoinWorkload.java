package app.dunhollow.db.internal.startup;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.GroupState;
import app.dunhollow.db.GroupStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.time.Duration;
import java.util.List;
import java.util.UUID;

/** The two processes of a small join, whose classes the build records for {@link Preloader}. */
public final class JoinWorkload {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final int ROW_COUNT = 300;
  private static final List<String> SCHEMA =
      List.of(
          "CREATE TABLE lists (id TEXT PRIMARY KEY NOT NULL, title TEXT NOT NULL DEFAULT '')",
          "CREATE TABLE items (id TEXT PRIMARY KEY NOT NULL, list_id TEXT REFERENCES lists (id), title TEXT, done INTEGER, created_at INTEGER)",
          "CREATE INDEX items_by_list ON items (list_id)");
  private static final String INSERT_ITEM = "INSERT INTO items VALUES (?, 'list', ?, 0, ?)";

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

  /** The update and the delete make an invitation require a snapshot. */
  private static Group foundGroup(Device founder) {
    Group group = founder.createGroup("Workload", SCHEMA);
    group.runTransaction(
        transaction -> {
          transaction.execute("INSERT INTO lists VALUES ('list', 'Groceries')");
          for (int index = 0; index < ROW_COUNT; index++) {
            transaction.execute(INSERT_ITEM, UUID.randomUUID().toString(), "Item " + index, index);
          }
        });
    group.execute("UPDATE items SET done = 1 WHERE created_at % 2 = 0");
    group.execute("DELETE FROM items WHERE created_at % 3 = 0");
    return group;
  }

  private static void joinAndWrite(Path directory, String invitation) {
    Device device = Device.builder(directory).open();
    Group group = device.joinGroup(invitation);
    GroupStatus status = group.awaitWritable(TIMEOUT);
    if (status.state() != GroupState.WRITABLE) {
      throw new IllegalStateException("The join has status " + status + ", expected WRITABLE");
    }
    group.execute(INSERT_ITEM, "first", "Milk", 0);
    group.query("SELECT * FROM items");
    // A close would add classes that no join needs.
    Runtime.getRuntime().halt(0);
  }
}
