package app.dunhollow.db.tables.storage;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Commits that SQLite would silently drop at the next open, because it takes the first invalid
 * frame of a WAL for the torn write of a crash. See journal/bugs/damaged-wal-drops-writes.md, and
 * https://sqlite.org/walformat.html for the formats.
 *
 * @param frameCount the number of frames that the WAL is known to have committed
 * @param salt identifies the frames that were written since the WAL's latest reset
 * @param unreadableOffsets the sectors whose reads have failed
 */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole array.
record WalDamage(Path wal, long frameCount, long salt, List<Long> unreadableOffsets) {
  private static final int PAGE_BYTES = 4_096;
  static final int HEADER_BYTES = 32;
  private static final int HEADER_SALT_OFFSET = 16;
  private static final int HEADER_CHECKSUM_OFFSET = 24;
  private static final int LITTLE_ENDIAN_MAGIC = 0x377f0682;
  private static final int FORMAT_VERSION = 3_007_000;
  private static final int FRAME_HEADER_BYTES = 24;
  static final int FRAME_BYTES = FRAME_HEADER_BYTES + PAGE_BYTES;
  private static final int FRAME_COMMIT_OFFSET = 4;
  private static final int FRAME_SALT_OFFSET = 8;
  private static final int FRAME_CHECKSUM_OFFSET = 16;
  private static final int INDEX_HEADER_BYTES = 48;
  private static final int INDEX_FRAME_COUNT_OFFSET = 16;
  private static final int INDEX_SALT_OFFSET = 32;
  private static final int INDEX_CHECKSUM_OFFSET = 40;

  /**
   * Returns null if no commit is known to be missing. No connection to {@code file} may be open.
   */
  static @Nullable WalDamage findDamage(Path file, SectorInput.SectorReader reader)
      throws IOException {
    Path wal = file.resolveSibling(file.getFileName() + "-wal");
    ByteBuffer index = readIndexHeader(file.resolveSibling(file.getFileName() + "-shm"));
    if (Files.notExists(wal) || Files.size(wal) < HEADER_BYTES) {
      // A clean close deletes the index before the WAL, and a commit follows each truncation.
      return countIndexedFrames(index) > 0 ? new WalDamage(wal, 0, 0, List.of()) : null;
    }
    return scanFrames(wal, index, reader);
  }

  /**
   * Durably writes the committed frames of {@code copy}, a copy of the WAL, to the empty file
   * {@code target}, with valid checksums. The pages stay as they are, so only a rebuild may read
   * the result.
   */
  void writeRepairedWal(Path copy, Path target) throws IOException {
    if (frameCount == 0) {
      return;
    }
    try (DataInputStream input = new DataInputStream(Files.newInputStream(copy));
        FileChannel channel = FileChannel.open(target, WRITE)) {
      OutputStream output = Channels.newOutputStream(channel);
      ByteBuffer header = readBuffer(input, HEADER_BYTES);
      header.putInt(LITTLE_ENDIAN_MAGIC).putInt(FORMAT_VERSION).putInt(PAGE_BYTES);
      header.putLong(HEADER_SALT_OFFSET, salt);
      long checksum = addToChecksum(0, header, 0, HEADER_CHECKSUM_OFFSET, ByteOrder.LITTLE_ENDIAN);
      output.write(header.putLong(HEADER_CHECKSUM_OFFSET, checksum).array());
      for (long count = Math.min(frameCount, countFrames(wal)); count > 0; count--) {
        ByteBuffer frame = readBuffer(input, FRAME_BYTES);
        if (frame.getInt(0) > 0 && hasSalt(frame, salt)) {
          checksum = addFrameToChecksum(checksum, frame, ByteOrder.LITTLE_ENDIAN);
          frame.putLong(FRAME_SALT_OFFSET, salt).putLong(FRAME_CHECKSUM_OFFSET, checksum);
          output.write(frame.array());
        }
      }
      channel.force(true);
    }
  }

  /**
   * A commit was synced if a valid frame follows it, or if the WAL index counts it. Each frame's
   * checksum continues the stored one of its predecessor, so it can be verified after a damaged
   * one.
   */
  private static @Nullable WalDamage scanFrames(
      Path wal, ByteBuffer index, SectorInput.SectorReader reader) throws IOException {
    try (SectorInput sectors = new SectorInput(wal, reader);
        DataInputStream input = new DataInputStream(sectors)) {
      ByteBuffer header = readBuffer(input, HEADER_BYTES);
      ByteOrder order =
          header.getInt(0) == LITTLE_ENDIAN_MAGIC + 1
              ? ByteOrder.BIG_ENDIAN
              : ByteOrder.LITTLE_ENDIAN;
      long checksum = header.getLong(HEADER_CHECKSUM_OFFSET);
      // The checksum of zeros is zero.
      boolean isHeaderValid =
          (header.getInt(0) & ~1) == LITTLE_ENDIAN_MAGIC
              && checksum == addToChecksum(0, header, 0, HEADER_CHECKSUM_OFFSET, order);
      // Null until a frame gives the salt of a damaged header.
      Long salt = isHeaderValid ? header.getLong(HEADER_SALT_OFFSET) : null;
      if (!isHeaderValid) {
        order = ByteOrder.nativeOrder();
      }
      boolean isPrefixValid = isHeaderValid;
      boolean isTransactionValid = false;
      long recoveredCount = 0;
      // SQLite reads up to the first invalid frame.
      long readCount = 0;
      long committedCount = 0;
      long lastCommitNumber = -1;
      long totalCount = countFrames(wal);
      for (long number = 1; number <= totalCount; number++) {
        ByteBuffer frame = readBuffer(input, FRAME_BYTES);
        long storedChecksum = frame.getLong(FRAME_CHECKSUM_OFFSET);
        boolean isValid = frame.getInt(0) != 0;
        isValid &= storedChecksum == addFrameToChecksum(checksum, frame, order);
        if (isValid && salt == null) {
          salt = frame.getLong(FRAME_SALT_OFFSET);
        }
        isValid &= salt != null && salt == frame.getLong(FRAME_SALT_OFFSET);
        checksum = storedChecksum;
        readCount = isPrefixValid ? number : readCount;
        isPrefixValid &= isValid;
        if (isValid && lastCommitNumber == number - 1) {
          committedCount = lastCommitNumber;
          isTransactionValid = true;
        }
        isTransactionValid &= isValid;
        if (frame.getInt(FRAME_COMMIT_OFFSET) != 0) {
          lastCommitNumber = number;
          recoveredCount = isPrefixValid ? number : recoveredCount;
          committedCount = isTransactionValid ? number : committedCount;
        }
      }
      if (salt == null || salt == index.getLong(INDEX_SALT_OFFSET)) {
        salt = index.getLong(INDEX_SALT_OFFSET);
        committedCount = Math.max(committedCount, countIndexedFrames(index));
      }
      long neededBytes = HEADER_BYTES + Math.max(readCount, committedCount) * FRAME_BYTES;
      List<Long> offsets = sectors.getUnreadableOffsets();
      return committedCount > recoveredCount
              || offsets.stream().anyMatch(offset -> offset < neededBytes)
          ? new WalDamage(wal, committedCount, salt, offsets)
          : null;
    }
  }

  /** A frame of an earlier salt is outdated, but one whose salt has a changed bit is not. */
  private static boolean hasSalt(ByteBuffer frame, long salt) {
    return Long.bitCount(frame.getLong(FRAME_SALT_OFFSET) ^ salt) <= 1;
  }

  /** Returns zeros unless {@code file} begins with a valid header. */
  private static ByteBuffer readIndexHeader(Path file) throws IOException {
    if (Files.exists(file) && Files.size(file) >= INDEX_HEADER_BYTES) {
      try (DataInputStream input = new DataInputStream(Files.newInputStream(file))) {
        ByteBuffer header = readBuffer(input, INDEX_HEADER_BYTES);
        ByteBuffer words = header.duplicate().order(ByteOrder.nativeOrder());
        if (addToChecksum(0, header, 0, INDEX_CHECKSUM_OFFSET, ByteOrder.nativeOrder())
            == joinWords(
                words.getInt(INDEX_CHECKSUM_OFFSET),
                words.getInt(INDEX_CHECKSUM_OFFSET + Integer.BYTES))) {
          return header;
        }
      }
    }
    return ByteBuffer.allocate(INDEX_HEADER_BYTES);
  }

  private static int countIndexedFrames(ByteBuffer index) {
    return index.duplicate().order(ByteOrder.nativeOrder()).getInt(INDEX_FRAME_COUNT_OFFSET);
  }

  static long countFrames(Path wal) throws IOException {
    return (Files.size(wal) - HEADER_BYTES) / FRAME_BYTES;
  }

  private static ByteBuffer readBuffer(DataInputStream input, int byteCount) throws IOException {
    byte[] bytes = new byte[byteCount];
    input.readFully(bytes);
    return ByteBuffer.wrap(bytes);
  }

  private static long addFrameToChecksum(long checksum, ByteBuffer frame, ByteOrder order) {
    long headerChecksum = addToChecksum(checksum, frame, 0, FRAME_SALT_OFFSET, order);
    return addToChecksum(headerChecksum, frame, FRAME_HEADER_BYTES, FRAME_BYTES, order);
  }

  private static long addToChecksum(
      long checksum, ByteBuffer bytes, int startOffset, int endOffset, ByteOrder order) {
    ByteBuffer words = bytes.duplicate().order(order);
    int first = (int) (checksum >>> Integer.SIZE);
    int second = (int) checksum;
    for (int offset = startOffset; offset < endOffset; offset += Long.BYTES) {
      first += words.getInt(offset) + second;
      second += words.getInt(offset + Integer.BYTES) + first;
    }
    return joinWords(first, second);
  }

  private static long joinWords(int first, int second) {
    return (long) first << Integer.SIZE | Integer.toUnsignedLong(second);
  }
}
