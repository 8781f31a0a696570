package app.dunhollow.db.rig.fleetbench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WriteCheckTest {
  private static final List<WriteCheck.ExpectedGroup> GROUPS =
      List.of(new WriteCheck.ExpectedGroup("group", List.of("a", "b", "c"), Map.of("chain", 5L)));

  @Test
  void writeOnEveryOwnerPassesOnlyOnAQuietFleet() {
    WriteCheck check = compareDisks(Map.of("a", 5L, "b", 6L, "c", 5L));

    assertThat(check.describeFailures(true)).isEmpty();
    assertThat(check.describeFailures(false))
        .singleElement()
        .asString()
        .contains("not become quiet");
  }

  @Test
  void missingCopyIsLateOnlyWhileTheFleetIsBusy() {
    WriteCheck check = compareDisks(Map.of("a", 4L, "drained", 5L, "c", 5L));

    assertThat(check.lostGroups()).isEmpty();
    assertThat(check.describeFailures(false))
        .singleElement()
        .asString()
        .contains("1 groups are late");
    assertThat(check.describeFailures(true)).singleElement().asString().endsWith("group on [a, b]");
  }

  @Test
  void writeOnNoDiskIsLostAlsoWhileTheFleetIsBusy() {
    WriteCheck check = compareDisks(Map.of("a", 4L, "b", 4L));

    assertThat(check.describeFailures(false).get(0)).startsWith("LOST").endsWith("at sequence 5");
  }

  private static WriteCheck compareDisks(Map<String, Long> sequencesByHost) {
    Map<String, Map<String, Map<String, Long>>> disks = new HashMap<>();
    sequencesByHost.forEach(
        (host, sequence) -> disks.put(host, Map.of("group", Map.of("chain", sequence))));
    return WriteCheck.compareDisks(GROUPS, disks);
  }
}
