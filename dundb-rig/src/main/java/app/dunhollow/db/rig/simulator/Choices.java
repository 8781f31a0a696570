package app.dunhollow.db.rig.simulator;

import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/** The seeded decisions of the simulator. Each process has a separate generator for its own. */
final class Choices {
  private final SplittableRandom random;

  Choices(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Returns true with a probability of {@code percent}. */
  boolean drawPercent(int percent) {
    return random.nextInt(100) < percent;
  }

  /** Returns a value from {@code min} to {@code max}, both inclusive. */
  int drawInt(int min, int max) {
    return random.nextInt(min, max + 1);
  }

  /** Returns a value from 1 to {@code max} in which every order of magnitude is equally likely. */
  int drawLogUniform(int max) {
    return (int) Math.pow(max, random.nextDouble());
  }

  <T> T pickOne(List<T> candidates) {
    return candidates.get(random.nextInt(candidates.size()));
  }

  <T> Optional<T> pickMatching(List<T> candidates, Predicate<? super T> filter) {
    List<T> matches = candidates.stream().filter(filter).toList();
    return matches.isEmpty() ? Optional.empty() : Optional.of(pickOne(matches));
  }

  Random createRandom() {
    return new Random(random.nextLong());
  }
}
