package app.dunhollow.db.replication.attachment;

import app.dunhollow.db.core.attachment.AttachmentDisk;
import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.replication.attachment.AttachmentEntry.Content;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The entries of one group's directory. Thread-safe. The monitor of an {@link AttachmentFile} is
 * taken before this one, never after it.
 */
public final class AttachmentIndex {
  static final String TEMPORARY_PREFIX = "new-";

  private static final String PARTIAL = "part";
  private static final String MOVE_MARKER = "moving";
  private static final Pattern NAME =
      Pattern.compile(
          "([0-7][0-9a-f]{47}|80{7}[0-9a-f]{40})(?:\\.(" + AttachmentEntry.MARKER + "))?");

  private final AttachmentDisk.Directory directory;
  private final Map<AttachmentId, AttachmentEntry> entries = new TreeMap<>();
  private final Map<AttachmentId, AttachmentFile> openFiles = new HashMap<>(0);
  private Consumer<AttachmentEntry> listener = entry -> {};
  private Predicate<AttachmentId> isPinned = id -> false;
  private long quotaBytes;

  /** The previous process may have ended before it synced the names that it had changed. */
  private long changeCount = 1;

  private long syncedChangeCount;

  /** Lists {@code directory}, and deletes the files of interrupted additions. */
  public AttachmentIndex(AttachmentDisk.Directory directory) {
    this.directory = directory;
    for (String name : directory.listNames()) {
      Matcher matcher = NAME.matcher(name);
      if (matcher.matches()) {
        AttachmentEntry entry = getEntry(new AttachmentId(Bytes.decodeHex(matcher.group(1))));
        String suffix = matcher.group(2);
        putEntry(
            suffix == null
                ? entry.withContent(Content.COMPLETE)
                : suffix.equals(PARTIAL)
                    ? entry.withContent(Content.PARTIAL)
                    : entry.withMarker(suffix));
      } else if (name.startsWith(TEMPORARY_PREFIX)) {
        directory.deleteFile(name);
      }
    }
  }

  /** {@code newListener} gets each changed entry, under this object's monitor. */
  public synchronized void setListener(Consumer<AttachmentEntry> newListener) {
    listener = newListener;
  }

  /** Keeps the cache from evicting what {@code filter} accepts, whatever its markers say. */
  synchronized void setPinned(Predicate<AttachmentId> filter) {
    isPinned = filter;
  }

  synchronized boolean isPinned(AttachmentId id) {
    return isPinned.test(id);
  }

  /** Returns an empty entry for an unknown {@code id}. */
  public synchronized AttachmentEntry getEntry(AttachmentId id) {
    AttachmentEntry entry = entries.get(id);
    return entry != null ? entry : AttachmentEntry.createEmpty(id);
  }

  public synchronized List<AttachmentEntry> listEntries() {
    return new ArrayList<>(entries.values());
  }

  public synchronized boolean isEmpty() {
    return entries.isEmpty();
  }

  /** Returns the sum of {@link AttachmentEntry#countQuotaBytes}. */
  public synchronized long getQuotaBytes() {
    return quotaBytes;
  }

  /** Changes the markers of {@code id}. That is durable after {@link #syncNames}. */
  public synchronized AttachmentEntry updateMarkers(
      AttachmentId id, UnaryOperator<AttachmentEntry> update) {
    AttachmentEntry previous = getEntry(id);
    AttachmentEntry entry = update.apply(previous);
    if (!entry.markers().equals(previous.markers())) {
      // After an interruption, a surplus marker is harmless, and a missing one may not be.
      for (String marker : entry.markers()) {
        if (!previous.hasMarker(marker)) {
          directory.openFile(id + "." + marker).close();
        }
      }
      for (String marker : previous.markers()) {
        if (!entry.hasMarker(marker)) {
          directory.deleteFile(id + "." + marker);
        }
      }
      putEntry(entry);
    }
    return entry;
  }

  void deleteMarker(AttachmentId id, String marker) {
    updateMarkers(id, entry -> entry.withMarkers(markers -> markers.remove(marker)));
  }

  /** Returns whether the directory has the marker of an unfinished move to another fleet. */
  public boolean hasMoveMarker() {
    return directory.listNames().contains(MOVE_MARKER);
  }

  /** Durably creates or deletes the file that {@link #hasMoveMarker} finds. */
  public void setMoveMarker(boolean present) {
    if (present) {
      directory.openFile(MOVE_MARKER).close();
    } else {
      directory.deleteFile(MOVE_MARKER);
    }
    directory.syncNames();
  }

  public void syncNames() {
    long count;
    synchronized (this) {
      count = changeCount;
      if (count == syncedChangeCount) {
        return;
      }
    }
    directory.syncNames();
    synchronized (this) {
      syncedChangeCount = Math.max(syncedChangeCount, count);
    }
  }

  /** Returns the one open file of {@code id}, which may have no content yet. Close it once. */
  public synchronized AttachmentFile openFile(AttachmentId id) {
    AttachmentFile file = openFiles.computeIfAbsent(id, unused -> new AttachmentFile(this, id));
    file.userCount++;
    return file;
  }

  public synchronized boolean hasOpenFile() {
    return !openFiles.isEmpty();
  }

  public synchronized boolean isOpen(AttachmentId id) {
    return openFiles.containsKey(id);
  }

  /** Returns the wall time of the latest write or {@link #recordUse} of the entry's content. */
  public long getUseMillis(AttachmentEntry entry) {
    return directory.getModifiedMillis(
        entry.content() == Content.NONE && !entry.markers().isEmpty()
            ? entry.id() + "." + entry.markers().first()
            : getContentName(entry.id(), entry.content()));
  }

  public void recordUse(AttachmentId id, long wallMillis) {
    directory.setModifiedMillis(getContentName(id, getEntry(id).content()), wallMillis);
  }

  /** Durably deletes every file. */
  public void eraseAll() {
    for (AttachmentEntry entry : listEntries()) {
      try (AttachmentFile file = openFile(entry.id())) {
        file.eraseIf(each -> true, each -> each.withoutMarkers(""));
      }
    }
    directory.deleteDirectory();
  }

  AttachmentDisk.Directory getDirectory() {
    return directory;
  }

  /** Returns whether that was the last user of {@code file}. */
  synchronized boolean releaseFile(AttachmentFile file) {
    file.userCount--;
    return file.userCount == 0 && openFiles.remove(file.getId(), file);
  }

  /** Opens the content of {@code id}, which becomes partial if there was none. */
  synchronized AttachmentDisk.File openContent(AttachmentId id) {
    AttachmentEntry entry = getEntry(id);
    AttachmentDisk.File file = directory.openFile(getContentName(id, entry.content()));
    if (entry.content() == Content.NONE) {
      putEntry(entry.withContent(Content.PARTIAL));
    }
    return file;
  }

  /** Renames or deletes the existing content of {@code id}. */
  synchronized void setContent(AttachmentId id, Content content) {
    AttachmentEntry entry = getEntry(id);
    if (entry.content() != content) {
      String name = getContentName(id, entry.content());
      if (content == Content.NONE) {
        directory.deleteFile(name);
      } else {
        directory.renameFile(name, getContentName(id, content));
      }
      putEntry(entry.withContent(content));
    }
  }

  /** Makes the synced file {@code temporaryName} the content of a new draft. */
  synchronized void addDraft(String temporaryName, AttachmentId id) {
    updateMarkers(id, entry -> entry.withMarker(AttachmentEntry.DRAFT));
    directory.renameFile(temporaryName, getContentName(id, Content.COMPLETE));
    putEntry(getEntry(id).withContent(Content.COMPLETE));
  }

  private void putEntry(AttachmentEntry entry) {
    quotaBytes += entry.countQuotaBytes() - getEntry(entry.id()).countQuotaBytes();
    if (entry.content() == Content.NONE && entry.markers().isEmpty()) {
      entries.remove(entry.id());
    } else {
      entries.put(entry.id(), entry);
    }
    changeCount++;
    listener.accept(entry);
  }

  private static String getContentName(AttachmentId id, Content content) {
    return content == Content.COMPLETE ? id.toString() : id + "." + PARTIAL;
  }
}
