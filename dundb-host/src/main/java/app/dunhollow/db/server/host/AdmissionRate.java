package app.dunhollow.db.server.host;

/**
 * A proportional-integral controller for the cost per second that a host admits. Its input is the
 * <em>pressure</em>, which is 1 at the target queue delay. See journal/admission-control.md.
 */
final class AdmissionRate {
  /** An eighth of each core or more. Devices get it even if other work keeps the queues full. */
  static final double MIN_COST_PER_CORE_SECOND = 300;

  /** The relative change of the rate per second, at a pressure of 0 or 2. */
  private static final double INTEGRAL_GAIN = 2;

  /** Below this pressure the threads are partly idle, as at the start of a storm. */
  private static final double IDLE_PRESSURE = 0.15;

  private static final double IDLE_GAIN = 10;
  private static final double AVERAGING_SECONDS = 0.5;

  /** A longer step means that the process has not run, and earns no budget. */
  private static final double MAX_STEP_SECONDS = 0.02;

  private final double minCostPerSecond;
  private double costPerSecond;
  private double budget;

  AdmissionRate(int coreCount) {
    minCostPerSecond = MIN_COST_PER_CORE_SECOND * coreCount;
    costPerSecond = minCostPerSecond;
  }

  /** Follows the rate at which work arrives while none has to wait. */
  void recordUnlimitedStep(double seconds, long admittedCost) {
    costPerSecond =
        Math.max(
            minCostPerSecond,
            (costPerSecond * AVERAGING_SECONDS + admittedCost) / (AVERAGING_SECONDS + seconds));
    budget = 0;
  }

  /** Adds the budget for {@code elapsedSeconds} in which work has waited. */
  void recordLimitedStep(double elapsedSeconds, double pressure) {
    double seconds = Math.min(elapsedSeconds, MAX_STEP_SECONDS);
    double error = Math.max(-1, 1 - pressure);
    double gain = pressure < IDLE_PRESSURE ? IDLE_GAIN : INTEGRAL_GAIN;
    costPerSecond = Math.max(minCostPerSecond, costPerSecond * Math.exp(gain * error * seconds));
    budget =
        Math.min(budget, 0) + Math.max(minCostPerSecond, costPerSecond * (1 + error)) * seconds;
  }

  boolean hasBudget() {
    return budget > 0;
  }

  void chargeCost(int cost) {
    budget -= cost;
  }
}
