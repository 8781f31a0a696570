package app.dunhollow.db.transport.path;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.DialPriority;
import java.util.Map;

/**
 * Delays the connections of optional dials to a relay while a preferred dial is about to be
 * answered. Each peer costs a connection, and those of an outage would all open at its end. See
 * journal/transport-tcp-heals.md.
 */
final class RelayConnectionDelay {
  /** The dial asks again in its next round. */
  static final long NEXT_ROUND = Long.MAX_VALUE;

  private RelayConnectionDelay() {}

  /** Returns when a dial with {@code priority} may open a connection to {@code relay}. */
  static long computeEndMicros(
      Map<ChannelSearch, DialPriority> searches, DialPriority priority, Address relay) {
    long endMicros = Long.MIN_VALUE;
    boolean hasPreferredDial = false;
    boolean unreachable = false;
    for (Map.Entry<ChannelSearch, DialPriority> entry : searches.entrySet()) {
      ChannelSearch search = entry.getKey();
      if (search.isRegistration()) {
        unreachable |= !search.getProgress().hasOpened() && search.getAddresses().contains(relay);
      } else if (isPreferred(search, entry.getValue(), priority)) {
        hasPreferredDial = true;
        endMicros = Math.max(endMicros, search.getProgress().getAnswerDeadlineMicros());
      }
    }
    return hasPreferredDial && unreachable ? NEXT_ROUND : endMicros;
  }

  /** A server is preferred to every member, and a likely neighbor to the others. */
  private static boolean isPreferred(
      ChannelSearch search, DialPriority searchPriority, DialPriority priority) {
    return search.usesRelay()
        ? priority.isLow() && !searchPriority.isLow() && search.isDial()
        : searchPriority == DialPriority.HIGH;
  }
}
