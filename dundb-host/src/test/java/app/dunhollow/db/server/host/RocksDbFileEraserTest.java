package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RocksDbFileEraserTest {
  @ParameterizedTest
  @CsvSource({
    "20, 100000, 1000",
    // A stall of a small host.
    "3000, 100000, 11000",
    "43000, 4200000000, 2150000",
    "4000000, 400000000000, 86400000"
  })
  void pauseFollowsTheWorkOfTheRewrite(long durationMillis, long byteCount, long expectedMillis) {
    assertThat(RocksDbFileEraser.computePauseMillis(durationMillis, byteCount))
        .isEqualTo(expectedMillis);
  }
}
