package app.dunhollow.db.rig.network;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The conditions of a device's link. Rates are in Mbit/s, and a rate of 0 is unlimited. The
 * byte-level emulator applies only {@code delay} and {@code rates}.
 *
 * @param queueMillis the longest wait in a drop-tail queue
 * @param policerMegabits the rate of a token bucket before the downlink
 * @param udpPacketLimit a UDP flow is blocked once the device has received this many of its packets
 */
public record LinkProfile(
    String name,
    DelayRange delay,
    Rates rates,
    int queueMillis,
    Impairments impairments,
    double policerMegabits,
    Site site,
    int udpPacketLimit) {
  public static final int UDP_UNLIMITED = Integer.MAX_VALUE;

  /** The downlink that the devices of a {@link Site} share, unless an option scales it. */
  public static final int DEFAULT_SITE_MEGABITS = 150;

  /** The ratio of a site's downlink to its uplink. */
  public static final int SITE_ASYMMETRY = 3;

  /** The length of a site's queues, the local ones included. */
  public static final int SITE_QUEUE_MILLIS = 100;

  /** Each device's rate on the local network of a {@link Site#CONNECTED} site. */
  public static final int LOCAL_MEGABITS = 20;

  public static final int LOCAL_DELAY_MILLIS = 5;

  /** The link of a host or relay. */
  public static final LinkProfile UNLIMITED =
      create("unlimited", 0, new Rates(0, 0), 0, Impairments.NONE);

  /** The packet-level links on which DunDB's targets are defined. */
  public static final List<LinkProfile> STANDARD_PROFILES =
      List.of(
          create("broadband", 50, new Rates(20, 5), 100, Impairments.NONE),
          create("mobile", 50, new Rates(9, 3), 200, new Impairments(20, 1, 3, 0)),
          create("satellite", 450, new Rates(20, 5), 900, Impairments.ofLoss(1)),
          create("worst", 900, new Rates(20, 5), 1_800, Impairments.ofLoss(3)),
          create("narrow", 300, new Rates(1, 0.5), 50, Impairments.ofLoss(1)),
          new LinkProfile(
              "policed",
              new DelayRange(50, 50),
              new Rates(20, 5),
              100,
              Impairments.NONE,
              2,
              Site.NONE,
              UDP_UNLIMITED),
          createSchool("school", Site.ISOLATED),
          createSchool("school-local", Site.CONNECTED));

  /** Capacities in Mbit/s. */
  public record Rates(double downMegabits, double upMegabits) {}

  /**
   * What happens to packets at random, in each direction.
   *
   * @param jitterMillis the greatest extra delay of a packet; jitter never reorders
   * @param burstLength the mean number of consecutive lost packets; 1 selects independent losses
   * @param reorderPercent the packets that are delayed so that later ones pass them
   */
  public record Impairments(
      int jitterMillis, double lossPercent, double burstLength, double reorderPercent) {
    public static final Impairments NONE = ofLoss(0);

    public static Impairments ofLoss(double lossPercent) {
      return new Impairments(0, lossPercent, 1, 0);
    }
  }

  /** Whether the device is on the one local network, whose devices share a bottleneck. */
  public enum Site {
    NONE,
    /** The devices cannot reach each other. */
    ISOLATED,
    /** The devices reach each other without crossing the shared bottleneck. */
    CONNECTED
  }

  /** Returns a profile with one delay, no policer, no site and no UDP filter. */
  public static LinkProfile create(
      String name, int delayMillis, Rates rates, int queueMillis, Impairments impairments) {
    DelayRange delay = new DelayRange(delayMillis, delayMillis);
    return new LinkProfile(
        name, delay, rates, queueMillis, impairments, 0, Site.NONE, UDP_UNLIMITED);
  }

  /** Returns the standard profile that the option {@code --link} names. */
  public static LinkProfile findByName(@Nullable String name) {
    List<String> names = STANDARD_PROFILES.stream().map(LinkProfile::name).toList();
    if (!names.contains(name)) {
      throw new IllegalArgumentException("--link is '" + name + "', expected one of " + names);
    }
    return STANDARD_PROFILES.get(names.indexOf(name));
  }

  /** Returns the lower of two rates, of which 0 is unlimited. */
  public static double getLowerRate(double firstMegabits, double secondMegabits) {
    return firstMegabits == 0 || secondMegabits == 0
        ? Math.max(firstMegabits, secondMegabits)
        : Math.min(firstMegabits, secondMegabits);
  }

  /** Returns the rate of a long download. */
  public double getSustainedDownMegabits() {
    return getLowerRate(rates.downMegabits(), policerMegabits);
  }

  /** Returns one line of a text report. */
  public String formatLine() {
    return "link %s: %s ms, %s / %s Mbit/s, %s%% loss%s"
        .formatted(
            name,
            delay,
            rates.downMegabits(),
            rates.upMegabits(),
            impairments.lossPercent(),
            udpPacketLimit == UDP_UNLIMITED
                ? ""
                : ", UDP blocked after " + udpPacketLimit + " packets");
  }

  private static LinkProfile createSchool(String name, Site site) {
    return new LinkProfile(
        name,
        new DelayRange(50, 900),
        new Rates(20, 5),
        100,
        Impairments.ofLoss(1),
        0,
        site,
        UDP_UNLIMITED);
  }
}
