package app.dunhollow.db.core.runtime;

import java.security.SecureRandom;
import java.util.Random;

/**
 * Every source of nondeterminism other than transport and storage. Production code passes a {@link
 * java.security.SecureRandom}; the simulator passes a seeded generator.
 */
public record Environment(Clock clock, Random random, Scheduler scheduler) {
  /** Returns the system's clock and secure randomness, with {@code scheduler}. */
  public static Environment forProduction(Scheduler scheduler) {
    return new Environment(Clock.SYSTEM, new SecureRandom(), scheduler);
  }
}
