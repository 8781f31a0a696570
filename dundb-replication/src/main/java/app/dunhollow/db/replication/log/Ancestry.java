package app.dunhollow.db.replication.log;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.replication.proto.BranchPoint;
import app.dunhollow.db.replication.proto.BranchRecord;
import app.dunhollow.db.replication.proto.IndexRecord;
import app.dunhollow.db.replication.proto.LogRecord;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The ids that a machine can prove it holds, and their parent relation.
 *
 * <p>Ids are grouped into branches: runs of consecutive entries of one chain. A chain has one
 * branch until a restored or cloned disk forks it. Only the branches stay in memory; the hashes
 * inside a branch are in an index on disk.
 */
public final class Ancestry {
  public static final int DIGEST_LENGTH = 16;

  private final RecordStore store;
  private final List<BranchRecord> branches;
  private final Map<ChainId, List<Integer>> branchesByChain = new HashMap<>();

  /** Branches that changed since {@link #saveBranches}. */
  private final Set<Integer> changedBranches = new HashSet<>();

  private int tipCount;
  private final PackedIndex packedIndex;
  private long erasedPosition;

  Ancestry(RecordStore store) {
    this.store = store;
    packedIndex = new PackedIndex(store);
    branches = store.readMessages(RecordType.BRANCH, 0, Long.MAX_VALUE, BranchRecord.parser());
    for (int branch = 0; branch < branches.size(); branch++) {
      registerBranch(getLastId(branch).chain(), branch);
      tipCount += branches.get(branch).getTip() ? 1 : 0;
      erasedPosition = Math.max(erasedPosition, branches.get(branch).getErasedPosition());
    }
  }

  /** Returns where {@code id} is, or null if this machine cannot prove that it holds it. */
  public @Nullable BranchPoint findEntry(EntryId id) {
    for (int branch : getBranches(id.chain())) {
      BranchRecord record = branches.get(branch);
      if (id.sequence() >= record.getFirstSequence()
          && id.sequence() <= record.getLast().getSequence()
          && readIndex(branch, id.sequence()).getHash().equals(id.hash())
          && !id.hash().equals(PackedIndex.UNKNOWN_HASH)) {
        return createPoint(branch, id.sequence());
      }
    }
    return null;
  }

  /** Returns the id of the entry at log {@code position}, or null for a snapshot item. */
  public @Nullable EntryId findEntryAt(long position) {
    for (int branch = 0; branch < branches.size(); branch++) {
      BranchRecord record = branches.get(branch);
      boolean snapshotTip = record.getFromSnapshot() && record.getFirstPosition() == position;
      if (!snapshotTip && record.getLastPosition() >= position) {
        long sequence = findSequenceAfter(branch, position - 1);
        IndexRecord index = readIndex(branch, sequence);
        if (index.getPosition() == position) {
          return new EntryId(getLastId(branch).chain(), sequence, index.getHash());
        }
      }
    }
    return null;
  }

  public boolean hasSnapshotAfter(long position) {
    return branches.stream()
        .anyMatch(record -> record.getFromSnapshot() && record.getFirstPosition() > position);
  }

  /** Returns the position of the first snapshot that added a tip, or 0. */
  public long getFirstSnapshotPosition() {
    return branches.stream()
        .filter(record -> record.getFromSnapshot() && record.getErasedSequence() == 0)
        .mapToLong(BranchRecord::getFirstPosition)
        .findFirst()
        .orElse(0);
  }

  /** Returns the position of the last snapshot that added a tip and is not erased, or 0. */
  public long getLastSnapshotPosition() {
    return branches.stream()
        .filter(record -> record.getFromSnapshot() && record.getErasedSequence() == 0)
        .mapToLong(BranchRecord::getFirstPosition)
        .max()
        .orElse(0);
  }

  /** Returns the tips that snapshots have added, unless a checkpoint has replaced them. */
  public List<EntryId> listSnapshotTips() {
    List<EntryId> tips = new ArrayList<>();
    for (int branch = 0; branch < branches.size(); branch++) {
      if (branches.get(branch).getFromSnapshot() && branches.get(branch).getErasedSequence() == 0) {
        tips.add(getId(branch, branches.get(branch).getFirstSequence()));
      }
    }
    return tips;
  }

  /** Returns the log position of {@code id}, or 0 if it is unknown. */
  public long findPosition(EntryId id) {
    BranchPoint point = findEntry(id);
    return point == null ? 0 : readIndex(point.getBranch(), point.getSequence()).getPosition();
  }

  EntryId getId(int branch, long sequence) {
    return new EntryId(getLastId(branch).chain(), sequence, readIndex(branch, sequence).getHash());
  }

  public boolean containsEntry(EntryId id) {
    return findEntry(id) != null;
  }

  public boolean containsAll(Collection<EntryId> ids) {
    return ids.stream().allMatch(this::containsEntry);
  }

  /** Returns the tips that were appended after {@code position}; 0 gives the whole frontier. */
  public List<EntryId> getTipsAfter(long position) {
    List<EntryId> tips = new ArrayList<>();
    for (BranchRecord record : branches) {
      if (record.getTip() && record.getLastPosition() > position) {
        tips.add(EntryId.fromMessage(record.getLast()));
      }
    }
    return tips;
  }

  /** Returns the size of the frontier. */
  public int getTipCount() {
    return tipCount;
  }

  /** Returns the XOR of the first 16 bytes of each tip's hash, which no arrival order changes. */
  public ByteString computeFrontierDigest() {
    byte[] digest = new byte[DIGEST_LENGTH];
    for (BranchRecord record : branches) {
      for (int index = 0; record.getTip() && index < digest.length; index++) {
        digest[index] ^= record.getLast().getHash().byteAt(index);
      }
    }
    return Bytes.wrap(digest);
  }

  /**
   * Returns the hash of the frontier as it would be after {@code additions}, in that order. Entries
   * are skipped on this proof, so unlike {@link #computeFrontierDigest} it resists collisions.
   */
  public ByteString computeFrontierHash(List<Entry> additions) {
    List<ByteString> hashes = new ArrayList<>(tipCount + additions.size());
    for (BranchRecord record : branches) {
      if (record.getTip()) {
        hashes.add(record.getLast().getHash());
      }
    }
    for (Entry entry : additions) {
      if (!containsEntry(entry.getId())) {
        entry.getParents().forEach(parent -> hashes.remove(parent.hash()));
        hashes.add(entry.getId().hash());
      }
    }
    return hashTips(hashes);
  }

  /** Sorts {@code hashes}, which are those of all tips, and returns the hash of that frontier. */
  public static ByteString hashTips(List<ByteString> hashes) {
    hashes.sort(Bytes.ORDER);
    return Hashes.computeHash("dundb/frontier/1", hashes.toArray(new ByteString[0]));
  }

  public List<EntryId> getTips(ChainId chain) {
    List<EntryId> tips = new ArrayList<>(1);
    for (int branch : getBranches(chain)) {
      if (branches.get(branch).getTip()) {
        tips.add(getLastId(branch));
      }
    }
    return tips;
  }

  /** Returns the last id of each branch of {@code chain}, whether or not it is a tip. */
  public List<EntryId> getBranchEnds(ChainId chain) {
    List<EntryId> ends = new ArrayList<>(1);
    getBranches(chain).forEach(branch -> ends.add(getLastId(branch)));
    return ends;
  }

  /**
   * Returns the last id of each branch of {@code chain}, without the entries from log {@code
   * position} on. The tips of later snapshots stay.
   */
  public List<EntryId> listBranchEndsBefore(ChainId chain, long position) {
    List<EntryId> ends = new ArrayList<>(1);
    for (int branch : getBranches(chain)) {
      BranchRecord record = branches.get(branch);
      if (record.getFirstPosition() < position) {
        ends.add(getId(branch, findSequenceAfter(branch, position - 1) - 1));
      } else if (record.getFromSnapshot()) {
        ends.add(getId(branch, record.getFirstSequence()));
      }
    }
    return ends;
  }

  /** Returns ids of {@code chain} at doubling distances, from which a peer can locate a fork. */
  public List<EntryId> sampleChain(ChainId chain) {
    List<EntryId> samples = new ArrayList<>();
    for (int branch : getBranches(chain)) {
      BranchRecord record = branches.get(branch);
      long sequence = record.getLast().getSequence();
      for (long step = 1; sequence >= record.getFirstSequence(); sequence -= step, step *= 2) {
        samples.add(new EntryId(chain, sequence, readIndex(branch, sequence).getHash()));
      }
    }
    samples.removeIf(id -> id.hash().equals(PackedIndex.UNKNOWN_HASH));
    return samples;
  }

  /** Returns the log position of the latest entry of {@code chain}, or 0. */
  public long getLastPosition(ChainId chain) {
    long position = 0;
    for (int branch : getBranches(chain)) {
      position = Math.max(position, branches.get(branch).getLastPosition());
    }
    return position;
  }

  /** Passes the chain of each branch, and its greatest sequence up to log {@code position}. */
  public void visitSequencesAt(long position, ObjLongConsumer<ChainId> visitor) {
    for (int branch = 0; branch < branches.size(); branch++) {
      if (branches.get(branch).getFirstPosition() <= position) {
        visitor.accept(getLastId(branch).chain(), findSequenceAfter(branch, position) - 1);
      }
    }
  }

  public long countEntriesAfter(ChainId chain, long position) {
    long entryCount = 0;
    for (int branch : getBranches(chain)) {
      entryCount +=
          branches.get(branch).getLast().getSequence() + 1 - findSequenceAfter(branch, position);
    }
    return entryCount;
  }

  /** Returns whether each parent of {@code entry} is known, or can be inside a snapshot. */
  public boolean holdsParents(Entry entry) {
    return entry.getParents().stream().allMatch(this::mayContainEntry);
  }

  /** Returns whether {@code id} is known, or can be inside a snapshot or a corrupt packed block. */
  public boolean mayContainEntry(EntryId id) {
    return containsEntry(id)
        || !listPossibleDescendants(id).isEmpty()
        || getBranches(id.chain()).stream().anyMatch(branch -> hasLostHash(branch, id.sequence()));
  }

  private boolean hasLostHash(int branch, long sequence) {
    return sequence >= branches.get(branch).getFirstSequence()
        && sequence <= branches.get(branch).getErasedSequence()
        && readIndex(branch, sequence).getHash().equals(PackedIndex.UNKNOWN_HASH);
  }

  /** Returns the position of the first commit or snapshot, or {@link Long#MAX_VALUE}. */
  public long getFirstCommitPosition() {
    return branches.stream()
        .filter(record -> !record.getLast().getControl())
        .mapToLong(BranchRecord::getFirstPosition)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns the position of the last erased item, or 0. */
  public long getErasedPosition() {
    return erasedPosition;
  }

  /** Returns the size of the erased commits, with their parts. */
  public long countErasedBytes() {
    return branches.stream().mapToLong(BranchRecord::getErasedBytes).sum();
  }

  /** Returns whether an entry of {@code chain} is erased. */
  public boolean hasErasedEntry(ChainId chain) {
    return getBranches(chain).stream()
        .anyMatch(branch -> branches.get(branch).getErasedSequence() > 0);
  }

  /** Returns the erased entries of which no erased entry descends. */
  public List<EntryId> listErasedTips() {
    Set<BranchPoint> parents = new HashSet<>();
    branches.stream()
        .filter(record -> record.getErasedSequence() > 0)
        .forEach(record -> parents.addAll(record.getParentsList()));
    List<EntryId> tips = new ArrayList<>();
    for (int branch = 0; branch < branches.size(); branch++) {
      long sequence = branches.get(branch).getErasedSequence();
      if (sequence > 0 && !parents.contains(createPoint(branch, sequence))) {
        tips.add(getId(branch, sequence));
      }
    }
    return tips;
  }

  /**
   * Moves the index of {@code branch} up to {@code sequence} into the packed index, before those
   * entries, which have {@code byteCount} bytes, are erased.
   */
  void packIndex(int branch, long sequence, long byteCount) {
    BranchRecord record = branches.get(branch);
    // An item of several branches can be erased after the later entries of one of them.
    long endSequence = Math.max(sequence, record.getErasedSequence());
    long position = readIndex(branch, endSequence).getPosition();
    packedIndex.appendEntries(branch, record, endSequence, each -> readIndex(branch, each));
    for (long each = Math.max(record.getFirstSequence(), record.getErasedSequence() + 1);
        each <= endSequence;
        each++) {
      store.deleteRecord(RecordType.INDEX.createKey(branch, each));
    }
    replaceBranch(
        branch,
        record.toBuilder()
            .setErasedSequence(endSequence)
            .setErasedPosition(Math.max(position, record.getErasedPosition()))
            .setErasedBytes(record.getErasedBytes() + byteCount));
    erasedPosition = Math.max(erasedPosition, position);
  }

  int getBranchCount() {
    return branches.size();
  }

  BranchRecord getBranch(int branch) {
    return branches.get(branch);
  }

  IndexRecord readIndex(int branch, long sequence) {
    BranchRecord record = branches.get(branch);
    return sequence == record.getLast().getSequence()
        ? IndexRecord.newBuilder()
            .setHash(record.getLast().getHash())
            .setPosition(record.getLastPosition())
            .build()
        : readStoredIndex(branch, sequence);
  }

  /** Rebuilds a corrupt index record from the log. */
  private IndexRecord readStoredIndex(int branch, long sequence) {
    if (sequence <= branches.get(branch).getErasedSequence()) {
      return packedIndex.readIndex(branch, branches.get(branch), sequence);
    }
    ByteString key = RecordType.INDEX.createKey(branch, sequence);
    try {
      return store.getMessage(key, IndexRecord.parser());
    } catch (CorruptRecordException e) {
      BranchRecord record = branches.get(branch);
      for (long position = record.getLastPosition();
          position >= record.getFirstPosition();
          position--) {
        ByteString itemKey = RecordType.LOG.createKey(position);
        LogRecord item =
            store.isReadable(itemKey) ? store.getMessage(itemKey, LogRecord.parser()) : null;
        if (item != null && item.getBranch() == branch && item.getSequence() == sequence) {
          IndexRecord index =
              IndexRecord.newBuilder().setHash(item.getHash()).setPosition(position).build();
          store.putMessage(key, index);
          return index;
        }
      }
      throw e;
    }
  }

  /** Records {@code entry} at log {@code position}, and returns its branch. */
  int addEntry(Entry entry, long position) {
    BranchRecord.Builder newBranch = BranchRecord.newBuilder();
    for (EntryId parentId : entry.getParents()) {
      BranchPoint parent = findEntry(parentId);
      if (parent == null) {
        continue;
      }
      BranchRecord record = branches.get(parent.getBranch());
      if (parent.getSequence() == record.getLast().getSequence()) {
        if (entry.getParents().size() == 1) {
          return extendBranch(parent.getBranch(), entry.getId(), position);
        }
        replaceBranch(parent.getBranch(), record.toBuilder().setTip(false));
      }
      newBranch.addParents(parent);
    }
    return startBranch(newBranch, entry.getId(), position);
  }

  /** Records an unknown {@code tip} of the snapshot at log {@code position}. */
  void addSnapshotTip(EntryId tip, long position) {
    startBranch(BranchRecord.newBuilder().setFromSnapshot(true), tip, position);
  }

  /**
   * Returns the snapshot tips that may descend from {@code tip}. A snapshot omits the ancestors of
   * its tips, so {@code tip} can also belong to another branch.
   */
  public List<EntryId> listPossibleDescendants(EntryId tip) {
    List<EntryId> ids = new ArrayList<>(0);
    for (int branch : getBranches(tip.chain())) {
      long sequence = branches.get(branch).getFirstSequence();
      if (branches.get(branch).getFromSnapshot() && sequence > tip.sequence()) {
        ids.add(new EntryId(tip.chain(), sequence, readIndex(branch, sequence).getHash()));
      }
    }
    return ids;
  }

  /** Makes {@code tip} a parent of {@code descendant}, one of {@link #listPossibleDescendants}. */
  void linkHiddenAncestor(EntryId tip, EntryId descendant) {
    BranchPoint parent = requireNonNull(findEntry(tip));
    int child = requireNonNull(findEntry(descendant)).getBranch();
    replaceBranch(child, branches.get(child).toBuilder().addParents(parent));
    replaceBranch(parent.getBranch(), branches.get(parent.getBranch()).toBuilder().setTip(false));
  }

  /** Removes the ids from log {@code position} on, which precedes or follows all erased ones. */
  void truncate(long position) {
    for (int branch = branches.size() - 1; branch >= 0; branch--) {
      EntryId last = getLastId(branch);
      long endSequence = findSequenceAfter(branch, position - 1);
      for (long sequence = endSequence; sequence <= last.sequence(); sequence++) {
        store.deleteRecord(RecordType.INDEX.createKey(branch, sequence));
      }
      if (endSequence > branches.get(branch).getFirstSequence()) {
        IndexRecord index = readIndex(branch, endSequence - 1);
        extendBranch(
            branch,
            new EntryId(last.chain(), endSequence - 1, index.getHash()),
            index.getPosition());
      } else {
        // Branches start in log order, so this is the last one.
        tipCount -= branches.remove(branch).getTip() ? 1 : 0;
        getBranches(last.chain()).remove(Integer.valueOf(branch));
        store.deleteRecord(RecordType.BRANCH.createKey(branch));
      }
    }
    if (position <= erasedPosition) {
      packedIndex.clear();
      erasedPosition = 0;
    }
    for (int child = 0; child < branches.size(); child++) {
      // The proof of a hidden ancestor can rest on the removed items, unless a checkpoint covers
      // both.
      if (branches.get(child).getFromSnapshot() && branches.get(child).getErasedSequence() == 0) {
        replaceBranch(child, branches.get(child).toBuilder().clearParents());
      }
      for (BranchPoint parent : branches.get(child).getParentsList()) {
        BranchRecord record = branches.get(parent.getBranch());
        if (parent.getSequence() == record.getLast().getSequence()) {
          replaceBranch(parent.getBranch(), record.toBuilder().setTip(false));
        }
      }
    }
  }

  void saveBranches(LogRecord logHead) {
    changedBranches.forEach(
        branch ->
            store.putMessage(
                RecordType.BRANCH.createKey(branch),
                branches.get(branch).toBuilder().setLogHead(logHead).build()));
    changedBranches.clear();
  }

  static BranchPoint createPoint(int branch, long sequence) {
    return BranchPoint.newBuilder().setBranch(branch).setSequence(sequence).build();
  }

  /** Returns the first sequence of {@code branch} after {@code position}, or its last plus one. */
  private long findSequenceAfter(int branch, long position) {
    BranchRecord record = branches.get(branch);
    long low = record.getFirstSequence();
    long high = record.getLast().getSequence();
    if (record.getLastPosition() <= position) {
      return high + 1;
    }
    if (record.getFirstPosition() > position) {
      return low;
    }
    // Each entry takes a position, which bounds the search when few items follow.
    low = Math.max(low, high - (record.getLastPosition() - position - 1));
    while (low < high) {
      long middle = (low + high) / 2;
      if (readIndex(branch, middle).getPosition() > position) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private int startBranch(BranchRecord.Builder record, EntryId id, long position) {
    int branch = branches.size();
    branches.add(record.setFirstSequence(id.sequence()).setFirstPosition(position).build());
    registerBranch(id.chain(), branch);
    return extendBranch(branch, id, position);
  }

  private int extendBranch(int branch, EntryId id, long position) {
    replaceBranch(
        branch,
        branches.get(branch).toBuilder()
            .setLast(id.toMessage())
            .setLastPosition(position)
            .setTip(true));
    store.putMessage(
        RecordType.INDEX.createKey(branch, id.sequence()), readIndex(branch, id.sequence()));
    return branch;
  }

  private void replaceBranch(int branch, BranchRecord.Builder record) {
    BranchRecord previous = branches.set(branch, record.build());
    tipCount += (record.getTip() ? 1 : 0) - (previous.getTip() ? 1 : 0);
    changedBranches.add(branch);
  }

  private void registerBranch(ChainId chain, int branch) {
    branchesByChain.computeIfAbsent(chain, unused -> new ArrayList<>(1)).add(branch);
  }

  private List<Integer> getBranches(ChainId chain) {
    return branchesByChain.getOrDefault(chain, List.of());
  }

  public EntryId getLastId(int branch) {
    return EntryId.fromMessage(branches.get(branch).getLast());
  }
}
