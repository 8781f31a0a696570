package app.dunhollow.db.internal.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.tables.storage.SectorInput;
import app.dunhollow.db.tables.storage.WalRecovery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The files of a killed writer whose WAL holds three unsent commits. */
class DamagedWalTest extends VirtualGroupFixture {
  private static final String DAMAGED_COPY = "glob:**-damaged-*";

  private byte[] walBytes;
  private int lastCommitOffset;

  @BeforeEach
  void killWriter() throws IOException {
    founder.stop();
    writer.stop();
    writer.start();
    scheduler.advanceTime(30_000);
    for (String id : new String[] {"a", "b", "c"}) {
      lastCommitOffset = (int) Files.size(getFile("-wal"));
      writer.execute("INSERT INTO items (id, amount) VALUES ('" + id + "', '1')");
    }
    byte[] databaseBytes = Files.readAllBytes(writer.file);
    byte[] indexBytes = Files.readAllBytes(getFile("-shm"));
    walBytes = Files.readAllBytes(getFile("-wal"));
    writer.stop();
    Files.write(writer.file, databaseBytes);
    Files.write(getFile("-shm"), indexBytes);
  }

  /** The offsets are in the WAL's magic number and salt, and a frame's salt, checksum and page. */
  @ParameterizedTest
  @CsvSource({"0, true", "17, false", "41, false", "50, false", "200, false", "200, true"})
  void commitsAfterAChangedBitAreDelivered(int offset, boolean hasIndex) throws IOException {
    if (!hasIndex) {
      Files.delete(getFile("-shm"));
    }
    walBytes[offset] ^= 1;

    restartWithWal(walBytes);

    assertAllDevicesHave("a=1", "b=1", "c=1", "rent=amount-10");
    assertThat(directory).isDirectoryContaining(DAMAGED_COPY);
  }

  @Test
  void lastCommitWithAChangedBitIsDelivered() throws IOException {
    walBytes[lastCommitOffset + 200] ^= 1;

    restartWithWal(walBytes);

    assertAllDevicesHave("a=1", "b=1", "c=1", "rent=amount-10");
  }

  @Test
  void commitsAfterAZeroedHeaderAreDelivered() throws IOException {
    Arrays.fill(walBytes, 0, 32, (byte) 0);

    restartWithWal(walBytes);

    assertAllDevicesHave("a=1", "b=1", "c=1", "rent=amount-10");
  }

  @Test
  void earlierFramesRestoreTheCommitsOnDestroyedPages() throws IOException {
    int frameHeaderBytes = 24;
    for (int offset = lastCommitOffset + frameHeaderBytes;
        offset < walBytes.length;
        offset += frameHeaderBytes + PAGE_BYTES) {
      Arrays.fill(walBytes, offset, offset + 512, (byte) 0);
    }
    restartWithWal(walBytes);

    assertAllDevicesHave("a=1", "b=1", "rent=amount-10");
  }

  @Test
  void emptiedWalIsReported() throws IOException {
    restartWithWal(new byte[0]);

    assertThat(directory).isDirectoryContaining(DAMAGED_COPY);
  }

  @Test
  void truncatedWalIsReported() throws IOException {
    restartWithWal(Arrays.copyOf(walBytes, lastCommitOffset));

    assertAllDevicesHave("a=1", "b=1", "rent=amount-10");
    assertThat(directory).isDirectoryContaining(DAMAGED_COPY);
  }

  @Test
  void missingWalIsReported() {
    writer.start();
    founder.start();
    writer.execute("INSERT INTO items (id, amount) VALUES ('d', '1')");

    assertAllDevicesHave("d=1", "rent=amount-10");
    assertThat(directory).isDirectoryContaining(DAMAGED_COPY);
  }

  @Test
  void tornWriteOfAnUnsyncedCommitIsNoDamage() throws IOException {
    Files.delete(getFile("-shm"));
    Arrays.fill(walBytes, lastCommitOffset, lastCommitOffset + 512, (byte) 0);

    restartWithWal(walBytes);

    assertAllDevicesHave("a=1", "b=1", "rent=amount-10");
    assertThat(directory).isDirectoryNotContaining(DAMAGED_COPY);
  }

  @Test
  void badSectorAfterTheCommittedFramesIsNoDamage() throws IOException {
    Files.write(getFile("-wal"), Arrays.copyOf(walBytes, walBytes.length + 10 * PAGE_BYTES));

    repairWithBadSector(walBytes.length / PAGE_BYTES + 5);

    assertThat(directory).isDirectoryNotContaining(DAMAGED_COPY);
  }

  @Test
  void badSectorOfACommittedFrameIsGivenUpAfterATimeout() throws IOException {
    Files.write(getFile("-wal"), walBytes);

    assertThatThrownBy(() -> repairWithBadSector(2)).hasMessageContaining("Reads fail");
    assertThat(getFile("-wal")).hasBinaryContent(walBytes);
    scheduler.advanceTime(120_000);
    repairWithBadSector(2);

    restartWithWal(Files.readAllBytes(getFile("-wal")));
    assertAllDevicesHave("a=1", "b=1", "c=1", "rent=amount-10");
  }

  @Test
  void intactWalIsNoDamage() throws IOException {
    restartWithWal(walBytes);

    assertAllDevicesHave("a=1", "b=1", "c=1", "rent=amount-10");
    assertThat(directory).isDirectoryNotContaining(DAMAGED_COPY);
  }

  private void repairWithBadSector(long sectorIndex) throws IOException {
    WalRecovery.repairWal(
        writer.file,
        (source, offset) -> {
          if (offset == sectorIndex * SectorInput.SECTOR_BYTES) {
            throw new IOException("Input/output error");
          }
          return SectorInput.readSector(source, offset);
        },
        environment.clock());
  }

  private void restartWithWal(byte[] content) throws IOException {
    Files.write(getFile("-wal"), content);
    writer.start();
    founder.start();
    scheduler.advanceTime(120_000);
  }

  private Path getFile(String suffix) {
    return Path.of(writer.file + suffix);
  }

  @Test
  void outdatedIndexOfAnErasedWalIsNoDamage() throws IOException {
    byte[] outdatedIndex = Files.readAllBytes(getFile("-shm"));
    restartWithWal(walBytes);
    writer.database.getEraser().eraseWal();
    byte[] databaseBytes = Files.readAllBytes(writer.file);
    byte[] erasedWal = Files.readAllBytes(getFile("-wal"));
    founder.stop();
    writer.stop();
    Files.write(writer.file, databaseBytes);
    Files.write(getFile("-shm"), outdatedIndex);

    restartWithWal(erasedWal);

    assertAllDevicesHave("a=1", "b=1", "c=1", "rent=amount-10");
    assertThat(directory).isDirectoryNotContaining(DAMAGED_COPY);
  }
}
