package app.dunhollow.db.rig.fleetbench.socket;

import app.dunhollow.db.core.net.Address;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The emulated links between all load devices and each host. Thread-safe. */
public final class LinkConditions {
  private final int delayMillis;
  private final double downlinkMegabits;
  private final Map<Address, Double> lossFractions = new ConcurrentHashMap<>();

  /**
   * Describes links without loss.
   *
   * @param delayMillis in each direction
   * @param downlinkMegabits each device's rate, or 0 for no limit; its uplink has a quarter of that
   */
  public LinkConditions(int delayMillis, double downlinkMegabits) {
    this.downlinkMegabits = downlinkMegabits;
    this.delayMillis = delayMillis;
  }

  /**
   * Drops {@code fraction} of the datagrams to and from {@code host}. A fraction of 1 also stalls
   * its TCP connections.
   */
  public void setLoss(Address host, double fraction) {
    if (fraction == 0) {
      lossFractions.remove(host);
    } else {
      lossFractions.put(host, fraction);
    }
  }

  /**
   * Returns the budget of a join: two round trips, 1.5 times the rows' transfer time, and 0.2 s.
   */
  public double computeJoinBudgetMillis(int contentBytes) {
    double transferMillis = downlinkMegabits == 0 ? 0 : contentBytes * 8e-3 / downlinkMegabits;
    return 4 * delayMillis + 1.5 * transferMillis + 200;
  }

  LinkQueue createDownlink() {
    return new LinkQueue(downlinkMegabits);
  }

  LinkQueue createUplink() {
    return new LinkQueue(downlinkMegabits / 4);
  }

  int getDelayMillis() {
    return delayMillis;
  }

  double getLoss(Address host) {
    return lossFractions.isEmpty() ? 0 : lossFractions.getOrDefault(host, 0.0);
  }
}
