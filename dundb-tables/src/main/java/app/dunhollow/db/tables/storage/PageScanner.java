package app.dunhollow.db.tables.storage;

import app.dunhollow.db.core.id.Bytes;
import com.google.protobuf.ByteString;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.Buffer;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of two columns from all leaf pages of a SQLite file, also those that damage has
 * cut off from their table's root. See https://sqlite.org/fileformat2.html for the format.
 */
final class PageScanner {
  static final int PAGE_BYTES = 4_096;

  private static final int TABLE_LEAF_TYPE = 13;
  private static final int CELL_COUNT_OFFSET = 3;
  private static final int CELL_POINTERS_OFFSET = 8;
  private static final int MAX_LOCAL_BYTES = PAGE_BYTES - 35;
  private static final int MIN_LOCAL_BYTES = (PAGE_BYTES - 12) * 32 / 255 - 23;
  private static final int OVERFLOW_BYTES = PAGE_BYTES - Integer.BYTES;
  private static final int EMPTY_BLOB_TYPE = 12;

  /** Exceeds the size of every record of a {@code GroupStore}. */
  private static final int MAX_ROW_BYTES = 33 * 1024 * 1024;

  record BlobRow(long rowid, ByteString key, ByteString value) {}

  private PageScanner() {}

  /**
   * Visits each row whose two values are BLOBs; a NULL is empty. Ignores the WAL of {@code file}.
   */
  static void scanRows(Path file, Consumer<BlobRow> visitor) throws IOException {
    try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
      for (long pageNumber = 2; pageNumber <= input.length() / PAGE_BYTES; pageNumber++) {
        scanPage(input, readPage(input, pageNumber), visitor);
      }
    }
  }

  /**
   * Like {@link #scanRows}, for each frame of {@code wal}, with the overflow pages of {@code file}.
   */
  static void scanWalRows(Path file, Path wal, Consumer<BlobRow> visitor) throws IOException {
    try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r");
        DataInputStream frames =
            new DataInputStream(new SectorInput(wal, SectorInput::readSector))) {
      long frameCount = WalDamage.countFrames(wal);
      frames.skipBytes(WalDamage.HEADER_BYTES);
      for (long index = 0; index < frameCount; index++) {
        byte[] page = new byte[PAGE_BYTES];
        frames.skipBytes(WalDamage.FRAME_BYTES - PAGE_BYTES);
        frames.readFully(page);
        scanPage(input, ByteBuffer.wrap(page), visitor);
      }
    }
  }

  private static void scanPage(RandomAccessFile input, ByteBuffer page, Consumer<BlobRow> visitor)
      throws IOException {
    int cellCount = page.get(0) == TABLE_LEAF_TYPE ? page.getChar(CELL_COUNT_OFFSET) : 0;
    for (int index = 0; index < Math.min(cellCount, PAGE_BYTES / Character.BYTES); index++) {
      BlobRow row = readRow(input, page, index);
      if (row != null) {
        visitor.accept(row);
      }
    }
  }

  /** Returns null if the cell at {@code index} is malformed, or has other columns. */
  private static @Nullable BlobRow readRow(RandomAccessFile input, ByteBuffer page, int index)
      throws IOException {
    try {
      ((Buffer) page).position(page.getChar(CELL_POINTERS_OFFSET + index * Character.BYTES));
      long rowBytes = readVarint(page);
      long rowid = readVarint(page);
      long headerBytes = readVarint(page);
      int keyBytes = readBlobSize(page);
      int valueBytes = readBlobSize(page);
      if (keyBytes < 0
          || valueBytes < 0
          || rowBytes > MAX_ROW_BYTES
          || headerBytes + keyBytes + valueBytes != rowBytes) {
        return null;
      }
      byte[] content = new byte[keyBytes + valueBytes];
      int offset = countLocalBytes((int) rowBytes) - (int) headerBytes;
      page.get(content, 0, offset);
      int nextPageNumber = offset < content.length ? page.getInt() : 0;
      for (; offset < content.length; offset += OVERFLOW_BYTES) {
        if (nextPageNumber < 2 || nextPageNumber > input.length() / PAGE_BYTES) {
          return null;
        }
        ByteBuffer overflow = readPage(input, nextPageNumber);
        nextPageNumber = overflow.getInt();
        overflow.get(content, offset, Math.min(OVERFLOW_BYTES, content.length - offset));
      }
      return new BlobRow(
          rowid,
          ByteString.copyFrom(content, 0, keyBytes),
          Bytes.wrap(content).substring(keyBytes));
    } catch (IndexOutOfBoundsException | BufferUnderflowException | IllegalArgumentException e) {
      return null;
    }
  }

  private static int countLocalBytes(int rowBytes) {
    if (rowBytes <= MAX_LOCAL_BYTES) {
      return rowBytes;
    }
    int byteCount = MIN_LOCAL_BYTES + (rowBytes - MIN_LOCAL_BYTES) % OVERFLOW_BYTES;
    return byteCount <= MAX_LOCAL_BYTES ? byteCount : MIN_LOCAL_BYTES;
  }

  /** Returns 0 for a NULL, and -1 for another serial type than that of a BLOB. */
  private static int readBlobSize(ByteBuffer page) {
    long type = readVarint(page);
    long size = type == 0 ? 0 : (type - EMPTY_BLOB_TYPE) / 2;
    return type % 2 == 0 && size >= 0 && size <= MAX_ROW_BYTES ? (int) size : -1;
  }

  private static long readVarint(ByteBuffer page) {
    long number = 0;
    for (int index = 0; index < Long.BYTES; index++) {
      byte next = page.get();
      number = number << 7 | (next & 0x7F);
      if (next >= 0) {
        return number;
      }
    }
    return number << Byte.SIZE | (page.get() & 0xFF);
  }

  private static ByteBuffer readPage(RandomAccessFile input, long pageNumber) throws IOException {
    byte[] page = new byte[PAGE_BYTES];
    input.seek((pageNumber - 1) * PAGE_BYTES);
    input.readFully(page);
    return ByteBuffer.wrap(page);
  }
}
