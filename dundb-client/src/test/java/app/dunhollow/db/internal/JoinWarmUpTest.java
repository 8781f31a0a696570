package app.dunhollow.db.internal;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JoinWarmUpTest {
  @TempDir Path directory;

  @Test
  void completesAJoinAndDeletesItsFiles() {
    assertThat(new JoinWarmUp(directory).runAndCleanUp()).isTrue();
    assertThat(directory.resolve("founder")).isEmptyDirectory();
    assertThat(directory.resolve("joiner")).isEmptyDirectory();
  }

  @Test
  void cancelledWarmUpCreatesNothing() {
    JoinWarmUp warmUp = new JoinWarmUp(directory);
    warmUp.cancel();
    assertThat(warmUp.runAndCleanUp()).isFalse();
    assertThat(directory).isEmptyDirectory();
  }
}
