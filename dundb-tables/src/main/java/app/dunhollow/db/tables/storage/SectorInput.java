package app.dunhollow.db.tables.storage;

import app.dunhollow.db.core.files.PrivateFiles;
import app.dunhollow.db.core.runtime.Clock;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Reads a file, with zeros for each sector whose read fails. */
public final class SectorInput extends InputStream {
  public static final int SECTOR_BYTES = 4_096;

  /** Sectors that stay unreadable for this long are bad, and their content is lost. */
  private static final long READ_FAILURE_TIMEOUT_MILLIS = 120_000;

  /** More unreadable sectors indicate an outage of the disk, which destroys no content. */
  private static final int MAX_BAD_SECTORS = 64;

  /** Lets a test inject read failures; see {@link SectorInput#readSector}. */
  public interface SectorReader {
    byte[] readSector(FileChannel source, long offset) throws IOException;
  }

  private final long fileBytes;
  private final FileChannel channel;
  private final SectorReader reader;
  private final List<Long> unreadableOffsets = new ArrayList<>();
  private ByteBuffer sector = ByteBuffer.allocate(0);
  private long nextOffset;

  public SectorInput(Path file, SectorReader reader) throws IOException {
    this.reader = reader;
    fileBytes = Files.size(file);
    channel = FileChannel.open(file, StandardOpenOption.READ);
  }

  /** Returns the sector at {@code offset}, with zeros after the end of the file. */
  @SuppressWarnings("ByteBufferBackingArray") // The buffer has a whole array.
  public static byte[] readSector(FileChannel source, long offset) throws IOException {
    ByteBuffer sector = ByteBuffer.allocate(SECTOR_BYTES);
    for (int byteCount = 0; byteCount >= 0 && sector.hasRemaining(); ) {
      byteCount = source.read(sector, offset + sector.position());
    }
    return sector.array();
  }

  /**
   * Records {@code unreadableOffsets} in {@code marker}, so that their timeout also spans restarts.
   */
  public static boolean areBadSectors(List<Long> unreadableOffsets, Path marker, Clock clock)
      throws IOException {
    byte[] offsets = unreadableOffsets.toString().getBytes(StandardCharsets.US_ASCII);
    long nowMillis = clock.getWallMillis();
    if (Files.notExists(marker) || !Arrays.equals(Files.readAllBytes(marker), offsets)) {
      PrivateFiles.writeAtomically(marker, offsets);
      Files.setLastModifiedTime(marker, FileTime.fromMillis(nowMillis));
    }
    return unreadableOffsets.size() <= MAX_BAD_SECTORS
        && Math.abs(nowMillis - Files.getLastModifiedTime(marker).toMillis())
            >= READ_FAILURE_TIMEOUT_MILLIS;
  }

  /** Returns the offsets of the sectors whose reads have failed so far. */
  public List<Long> getUnreadableOffsets() {
    return List.copyOf(unreadableOffsets);
  }

  @Override
  public int read() {
    return loadSector() ? Byte.toUnsignedInt(sector.get()) : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) {
    if (length > 0 && !loadSector()) {
      return -1;
    }
    int byteCount = Math.min(length, sector.remaining());
    sector.get(target, offset, byteCount);
    return byteCount;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  /** Returns false at the end of the file. */
  private boolean loadSector() {
    if (!sector.hasRemaining() && nextOffset < fileBytes) {
      byte[] content;
      try {
        content = reader.readSector(channel, nextOffset);
      } catch (IOException e) {
        content = new byte[SECTOR_BYTES];
        unreadableOffsets.add(nextOffset);
      }
      sector = ByteBuffer.wrap(content, 0, (int) Math.min(SECTOR_BYTES, fileBytes - nextOffset));
      nextOffset += SECTOR_BYTES;
    }
    return sector.hasRemaining();
  }
}
