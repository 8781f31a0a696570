package app.dunhollow.db.rig.fleetbench.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TargetDistributionsTest {
  private static final int DRAW_COUNT = 200_000;

  private final Random random = new Random(1);

  @Test
  void groupSizesHaveTheQuantilesOfTheTarget() {
    int[] sizes = drawSorted(() -> TargetDistributions.drawGroupSize(random));

    assertThat(sizes[0]).isEqualTo(2);
    assertThat(sizes[DRAW_COUNT * 84 / 100]).isEqualTo(6);
    assertThat(sizes[DRAW_COUNT * 86 / 100]).isGreaterThan(6);
    assertThat(sizes[DRAW_COUNT * 96 / 100]).isBetween(21, 60);
    assertThat(sizes[DRAW_COUNT - 1]).isBetween(500, 1_000);
  }

  @Test
  void groupsPerDeviceHaveTheMeanAndTheTailOfTheTarget() {
    int[] counts = drawSorted(() -> TargetDistributions.drawGroupsPerDevice(random));

    assertThat(Arrays.stream(counts).average().orElseThrow()).isBetween(1.55, 1.65);
    assertThat(counts[DRAW_COUNT * 99 / 100]).isBetween(11, 12);
    assertThat(counts[DRAW_COUNT - 1]).isEqualTo(200);
  }

  @Test
  void contentHasTheMedianAndTheTailOfTheTarget() {
    int[] sizes = drawSorted(() -> TargetDistributions.drawContentBytes(random));

    assertThat(sizes[DRAW_COUNT / 2]).isBetween(67_000, 73_000);
    assertThat(sizes[DRAW_COUNT * 99 / 100]).isBetween(1_900_000, 2_300_000);
  }

  private static int[] drawSorted(IntSupplier draw) {
    return IntStream.generate(draw).limit(DRAW_COUNT).sorted().toArray();
  }
}
