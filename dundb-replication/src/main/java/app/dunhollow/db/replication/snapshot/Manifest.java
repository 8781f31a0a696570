package app.dunhollow.db.replication.snapshot;

import static app.dunhollow.db.replication.log.RefusedInputException.checkInput;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.objects.StoredObjects;
import app.dunhollow.db.replication.proto.ManifestBody;
import app.dunhollow.db.replication.proto.ObjectReference;
import app.dunhollow.db.replication.proto.ObjectSetId;
import app.dunhollow.db.replication.proto.SignedManifest;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The signed description of a snapshot: its frontier and the hashes of its encrypted chunks. */
public final class Manifest {
  private final GroupId groupId;
  private final SignedManifest message;
  private final ManifestBody body;
  private final ByteString id;
  private final MachineId author;
  private final List<EntryId> frontier;
  private final Set<EntryId> replayedTips;
  private final long weight;
  private final long byteCount;
  private final List<ObjectReference> objects = new ArrayList<>();

  /** The index of each chunk's first object, and then the object count. */
  private final int[] chunkStarts;

  private @Nullable Map<ByteString, Integer> objectIndexes;

  /** Parses {@code message} without checking its signature. */
  public Manifest(GroupId groupId, SignedManifest message) {
    this.groupId = groupId;
    this.message =
        SignedManifest.newBuilder()
            .setBody(message.getBody())
            .setSignature(message.getSignature())
            .build();
    body = RefusedInputException.parseInput(ManifestBody.parser(), message.getBody());
    checkInput(body.getChunksCount() > 0, "Snapshot has no header chunk");
    id = computeId(groupId, message.getBody());
    author = RefusedInputException.decodeInput(() -> new MachineId(body.getAuthor()));
    frontier = List.copyOf(new LinkedHashSet<>(EntryId.fromMessages(body.getFrontierList())));
    replayedTips = new HashSet<>(EntryId.fromMessages(body.getReplayedTipsList()));
    Map<ChainId, Long> chainLengths = new HashMap<>();
    frontier.forEach(tip -> chainLengths.merge(tip.chain(), tip.sequence(), Math::max));
    weight = chainLengths.values().stream().mapToLong(Long::longValue).sum();
    chunkStarts = new int[body.getChunksCount() + 1];
    for (int index = 0; index < body.getChunksCount(); index++) {
      ManifestBody.Chunk chunk = body.getChunks(index);
      objects.add(
          ObjectReference.newBuilder()
              .setHash(chunk.getHash())
              .setByteCount(chunk.getByteCount())
              .build());
      objects.addAll(chunk.getContinuationsList());
      chunkStarts[index + 1] = objects.size();
    }
    checkInput(
        !isReusable()
            || objects.stream().allMatch(object -> object.getHash().size() == Hashes.LENGTH),
        "Snapshot has a hash of a wrong length");
    byteCount =
        objects.stream().mapToLong(object -> Integer.toUnsignedLong(object.getByteCount())).sum();
  }

  static Manifest sign(GroupId groupId, Identity author, ManifestBody.Builder body) {
    ByteString bytes = body.setAuthor(author.getId().bytes()).build().toByteString();
    return new Manifest(
        groupId,
        SignedManifest.newBuilder()
            .setBody(bytes)
            .setSignature(author.signHash(computeId(groupId, bytes)))
            .build());
  }

  static ManifestBody.Chunk describeChunk(List<ByteString> pieces) {
    List<ObjectReference> references =
        pieces.stream().map(StoredObjects::describeObject).collect(Collectors.toList());
    return ManifestBody.Chunk.newBuilder()
        .setHash(references.get(0).getHash())
        .setByteCount(references.get(0).getByteCount())
        .addAllContinuations(references.subList(1, references.size()))
        .build();
  }

  GroupId getGroupId() {
    return groupId;
  }

  /** Returns whether later snapshots can list its chunks, which needs feature level 2. */
  public boolean isReusable() {
    return body.getReusable();
  }

  /** Returns the index of the object with {@code hash}, or -1. */
  int findObjectIndex(ByteString hash) {
    Map<ByteString, Integer> indexes = objectIndexes;
    if (indexes == null) {
      indexes = new HashMap<>();
      for (int index = 0; index < objects.size(); index++) {
        indexes.put(objects.get(index).getHash(), index);
      }
      objectIndexes = indexes;
    }
    return indexes.getOrDefault(hash, -1);
  }

  /** Returns the indexes of the objects that {@code other} does not list. */
  BitSet findObjectsOutside(Manifest other) {
    BitSet indexes = new BitSet();
    for (int index = 0; index < objects.size(); index++) {
      indexes.set(index, other.findObjectIndex(objects.get(index).getHash()) < 0);
    }
    return indexes;
  }

  ManifestBody.Chunk getChunk(int index) {
    return body.getChunks(index);
  }

  /** Returns the indexes of the header's objects. */
  public BitSet listHeaderObjects() {
    BitSet indexes = new BitSet();
    indexes.set(0, chunkStarts[1]);
    return indexes;
  }

  /** Returns whether {@code ciphertext} is the header chunk. */
  public boolean hasHeader(ByteString ciphertext) {
    return !ciphertext.isEmpty()
        && describeChunk(StoredObjects.splitContent(ciphertext)).equals(getChunk(0));
  }

  public ByteString getId() {
    return id;
  }

  public ObjectSetId getSetId() {
    return ObjectSetId.newBuilder().setSnapshotId(id).build();
  }

  public MachineId getAuthor() {
    return author;
  }

  public ByteString getKeyId() {
    return body.getKeyId();
  }

  public List<EntryId> getFrontier() {
    return frontier;
  }

  /**
   * Returns whether the author derived the rows from entries alone, which included {@code tips}.
   */
  public boolean hasReplayed(Set<EntryId> tips) {
    return replayedTips.containsAll(tips);
  }

  /** Returns about how many entries the snapshot covers. The greater weight serves joins. */
  public long getWeight() {
    return weight;
  }

  public int getChunkCount() {
    return body.getChunksCount();
  }

  public long getByteCount() {
    return byteCount;
  }

  public int getChunkBytes(int index) {
    return streamObjectIndexes(index).map(object -> objects.get(object).getByteCount()).sum();
  }

  List<ObjectReference> getObjects() {
    return objects;
  }

  IntStream streamObjectIndexes(int chunkIndex) {
    return IntStream.range(chunkStarts[chunkIndex], chunkStarts[chunkIndex + 1]);
  }

  int getFirstObjectIndex(int chunkIndex) {
    return chunkStarts[chunkIndex];
  }

  /**
   * Returns the chunk of the object at {@code objectIndex}; the object count gives the chunk count.
   */
  int findChunkIndex(int objectIndex) {
    int index = Arrays.binarySearch(chunkStarts, objectIndex);
    return index >= 0 ? index : -index - 2;
  }

  public boolean hasValidSignature() {
    return Identity.verifySignature(author, id, message.getSignature());
  }

  public SignedManifest toMessage() {
    return message;
  }

  private static ByteString computeId(GroupId groupId, ByteString body) {
    return Hashes.computeHash("dundb/snapshot/1", groupId.bytes(), body);
  }
}
