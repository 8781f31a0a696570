package app.dunhollow.db.rig.cluster;

import static app.dunhollow.db.rig.cluster.OptionChecks.requireAtLeast;
import static app.dunhollow.db.rig.cluster.OptionChecks.requireInRange;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import app.dunhollow.db.rig.network.DelayRange;
import app.dunhollow.db.rig.network.EmulatedNetwork;
import app.dunhollow.db.rig.network.LinkProfile;
import app.dunhollow.db.rig.network.LinkProfile.Impairments;
import app.dunhollow.db.rig.network.LinkProfile.Rates;
import app.dunhollow.db.rig.network.NetworkEmulator;
import app.dunhollow.db.rig.network.packet.PacketNetwork;
import app.dunhollow.db.rig.network.packet.PacketNetwork.TcpSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options that select the emulator and the devices' {@link LinkProfile}. */
public final class LinkOptions {
  private static final Rates BYTE_LEVEL_RATES = new Rates(20, 20);
  private static final int MAX_LOSS_PERCENT = 50;

  /** The options that need the packet-level emulator. A null value keeps the profile's. */
  static final class PacketOptions {
    @Option(
        names = "--link",
        required = true,
        split = ",",
        paramLabel = "PROFILE",
        description =
            "One of: broadband, mobile, satellite, worst, narrow, policed, school, school-local."
                + " The benchmarks join and start take several, which joiners get in turn.")
    List<String> profileNames = new ArrayList<>();

    @Option(names = "--down-mbit", description = "Downlink rate; 0 is unlimited.")
    @Nullable Double downMegabits;

    @Option(names = "--up-mbit", description = "Uplink rate; 0 is unlimited.")
    @Nullable Double upMegabits;

    @Option(names = "--queue-ms", description = "Length of each drop-tail queue.")
    @Nullable Integer queueMillis;

    @Option(names = "--jitter-ms", description = "Greatest extra delay of a packet.")
    @Nullable Integer jitterMillis;

    @Option(names = "--loss-percent", description = "Lost packets, each way.")
    @Nullable Double lossPercent;

    @Option(names = "--burst-packets", description = "Mean number of consecutive lost packets.")
    @Nullable Double burstLength;

    @Option(names = "--reorder-percent", description = "Packets that are held 10 ms longer.")
    @Nullable Double reorderPercent;

    @Option(names = "--policer-mbit", description = "Rate of a 100 KB token bucket, downlink only.")
    @Nullable Double policerMegabits;

    @Option(
        names = "--block-udp-after",
        paramLabel = "N",
        description = "Blocks each UDP flow once the device has received N of its packets.")
    @Nullable Integer udpPacketLimit;

    @Option(
        names = "--site-mbit",
        description = "A school's shared downlink; its uplink has a third.")
    double siteMegabits = LinkProfile.DEFAULT_SITE_MEGABITS;

    @Option(names = "--server-tcp", description = "TCP congestion control of hosts and relays.")
    String congestionControl = TcpSettings.DEFAULT.congestionControl();

    @Option(names = "--server-initcwnd", description = "Their initial window, in segments.")
    int initialWindow = TcpSettings.DEFAULT.initialWindow();
  }

  @Spec(Spec.Target.MIXEE)
  @Nullable CommandSpec command;

  @Option(
      names = "--delay-ms",
      paramLabel = "N|MIN-MAX",
      converter = DelayRange.Converter.class,
      description = "One-way delay, drawn per device. Default: that of --link, or the command's.")
  @Nullable DelayRange delayRange;

  @Option(
      names = "--bandwidth-mbit",
      description =
          "Rate of each device, each way; 0 is unlimited. Default: that of --link, or 20.")
  @Nullable Double bandwidthMegabits;

  @ArgGroup(
      exclusive = false,
      heading = "Packet-level links, which need Linux and root; values replace the profile's:%n")
  @Nullable PacketOptions packetOptions;

  private final DelayRange byteLevelDelay;

  /** Without options, a link is byte-level, with a delay in this range. */
  public LinkOptions(int minDelayMillis, int maxDelayMillis) {
    byteLevelDelay = new DelayRange(minDelayMillis, maxDelayMillis);
  }

  public boolean isPacketLevel() {
    return packetOptions != null;
  }

  /** Refuses {@code feature} unless the links are packet-level. */
  public void requirePacketLevel(String feature) {
    if (!isPacketLevel()) {
      throw new IllegalArgumentException(feature + " needs packet-level links: give --link");
    }
  }

  /** Returns the link of a command that takes only one. */
  public LinkProfile getProfile() {
    List<LinkProfile> profiles = getProfiles();
    if (profiles.size() > 1) {
      throw new IllegalArgumentException(
          "--link names " + profiles.size() + " profiles, but this command takes one");
    }
    return profiles.get(0);
  }

  /** Returns each profile that {@code --link} names, with the values of the other options. */
  public List<LinkProfile> getProfiles() {
    if (packetOptions == null) {
      LinkProfile base = LinkProfile.create("byte-level", 0, BYTE_LEVEL_RATES, 0, Impairments.NONE);
      return List.of(replaceValues(base));
    }
    return packetOptions.profileNames.stream()
        .map(name -> replaceValues(LinkProfile.findByName(name)))
        .toList();
  }

  private LinkProfile replaceValues(LinkProfile base) {
    PacketOptions options = requireNonNullElse(packetOptions, new PacketOptions());
    String bandwidthName = "--bandwidth-mbit";
    double down = selectValue(bandwidthName, bandwidthMegabits, base.rates().downMegabits());
    double up = selectValue(bandwidthName, bandwidthMegabits, base.rates().upMegabits());
    return new LinkProfile(
        base.name(),
        requireNonNullElse(delayRange, isPacketLevel() ? base.delay() : byteLevelDelay),
        new Rates(
            selectValue("--down-mbit", options.downMegabits, down),
            selectValue("--up-mbit", options.upMegabits, up)),
        selectValue("--queue-ms", options.queueMillis, base.queueMillis()),
        selectImpairments(options, base.impairments()),
        selectValue("--policer-mbit", options.policerMegabits, base.policerMegabits()),
        base.site(),
        selectValue("--block-udp-after", options.udpPacketLimit, base.udpPacketLimit()));
  }

  /** Checks these options, and runs {@code body} in a process that can create the network. */
  public int runCommand(Callable<Integer> body) throws Exception {
    getProfiles();
    return isPacketLevel() ? IsolatedRig.runCommand(requireNonNull(command), body) : body.call();
  }

  public EmulatedNetwork createNetwork(long seed) {
    return isPacketLevel() ? createPacketNetwork(seed) : new NetworkEmulator();
  }

  public PacketNetwork createPacketNetwork(long seed) {
    PacketOptions options = requireNonNull(packetOptions);
    requireAtLeast("--site-mbit", options.siteMegabits, 1);
    return new PacketNetwork(
        seed,
        options.siteMegabits,
        new TcpSettings(options.congestionControl, options.initialWindow));
  }

  private static Impairments selectImpairments(PacketOptions options, Impairments base) {
    Impairments selected =
        new Impairments(
            selectValue("--jitter-ms", options.jitterMillis, base.jitterMillis()),
            requireNonNullElse(options.lossPercent, base.lossPercent()),
            requireNonNullElse(options.burstLength, base.burstLength()),
            requireNonNullElse(options.reorderPercent, base.reorderPercent()));
    requireInRange("--loss-percent", selected.lossPercent(), 0, MAX_LOSS_PERCENT);
    requireAtLeast("--burst-packets", selected.burstLength(), 1);
    requireInRange("--reorder-percent", selected.reorderPercent(), 0, 100);
    return selected;
  }

  private static <T extends Number> T selectValue(String name, @Nullable T value, T profileValue) {
    T selected = requireNonNullElse(value, profileValue);
    requireAtLeast(name, selected, 0);
    return selected;
  }
}
