package app.dunhollow.db.internal.files;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.files.PrivateFiles;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.proto.DormantRecord;
import app.dunhollow.db.tables.storage.WalRecovery;
import com.google.protobuf.ByteString;
import java.io.File;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory with one SQLite file per group. Names are hexadecimal, because some file systems
 * ignore letter case. A group has a marker file while it is being created or deleted. Without that
 * marker, no file that has content is deleted, because it may hold an acknowledged write.
 */
public final class GroupFiles {
  private static final Logger LOG = LoggerFactory.getLogger(GroupFiles.class);
  private static final int NAME_LENGTH = 2 * GroupId.LENGTH;
  private static final Pattern GROUP_NAME = Pattern.compile("[0-9a-f]+");
  private static final String DATABASE = ".db";

  private static final String MARKER = ".incomplete";
  private static final String WAL = ".db-wal";
  private static final String GATE = ".db-gate";
  private static final String DORMANT = ".db-dormant";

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
    Map<String, Set<String>> suffixesByName = new LinkedHashMap<>();
    for (String name : listFileNames()) {
      if (name.startsWith(".", NAME_LENGTH)) {
        suffixesByName
            .computeIfAbsent(name.substring(0, NAME_LENGTH), key -> new HashSet<>())
            .add(name.substring(NAME_LENGTH));
      }
    }
    List<GroupId> groupIds = new ArrayList<>();
    suffixesByName.forEach(
        (name, suffixes) -> {
          if (GROUP_NAME.matcher(name).matches()) {
            GroupId groupId = new GroupId(Bytes.decodeHex(name));
            if (suffixes.contains(MARKER) || (!suffixes.contains(DORMANT) && isEmpty(groupId))) {
              deleteGroup(groupId);
            } else {
              groupIds.add(groupId);
            }
          }
        });
    return groupIds;
  }

  public boolean hasDormantRecord(GroupId groupId) {
    return getFile(groupId, DORMANT).toFile().exists();
  }

  /**
   * Returns null unless the group has an intact record, and its file is as it was at that time. An
   * earlier release changes the file without deleting the record.
   */
  public @Nullable DormantRecord readDormantRecord(GroupId groupId) {
    File file = getFile(groupId, DORMANT).toFile();
    if (file.length() <= Hashes.LENGTH) {
      return null;
    }
    try {
      ByteString content = Bytes.wrap(Files.readAllBytes(file.toPath()));
      ByteString serialized = content.substring(Hashes.LENGTH);
      if (!content.startsWith(computeChecksum(groupId, serialized))) {
        return null;
      }
      DormantRecord record = DormantRecord.parseFrom(serialized);
      File database = getDatabaseFile(groupId).toFile();
      return record.getFileBytes() == database.length()
              && record.getFileModifiedMillis() == database.lastModified()
              && !getFile(groupId, WAL).toFile().exists()
          ? record
          : null;
    } catch (IOException e) {
      LOG.debug("Cannot read {}: {}", file, e.toString());
      return null;
    }
  }

  /** Call after closing the file. It needs no fsync: without a record, the next start opens it. */
  public void writeDormantRecord(GroupId groupId, DormantRecord record) {
    File database = getDatabaseFile(groupId).toFile();
    ByteString serialized =
        record.toBuilder()
            .setFileBytes(database.length())
            .setFileModifiedMillis(database.lastModified())
            .build()
            .toByteString();
    Path file = getFile(groupId, DORMANT);
    try {
      PrivateFiles.createFile(file);
      Files.write(file, computeChecksum(groupId, serialized).concat(serialized).toByteArray());
    } catch (IOException e) {
      LOG.debug("Cannot write {}: {}", file, e.toString());
    }
  }

  /** Call before opening the file. A record that outlived a write would hide that write. */
  public void deleteDormantRecord(GroupId groupId) {
    if (hasDormantRecord(groupId)) {
      changeDirectory(() -> Files.delete(getFile(groupId, DORMANT)));
    }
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

  private List<String> listFileNames() {
    String[] names = directory.toFile().list();
    if (names == null) {
      throw StorageException.forFailure("Cannot list the files of " + directory, null);
    }
    return Arrays.asList(names);
  }

  private boolean isEmpty(GroupId groupId) {
    return Stream.of(DATABASE, WAL, GATE).allMatch(suffix -> isEmpty(getFile(groupId, suffix)));
  }

  private static ByteString computeChecksum(GroupId groupId, ByteString record) {
    return Hashes.computeHash("dundb/dormant-record/1", groupId.bytes(), record);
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
