package app.dunhollow.db.rig.groupbench;

import picocli.CommandLine.Option;

/** The group and the links of {@code dundb rig bench group}. The defaults are those of worst. */
final class GroupOptions {
  @Option(names = "--devices", description = "Members besides the founder, which is offline.")
  int deviceCount = 40;

  @Option(names = "--offline", description = "Members that go offline before the measurement.")
  int offlineCount;

  @Option(names = "--hosts", description = "Hosts, which are partitioned like the devices.")
  int hostCount;

  @Option(names = "--dead-hosts", description = "Hosts that stop before the measurement.")
  int deadHostCount;

  @Option(names = "--delay-ms", description = "One-way delay between two devices.")
  int delayMillis = 900;

  @Option(names = "--loss-percent", description = "Datagram loss between two devices, each way.")
  double lossPercent = 3;

  @Option(names = "--uplink-kbit", description = "Each device's uplink. Downlinks are unlimited.")
  int uplinkKilobits = 5_000;

  @Option(names = "--block-udp", description = "Uses TCP with slow start and without loss.")
  boolean blocksUdp;

  @Option(names = "--seed", description = "Seeds keys, writes and losses.")
  long seed = 1;
}
