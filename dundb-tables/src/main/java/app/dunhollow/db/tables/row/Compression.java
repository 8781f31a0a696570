package app.dunhollow.db.tables.row;

import app.dunhollow.db.core.id.Bytes;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;

/** Single Zstandard frames that state their content size. Empty content has an empty encoding. */
public final class Compression {
  /** A snapshot is built once and downloaded often; see journal/snapshot-encoding.md. */
  private static final int LEVEL = 15;

  /** Above this size, {@link #LEVEL} would need tens of megabytes of match tables. */
  private static final int LARGE_CONTENT_BYTES = 512 * 1024;

  private static final int FAST_LEVEL = 3;

  private Compression() {}

  /** Content that the fast level cannot shrink below this fraction, such as a photo, ends there. */
  private static final double INCOMPRESSIBLE_RATIO = 0.97;

  public static ByteString compressBytes(byte[] content) {
    if (content.length == 0) {
      return ByteString.EMPTY;
    }
    byte[] frame = Zstd.compress(content, FAST_LEVEL);
    if (content.length <= LARGE_CONTENT_BYTES
        && frame.length < content.length * INCOMPRESSIBLE_RATIO) {
      frame = Zstd.compress(content, LEVEL);
    }
    return Bytes.wrap(frame);
  }

  /**
   * Throws {@link MalformedDataException} if {@code frame} is invalid or exceeds {@code maxBytes}.
   */
  public static byte[] decompressBytes(ByteString frame, int maxBytes) {
    byte[] input = frame.toByteArray();
    if (input.length == 0) {
      return input;
    }
    try {
      long byteCount = Zstd.getFrameContentSize(input);
      return Zstd.decompress(
          input, MalformedDataException.checkRange("Decompressed size", byteCount, maxBytes));
    } catch (ZstdException e) {
      throw new MalformedDataException("Invalid Zstandard frame: " + e.getMessage(), e);
    }
  }
}
