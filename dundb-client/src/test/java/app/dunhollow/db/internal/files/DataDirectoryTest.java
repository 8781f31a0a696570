package app.dunhollow.db.internal.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.files.DataDirectory;
import app.dunhollow.db.core.files.PrivateFiles;
import app.dunhollow.db.error.InvalidRequestException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  @TempDir Path root;

  @Test
  void refusesSecondOpenUntilClosed() {
    Path path = root.resolve("a/b");
    try (DataDirectory directory = DataDirectory.open(path, "device", 1)) {
      assertThatThrownBy(() -> DataDirectory.open(directory.getPath(), "device", 1))
          .isInstanceOf(InvalidRequestException.class)
          .hasMessageContaining("in use");
    }
    DataDirectory.open(path, "device", 1).close();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void opensAfterAProcessWhoseIdNowBelongsToAnOwnThread() throws IOException {
    DataDirectory.open(root, "device", 1).close();
    Path thread = Files.readSymbolicLink(Path.of("/proc/thread-self"));
    long threadId = Long.parseLong(thread.getFileName().toString());
    assertThat(threadId).isNotEqualTo(ProcessHandle.current().pid());
    Files.write(root.resolve("lock"), ByteBuffer.allocate(Long.BYTES).putLong(threadId).array());

    DataDirectory.open(root, "device", 1).close();
  }

  @Test
  void refusesAnotherKindOrVersion() {
    DataDirectory.open(root, "device", 2).close();
    assertThatThrownBy(() -> DataDirectory.open(root, "device", 1))
        .hasMessageContaining("has format \"dundb-device 2\", expected \"dundb-device 1\"");
    assertThatThrownBy(() -> DataDirectory.open(root, "host", 2))
        .hasMessageContaining("expected \"dundb-host 2\"");
    DataDirectory.open(root, "device", 2).close();
  }

  @Test
  void writesOwnerOnlyFiles() throws IOException {
    Path file = root.resolve("secret");
    Files.writeString(file, "old");
    PrivateFiles.writeAtomically(file, new byte[] {1, 2});
    assertThat(file).hasBinaryContent(new byte[] {1, 2});
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }
}
