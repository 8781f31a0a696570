package app.dunhollow.db.rig.simulator;

import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * The parameters that a seed determines before its first event.
 *
 * @param deviceCount the number of devices up to which joins and clones fill the group
 * @param maxDelayMillis each pair's one-way delay is drawn up to this value
 * @param bytesPerSecond the bandwidth of each link
 * @param relayedPercent the share of devices that are reachable only through the relay
 * @param paddingBytes the largest filler of a write; large writes cause snapshots
 * @param changesMembership whether the workload has roles, use limits, revocations and removals
 * @param extraOutageMillis how much longer the faults of the last round stay
 */
record Scenario(
    int hostCount,
    int deviceCount,
    int roundCount,
    int minDelayMillis,
    int maxDelayMillis,
    int bytesPerSecond,
    int relayedPercent,
    int paddingBytes,
    boolean changesMembership,
    int faultPercent,
    int extraOutageMillis,
    List<Fault> faults) {
  private static final int MAX_MACHINE_COUNT = 40;

  /** The rare long outage is drawn from a separate stream, so that it shifts no other draw. */
  static Scenario generate(long seed, Choices choices, Map<Feature, Choices> features) {
    Choices rareChoices = new Choices(~seed);
    Choices sizeChoices = features.get(Feature.MANY_DEVICES);
    int minDeviceCount = sizeChoices == null ? 0 : sizeChoices.drawInt(11, 18);
    int hostCount = choices.pickOne(List.of(0, 0, 1, 3, 3));
    int maxDelayMillis = choices.pickOne(List.of(50, 450, 900, 900));
    return new Scenario(
        hostCount,
        Math.max(
            minDeviceCount,
            choices.drawPercent(1)
                ? choices.drawInt(8, MAX_MACHINE_COUNT - hostCount)
                : choices.drawInt(2, 7)),
        choices.drawInt(2, 4),
        choices.drawPercent(50) ? maxDelayMillis : 50,
        maxDelayMillis,
        choices.pickOne(List.of(125_000, 2_500_000, 2_500_000)),
        choices.pickOne(List.of(0, 50, 100)),
        choices.pickOne(List.of(0, 2_000, 4_000, 16_000)),
        choices.drawPercent(30),
        choices.drawInt(5, 35),
        rareChoices.drawPercent(3) ? rareChoices.drawInt(60_000, 600_000) : 0,
        Arrays.stream(Fault.values()).filter(fault -> choices.drawPercent(55)).toList());
  }
}
