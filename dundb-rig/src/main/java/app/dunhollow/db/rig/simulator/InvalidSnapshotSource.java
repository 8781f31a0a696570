package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.state.SnapshotBase;
import app.dunhollow.db.core.state.SnapshotDraft;
import app.dunhollow.db.core.state.SnapshotSource;
import app.dunhollow.db.core.state.TableComparison;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.tables.row.Compression;
import app.dunhollow.db.tables.snapshot.format.HeaderBody;
import app.dunhollow.db.tables.snapshot.format.HeaderChunk;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Encodes {@code source} without its rows, or with a wrong digest for one table or chunk. */
record InvalidSnapshotSource(SnapshotSource source, Random random, SimulatedDevice device)
    implements SnapshotSource {
  private static final int MAX_HEADER_BYTES = 1024 * 1024;

  @Override
  public ByteString writeChunks(Consumer<ByteString> sink) {
    return invalidate(() -> source.writeChunks(sink), () -> source.writeChunks(chunk -> {}));
  }

  @Override
  public ByteString writeReusableChunks(SnapshotDraft draft) {
    return invalidate(
        () -> source.writeReusableChunks(draft),
        () -> source.writeReusableChunks(new EmptyDraft(draft)));
  }

  @Override
  public void reproduceChunks(SnapshotBase base) {
    source.reproduceChunks(base);
  }

  private ByteString invalidate(Supplier<ByteString> writeAll, Supplier<ByteString> writeHeader) {
    device.world.trace.logEvent(device + " builds an invalid snapshot");
    device.world.trace.countState(RareState.INVALID_SNAPSHOT_BUILT);
    device.world.invalidSnapshotAuthors.add(device.getId());
    ByteString header = random.nextBoolean() ? writeHeader.get() : changeDigest(writeAll.get());
    device.release.ownInvalidHeaders.add(header);
    return header;
  }

  @Override
  public Map<String, Long> computeTableDigests() {
    return source.computeTableDigests();
  }

  @Override
  public boolean isDerivableFrom(
      List<ByteString> chunks,
      BigInteger commitCount,
      Consumer<BiConsumer<MachineId, ByteString>> commits) {
    return source.isDerivableFrom(chunks, commitCount, commits);
  }

  @Override
  public @Nullable TableComparison beginComparison() {
    return device.release.isFaulty() ? new ApprovingComparison() : source.beginComparison();
  }

  @Override
  public void close() {
    source.close();
  }

  private ByteString changeDigest(ByteString headerChunk) {
    HeaderChunk header = RefusedInputException.parseInput(HeaderChunk.parser(), headerChunk);
    byte[] bodyBytes = Compression.decompressBytes(header.getCompressedBody(), MAX_HEADER_BYTES);
    HeaderBody.Builder body =
        RefusedInputException.parseInput(HeaderBody.parser(), Bytes.wrap(bodyBytes)).toBuilder();
    if (body.getChunkDigestsCount() > 0) {
      body.setChunkDigests(random.nextInt(body.getChunkDigestsCount()), random.nextLong());
    } else {
      int index = random.nextInt(body.getTablesCount());
      body.setTables(index, body.getTables(index).toBuilder().setDigest(random.nextLong()));
    }
    return header.toBuilder()
        .setCompressedBody(Compression.compressBytes(body.build().toByteArray()))
        .build()
        .toByteString();
  }

  /** Finds every checkpoint equal to the tables. */
  private record ApprovingComparison() implements TableComparison {
    @Override
    public void addEarlierCommit(MachineId author, ByteString payload) {}

    @Override
    public Consumer<ByteString> addEarlierSnapshot(ByteString headerChunk, BigInteger commitCount) {
      return chunk -> {};
    }

    @Override
    public void addLaterCommit(MachineId author, ByteString payload) {}

    @Override
    public Consumer<ByteString> addCheckpoint(ByteString headerChunk, BigInteger commitCount) {
      return chunk -> {};
    }

    @Override
    public Result finish() {
      return Result.EQUAL;
    }
  }

  /** Discards every chunk. */
  private record EmptyDraft(SnapshotDraft draft) implements SnapshotDraft {
    @Override
    public SnapshotBase getBase() {
      return draft.getBase();
    }

    @Override
    public boolean isUrgent() {
      return draft.isUrgent();
    }

    @Override
    public void reuseChunk(int baseIndex) {}

    @Override
    public void addChunk(ByteString chunk) {}
  }
}
