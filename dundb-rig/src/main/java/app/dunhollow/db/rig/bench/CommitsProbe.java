package app.dunhollow.db.rig.bench;

import app.dunhollow.db.Device;
import app.dunhollow.db.DeviceBuilder;
import app.dunhollow.db.Group;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.UUID;

/**
 * The app of {@link CommitsBenchCommand}, on the public API of every release. Each round prints the
 * commits per second of plain SQLite, of a writer with a connected reader, and of that reader's
 * catch-up after an absence.
 */
public final class CommitsProbe {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String SCHEMA = "CREATE TABLE stream (id INTEGER PRIMARY KEY, body TEXT)";
  private static final String INSERT = "INSERT INTO stream VALUES (?, ?)";

  private final Path directory;
  private final int commitCount;
  private long rowCount;

  private CommitsProbe(Path directory, int commitCount) {
    this.directory = directory;
    this.commitCount = commitCount;
  }

  /** The arguments are a directory, the numbers of rounds and commits, and any fleet credential. */
  public static void main(String[] arguments) throws SQLException {
    CommitsProbe probe = new CommitsProbe(Path.of(arguments[0]), Integer.parseInt(arguments[2]));
    DeviceBuilder builder = Device.builder(probe.directory.resolve("writer"));
    try (Device writer =
        (arguments.length > 3
                ? builder.fleetCredential(arguments[3])
                : builder.listen("127.0.0.1:0"))
            .open()) {
      Group group = writer.createGroup("benchmark", List.of(SCHEMA));
      String invitation = group.createInvitation().text();
      try (Device reader = probe.openReader()) {
        reader.joinGroup(invitation).awaitWritable(TIMEOUT);
      }
      for (int round = 0; round < Integer.parseInt(arguments[1]); round++) {
        probe.runRound(group, round);
      }
    }
  }

  private void runRound(Group group, int round) throws SQLException {
    double plainRate = measureSqlite(directory.resolve("plain" + round));
    double writeRate;
    try (Device reader = openReader()) {
      awaitAllRows(reader.getGroup(group.getId()));
      writeRate = measureWrites(group);
      group.awaitReplicated(TIMEOUT);
      awaitAllRows(reader.getGroup(group.getId()));
    }
    measureWrites(group);
    if (group.getStatus().connectedPeerCount() > 0) {
      group.awaitReplicated(TIMEOUT);
    }
    long startNanos = System.nanoTime();
    try (Device reader = openReader()) {
      awaitAllRows(reader.getGroup(group.getId()));
      System.out.println(plainRate + " " + writeRate + " " + computeRate(startNanos));
    }
  }

  private Device openReader() {
    return Device.builder(directory.resolve("reader")).open();
  }

  private void awaitAllRows(Group reader) {
    reader.awaitCaughtUp(TIMEOUT);
    Object count = reader.query("SELECT count(*) FROM stream").rows().get(0).getValue(0);
    if (!Long.valueOf(rowCount).equals(count)) {
      throw new IllegalStateException("The reader has " + count + " rows, expected " + rowCount);
    }
  }

  private double measureWrites(Group group) {
    long startNanos = System.nanoTime();
    for (int index = 0; index < commitCount; index++) {
      group.execute(INSERT, rowCount++, UUID.randomUUID().toString());
    }
    return computeRate(startNanos);
  }

  private double measureSqlite(Path file) throws SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + file);
        Statement statement = connection.createStatement()) {
      statement.executeUpdate("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; " + SCHEMA);
      try (PreparedStatement insert = connection.prepareStatement(INSERT)) {
        long startNanos = System.nanoTime();
        for (int index = 0; index < commitCount; index++) {
          insert.setInt(1, index);
          insert.setString(2, UUID.randomUUID().toString());
          insert.executeUpdate();
        }
        return computeRate(startNanos);
      }
    }
  }

  private double computeRate(long startNanos) {
    return commitCount * 1e9 / (System.nanoTime() - startNanos);
  }
}
