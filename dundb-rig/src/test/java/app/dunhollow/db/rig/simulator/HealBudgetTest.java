package app.dunhollow.db.rig.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HealBudgetTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "direct link, 900, 0, 900, 10000",
    "three hops, 900, 0, 2700, 10000",
    "four hops, 900, 0, 3600, 10200",
    "long chain of fast links, 50, 0, 1950, 10000",
    "backlog that fits, 900, 1600, 900, 10000",
    "backlog that does not fit, 900, 1601, 900, 11601",
    "the same backlog on fast links, 50, 1601, 50, 10000",
  })
  void exceedsTenSecondsOnlyWherePathOrBacklogDoNotFit(
      String description,
      long maxDelayMillis,
      long transferMillis,
      long pathDelayMillis,
      long expectedMillis) {
    assertThat(new HealBudget(maxDelayMillis, transferMillis).computeLimitMillis(pathDelayMillis))
        .as(description)
        .isEqualTo(expectedMillis);
  }
}
