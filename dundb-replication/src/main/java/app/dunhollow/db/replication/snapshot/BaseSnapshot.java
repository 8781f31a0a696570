package app.dunhollow.db.replication.snapshot;

import app.dunhollow.db.core.state.SnapshotBase;
import app.dunhollow.db.replication.objects.StoredObjects;
import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;

/** A reusable snapshot whose chunks a background thread compares with this device's rows. */
final class BaseSnapshot implements SnapshotBase {
  private final Manifest manifest;
  private final SnapshotCipher cipher;
  private final BitSet storedObjects;
  private final BiConsumer<Integer, List<ByteString>> storeChunk;

  /** {@code storeChunk} takes the index and the objects of each chunk that is reproduced. */
  BaseSnapshot(
      Manifest manifest,
      SnapshotCipher cipher,
      BitSet storedObjects,
      BiConsumer<Integer, List<ByteString>> storeChunk) {
    this.manifest = manifest;
    this.cipher = cipher;
    this.storedObjects = storedObjects;
    this.storeChunk = storeChunk;
  }

  Manifest getManifest() {
    return manifest;
  }

  ByteString getSecret(int chunkIndex) {
    return cipher.getSecret(chunkIndex);
  }

  @Override
  public ByteString getHeader() {
    return cipher.getHeader();
  }

  @Override
  public boolean isStored(int chunkIndex) {
    return chunkIndex < manifest.getChunkCount()
        && manifest.streamObjectIndexes(chunkIndex).allMatch(storedObjects::get);
  }

  /** A ciphertext that differs shares its key and nonce with the chunk, and so must not be kept. */
  @Override
  public boolean tryStoreChunk(int chunkIndex, ByteString chunk) {
    if (chunkIndex >= manifest.getChunkCount()) {
      return false;
    }
    List<ByteString> pieces =
        StoredObjects.splitContent(
            SnapshotCipher.encryptChunk(manifest.getGroupId(), getSecret(chunkIndex), chunk));
    boolean equal = Manifest.describeChunk(pieces).equals(manifest.getChunk(chunkIndex));
    if (equal) {
      storeChunk.accept(chunkIndex, pieces);
    }
    return equal;
  }
}
