package app.dunhollow.db.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResourceStackTest {
  @Test
  void closesEachResourceOnceInReverseOrderDespiteFailures() {
    List<String> closed = new ArrayList<>();
    IOException earlierFailure = new IOException("earlier");
    RuntimeException laterFailure = new IllegalArgumentException("later");
    ResourceStack resources = new ResourceStack();
    resources.addResource(() -> closed.add("oldest"));
    resources.addResource(
        () -> {
          throw laterFailure;
        });
    resources.addResource(
        () -> {
          throw earlierFailure;
        });
    resources.addResource(() -> closed.add("newest"));

    assertThatThrownBy(resources::close)
        .hasCause(earlierFailure)
        .hasSuppressedException(laterFailure);
    resources.close();

    assertThat(closed).containsExactly("newest", "oldest");
  }
}
