package app.dunhollow.db.core.attachment;

import app.dunhollow.db.core.files.Directories;
import app.dunhollow.db.core.files.PrivateFiles;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.error.StorageException;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Keeps each group's attachments in an owner-only subdirectory of {@code root}. */
public final class FileAttachmentDisk implements AttachmentDisk {
  private static final Pattern GROUP_NAME = Pattern.compile("[0-9a-f]{64}");

  private final Path root;
  private final long maxReserveBytes;

  /** Attachments leave a quarter of the volume free, or {@code maxReserveBytes} if that is less. */
  public FileAttachmentDisk(Path root, long maxReserveBytes) {
    this.root = root.toAbsolutePath();
    this.maxReserveBytes = maxReserveBytes;
  }

  @Override
  public List<GroupId> listGroups() {
    List<GroupId> groupIds = new ArrayList<>();
    for (String name : listFileNames(root)) {
      if (GROUP_NAME.matcher(name).matches()) {
        groupIds.add(new GroupId(Bytes.decodeHex(name)));
      }
    }
    return groupIds;
  }

  @Override
  public Directory getDirectory(GroupId groupId) {
    return new GroupDirectory(root.resolve(Bytes.encodeHex(groupId.bytes())));
  }

  @Override
  public long getFreeBytes() {
    java.io.File volume = findExistingRoot().toFile();
    return volume.getUsableSpace() - Math.min(volume.getTotalSpace() / 4, maxReserveBytes);
  }

  private Path findExistingRoot() {
    Path parent = root.getParent();
    return parent == null || root.toFile().exists() ? root : parent;
  }

  private List<String> listFileNames(Path directory) {
    List<String> names = new ArrayList<>();
    if (directory.toFile().exists()) {
      runOperation(
          () -> {
            try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
              files.forEach(file -> names.add(file.getFileName().toString()));
            }
          });
    }
    return names;
  }

  private void runOperation(FileOperation operation) {
    try {
      operation.run();
    } catch (IOException e) {
      throw createFailure(e);
    } catch (UncheckedIOException e) {
      throw createFailure(new IOException(e));
    }
  }

  private StorageException createFailure(IOException cause) {
    return StorageException.forFileOperation(
        "Cannot access the attachments in " + root + ": " + cause, cause, findExistingRoot());
  }

  private interface FileOperation {
    void run() throws IOException;
  }

  private final class GroupDirectory implements Directory {
    private final Path path;

    GroupDirectory(Path path) {
      this.path = path;
    }

    @Override
    public List<String> listNames() {
      return listFileNames(path);
    }

    @Override
    public File openFile(String name) {
      try {
        PrivateFiles.createDirectories(path);
        return new OpenFile(new RandomAccessFile(path.resolve(name).toFile(), "rw"));
      } catch (IOException e) {
        throw createFailure(e);
      }
    }

    @Override
    public void renameFile(String name, String newName) {
      runOperation(
          () ->
              Files.move(
                  path.resolve(name), path.resolve(newName), StandardCopyOption.ATOMIC_MOVE));
    }

    @Override
    public void deleteFile(String name) {
      runOperation(() -> Files.deleteIfExists(path.resolve(name)));
    }

    @Override
    public void syncNames() {
      if (path.toFile().exists()) {
        runOperation(() -> PrivateFiles.syncDirectory(path));
      }
    }

    @Override
    public void deleteDirectory() {
      if (path.toFile().exists()) {
        runOperation(
            () -> {
              Directories.deleteTree(path);
              PrivateFiles.syncDirectory(root);
            });
      }
    }

    @Override
    public long getModifiedMillis(String name) {
      return path.resolve(name).toFile().lastModified();
    }

    @Override
    public void setModifiedMillis(String name, long wallMillis) {
      // A failure only changes the order of eviction.
      boolean unused = path.resolve(name).toFile().setLastModified(Math.max(0, wallMillis));
    }
  }

  /** Unlike a channel, a {@link RandomAccessFile} stays open when one reader is interrupted. */
  private final class OpenFile implements File {
    private final RandomAccessFile file;

    OpenFile(RandomAccessFile file) {
      this.file = file;
    }

    @Override
    public synchronized ByteString readBytes(long offset, int length) {
      byte[] bytes = new byte[length];
      runOperation(
          () -> {
            file.seek(offset);
            for (int total = 0, count = 0; total < length && count >= 0; total += count) {
              count = file.read(bytes, total, length - total);
            }
          });
      return Bytes.wrap(bytes);
    }

    @Override
    public synchronized void writeBytes(long offset, ByteString bytes) {
      runOperation(
          () -> {
            file.seek(offset);
            file.write(bytes.toByteArray());
          });
    }

    @Override
    public void syncContent() {
      runOperation(() -> file.getFD().sync());
    }

    @Override
    public synchronized void close() {
      runOperation(file::close);
    }
  }
}
