package app.dunhollow.db.replication.snapshot;

import static app.dunhollow.db.replication.log.RefusedInputException.checkInput;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.proto.ManifestBody;
import app.dunhollow.db.replication.proto.SignedManifest;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;

/** The signed description of a snapshot: its frontier and the hashes of its encrypted chunks. */
public final class Manifest {
  private final SignedManifest message;
  private final ManifestBody body;
  private final ByteString id;
  private final MachineId author;
  private final List<EntryId> frontier;
  private final long weight;
  private final long byteCount;

  /** Parses {@code message} without checking its signature. */
  public Manifest(GroupId groupId, SignedManifest message) {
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
    Map<ChainId, Long> chainLengths = new HashMap<>();
    frontier.forEach(tip -> chainLengths.merge(tip.chain(), tip.sequence(), Math::max));
    weight = chainLengths.values().stream().mapToLong(Long::longValue).sum();
    byteCount = countBytes(body.getChunksCount());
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

  static ManifestBody.Chunk describeChunk(ByteString ciphertext) {
    return ManifestBody.Chunk.newBuilder()
        .setHash(Hashes.computeHash("dundb/chunk/1", ciphertext))
        .setByteCount(ciphertext.size())
        .build();
  }

  public ByteString getId() {
    return id;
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
    return body.getChunks(index).getByteCount();
  }

  /** Returns the size of the first {@code chunkCount} chunks. */
  public long countBytes(int chunkCount) {
    return body.getChunksList().stream()
        .limit(chunkCount)
        .mapToLong(chunk -> Integer.toUnsignedLong(chunk.getByteCount()))
        .sum();
  }

  public boolean hasValidSignature() {
    return Identity.verifySignature(author, id, message.getSignature());
  }

  public boolean matchesChunk(int index, ByteString ciphertext) {
    return index >= 0
        && index < getChunkCount()
        && body.getChunks(index).equals(describeChunk(ciphertext));
  }

  public SignedManifest toMessage() {
    return message;
  }

  private static ByteString computeId(GroupId groupId, ByteString body) {
    return Hashes.computeHash("dundb/snapshot/1", groupId.bytes(), body);
  }
}
