package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.core.runtime.Clock;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects the log, the hash and the counters of one simulation. */
final class Trace {
  private final Clock clock;
  private final @Nullable Consumer<String> output;
  private final Map<RareState, Long> stateCounts = new EnumMap<>(RareState.class);
  private final List<SeedResult.Heal> heals = new ArrayList<>();
  private long hash;

  Trace(Clock clock, @Nullable Consumer<String> output) {
    this.clock = clock;
    this.output = output;
  }

  void logEvent(String description) {
    addToHash(description.hashCode());
    printLine(description);
  }

  boolean isPrinting() {
    return output != null;
  }

  /** Prints a {@code line} that does not affect the hash. */
  void printLine(String line) {
    if (output != null) {
      output.accept(clock.getMonotonicMillis() + " " + line);
    }
  }

  void addToHash(long value) {
    hash = (hash * 1_000_003 + clock.getMonotonicMillis()) * 1_000_003 + value;
  }

  void countState(RareState state) {
    stateCounts.merge(state, 1L, Long::sum);
  }

  long getCount(RareState state) {
    return stateCounts.getOrDefault(state, 0L);
  }

  void countStateIf(boolean reached, RareState state) {
    if (reached) {
      countState(state);
    }
  }

  void recordHeal(SeedResult.Heal heal) {
    heals.add(heal);
    countStateIf(heal.durationMillis() > 8_000, RareState.HEAL_ABOVE_EIGHT_SECONDS);
    countStateIf(
        heal.durationMillis() > HealBudget.PROMISED_MILLIS, RareState.HEAL_ABOVE_TEN_SECONDS);
  }

  SeedResult createResult(long seed, Set<Feature> features, SeedResult.@Nullable Failure failure) {
    return new SeedResult(
        seed,
        List.copyOf(features),
        failure,
        hash,
        clock.getMonotonicMillis(),
        List.copyOf(heals),
        stateCounts);
  }
}
