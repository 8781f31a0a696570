package app.dunhollow.db.replication.objects;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.proto.ObjectSetId;
import app.dunhollow.db.replication.proto.PartList;
import app.dunhollow.db.replication.proto.SignedEntry;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The payloads of split commits. Such an entry holds only a list of hashes, and each part is
 * encrypted by itself, so that no machine needs the whole ciphertext in memory.
 */
public final class CommitParts {
  /** The parts of further interrupted downloads are deleted. */
  private static final int MAX_PARTIAL_COUNT = 4;

  private final GroupId groupId;
  private final RecordStore store;

  /** The commits whose download has begun, and which are not in the log. */
  private final Map<EntryId, Entry> partialCommits = new LinkedHashMap<>(0);

  /** The instances that transfers share. */
  private final Map<EntryId, StoredObjects> openParts = new HashMap<>(0);

  public CommitParts(GroupId groupId, RecordStore store) {
    this.groupId = groupId;
    this.store = store;
    for (SignedEntry message :
        store.readAllMessages(
            RecordType.PARTIAL_COMMIT,
            SignedEntry.parser(),
            corruptKey -> SignedEntry.getDefaultInstance())) {
      if (message.getSerializedSize() > 0) {
        Entry entry = Entry.parse(groupId, message.toByteString());
        partialCommits.put(entry.getId(), entry);
      }
    }
  }

  /** Returns the parts of a split {@code commit} that is in the log or being downloaded. */
  public StoredObjects getParts(Entry commit) {
    openParts
        .entrySet()
        .removeIf(
            open -> !open.getValue().isRetained() && !partialCommits.containsKey(open.getKey()));
    return openParts.computeIfAbsent(
        commit.getId(),
        id ->
            new StoredObjects(
                store,
                createSetId(id),
                commit.getParts(),
                index -> RecordType.COMMIT_PART.createKey(id.hash(), index),
                partialCommits.containsKey(id) ? 0 : commit.getParts().size()));
  }

  public static ObjectSetId createSetId(EntryId commit) {
    return ObjectSetId.newBuilder().setSplitCommit(commit.toMessage()).build();
  }

  /** Returns the hash of the entry to which the part with the record {@code key} belongs. */
  public static ByteString readEntryHash(ByteString key) {
    return key.substring(1, 1 + Hashes.LENGTH);
  }

  /** Starts or resumes the download of an authenticated {@code commit} that the log lacks. */
  public StoredObjects beginDownload(Entry commit) {
    for (Entry partial : List.copyOf(partialCommits.values())) {
      if (partialCommits.size() >= MAX_PARTIAL_COUNT
          && !partialCommits.containsKey(commit.getId())
          && !getParts(partial).isRetained()) {
        deleteParts(partial);
      }
    }
    if (partialCommits.put(commit.getId(), commit) == null) {
      openParts.remove(commit.getId());
      store.putBytes(
          RecordType.PARTIAL_COMMIT.createKey(commit.getId().hash()), commit.toByteString());
    }
    return getParts(commit);
  }

  /** Records that {@code commit} is no longer a partial download. */
  public void endDownload(Entry commit) {
    if (partialCommits.remove(commit.getId()) != null) {
      store.deleteRecord(RecordType.PARTIAL_COMMIT.createKey(commit.getId().hash()));
    }
  }

  public boolean isPartial(EntryId commit) {
    return partialCommits.containsKey(commit);
  }

  /** Deletes the interrupted downloads of the commits for which {@code isObsolete} holds. */
  public void deleteDownloads(Predicate<EntryId> isObsolete) {
    for (Entry partial : List.copyOf(partialCommits.values())) {
      if (!getParts(partial).isRetained() && isObsolete.test(partial.getId())) {
        deleteParts(partial);
      }
    }
  }

  public List<StoredObjects> listPartialDownloads() {
    return partialCommits.values().stream().map(this::getParts).collect(Collectors.toList());
  }

  /** Deletes the parts that the log {@code item} names, if any. */
  public void deleteParts(@Nullable EntryItem item) {
    if (item != null && item.getPartBytes() > 0) {
      deleteParts(item.parseEntry(groupId));
    }
  }

  private void deleteParts(Entry commit) {
    getParts(commit).deleteObjects();
    endDownload(commit);
    openParts.remove(commit.getId());
  }

  /** Returns whether every part that the log {@code item} names is readable. */
  public boolean areIntact(EntryItem item) {
    return item.getPartBytes() == 0 || getParts(item.parseEntry(groupId)).verifyObjects();
  }

  /**
   * Encrypts and stores the parts of a new commit.
   *
   * @param sign creates the entry from its serialized {@link PartList}
   */
  public Entry storePayload(
      ByteString plaintext, UnaryOperator<ByteString> encrypt, Function<ByteString, Entry> sign) {
    List<ByteString> parts = StoredObjects.splitContent(plaintext);
    parts.replaceAll(encrypt);
    PartList.Builder list = PartList.newBuilder();
    parts.forEach(part -> list.addParts(StoredObjects.describeObject(part)));
    Entry commit = sign.apply(list.build().toByteString());
    for (int index = 0; index < parts.size(); index++) {
      // The store keeps a copy.
      store.putBytes(
          RecordType.COMMIT_PART.createKey(commit.getId().hash(), index),
          parts.set(index, ByteString.EMPTY));
    }
    return commit;
  }

  /** Returns the plaintext of any {@code commit}, or null if {@code key} does not decrypt it. */
  public @Nullable ByteString decryptPayload(Entry commit, SymmetricKey key) {
    if (!commit.isSplit()) {
      return key.decrypt(commit.getPayload(), groupId.bytes());
    }
    StoredObjects parts = getParts(commit);
    byte[] plaintext = new byte[commit.getPartBytes()];
    int length = 0;
    for (int index = 0; index < parts.getObjectCount(); index++) {
      ByteString part = key.decrypt(parts.readObject(index), groupId.bytes());
      if (part == null) {
        return null;
      }
      part.copyTo(plaintext, length);
      length += part.size();
    }
    return Bytes.wrap(plaintext).substring(0, length);
  }
}
