package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.server.host.VirtualFleet.VirtualHost;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An owner of many groups returns after an outage during which they were written. */
class TailRepairTest {
  private final VirtualFleet fleet = new VirtualFleet(3);
  private final List<VirtualDevice> founders;
  private final VirtualHost absent = fleet.hosts.get(0);

  TailRepairTest() {
    fleet.scheduler.advanceTime(5_000);
    founders = fleet.foundOfflineGroups(HostStorage.MANY_GROUP_COUNT + 50);
    fleet.scheduler.advanceTime(20_000);
    absent.kill();
    fleet.scheduler.advanceTime(10_000);
  }

  @Test
  void missedCommitsAndAdmissionsLoadNoEngineOnAnyOwner() {
    founders.forEach(VirtualDevice::start);
    for (int index = 0; index < founders.size(); index++) {
      for (int count = 0; count <= index % 10; count++) {
        founders.get(index).writeText("missed " + count);
      }
    }
    founders.forEach(VirtualDevice::awaitReplicated);
    founders.get(0).startJoiner().awaitWritable().stop();
    stopDevices(founders);
    double loadCount = countEngineLoads(fleet.hosts.subList(1, 3));

    absent.start();
    fleet.awaitSettled(founders);

    assertThat(countEngineLoads(fleet.hosts)).isEqualTo(loadCount);
  }

  @Test
  void missedSnapshotLongTailAndRemovalAreRepairedToo() {
    List<VirtualDevice> changed = founders.subList(0, 3);
    changed.forEach(VirtualDevice::start);
    changed.get(0).writeText("x".repeat(20_000));
    for (int count = 0; count <= LogTails.MAX_BYTES / 1_000; count++) {
      changed.get(1).writeText(count + "x".repeat(1_000));
    }
    VirtualDevice member = changed.get(2).startJoiner().awaitWritable();
    fleet.scheduler.advanceTime(5_000);
    member.stop();
    changed.get(2).removeDevice(member);
    fleet.scheduler.advanceTime(20_000);
    stopDevices(changed);

    absent.start();

    fleet.awaitSettled(founders);
  }

  @Test
  void ownersThatEachHaveAnEntryExchangeThem() {
    VirtualDevice founder = founders.get(0);
    founder.start();
    VirtualDevice member = founder.startJoiner().awaitWritable();
    absent.start();
    fleet.scheduler.advanceTime(20_000);
    stopDevices(List.of(founder, member));
    List<VirtualHost> others = fleet.hosts.subList(1, 3);
    others.forEach(VirtualHost::kill);
    writeAndStop(member, "only on one owner");
    absent.kill();
    others.forEach(VirtualHost::start);
    writeAndStop(founder, "only on the other two");

    double loadCount = countEngineLoads(others);
    absent.start();
    fleet.awaitSettled(founders);

    assertThat(countEngineLoads(fleet.hosts)).isEqualTo(loadCount);
    assertThat(founder.startJoiner().awaitWritable().texts)
        .contains("only on one owner", "only on the other two");
  }

  private void writeAndStop(VirtualDevice device, String text) {
    device.start();
    device.writeText(text);
    fleet.scheduler.advanceTime(20_000);
    stopDevices(List.of(device));
  }

  private void stopDevices(List<VirtualDevice> devices) {
    devices.forEach(VirtualDevice::stop);
    fleet.scheduler.advanceTime(20_000);
  }

  private static double countEngineLoads(List<VirtualHost> hosts) {
    return hosts.stream()
        .mapToDouble(host -> host.meters.get("dundb.engine.loads").functionCounter().count())
        .sum();
  }
}
