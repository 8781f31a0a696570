package app.dunhollow.db.internal.files;

import app.dunhollow.db.core.files.PrivateFiles;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.error.StorageException;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.util.encoders.Hex;

/**
 * The directory with one SQLite file per group. Names are hexadecimal, because some file systems
 * ignore letter case. A group that takes several commits to create has a marker file meanwhile.
 */
public final class GroupFiles {
  private static final Pattern FILE_NAME = Pattern.compile("([0-9a-f]{64})\\..*");
  private static final String DATABASE = ".db";
  private static final String UNREADABLE_DIRECTORY = "unreadable";
  private static final String MARKER = ".incomplete";

  /** A crash after any prefix of these deletions leaves files that the next start deletes. */
  private static final List<String> DELETION_ORDER =
      List.of(DATABASE, ".db-wal", ".db-shm", ".db-journal", MARKER);

  private interface FileOperation {
    void run() throws IOException;
  }

  private final Path directory;

  public GroupFiles(Path directory) {
    this.directory = directory;
    runOperation(() -> PrivateFiles.createDirectories(directory));
  }

  public Path getDatabaseFile(GroupId groupId) {
    return getFile(groupId, DATABASE);
  }

  /** Deletes what an interrupted creation or deletion left, and returns the other groups. */
  public List<GroupId> recoverGroups() {
    Set<GroupId> candidates = new LinkedHashSet<>();
    runOperation(
        () -> {
          try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
            for (Path file : files) {
              Matcher name = FILE_NAME.matcher(file.getFileName().toString());
              if (name.matches()) {
                candidates.add(new GroupId(Bytes.wrap(Hex.decode(name.group(1)))));
              }
            }
          }
        });
    List<GroupId> groupIds = new ArrayList<>();
    for (GroupId groupId : candidates) {
      if (Files.notExists(getDatabaseFile(groupId)) || Files.exists(getFile(groupId, MARKER))) {
        deleteGroup(groupId);
      } else {
        groupIds.add(groupId);
      }
    }
    return groupIds;
  }

  /** Makes {@link #recoverGroups} delete the group, until {@link #markComplete}. */
  public void markIncomplete(GroupId groupId) {
    changeDirectory(() -> PrivateFiles.createFile(getFile(groupId, MARKER)));
  }

  /** Removes the group's marker, if it has one, and makes its directory entries durable. */
  public void markComplete(GroupId groupId) {
    changeDirectory(() -> Files.deleteIfExists(getFile(groupId, MARKER)));
  }

  public void deleteGroup(GroupId groupId) {
    changeDirectory(
        () -> {
          for (String suffix : DELETION_ORDER) {
            Files.deleteIfExists(getFile(groupId, suffix));
          }
        });
  }

  /** Moves the group's files to a new directory under {@code unreadable}. */
  public void moveAside(GroupId groupId) {
    changeDirectory(
        () -> {
          Path parent = directory.resolve(UNREADABLE_DIRECTORY);
          PrivateFiles.createDirectories(parent);
          Path target = Files.createTempDirectory(parent, "group-");
          // The database goes last, because a start would delete a WAL that has none.
          for (String suffix : List.of(".db-wal", ".db-shm", DATABASE)) {
            Path file = getFile(groupId, suffix);
            if (Files.exists(file)) {
              Files.move(file, target.resolve(file.getFileName()));
            }
          }
          PrivateFiles.syncDirectory(target);
        });
  }

  private Path getFile(GroupId groupId, String suffix) {
    return directory.resolve(Hex.toHexString(groupId.bytes().toByteArray()) + suffix);
  }

  private void changeDirectory(FileOperation change) {
    runOperation(change);
    runOperation(() -> PrivateFiles.syncDirectory(directory));
  }

  private void runOperation(FileOperation operation) {
    try {
      operation.run();
    } catch (IOException e) {
      throw StorageException.forFailure("Cannot access " + directory + ": " + e, e);
    }
  }
}
