package app.dunhollow.db.rig.groupbench;

import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.transport.virtual.Impairments;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/** One group of relayed devices on a virtual network, and its workload. */
final class VirtualGroup {
  private static final int QUEUE_MILLIS = 1_800;
  private static final int HOST_DELAY_MILLIS = 5;
  private static final long JOIN_INTERVAL_MILLIS = 200;

  final VirtualCluster cluster;

  /** The members that are online. */
  final List<VirtualMachine> devices = new ArrayList<>();

  /** The time from each commit to its arrival on another device, since the latest clear. */
  final List<Long> latencyMillis = new ArrayList<>();

  private final GroupOptions options;
  private final List<Long> writeMillis = new ArrayList<>();

  /** Founds the group, lets each member join and write once, and powers off the founder. */
  VirtualGroup(GroupOptions options) {
    this.options = options;
    cluster =
        new VirtualCluster(
            options.seed,
            options.blocksUdp,
            () -> new CommitSet(0, this::recordArrival),
            this::configureLinks);
    VirtualMachine founder = cluster.foundGroup(options.hostCount);
    addMembers(cluster.createInvitation(founder));
    founder.powerOff();
    Collections.shuffle(devices, cluster.workload);
    for (int index = 0; index < options.offlineCount; index++) {
      devices.remove(devices.size() - 1).powerOff();
    }
    cluster.hosts.subList(0, options.deadHostCount).forEach(VirtualMachine::powerOff);
  }

  int getCommitCount() {
    return writeMillis.size();
  }

  /** Lets random devices write at exponentially distributed intervals. */
  void runLoad(long durationMillis, double commitsPerSecond) {
    long endMillis = cluster.getNowMillis() + durationMillis;
    while (true) {
      long gapMillis =
          (long) (-Math.log(1 - cluster.workload.nextDouble()) * 1_000 / commitsPerSecond);
      if (cluster.getNowMillis() + gapMillis >= endMillis) {
        cluster.scheduler.advanceTime(endMillis - cluster.getNowMillis());
        return;
      }
      cluster.scheduler.advanceTime(gapMillis);
      writeCommit(devices.get(cluster.workload.nextInt(devices.size())));
    }
  }

  /** Returns whether each device holds all commits. */
  boolean isConverged() {
    return devices.stream().allMatch(device -> device.commits.containsFirst(getCommitCount()));
  }

  /** Shuffles the devices, and cuts all links between machines whose indexes map to other sides. */
  void partition(IntUnaryOperator getSide) {
    Collections.shuffle(devices, cluster.workload);
    List<VirtualMachine> online = new ArrayList<>(devices);
    online.addAll(cluster.hosts);
    for (int first = 0; first < online.size(); first++) {
      for (int second = 0; second < first; second++) {
        if (getSide.applyAsInt(first) != getSide.applyAsInt(second)) {
          cluster.network.cutLinks(online.get(first).transport, online.get(second).transport);
        }
      }
    }
  }

  /** Heals all links, except for a random {@code cutFraction} of those between devices. */
  void heal(double cutFraction) {
    cluster.network.healAllLinks();
    for (int first = 0; first < devices.size() && cutFraction > 0; first++) {
      for (int second = 0; second < first; second++) {
        if (cluster.workload.nextDouble() < cutFraction) {
          cluster.network.cutLinks(devices.get(first).transport, devices.get(second).transport);
        }
      }
    }
  }

  private void addMembers(Invitation invitation) {
    for (int index = 0; index < options.deviceCount; index++) {
      VirtualMachine device = cluster.createDevice();
      device.transport.getUplink().setBytesPerSecond(options.uplinkKilobits * 125L);
      device.transport.getUplink().setQueueMillis(QUEUE_MILLIS);
      cluster.startJoin(device, invitation);
      devices.add(device);
      cluster.scheduler.advanceTime(JOIN_INTERVAL_MILLIS);
    }
    for (VirtualMachine device : devices) {
      cluster.requireWithinTimeout(device::isWritable, "A join");
      writeCommit(device);
      cluster.scheduler.advanceTime(JOIN_INTERVAL_MILLIS / 2);
    }
    cluster.requireWithinTimeout(this::isConverged, "The spread of the first writes");
  }

  private void writeCommit(VirtualMachine device) {
    writeMillis.add(cluster.getNowMillis());
    device.writeCommit(writeMillis.size() - 1);
    latencyMillis.remove(latencyMillis.size() - 1); // The author's own copy
  }

  private void recordArrival(int commitNumber) {
    latencyMillis.add(cluster.getNowMillis() - writeMillis.get(commitNumber));
  }

  /** As on the packet emulator, a device has half of its delay and loss on the way to a server. */
  private void configureLinks(VirtualMachine first, VirtualMachine second) {
    double share =
        Stream.of(first, second).filter(each -> !cluster.hosts.contains(each)).count() / 2.0;
    cluster.network.setDelayMillis(
        first.transport,
        second.transport,
        share == 0 ? HOST_DELAY_MILLIS : (long) (share * options.delayMillis));
    Impairments impairments = new Impairments(share * options.lossPercent / 100, 1, 0, 0);
    cluster.network.getLink(first.transport, second.transport).setImpairments(impairments);
    cluster.network.getLink(second.transport, first.transport).setImpairments(impairments);
  }
}
