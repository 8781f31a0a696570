package app.dunhollow.db.core.runtime;

import java.util.Random;

/**
 * Every source of nondeterminism other than transport and storage. Production code passes a {@link
 * java.security.SecureRandom}; the simulator passes a seeded generator.
 */
public record Environment(Clock clock, Random random, Scheduler scheduler) {}
