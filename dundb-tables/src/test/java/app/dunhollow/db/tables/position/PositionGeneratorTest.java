package app.dunhollow.db.tables.position;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class PositionGeneratorTest {

  private static final int WRITER_COUNT = 4;

  private Random random = new Random(1);

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("dundb.seeds", 30));
  }

  /**
   * In each round, all devices insert a run of adjacent items into their own copies, and then
   * merge.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void concurrentRunsKeepTheirOrderAndDoNotInterleave(long seed) {
    random = new Random(seed);
    List<PositionGenerator> writers = createWriters();
    List<String> list =
        new ArrayList<>(
            random.nextBoolean() ? List.of() : List.of("0001.5", "Apple", "Apple pie", "b!", "ä"));
    for (int round = 0; round < 40; round++) {
      int sharedIndex =
          List.of(0, list.size(), random.nextInt(list.size() + 1)).get(random.nextInt(3));
      List<List<String>> runs = new ArrayList<>();
      for (PositionGenerator writer : writers) {
        List<String> copy = new ArrayList<>(list);
        int startIndex = random.nextInt(4) > 0 ? sharedIndex : random.nextInt(list.size() + 1);
        int runLength = random.nextInt(6);
        int pattern = random.nextInt(3);
        for (int count = 0; count < runLength; count++) {
          insertAt(
              copy, startIndex + List.of(0, count, random.nextInt(count + 1)).get(pattern), writer);
        }
        assertThat(copy).isSorted().doesNotHaveDuplicates();
        runs.add(copy.subList(startIndex, startIndex + runLength));
      }
      runs.forEach(list::addAll);
      Collections.sort(list);
      assertThat(list).doesNotHaveDuplicates();
      for (List<String> run : runs) {
        assertThat(Collections.indexOfSubList(list, run))
            .as("index of %s in %s", run, list)
            .isNotNegative();
      }
      list.removeIf(position -> random.nextInt(8) == 0);
    }
  }

  @ParameterizedTest
  @CsvSource({"append, 60", "prepend, 60", "afterFirst, 60", "beforeLast, 60", "random, 250"})
  void positionsStayShortWhileDevicesAlternate(String pattern, int maxLength) {
    List<PositionGenerator> writers = createWriters();
    List<String> list = new ArrayList<>();
    for (int count = 0; count < 20_000; count++) {
      int index =
          switch (pattern) {
            case "append" -> count;
            case "prepend" -> 0;
            case "afterFirst" -> Math.min(1, count);
            case "beforeLast" -> Math.max(0, count - 1);
            default -> random.nextInt(count + 1);
          };
      insertAt(list, index, writers.get(random.nextInt(WRITER_COUNT)));
    }
    assertThat(list).isSorted().isSortedAccordingTo(String.CASE_INSENSITIVE_ORDER);
    assertThat(list.stream().mapToInt(String::length).max().orElseThrow()).isLessThan(maxLength);
  }

  @Test
  void gapNeverRunsOut() {
    PositionGenerator writer = createWriters().get(0);
    List<String> list = new ArrayList<>();
    for (int count = 0; count < 2_000; count++) {
      insertAt(list, count / 2, writer);
    }
    assertThat(list).isSorted().doesNotHaveDuplicates();
  }

  @Test
  void clonesLeaveAGapBetweenTheirPositions() {
    PositionGenerator writer = createWriters().get(0);
    List<String> list =
        new ArrayList<>(
            new TreeSet<>(
                List.of(writer.createBetween(null, null), writer.createBetween(null, null))));
    for (int count = 0; count < 200; count++) {
      insertAt(list, 1 + random.nextInt(list.size() - 1), writer);
    }
    assertThat(list).hasSize(202).isSorted().doesNotHaveDuplicates();
  }

  @Test
  void anyPrintableTextIsABound() {
    PositionGenerator writer = createWriters().get(0);
    for (int count = 0; count < 50_000; count++) {
      String base = random.nextBoolean() ? "" : writer.createBetween(null, null);
      TreeSet<String> bounds = new TreeSet<>();
      while (bounds.size() < 2) {
        StringBuilder text =
            new StringBuilder(base.substring(0, Math.max(0, base.length() - random.nextInt(9))));
        random
            .ints(1 + random.nextInt(9), 0, 10)
            .forEach(index -> text.append(" !0hijmqrz".charAt(index)));
        bounds.add(text.toString());
      }
      assertThat(writer.createBetween(bounds.first(), bounds.last()))
          .isStrictlyBetween(bounds.first(), bounds.last());
      assertThat(writer.createBetween(null, bounds.first())).isLessThan(bounds.first());
    }
  }

  private static void insertAt(List<String> list, int index, PositionGenerator writer) {
    list.add(
        index,
        writer.createBetween(
            index == 0 ? null : list.get(index - 1),
            index == list.size() ? null : list.get(index)));
  }

  private List<PositionGenerator> createWriters() {
    return Stream.generate(
            () ->
                new PositionGenerator(
                    new MachineId(Bytes.generateRandom(random, MachineId.LENGTH)), random))
        .limit(WRITER_COUNT)
        .toList();
  }
}
