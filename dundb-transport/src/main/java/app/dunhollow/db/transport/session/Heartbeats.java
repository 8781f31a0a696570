package app.dunhollow.db.transport.session;

import app.dunhollow.db.transport.wire.Packet;
import app.dunhollow.db.transport.wire.PacketOrBuilder;

/**
 * Lets a host keep an idle session alive with packets that need no answer. Only the device acts on
 * a failure, so it needs to hear the host often, while the host needs to hear it rarely. That saves
 * 40% of the packets, and most of the pings that a full socket could drop. See
 * journal/heartbeats.md.
 */
final class Heartbeats {
  /** Between a device's pings, which keep its NAT's mapping and the host's session. */
  static final long PING_INTERVAL_MICROS = 15_000_000;

  /** All heartbeats of a host leave at multiples of this time, so that they share a wake-up. */
  private static final long SLOT_MICROS = 40_000;

  private static final long MIN_OFFER_INTERVAL_MICROS = 1_000_000;

  private final boolean initiator;
  private final boolean onHost;
  private boolean offerDue;
  private long nextOfferMicros = Long.MIN_VALUE;
  private boolean offered;
  private boolean agreed;

  /** On a device: whether it asks without an offer, because its path to a host is short. */
  private boolean asking;

  private boolean shortPath;
  private boolean resumable;
  private long sentMicros;

  Heartbeats(boolean initiator, boolean onHost, long nowMicros) {
    this.initiator = initiator;
    this.onHost = onHost;
    sentMicros = nowMicros;
  }

  boolean isSender() {
    return agreed && !initiator;
  }

  boolean isReceiver() {
    return agreed && initiator;
  }

  /** Returns whether both ends let their streams outlast a suspicion. */
  boolean isResumable() {
    return resumable && agreed;
  }

  /** On a device: makes its first pings ask for heartbeats, which saves the ping that accepts. */
  void askAtOnce() {
    asking = true;
    shortPath = true;
  }

  /** On a device: lets its acceptance make the session resumable. */
  void markShortPath() {
    shortPath = true;
  }

  boolean isOnShortPath() {
    return shortPath && (asking || offered);
  }

  /** Returns whether this is a device that has asked for a resumable session. */
  boolean requestsResumable() {
    return initiator && resumable;
  }

  /** Returns whether the peer has shown that it is a host. */
  boolean isOffered() {
    return offered;
  }

  /** Returns whether {@code packet} is a heartbeat, which does not show that its sender hears. */
  boolean recordPacket(Packet packet) {
    if (!isControl(packet)) {
      return false;
    }
    offered |= packet.getHeartbeats() && initiator && !onHost;
    offerDue = !initiator && onHost && !agreed && packet.getPing() && !packet.getPingsOften();
    agreed |= initiator ? offered && asking : packet.getHeartbeats() && onHost;
    resumable |= !initiator && packet.getResumable();
    if (!initiator && onHost && packet.getResumable() && !packet.getOverdue()) {
      // A device that has asked learns only from the offer that this release sends heartbeats.
      offerDue = true;
      nextOfferMicros = Long.MIN_VALUE;
    }
    return isReceiver() && !packet.hasAck() && !packet.getPing();
  }

  /** Sets the flag of {@code packet}, which the caller sends at once. */
  void stampPacket(Packet.Builder packet, boolean needsAnswer, long nowMicros) {
    if (initiator && (offered || asking) && isControl(packet) && needsAnswer) {
      // If the acceptance is lost, the missing heartbeats make this end overdue.
      packet.setHeartbeats(!agreed || packet.getOverdue());
      resumable |= !agreed && shortPath;
      packet.setResumable(resumable && packet.getHeartbeats());
      agreed = offered;
    } else if (offerDue && nowMicros >= nextOfferMicros && isControl(packet)) {
      packet.setHeartbeats(true);
      offerDue = false;
      nextOfferMicros = nowMicros + MIN_OFFER_INTERVAL_MICROS;
    }
    if (!packet.getOverdue()) {
      sentMicros = nowMicros;
    }
  }

  /**
   * Returns when the sender must have sent another packet, at most {@code intervalMicros} later.
   */
  long getDueMicros(long intervalMicros) {
    return Math.floorDiv(sentMicros + intervalMicros, SLOT_MICROS) * SLOT_MICROS;
  }

  /** A packet with a payload has no room for the flag. */
  static boolean isControl(PacketOrBuilder packet) {
    return packet.getSegmentsCount() == 0 && !packet.hasRepair() && packet.getPadding().isEmpty();
  }
}
