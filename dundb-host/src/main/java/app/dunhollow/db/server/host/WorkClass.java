package app.dunhollow.db.server.host;

import app.dunhollow.db.transport.wire.DialPurpose;
import java.util.Locale;

/** The kinds of work among which an overloaded host divides its capacity, by their weights. */
enum WorkClass {
  /** Handshakes of other hosts. Their appends and calls never wait. */
  FLEET(64, 400),
  /** Messages on the open streams of devices. */
  ESTABLISHED(16, 0),
  JOIN(32, 250),
  /** The start of another host's session for one group. */
  REPAIR(32, 0),
  /** Also the new streams of every session, unless they are joins. */
  RECONNECT(4, 300),
  /** Handshakes of devices that prefer another host, or only watch dormant groups. */
  FAILOVER(1, 300);

  final int weight;

  /** A handshake is refused after this time, shortly before its device would dial another host. */
  final int maxWaitMillis;

  WorkClass(int weight, int maxWaitMillis) {
    this.maxWaitMillis = maxWaitMillis;
    this.weight = weight;
  }

  static WorkClass forPurpose(DialPurpose purpose) {
    return switch (purpose) {
      case DIAL_PURPOSE_FLEET -> FLEET;
      case DIAL_PURPOSE_JOIN -> JOIN;
      case DIAL_PURPOSE_FAILOVER, DIAL_PURPOSE_OPTIONAL -> FAILOVER;
      case DIAL_PURPOSE_RECONNECT, UNRECOGNIZED -> RECONNECT;
    };
  }

  String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
