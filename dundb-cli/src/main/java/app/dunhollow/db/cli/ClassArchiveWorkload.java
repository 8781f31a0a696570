package app.dunhollow.db.cli;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.core.files.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine;

/**
 * Runs the main job once between two temporary devices, so that the class data sharing archive that
 * {@code bin/dundb} records from this run holds the classes of a real start and a real join.
 */
public final class ClassArchiveWorkload {
  private ClassArchiveWorkload() {}

  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createTempDirectory("dundb-");
    try (Device founder =
        Device.builder(directory.resolve("founder")).listen("127.0.0.1:0").open()) {
      Group group =
          founder.createGroup(
              "Workload", List.of("CREATE TABLE notes (id TEXT PRIMARY KEY NOT NULL)"));
      group.execute("INSERT INTO notes VALUES ('founder')");
      String joiner = "--data-dir=" + directory.resolve("joiner");
      CommandLine commandLine = Main.createCommandLine();
      commandLine.execute("join", joiner, "--timeout=10", group.createInvitation().text());
      commandLine.execute("sql", joiner, "INSERT INTO notes VALUES ('joiner')");
      commandLine.execute("sql", joiner, "SELECT * FROM notes");
    } finally {
      Directories.deleteTree(directory);
    }
    System.exit(0);
  }
}
