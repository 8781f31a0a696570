package app.dunhollow.db.replication.snapshot;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.state.SnapshotBase;
import app.dunhollow.db.core.state.SnapshotDraft;
import app.dunhollow.db.core.state.SnapshotSource;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.objects.StoredObjects;
import app.dunhollow.db.replication.proto.ManifestBody;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Encrypts the chunks of a snapshot that this device builds, and lists them in its manifest. */
final class ManifestDraft implements SnapshotDraft {
  private static final SnapshotBase NO_BASE =
      new SnapshotBase() {
        @Override
        public ByteString getHeader() {
          return ByteString.EMPTY;
        }

        @Override
        public boolean isStored(int chunkIndex) {
          return false;
        }

        @Override
        public boolean tryStoreChunk(int chunkIndex, ByteString chunk) {
          return false;
        }
      };

  private final Machine machine;
  private final GroupId groupId;
  private final BuildOrder order;
  private final @Nullable BaseSnapshot base;
  private final BiConsumer<Integer, List<ByteString>> storeChunk;
  private final ManifestBody.Builder body;
  private final List<ByteString> secrets = new ArrayList<>();
  private boolean hasReusedChunk;

  /** {@code storeChunk} takes the index and the objects of each new chunk. */
  ManifestDraft(
      Machine machine,
      GroupId groupId,
      BuildOrder order,
      @Nullable BaseSnapshot base,
      BiConsumer<Integer, List<ByteString>> storeChunk) {
    this.machine = machine;
    this.groupId = groupId;
    this.order = order;
    this.base = base;
    this.storeChunk = storeChunk;
    body =
        ManifestBody.newBuilder()
            .setKeyId(order.keyId())
            .setReusable(order.reusable())
            .addAllFrontier(EntryId.toMessages(order.frontier()))
            .addAllReplayedTips(EntryId.toMessages(order.replayedTips()))
            .addChunks(ManifestBody.Chunk.getDefaultInstance());
  }

  Manifest writeSnapshot(SnapshotSource source) {
    ByteString header =
        order.reusable()
            ? source
                .writeReusableChunks(this)
                .concat(SnapshotCipher.encodeSecrets(ByteString.copyFrom(secrets)))
            : source.writeChunks(this::addChunk);
    body.setChunks(0, storeCiphertext(0, encryptWithContentKey(header)));
    return Manifest.sign(groupId, machine.identity(), body);
  }

  boolean hasReusedChunk() {
    return hasReusedChunk;
  }

  @Override
  public SnapshotBase getBase() {
    return base == null ? NO_BASE : base;
  }

  @Override
  public boolean isUrgent() {
    return order.urgent();
  }

  @Override
  public void reuseChunk(int baseIndex) {
    BaseSnapshot source = requireNonNull(base);
    hasReusedChunk = true;
    secrets.add(source.getSecret(baseIndex));
    body.addChunks(source.getManifest().getChunk(baseIndex));
  }

  @Override
  public void addChunk(ByteString chunk) {
    ByteString ciphertext;
    if (order.reusable()) {
      ByteString secret =
          Bytes.generateRandom(machine.environment().random(), SnapshotCipher.SECRET_BYTES);
      secrets.add(secret);
      ciphertext = SnapshotCipher.encryptChunk(groupId, secret, chunk);
    } else {
      ciphertext = encryptWithContentKey(chunk);
    }
    body.addChunks(storeCiphertext(body.getChunksCount(), ciphertext));
  }

  private ByteString encryptWithContentKey(ByteString chunk) {
    return order.key().encrypt(chunk, groupId.bytes(), machine.environment().random());
  }

  private ManifestBody.Chunk storeCiphertext(int index, ByteString ciphertext) {
    List<ByteString> pieces = StoredObjects.splitContent(ciphertext);
    storeChunk.accept(index, pieces);
    return Manifest.describeChunk(pieces);
  }
}
