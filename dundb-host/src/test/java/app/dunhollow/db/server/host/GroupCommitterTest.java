package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class GroupCommitterTest {
  private final VirtualFleet fleet = new VirtualFleet(1);
  private final VirtualFleet.VirtualHost host = fleet.hosts.get(0);

  @Test
  void commitsOfManyGroupsShareOneFsyncAndAreConfirmedOnlyAfterIt() {
    List<VirtualDevice> devices = fleet.foundOfflineGroups(100);
    devices.forEach(VirtualDevice::start);
    fleet.scheduler.advanceTime(5_000);
    host.setWriterPaused(true);
    devices.forEach(device -> device.writeText("second"));
    fleet.scheduler.advanceTime(500);
    assertThat(devices).noneMatch(device -> device.replica.getStatus().replicated());
    int syncCount = host.storage.syncCount;

    host.setWriterPaused(false);
    devices.forEach(VirtualDevice::awaitReplicated);

    assertThat(host.storage.syncCount).isEqualTo(syncCount + 1);
  }

  @Test
  void urgentCommitStartsItsBatchEarly() {
    assertThat(timeCommits(1)).containsExactly(0L, 10L, 12L, 12L);
  }

  @Test
  void intervalShrinksWithTheCpuUtilization() {
    assertThat(timeCommits(0.25)).containsExactly(0L, 4L, 6L, 6L);
    assertThat(timeCommits(0.1)).containsExactly(0L, 0L, 0L, 0L);
  }

  /** Returns the ends of two consecutive commits, and then of an ordinary and an urgent one. */
  private List<Long> timeCommits(double cpuUtilization) {
    GroupCommitter committer =
        new GroupCommitter(host.storage, fleet.scheduler, fleet.scheduler, () -> cpuUtilization);
    HostStorage.Write write =
        new HostStorage.Write(
            host.storage.getStore(fleet.foundOfflineGroups(1).get(0).groupId),
            new TreeMap<>(Bytes.ORDER));
    long startMillis = fleet.scheduler.getMonotonicMillis();
    List<Long> times = new ArrayList<>();
    Consumer<Boolean> submit =
        urgent ->
            committer.submitCommit(
                write,
                /* sync= */ true,
                urgent,
                failure -> times.add(fleet.scheduler.getMonotonicMillis() - startMillis));

    submit.accept(false);
    fleet.waitUntil(() -> times.size() == 1);
    submit.accept(false);
    fleet.waitUntil(() -> times.size() == 2);
    submit.accept(false);
    submit.accept(true);
    fleet.scheduler.advanceTime(100);

    return times;
  }

  @Test
  void hungWriteBlocksOnlyItsOwnGroup() {
    List<VirtualDevice> devices = fleet.foundOfflineGroups(2);
    fleet.scheduler.advanceTime(20_000);
    VirtualDevice writer = devices.get(0);
    VirtualDevice reader = devices.get(1);
    writer.start();
    fleet.waitUntil(() -> writer.replica.getStatus().caughtUp());
    host.setWriterPaused(true);
    writer.writeText("second");
    fleet.waitUntil(() -> writer.replica.getStatus().connectedPeerCount() == 0);

    reader.start();
    fleet.waitUntil(() -> reader.replica.getStatus().caughtUp());
    host.setWriterPaused(false);
    writer.awaitReplicated();
  }

  @Test
  void failedBatchConfirmsNoCommit() {
    List<VirtualDevice> devices = fleet.foundOfflineGroups(3);
    devices.forEach(VirtualDevice::start);
    fleet.scheduler.advanceTime(5_000);
    host.storage.full = true;
    devices.forEach(device -> device.writeText("second"));
    fleet.scheduler.advanceTime(5_000);
    assertThat(devices).noneMatch(device -> device.replica.getStatus().replicated());

    host.storage.full = false;
    devices.forEach(VirtualDevice::awaitReplicated);
    assertThat(devices.get(0).startJoiner().awaitWritable().texts).contains("second");
  }
}
