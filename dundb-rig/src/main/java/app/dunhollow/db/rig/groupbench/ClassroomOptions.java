package app.dunhollow.db.rig.groupbench;

import app.dunhollow.db.rig.network.LinkProfile;
import picocli.CommandLine.Option;

/** The joins and the links of {@code dundb rig bench classroom}. */
final class ClassroomOptions {
  @Option(names = "--link", description = "The profile of the joiners' links.")
  String profileName = "school";

  @Option(names = "--joiners", description = "Devices that redeem one invitation.")
  int joinerCount = 300;

  @Option(names = "--arrival-window-s", description = "The joins start at random times within it.")
  double arrivalWindowSeconds = 1;

  @Option(names = "--snapshot-kb", description = "20,000 rows have 1,375, and 2,000 rows 150.")
  int snapshotKilobytes = 1_375;

  @Option(names = "--hosts", description = "With 0, the donor is a relayed founder on mobile.")
  int hostCount = 3;

  @Option(
      names = "--site-mbit",
      description = "A school's shared downlink; its uplink has a third.")
  double siteMegabits = LinkProfile.DEFAULT_SITE_MEGABITS;

  @Option(names = "--block-udp", description = "Outside of a local network, uses TCP without loss.")
  boolean blocksUdp;

  @Option(names = "--seed", description = "Seeds keys, arrivals, delays and losses.")
  long seed = 1;
}
