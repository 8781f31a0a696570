package app.dunhollow.db.internal.files;

import app.dunhollow.db.core.files.PrivateFiles;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.tables.storage.WalRecovery;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The directory with one SQLite file per group. Names are hexadecimal, because some file systems
 * ignore letter case. A group has a marker file while it is being created or deleted. Without that
 * marker, no file that has content is deleted, because it may hold an acknowledged write.
 */
public final class GroupFiles {
  private static final Pattern FILE_NAME = Pattern.compile("([0-9a-f]{64})\\..*");
  private static final String DATABASE = ".db";

  private static final String MARKER = ".incomplete";
  private static final String WAL = ".db-wal";
  private static final String GATE = ".db-gate";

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
                candidates.add(new GroupId(Bytes.decodeHex(name.group(1))));
              }
            }
          }
        });
    List<GroupId> groupIds = new ArrayList<>();
    for (GroupId groupId : candidates) {
      if (Files.exists(getFile(groupId, MARKER))
          || Stream.of(DATABASE, WAL, GATE).allMatch(suffix -> isEmpty(getFile(groupId, suffix)))) {
        deleteGroup(groupId);
      } else {
        groupIds.add(groupId);
      }
    }
    return groupIds;
  }

  /** Throws unless the existing files of {@code groupId} can be opened without losing content. */
  public void recoverDatabase(GroupId groupId, Environment environment) {
    runOperation(
        () ->
            WalRecovery.recoverFile(
                getDatabaseFile(groupId), getFile(groupId, ".db-empty"), environment));
  }

  /**
   * Makes {@link #recoverGroups} delete the group, until {@link #markComplete}. The marker needs no
   * fsync: without it, an interrupted creation is listed as unreadable.
   */
  public void markIncomplete(GroupId groupId) {
    runOperation(() -> PrivateFiles.createFile(getFile(groupId, MARKER)));
  }

  /** Removes the group's marker, if it has one, and makes its directory entries durable. */
  public void markComplete(GroupId groupId) {
    changeDirectory(() -> Files.deleteIfExists(getFile(groupId, MARKER)));
  }

  /** After a crash, the group is either whole or marked for {@link #recoverGroups}. */
  public void deleteGroup(GroupId groupId) {
    Path database = getDatabaseFile(groupId);
    if (Files.exists(database)) {
      // Unlike the creation of a marker, a rename needs no free inode.
      changeDirectory(
          () -> Files.move(database, getFile(groupId, MARKER), StandardCopyOption.ATOMIC_MOVE));
    }
    changeDirectory(
        () -> {
          for (Path file : listDatabaseFiles(groupId)) {
            Files.deleteIfExists(file);
          }
        });
    markComplete(groupId);
  }

  /**
   * Moves the group's files to a new directory under {@code unreadable}. With {@code
   * importsContent}, they become the source of each {@link PendingImport}.
   */
  public void moveAside(GroupId groupId, boolean importsContent) {
    changeDirectory(
        () -> {
          Path parent = directory.resolve(PendingImport.UNREADABLE_DIRECTORY);
          PrivateFiles.createDirectories(parent);
          Path target = Files.createTempDirectory(parent, "group-");
          if (importsContent) {
            PendingImport.createMarkers(target.resolve(getDatabaseFile(groupId).getFileName()));
          }
          // The database goes first, because without its WAL it would open with old content.
          for (Path file : listDatabaseFiles(groupId)) {
            Files.move(file, target.resolve(file.getFileName()));
          }
          PrivateFiles.syncDirectory(target);
        });
  }

  /** Returns the database file, if it exists, and then all files whose names extend its name. */
  private Set<Path> listDatabaseFiles(GroupId groupId) throws IOException {
    Set<Path> sortedFiles = new TreeSet<>();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory, getDatabaseFile(groupId).getFileName() + "*")) {
      files.forEach(sortedFiles::add);
    }
    return sortedFiles;
  }

  private static boolean isEmpty(Path file) {
    try {
      return Files.size(file) == 0;
    } catch (IOException e) {
      return Files.notExists(file);
    }
  }

  private Path getFile(GroupId groupId, String suffix) {
    return directory.resolve(Bytes.encodeHex(groupId.bytes()) + suffix);
  }

  private void changeDirectory(FileOperation change) {
    runOperation(change);
    runOperation(() -> PrivateFiles.syncDirectory(directory));
  }

  private void runOperation(FileOperation operation) {
    try {
      operation.run();
    } catch (IOException e) {
      throw StorageException.forFileOperation(
          "Cannot access " + directory + ": " + e, e, directory);
    }
  }
}
