package app.dunhollow.db.tables.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.state.SnapshotCheck;
import app.dunhollow.db.core.state.SnapshotInstaller;
import app.dunhollow.db.core.state.SnapshotSource;
import app.dunhollow.db.tables.TestDevice;
import app.dunhollow.db.tables.snapshot.format.ColumnBlock;
import app.dunhollow.db.tables.snapshot.format.HeaderBody;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The chunks of a snapshot, header first. */
public record TestSnapshot(List<ByteString> chunks) {
  public static TestSnapshot build(TestDevice device, int chunkValueBytes) {
    return readChunks(device.database.openSnapshot(chunkValueBytes));
  }

  static TestSnapshot readChunks(SnapshotSource source) {
    try (source) {
      List<ByteString> chunks = new ArrayList<>();
      chunks.add(0, source.writeChunks(chunks::add));
      return new TestSnapshot(chunks);
    }
  }

  /** Installs and commits all chunks; returns whether the snapshot was complete. */
  public boolean installInto(TestDevice device) {
    return installInto(device, installer -> {});
  }

  /** {@code prepare} names the commits of {@code device} that the snapshot lacks. */
  public boolean installInto(TestDevice device, Consumer<SnapshotInstaller> prepare) {
    return installInto(device, compareWith(device), prepare);
  }

  SnapshotCheck compareWith(TestDevice device) {
    SnapshotCheck check = device.database.beginSnapshotCheck(chunks.get(0), BigInteger.ZERO);
    chunks.subList(1, chunks.size()).forEach(check::compareChunk);
    return check;
  }

  /** Merges in full the chunks that {@code check} has not compared. */
  boolean installInto(TestDevice device, SnapshotCheck check, Consumer<SnapshotInstaller> prepare) {
    boolean valid = device.database.isValidSnapshot(chunks.iterator(), BigInteger.ZERO);
    SnapshotInstaller installer = device.database.beginSnapshot(chunks.get(0), BigInteger.ZERO);
    prepare.accept(installer);
    installer.useComparison(check);
    for (int index = 1; index < chunks.size(); index++) {
      Runnable comparedMerge = installer.findComparedChunk(index);
      if (comparedMerge == null) {
        installer.installChunk(index, chunks.get(index));
      } else {
        comparedMerge.run();
      }
    }
    boolean complete = installer.finish();
    device.database.commit(new TreeMap<>(Bytes.ORDER));
    assertThat(valid).as("the verification predicts the merge").isEqualTo(complete);
    return complete;
  }

  HeaderBody decodeHeader() {
    return SnapshotHeader.decodeHeader(chunks.get(0));
  }

  /** Removes the only part that depends on the order in which commits arrived. */
  TestSnapshot withoutLosses() {
    List<ByteString> changedChunks = new ArrayList<>();
    changedChunks.add(
        SnapshotHeader.encodeHeader(
            decodeHeader().toBuilder().clearLossIds().clearLossTimestamps().build(), 1));
    for (ByteString chunk : chunks.subList(1, chunks.size())) {
      try {
        changedChunks.add(
            ColumnBlock.parseFrom(chunk).toBuilder()
                .clearHistories()
                .clearHistoryChecksum()
                .build()
                .toByteString());
      } catch (InvalidProtocolBufferException e) {
        throw new AssertionError(e);
      }
    }
    return new TestSnapshot(changedChunks);
  }

  TestSnapshot withChunk(int index, ByteString chunk) {
    List<ByteString> changedChunks = new ArrayList<>(chunks);
    changedChunks.set(index, chunk);
    return new TestSnapshot(changedChunks);
  }
}
