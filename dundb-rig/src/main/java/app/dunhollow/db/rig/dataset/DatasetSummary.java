package app.dunhollow.db.rig.dataset;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.github.luben.zstd.ZstdOutputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The expected result of a dataset.
 *
 * @param digest the {@link RowDigest#toHex} of the live rows
 * @param floorByteCount the size of the live rows as JSON arrays, compressed with zstd level 3
 */
public record DatasetSummary(long rowCount, String digest, long floorByteCount) {
  private static final int FLOOR_COMPRESSION_LEVEL = 3;

  public static DatasetSummary compute(Dataset dataset) {
    return summarizeRows(dataset::forEachLiveRow);
  }

  /** {@code rows} passes each row to its argument, as {@link Dataset#forEachLiveRow} does. */
  public static DatasetSummary summarizeRows(
      Consumer<BiConsumer<DatasetTable, List<@Nullable Object>>> rows) {
    ObjectMapper mapper = new ObjectMapper();
    RowDigest digest = new RowDigest();
    ByteCounter counter = new ByteCounter();
    try (OutputStream output =
        new BufferedOutputStream(new ZstdOutputStream(counter, FLOOR_COMPRESSION_LEVEL))) {
      rows.accept(
          (table, values) -> {
            digest.addRow(table.name(), values);
            try {
              output.write(mapper.writeValueAsBytes(values));
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new DatasetSummary(digest.getRowCount(), digest.toHex(), counter.byteCount);
  }

  private static final class ByteCounter extends OutputStream {
    private long byteCount;

    @Override
    public void write(int value) {
      byteCount++;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      byteCount += length;
    }
  }
}
