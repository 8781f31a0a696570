package app.dunhollow.db.internal.startup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JoinWarmUpTest {
  @TempDir Path directory;

  @Test
  void reachesTheFirstWriteAndLeavesNoFile() throws IOException {
    assertThat(JoinWarmUp.runJoin(directory, () -> false)).isTrue();
    assertThat(directory).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 6, 30})
  void cancellationLeavesNoFile(int stepCount) throws IOException {
    AtomicInteger checkCount = new AtomicInteger();

    assertThat(JoinWarmUp.runJoin(directory, () -> checkCount.getAndIncrement() >= stepCount))
        .isFalse();
    assertThat(directory).isEmptyDirectory();
  }
}
