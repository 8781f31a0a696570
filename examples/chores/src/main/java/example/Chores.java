package example;

import app.dunhollow.db.Account;
import app.dunhollow.db.AccountState;
import app.dunhollow.db.AccountStatus;
import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.GroupState;
import app.dunhollow.db.GroupStatus;
import app.dunhollow.db.QueryResult;
import app.dunhollow.db.Subscription;
import app.dunhollow.db.error.DunDbException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Scanner;

/** A shared list of chores in the terminal. */
public final class Chores {
  private static final String HELP = "Commands: add TITLE, done TITLE, photo FILE TITLE, save FILE TITLE, find WORD, invite, link, devices, remove DEVICE_ID, quit";
  private static final List<String> SCHEMA =
      List.of(
          """
          CREATE TABLE chores (
            id TEXT PRIMARY KEY DEFAULT (uuid()),
            title TEXT NOT NULL CHECK (title <> ''),
            is_done INTEGER NOT NULL DEFAULT 0,
            is_urgent INTEGER NOT NULL DEFAULT 0,
            photo TEXT ATTACHMENT)""",
          "CREATE VIRTUAL TABLE search USING fts5(title, content=chores)");

  public static void main(String[] arguments) {
    if (arguments.length < 2) {
      System.err.println("Usage: Chores DATA_DIRECTORY LISTEN_ADDRESS [INVITATION | LINK_CODE | ACCOUNT_KEY]");
      System.exit(2);
    }
    try (Device device = Device.builder(Path.of(arguments[0])).listen(arguments[1]).open()) {
      String text = arguments.length > 2 ? arguments[2] : "";
      AccountStatus account = openAccount(device.getAccount(), text);
      if (account.state() != AccountState.ACTIVE) {
        System.err.println("No account: " + account.state() + ", " + account.lastError());
        return;
      }
      Group group = text.startsWith("dundb1_") ? device.joinGroup(text) : openOwnGroup(device);
      GroupStatus status = waitForJoin(group);
      if (status.state() != GroupState.WRITABLE) {
        System.err.println("Cannot write: " + status.state() + ", " + status.lastError());
        return;
      }
      runMigrations(group);
      group.ensureSchema(SCHEMA);
      group.watchQuery("SELECT title FROM chores WHERE NOT is_done ORDER BY is_urgent DESC, title", result -> printTitles("To do", result));
      readCommands(device.getAccount(), group);
    }
  }

  /** A link code or an account key brings this person's list. Otherwise the first start creates an account. */
  private static AccountStatus openAccount(Account account, String text) {
    if (text.startsWith("dundblink")) {
      account.link(text);
    } else if (text.startsWith("dundbaccount")) {
      account.restore(text);
    } else {
      if (account.getStatus().state() == AccountState.NONE) {
        System.out.println("Account key, shown only once: " + account.create());
      }
      return account.getStatus();
    }
    return account.whenSynced().join();
  }

  private static Group openOwnGroup(Device device) {
    List<Group> groups = device.getGroups();
    return groups.isEmpty() ? device.createGroup("Chores", List.of()) : groups.get(0);
  }

  /** Any number of devices can run a migration, also offline, and older releases keep their columns. */
  private static void runMigrations(Group group) {
    // A group of an earlier release has this table, but no named migration.
    group.migrate(
        "create-chores",
        """
        CREATE TABLE IF NOT EXISTS chores (
          id TEXT PRIMARY KEY DEFAULT (uuid()),
          title TEXT NOT NULL CHECK (title <> ''),
          done INTEGER NOT NULL DEFAULT 0)""");
    // An earlier release ran the rename itself, and recorded it in the table migrations.
    boolean isRenamed = group.getTableNames().contains("migrations");
    group.migrate("rename-done", isRenamed ? "" : "ALTER TABLE chores RENAME COLUMN done TO is_done");
    group.migrate(
        "add-priority",
        """
        ALTER TABLE chores ADD COLUMN is_urgent INTEGER NOT NULL DEFAULT 0;
        UPDATE chores SET is_urgent = title LIKE '%!'""");
    group.migrate("add-photo", "ALTER TABLE chores ADD COLUMN photo TEXT ATTACHMENT");
  }

  private static GroupStatus waitForJoin(Group group) {
    try (Subscription progress = group.watchStatus(Chores::printProgress)) {
      return group.whenWritable().join();
    }
  }

  private static void readCommands(Account account, Group group) {
    System.out.println(HELP);
    Scanner input = new Scanner(System.in);
    while (input.hasNextLine()) {
      String[] words = input.nextLine().strip().split("\\s+", 2);
      String title = words.length > 1 ? words[1] : "";
      try {
        switch (words[0]) {
          case "add" -> group.execute("INSERT INTO chores (title, is_urgent) VALUES (?, ?)", title, title.endsWith("!"));
          case "done" -> group.execute("UPDATE chores SET is_done = 1 WHERE title = ?", title);
          case "photo" -> attachPhoto(group, title.split("\\s+", 2));
          case "save" -> savePhoto(group, title.split("\\s+", 2));
          case "find" -> printMatches(group, title);
          case "invite" -> System.out.println("Invitation: " + group.createInvitation().text());
          case "link" -> System.out.println("Link code: " + account.createLinkCode());
          case "devices" -> System.out.println("Devices: " + account.getStatus().deviceIds());
          case "remove" -> System.out.println("Removed: " + account.removeDevice(title));
          case "quit" -> {
            return;
          }
          default -> System.out.println(HELP);
        }
      } catch (DunDbException e) {
        System.out.println(e.getMessage());
      } catch (IOException | InvalidPathException e) {
        System.out.println("Cannot copy the photo: " + e);
      }
    }
  }

  /** The row holds only the reference, so a joiner does not wait for the photo. */
  private static void attachPhoto(Group group, String[] fileAndTitle) throws IOException {
    String title = fileAndTitle[fileAndTitle.length - 1];
    if (group.query("SELECT 1 FROM chores WHERE title = ?", title).rows().isEmpty()) {
      System.out.println("No chore has this title");
      return;
    }
    try (InputStream photo = Files.newInputStream(Path.of(fileAndTitle[0]))) {
      group.execute("UPDATE chores SET photo = ? WHERE title = ?", group.getAttachments().addAttachment(photo), title);
    }
    System.out.println("Attached " + fileAndTitle[0]);
  }

  private static void savePhoto(Group group, String[] fileAndTitle) throws IOException {
    QueryResult photos = group.query("SELECT photo FROM chores WHERE title = ? AND photo NOT NULL", fileAndTitle[fileAndTitle.length - 1]);
    if (photos.rows().isEmpty()) {
      System.out.println("No chore with this title has a photo");
      return;
    }
    try (InputStream photo = group.getAttachments().openAttachment(photos.rows().get(0).getString("photo"))) {
      System.out.println("Saved " + Files.copy(photo, Path.of(fileAndTitle[0])) + " bytes");
    }
  }

  private static void printProgress(GroupStatus status) {
    System.out.println(status.state() + ", " + status.bytesReceived() + " bytes received");
  }

  private static void printMatches(Group group, String words) {
    // The quotes keep the words from being read as FTS5 operators.
    String prefixQuery = "\"" + words.replace("\"", "\"\"") + "\"*";
    printTitles("Found", group.query("SELECT title FROM search(?) ORDER BY rank", prefixQuery));
  }

  private static void printTitles(String label, QueryResult result) {
    List<String> titles = result.rows().stream().map(row -> row.getString("title")).toList();
    System.out.println(label + ": " + (titles.isEmpty() ? "nothing" : String.join(", ", titles)));
  }
}
