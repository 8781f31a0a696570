package app.dunhollow.db.internal.files;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ListeningKeyTest {
  @TempDir Path directory;

  @Test
  void selectionThatCannotBeSavedKeepsThePreviousKey() throws IOException {
    Random random = new Random(1);
    KeyGenerations keys = new KeyGenerations(directory, Identity.generate(random), 1, random);
    Path blockingDirectory =
        Files.createDirectories(directory.resolve("key-generations.tmp/child"));

    keys.selectListeningKey(Set.of());
    assertThat(keys.getListeningIndex()).isZero();

    Files.delete(blockingDirectory);
    keys.selectListeningKey(Set.of());
    assertThat(keys.getListeningIndex()).isOne();
  }
}
