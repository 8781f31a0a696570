package app.dunhollow.db.core.attachment;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.error.StorageException;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** An {@link AttachmentDisk} for simulations and tests, on one thread. It can lose power. */
public final class MemoryAttachmentDisk implements AttachmentDisk {
  private final Map<GroupId, MemoryDirectory> directories =
      new TreeMap<>(Comparator.comparing(GroupId::bytes, Bytes.ORDER));
  private final Clock clock;
  private final BooleanSupplier isFull;

  public MemoryAttachmentDisk(Clock clock, BooleanSupplier isFull) {
    this.clock = clock;
    this.isFull = isFull;
  }

  /**
   * Returns an independent disk with this one's content; with {@code syncedOnly}, as after a power
   * loss.
   */
  public MemoryAttachmentDisk copyDisk(
      Clock newClock, BooleanSupplier newIsFull, boolean syncedOnly) {
    MemoryAttachmentDisk copy = new MemoryAttachmentDisk(newClock, newIsFull);
    directories.forEach(
        (groupId, directory) -> {
          MemoryDirectory target = copy.getDirectory(groupId);
          IdentityHashMap<MemoryFile, MemoryFile> files = new IdentityHashMap<>();
          (syncedOnly ? directory.syncedFiles : directory.files)
              .forEach(
                  (name, file) -> target.files.put(name, copy.copyFile(file, syncedOnly, files)));
          directory.syncedFiles.forEach(
              (name, file) -> target.syncedFiles.put(name, copy.copyFile(file, syncedOnly, files)));
        });
    return copy;
  }

  @Override
  public List<GroupId> listGroups() {
    List<GroupId> groupIds = new ArrayList<>(directories.keySet());
    groupIds.removeIf(groupId -> getDirectory(groupId).files.isEmpty());
    return groupIds;
  }

  @Override
  public MemoryDirectory getDirectory(GroupId groupId) {
    return directories.computeIfAbsent(groupId, unused -> new MemoryDirectory());
  }

  @Override
  public long getFreeBytes() {
    return isFull.getAsBoolean() ? 0 : Long.MAX_VALUE;
  }

  private MemoryFile copyFile(
      MemoryFile file, boolean syncedOnly, IdentityHashMap<MemoryFile, MemoryFile> copies) {
    return copies.computeIfAbsent(
        file,
        unused -> {
          MemoryFile copy = new MemoryFile();
          copy.content = syncedOnly ? file.syncedContent : file.content;
          copy.syncedContent = file.syncedContent;
          copy.modifiedMillis = file.modifiedMillis;
          return copy;
        });
  }

  private void checkSpace() {
    if (isFull.getAsBoolean()) {
      throw StorageException.forFullDisk("The simulated disk is full", null);
    }
  }

  /** A directory of a {@link MemoryAttachmentDisk}. */
  public final class MemoryDirectory implements Directory {
    private final Map<String, MemoryFile> files = new TreeMap<>();
    private Map<String, MemoryFile> syncedFiles = new TreeMap<>();

    /** Inverts one bit of the file {@code name}, also in its synced content. */
    public void flipBit(String name, int offset) {
      MemoryFile file = requireNonNull(files.get(name));
      file.content = file.content.clone();
      file.content[offset] ^= 1;
      file.syncedContent = file.content;
    }

    @Override
    public List<String> listNames() {
      return new ArrayList<>(files.keySet());
    }

    @Override
    public File openFile(String name) {
      if (!files.containsKey(name)) {
        checkSpace();
      }
      return files.computeIfAbsent(name, unused -> new MemoryFile());
    }

    @Override
    public void renameFile(String name, String newName) {
      MemoryFile file = files.remove(name);
      if (file == null) {
        throw StorageException.forFailure("No such file: " + name, null);
      }
      files.put(newName, file);
    }

    @Override
    public void deleteFile(String name) {
      files.remove(name);
    }

    @Override
    public void syncNames() {
      syncedFiles = new TreeMap<>(files);
    }

    @Override
    public void deleteDirectory() {
      files.clear();
      syncNames();
    }

    @Override
    public long getModifiedMillis(String name) {
      MemoryFile file = files.get(name);
      return file == null ? 0 : file.modifiedMillis;
    }

    @Override
    public void setModifiedMillis(String name, long wallMillis) {
      MemoryFile file = files.get(name);
      if (file != null) {
        file.modifiedMillis = wallMillis;
      }
    }
  }

  /** A write replaces the array, which copies of the disk share. */
  private final class MemoryFile implements File {
    private byte[] content = new byte[0];
    private byte[] syncedContent = content;
    private long modifiedMillis = clock.getWallMillis();

    @Override
    public ByteString readBytes(long offset, int length) {
      int start = (int) Math.min(offset, content.length);
      return Bytes.wrap(Arrays.copyOfRange(content, start, start + length));
    }

    @Override
    public void writeBytes(long offset, ByteString bytes) {
      checkSpace();
      content = Arrays.copyOf(content, Math.max(content.length, (int) offset + bytes.size()));
      bytes.copyTo(content, (int) offset);
      modifiedMillis = clock.getWallMillis();
    }

    @Override
    public void syncContent() {
      syncedContent = content;
    }

    @Override
    public void close() {}
  }
}
