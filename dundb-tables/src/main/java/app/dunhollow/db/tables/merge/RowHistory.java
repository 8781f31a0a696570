package app.dunhollow.db.tables.merge;

import app.dunhollow.db.tables.row.BinaryReader;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.row.Version;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.util.LinkedHashMap;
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

  /** The latest loss with one id. {@code sealedValue} is from a {@link LossSealer}, or empty. */
  public record Loss(long timestamp, ByteString sealedValue) {
    Loss selectLater(Loss other) {
      return other.timestamp > timestamp || (other.timestamp == timestamp && sealedValue.isEmpty())
          ? other
          : this;
    }
  }

  /** Throws {@code MalformedDataException} unless {@link #writeTo} has written the input. */
  public static RowHistory readFrom(BinaryReader reader) {
    Map<String, Set<Version>> equalVersions = EqualWrites.decodeVersions(reader.readBytes());
    Map<Long, Loss> losses = new LinkedHashMap<>();
    for (int count = reader.readIndex(LostWrites.MAX_ROW_LOSS_COUNT + 1); count > 0; count--) {
      losses.put(
          reader.readFixed(Long.BYTES),
          new Loss(CodedInputStream.decodeZigZag64(reader.readNumber()), reader.readBytes()));
    }
    return new RowHistory(equalVersions, losses);
  }

  public boolean isEmpty() {
    return equalVersions.isEmpty() && losses.isEmpty();
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeBytes(EqualWrites.encodeVersions(equalVersions));
    writer.writeNumber(losses.size());
    losses.forEach(
        (id, loss) -> {
          writer.writeFixed(id, Long.BYTES);
          writer.writeNumber(CodedOutputStream.encodeZigZag64(loss.timestamp()));
          writer.writeBytes(loss.sealedValue());
        });
  }
}
