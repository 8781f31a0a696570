package app.dunhollow.db.tables.merge;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.tables.row.BinaryReader;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.storage.RowDigests;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a snapshot says about the conflicts of one row. It depends on the order in which commits
 * arrived, so no digest covers it.
 *
 * @param equalVersions see {@link EqualWrites}
 * @param losses by {@link LostWrites#computeId}
 */
public record RowHistory(Map<String, Set<Version>> equalVersions, Map<Long, Loss> losses) {
  static final RowHistory EMPTY = new RowHistory(Map.of(), Map.of());

  /** These limits let the records of a row fit in a snapshot's chunk. */
  private static final int MAX_LOSS_COUNT = 100_000;

  private static final int MAX_SEALED_BYTES = 2 * 1024 * 1024;

  /**
   * The latest loss with one id.
   *
   * @param sealedValues from a {@link LossSealer}, or empty; the losses of one merge and author
   *     share them
   * @param valueIndex of this loss in {@code sealedValues}
   */
  public record Loss(long timestamp, ByteString sealedValues, int valueIndex) {
    Loss selectLater(Loss other) {
      return other.timestamp > timestamp || (other.timestamp == timestamp && sealedValues.isEmpty())
          ? other
          : this;
    }
  }

  /** Throws {@code MalformedDataException} unless {@link #writeTo} has written the input. */
  public static RowHistory readFrom(BinaryReader reader) {
    Map<String, Set<Version>> equalVersions = EqualWrites.decodeVersions(reader.readBytes());
    Map<Long, Loss> losses = new LinkedHashMap<>();
    long timestamp = 0;
    for (int groupCount = reader.readIndex(MAX_LOSS_COUNT + 1); groupCount > 0; groupCount--) {
      ByteString sealedValues = reader.readBytes();
      for (int count = reader.readIndex(MAX_LOSS_COUNT + 1 - losses.size()); count > 0; count--) {
        timestamp += CodedInputStream.decodeZigZag64(reader.readNumber());
        losses.put(
            reader.readFixed(Long.BYTES),
            new Loss(timestamp, sealedValues, reader.readIndex(Integer.MAX_VALUE)));
      }
    }
    return new RowHistory(equalVersions, losses);
  }

  public boolean isEmpty() {
    return equalVersions.isEmpty() && losses.isEmpty();
  }

  /**
   * Returns 0 for an empty history. It covers only whether a loss has sealed values, because they
   * differ between devices that have recorded the same losses. So no chunk is reused after their
   * erasure.
   */
  public long computeDigest(ByteString key) {
    long digest =
        equalVersions.isEmpty()
            ? 0
            : Hashes.computeHash(
                    "dundb/equal-writes/1", key, EqualWrites.encodeVersions(equalVersions))
                .asReadOnlyByteBuffer()
                .getLong();
    for (Map.Entry<Long, Loss> loss : losses.entrySet()) {
      digest +=
          RowDigests.mixNumber(
              RowDigests.mixNumber(loss.getValue().sealedValues().isEmpty() ? 1 : 0, loss.getKey()),
              loss.getValue().timestamp());
    }
    return digest;
  }

  /** Past the limits, it omits the last of the {@link #losses}, or their values. */
  public void writeTo(BinaryWriter writer) {
    writer.writeBytes(EqualWrites.encodeVersions(equalVersions));
    Map<ByteString, List<Map.Entry<Long, Loss>>> groups = new LinkedHashMap<>();
    losses.entrySet().stream()
        .limit(MAX_LOSS_COUNT)
        .forEach(
            entry ->
                groups
                    .computeIfAbsent(entry.getValue().sealedValues(), unused -> new ArrayList<>())
                    .add(entry));
    writer.writeNumber(groups.size());
    long timestamp = 0;
    int freeBytes = MAX_SEALED_BYTES;
    for (Map.Entry<ByteString, List<Map.Entry<Long, Loss>>> group : groups.entrySet()) {
      ByteString sealedValues =
          group.getKey().size() <= freeBytes ? group.getKey() : ByteString.EMPTY;
      freeBytes -= sealedValues.size();
      writer.writeBytes(sealedValues);
      writer.writeNumber(group.getValue().size());
      for (Map.Entry<Long, Loss> entry : group.getValue()) {
        writer.writeNumber(
            CodedOutputStream.encodeZigZag64(entry.getValue().timestamp() - timestamp));
        timestamp = entry.getValue().timestamp();
        writer.writeFixed(entry.getKey(), Long.BYTES);
        writer.writeNumber(entry.getValue().valueIndex());
      }
    }
  }
}
