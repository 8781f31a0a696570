package app.dunhollow.db.rig.fleetbench.socket;

import app.dunhollow.db.core.net.Address;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The emulated links between all load devices and each host. Thread-safe. */
public final class LinkConditions {
  private final int delayMillis;
  private final Map<Address, Double> lossFractions = new ConcurrentHashMap<>();

  /** {@code delayMillis} applies in each direction. */
  public LinkConditions(int delayMillis) {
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

  int getDelayMillis() {
    return delayMillis;
  }

  double getLoss(Address host) {
    return lossFractions.isEmpty() ? 0 : lossFractions.getOrDefault(host, 0.0);
  }
}
