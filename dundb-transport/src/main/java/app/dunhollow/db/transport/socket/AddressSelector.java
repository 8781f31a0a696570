package app.dunhollow.db.transport.socket;

import static java.util.Objects.requireNonNull;

import java.net.InetAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Chooses one IP address of a host name per attempt. An address counts as failed once an attempt
 * has not connected for a short time, so that redials move past one that refuses or discards
 * packets, such as broken IPv6. Thread-safe.
 */
final class AddressSelector {
  /** Shorter than the interval between redials. */
  static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private static final int MAX_ADDRESS_COUNT = 1_024;

  /** The time from which each address counts as failed. */
  private final Map<InetAddress, Long> failureNanos = new HashMap<>();

  /** Returns the first candidate without a failure, else the one that failed longest ago. */
  synchronized InetAddress selectAddress(List<InetAddress> candidates, long nowNanos) {
    if (failureNanos.size() >= MAX_ADDRESS_COUNT) {
      failureNanos.clear();
    }
    for (InetAddress candidate : candidates) {
      if (failureNanos.computeIfAbsent(candidate, unused -> nowNanos + GRACE_NANOS) > nowNanos) {
        return candidate;
      }
    }
    InetAddress selected =
        Collections.min(
            candidates,
            Comparator.comparingLong(candidate -> requireNonNull(failureNanos.get(candidate))));
    failureNanos.put(selected, nowNanos);
    return selected;
  }

  synchronized void recordSuccess(InetAddress address) {
    failureNanos.remove(address);
  }
}
