package app.dunhollow.db.rig.faulttest;

import app.dunhollow.db.rig.checker.Event;
import app.dunhollow.db.rig.checker.Event.ReadKind;
import app.dunhollow.db.rig.checker.HistoryChecker;
import app.dunhollow.db.rig.cluster.EmulatedDevice;
import app.dunhollow.db.rig.cluster.Tasks;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads every member at the convergence deadline after a heal, and again later if they differ. */
final class HealObserver {
  private static final Logger LOGGER = LoggerFactory.getLogger(HealObserver.class);
  private static final long PROBE_INTERVAL_MICROS = 250_000;

  /** A write that is still missing this long after the deadline counts as lost. */
  private static final long SETTLE_TIMEOUT_MICROS = 50_000_000;

  private final Recorder recorder;

  HealObserver(Recorder recorder) {
    this.recorder = recorder;
  }

  void observeHeal(List<TestGroup> groups) {
    long healMicros = recorder.getTimeMicros();
    recorder.recordEvent(
        new Event.Heal(healMicros, groups.stream().map(group -> group.name).toList()));
    Tasks.runInParallel(
        groups, group -> observeGroup(group, healMicros + HistoryChecker.CONVERGENCE_MICROS));
  }

  private void observeGroup(TestGroup group, long deadlineMicros) {
    // A probe would open a dormant group, and so hide a change that its watch has missed.
    CompletableFuture<Void> probes =
        group.isRarelyUsed
            ? CompletableFuture.completedFuture(null)
            : Tasks.runAsync(() -> probeUntilEqual(group, deadlineMicros));
    sleepUntil(deadlineMicros);
    List<EmulatedDevice> outliers = readMembers(group, ReadKind.DEADLINE);
    probes.join();
    if (!outliers.isEmpty()) {
      for (EmulatedDevice member : outliers) {
        LOGGER.warn(
            "Rows differ in {} on {}, delay {} ms: {}",
            group.name,
            member.getName(),
            member.machine().getDelay().toMillis(),
            recorder.readStatus(member, group));
      }
      probeUntilEqual(group, deadlineMicros + SETTLE_TIMEOUT_MICROS);
      readMembers(group, ReadKind.SETTLED);
    }
  }

  private void probeUntilEqual(TestGroup group, long endMicros) {
    List<EmulatedDevice> members = group.getMembers();
    while (recorder.getTimeMicros() < endMicros) {
      long nextMicros = recorder.getTimeMicros() + PROBE_INTERVAL_MICROS;
      Set<Long> counts =
          Set.copyOf(
              Tasks.mapInParallel(
                  members.size(), index -> recorder.probeCommitCount(members.get(index), group)));
      if (counts.size() <= 1) {
        return;
      }
      sleepUntil(nextMicros);
    }
  }

  /** Returns the members whose rows differ from the largest result. */
  private List<EmulatedDevice> readMembers(TestGroup group, ReadKind kind) {
    List<EmulatedDevice> members = group.getMembers();
    List<Map<String, String>> results =
        Tasks.mapInParallel(
            members.size(), index -> recorder.readGroup(members.get(index), group, kind).cells());
    Map<String, String> largest =
        results.stream().max(Comparator.comparingInt(Map::size)).orElse(Map.of());
    return members.stream()
        .filter(member -> !results.get(members.indexOf(member)).equals(largest))
        .toList();
  }

  private void sleepUntil(long timeMicros) {
    Tasks.sleep(Duration.ofNanos((timeMicros - recorder.getTimeMicros()) * 1_000));
  }
}
