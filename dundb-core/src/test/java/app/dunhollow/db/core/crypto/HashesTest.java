package app.dunhollow.db.core.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

class HashesTest {
  @Test
  void interruptedHashDoesNotChangeTheNextOne() {
    ByteString expected = Hashes.computeHash("domain");

    assertThatThrownBy(() -> Hashes.computeHash("domain", (ByteString) null))
        .isInstanceOf(NullPointerException.class);

    assertThat(Hashes.computeHash("domain")).isEqualTo(expected);
  }
}
