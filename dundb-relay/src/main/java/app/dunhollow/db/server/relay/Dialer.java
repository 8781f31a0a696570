package app.dunhollow.db.server.relay;

import app.dunhollow.db.transport.packet.PacketChannel;

/**
 * A channel that sends to registrations. It sees their instances XORed with a secret of its IP
 * address. By returning one, it proves that the address is not forged. Until then it gets three
 * times its own bytes, whatever a machine sends. Thread-safe.
 */
final class Dialer extends RouteEntry {
  static final int AMPLIFICATION_FACTOR = 3;

  final int instanceMask;
  private volatile boolean validated;
  private long allowanceBytes;

  Dialer(PacketChannel channel, Route route, int instanceMask, long nowMillis) {
    super(channel, route, nowMillis);
    this.instanceMask = instanceMask;
    validated = channel.isSourceValidated();
  }

  /**
   * Records a forwarded packet of this dialer, which has named an instance if {@code
   * provesAddress}.
   */
  void creditBytes(int byteCount, boolean provesAddress) {
    if (!validated) {
      synchronized (this) {
        validated |= provesAddress;
        allowanceBytes += (long) AMPLIFICATION_FACTOR * byteCount;
      }
    }
  }

  /** Returns whether {@code byteCount} bytes may be sent to this dialer. */
  boolean tryCharge(int byteCount) {
    if (validated) {
      return true;
    }
    synchronized (this) {
      boolean allowed = allowanceBytes >= byteCount;
      allowanceBytes -= allowed ? byteCount : 0;
      return allowed;
    }
  }
}
