package app.dunhollow.db.transport.socket;

import java.net.InetAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses one IP address of a host name per attempt. An attempt counts as failed until it connects,
 * so overlapping redials move past an address that discards packets, such as broken IPv6.
 */
final class AddressSelector {
  private static final int MAX_ADDRESS_COUNT = 1_024;

  private final Map<InetAddress, Long> lastFailedAttempts = new HashMap<>();
  private long attemptCount;

  /** Returns the first candidate without a failure, else the one that failed longest ago. */
  synchronized InetAddress selectAddress(List<InetAddress> candidates) {
    if (lastFailedAttempts.size() >= MAX_ADDRESS_COUNT) {
      lastFailedAttempts.clear();
    }
    InetAddress selected =
        Collections.min(
            candidates,
            Comparator.comparingLong(address -> lastFailedAttempts.getOrDefault(address, 0L)));
    lastFailedAttempts.put(selected, ++attemptCount);
    return selected;
  }

  synchronized void recordSuccess(InetAddress address) {
    lastFailedAttempts.remove(address);
  }
}
