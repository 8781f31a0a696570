package example;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.GroupState;
import app.dunhollow.db.GroupStatus;
import app.dunhollow.db.QueryResult;
import app.dunhollow.db.Subscription;
import app.dunhollow.db.error.DunDbException;
import java.nio.file.Path;
import java.util.List;
import java.util.Scanner;

/** A shared list of chores in the terminal. */
public final class Chores {
  private static final String HELP = "Commands: add TITLE, done TITLE, invite, quit";
  private static final List<String> SCHEMA =
      List.of(
          """
          CREATE TABLE chores (
            id TEXT PRIMARY KEY DEFAULT (uuid()),
            title TEXT NOT NULL CHECK (title <> ''),
            done INTEGER NOT NULL DEFAULT 0)""");

  public static void main(String[] arguments) {
    if (arguments.length < 2) {
      System.err.println("Usage: Chores DATA_DIRECTORY LISTEN_ADDRESS [INVITATION]");
      System.exit(2);
    }
    try (Device device = Device.builder(Path.of(arguments[0])).listen(arguments[1]).open()) {
      Group group = arguments.length > 2 ? device.joinGroup(arguments[2]) : openOwnGroup(device);
      GroupStatus status = waitForJoin(group);
      if (status.state() != GroupState.WRITABLE) {
        System.err.println("Cannot write: " + status.state() + ", " + status.lastError());
        return;
      }
      group.ensureSchema(SCHEMA);
      group.watchQuery("SELECT title FROM chores WHERE NOT done ORDER BY title", Chores::printList);
      readCommands(group);
    }
  }

  private static Group openOwnGroup(Device device) {
    List<Group> groups = device.getGroups();
    return groups.isEmpty() ? device.createGroup("Chores", SCHEMA) : groups.get(0);
  }

  private static GroupStatus waitForJoin(Group group) {
    try (Subscription progress = group.watchStatus(Chores::printProgress)) {
      return group.whenWritable().join();
    }
  }

  private static void readCommands(Group group) {
    System.out.println(HELP);
    Scanner input = new Scanner(System.in);
    while (input.hasNextLine()) {
      String[] words = input.nextLine().strip().split("\\s+", 2);
      String title = words.length > 1 ? words[1] : "";
      try {
        switch (words[0]) {
          case "add" -> group.execute("INSERT INTO chores (title) VALUES (?)", title);
          case "done" -> group.execute("UPDATE chores SET done = 1 WHERE title = ?", title);
          case "invite" -> System.out.println("Invitation: " + group.createInvitation().text());
          case "quit" -> {
            return;
          }
          default -> System.out.println(HELP);
        }
      } catch (DunDbException e) {
        System.out.println(e.getMessage());
      }
    }
  }

  private static void printProgress(GroupStatus status) {
    System.out.println(status.state() + ", " + status.bytesReceived() + " bytes received");
  }

  private static void printList(QueryResult result) {
    List<String> titles = result.rows().stream().map(row -> row.getString("title")).toList();
    System.out.println("To do: " + (titles.isEmpty() ? "nothing" : String.join(", ", titles)));
  }
}
