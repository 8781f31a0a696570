package app.dunhollow.db.server.relay;

import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.relay.RelayPackets;

/** A channel that the relay forwards to. Thread-safe. */
abstract class RouteEntry {
  final PacketChannel channel;
  final Route route;
  private volatile long heardMillis;

  RouteEntry(PacketChannel channel, Route route, long nowMillis) {
    this.channel = channel;
    this.route = route;
    heardMillis = nowMillis;
  }

  long getHeardMillis() {
    return heardMillis;
  }

  void recordPacket(long nowMillis) {
    // Other cores read this cache line for each packet.
    if (heardMillis < nowMillis) {
      heardMillis = nowMillis;
    }
  }

  boolean isExpired(long nowMillis) {
    return heardMillis < nowMillis - RelayPackets.IDLE_TIMEOUT_MILLIS;
  }
}
