package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.tables.capture.LocalTransaction;
import app.dunhollow.db.tables.snapshot.TestSnapshot;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;

/** Devices that exchange commits in a random order and with duplicates, under wrong clocks. */
final class TestCluster implements AutoCloseable {
  private static final long YEAR_MILLIS = Duration.ofDays(365).toMillis();

  /** A commit with its author. */
  record Commit(MachineId author, LocalTransaction.Output output) {}

  final Random random;
  final TestClock clock = new TestClock();
  final List<TestDevice> devices = new ArrayList<>();
  private final Map<TestDevice, Set<Commit>> receivedCommits = new HashMap<>();
  private long trueMillis = 50 * YEAR_MILLIS;

  TestCluster(Path directory, long seed, int deviceCount) {
    random = new Random(seed);
    for (int index = 0; index < deviceCount; index++) {
      TestDevice device =
          new TestDevice(directory, new Environment(clock, random, new VirtualScheduler()));
      devices.add(device);
      receivedCommits.put(device, new LinkedHashSet<>());
    }
  }

  <T> T pickOne(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Sets the clock for the next commit: mostly right or unchanged, sometimes far off. */
  void advanceClock() {
    trueMillis += random.nextInt(3);
    clock.wallMillis =
        random.nextInt(10) > 0
            ? trueMillis
            : pickOne(List.of(0L, trueMillis + YEAR_MILLIS, Long.MAX_VALUE));
  }

  Set<Commit> getHeldCommits(TestDevice device) {
    Set<Commit> commits = new LinkedHashSet<>(receivedCommits.get(device));
    device.commits.forEach(output -> commits.add(new Commit(device.id, output)));
    return commits;
  }

  /** Returns the values of {@code byCommit} for the commits that {@code device} holds. */
  <T> List<T> listHeld(TestDevice device, Map<Commit, T> byCommit) {
    return getHeldCommits(device).stream().map(byCommit::get).filter(Objects::nonNull).toList();
  }

  static Commit getLastCommit(TestDevice device) {
    return new Commit(device.id, device.commits.get(device.commits.size() - 1));
  }

  /** Applies to {@code receiver} all that {@code senders} hold. */
  void syncDevice(TestDevice receiver, List<TestDevice> senders) {
    Set<Commit> held = getHeldCommits(receiver);
    List<Commit> deliveries = new ArrayList<>();
    senders.forEach(sender -> deliveries.addAll(getHeldCommits(sender)));
    deliveries.removeIf(commit -> !held.add(commit) && random.nextInt(4) > 0);
    Collections.shuffle(deliveries, random);
    for (Commit commit : deliveries) {
      receiver.database.applyCommit(
          commit.author(), commit.output().payload(), commit.output().needsAdmin());
    }
    receiver.database.commit(new TreeMap<>(Bytes.ORDER));
    receivedCommits.get(receiver).addAll(deliveries);
  }

  /** Gives {@code receiver} all that {@code sender} holds, as a snapshot. */
  void installSnapshot(TestDevice receiver, TestDevice sender) {
    assertThat(TestSnapshot.build(sender, 100).installInto(receiver)).isTrue();
    receivedCommits.get(receiver).addAll(getHeldCommits(sender));
  }

  @Override
  public void close() {
    devices.forEach(TestDevice::close);
  }
}
