package app.dunhollow.db.server.host;

import app.dunhollow.db.transport.wire.DialPurpose;
import java.util.Locale;

/** The kinds of work among which an overloaded host divides its capacity, by their weights. */
enum WorkClass {
  /** Handshakes of other hosts. Their streams never wait. */
  FLEET(64),
  /** Messages on the open streams of devices. */
  ESTABLISHED(16),
  JOIN(16),
  /** Also the watch requests for dormant groups. */
  RECONNECT(4),
  /** Handshakes of devices that already sync with another host. */
  OPTIONAL(1);

  final int weight;

  WorkClass(int weight) {
    this.weight = weight;
  }

  static WorkClass forPurpose(DialPurpose purpose) {
    return switch (purpose) {
      case DIAL_PURPOSE_FLEET -> FLEET;
      case DIAL_PURPOSE_JOIN -> JOIN;
      case DIAL_PURPOSE_OPTIONAL -> OPTIONAL;
      case DIAL_PURPOSE_RECONNECT, UNRECOGNIZED -> RECONNECT;
    };
  }

  String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
