package app.dunhollow.db.replication.state;

import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.state.SnapshotInstaller;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.keys.KeyRing;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.log.LogItem;
import app.dunhollow.db.replication.log.SnapshotItem;
import app.dunhollow.db.replication.snapshot.Manifest;
import app.dunhollow.db.replication.store.CorruptRecordException;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Tells the merge of one snapshot which commits of this device's log it lacks. */
final class ConcurrentCommits {
  private final EntryLog log;
  private final GroupId groupId;
  private final Machine machine;
  private final BiFunction<SymmetricKey, Entry, ByteString> decryptCommit;
  private final LongPredicate isExcluded;
  private final Consumer<CorruptRecordException> onFailure;

  /** {@code isExcluded} takes the log position of a commit that the tables must not count. */
  ConcurrentCommits(
      EntryLog log,
      GroupId groupId,
      Machine machine,
      BiFunction<SymmetricKey, Entry, ByteString> decryptCommit,
      LongPredicate isExcluded,
      Consumer<CorruptRecordException> onFailure) {
    this.log = log;
    this.groupId = groupId;
    this.machine = machine;
    this.decryptCommit = decryptCommit;
    this.isExcluded = isExcluded;
    this.onFailure = onFailure;
  }

  /** Returns an action that adds, at each call, the commits that the log has gained since. */
  Consumer<SnapshotInstaller> trackCommits(Manifest snapshot, Supplier<KeyRing> getKeyRing) {
    AtomicLong addedEnd = new AtomicLong();
    return installer ->
        addCommits(snapshot, installer, getKeyRing.get(), addedEnd.getAndSet(log.getEnd()));
  }

  private void addCommits(
      Manifest snapshot, SnapshotInstaller installer, KeyRing keyRing, long addedEnd) {
    installer.setOwnCommits(readOwnCommits(keyRing));
    List<MachineId> ownKeys = new ArrayList<>();
    machine.listIdentities().forEach(identity -> ownKeys.add(identity.getId()));
    SnapshotCoverage coverage =
        new SnapshotCoverage(log.getAncestry(), snapshot.getFrontier(), ownKeys);
    try {
      long start = Math.max(addedEnd, coverage.findPrefixEnd(log.getEnd()));
      for (long position = start + 1;
          position <= log.getEnd();
          position = log.getItemEnd(position) + 1) {
        if (!isExcluded.test(position)) {
          LogItem item = log.getItem(position);
          if (!coverage.containsItem(item)) {
            addItem(item, installer, keyRing);
          }
        }
      }
    } catch (CorruptRecordException e) {
      installer.addConcurrentCommit(machine.identity().getId(), ByteString.EMPTY);
      onFailure.accept(e);
    }
  }

  private void addItem(LogItem item, SnapshotInstaller installer, KeyRing keyRing) {
    if (item instanceof SnapshotItem) {
      installer.addConcurrentCommit(machine.identity().getId(), ByteString.EMPTY);
      return;
    }
    Entry entry = ((EntryItem) item).parseEntry(groupId);
    SymmetricKey key = keyRing.findKey(entry.getKeyId());
    if (key != null && !entry.isControl()) {
      installer.addConcurrentCommit(entry.getAuthor(), decryptCommit.apply(key, entry));
    }
  }

  private Iterator<Map.Entry<MachineId, ByteString>> readOwnCommits(KeyRing keyRing) {
    long end = log.getEnd();
    return LongStream.range(0, end)
        .mapToObj(offset -> readOwnCommit(end - offset, keyRing))
        .filter(commit -> !commit.getValue().isEmpty())
        .iterator();
  }

  /**
   * The payload is empty unless the item at {@code position} is a readable commit of this device.
   */
  private Map.Entry<MachineId, ByteString> readOwnCommit(long position, KeyRing keyRing) {
    try {
      Entry entry =
          log.getItem(position) instanceof EntryItem item ? item.parseEntry(groupId) : null;
      if (entry != null && !entry.isControl() && machine.hasKey(entry.getAuthor())) {
        SymmetricKey key = keyRing.findKey(entry.getKeyId());
        return Map.entry(
            entry.getAuthor(), key == null ? ByteString.EMPTY : decryptCommit.apply(key, entry));
      }
    } catch (CorruptRecordException e) {
      onFailure.accept(e);
    }
    return Map.entry(machine.identity().getId(), ByteString.EMPTY);
  }
}
