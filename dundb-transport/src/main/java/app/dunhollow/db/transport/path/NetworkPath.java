package app.dunhollow.db.transport.path;

import app.dunhollow.db.transport.packet.PacketChannel;

/** One channel as a session uses it. */
public final class NetworkPath {
  /** RFC 9000, section 8. */
  private static final int AMPLIFICATION_FACTOR = 3;

  private final PacketChannel channel;
  private final ConnectionWindow window;
  private long allowanceBytes;
  private long largestAcknowledged = -1;

  /** The responder's challenge, or the initiator's echo of it; 0 for none. */
  long token;

  boolean validated;
  boolean active;

  /** Whether other active paths carry the data too. */
  boolean parallel;

  /** See {@link ParallelConnections#hasConnectedLate}. */
  boolean connectedLate;

  /** Whether the initiator has announced that it opens parallel connections for a transfer. */
  boolean expectsParallel;

  /** The greatest round that has arrived on this path; -1 before any authenticated packet. */
  int receivedRound = -1;

  /** The round whose answer the initiator awaits on this path. */
  int probedRound;

  long largestReceived = -1;

  /** When the latest packet with {@code bulk} arrived. */
  long bulkPacketMicros = Long.MIN_VALUE;

  NetworkPath(PacketChannel channel) {
    this.channel = channel;
    window = new ConnectionWindow(channel.usesWebSocket());
  }

  public PacketChannel getChannel() {
    return channel;
  }

  public boolean isReliable() {
    return channel.isReliable();
  }

  /** Returns whether the initiator's end is a TCP connection, of which it can open more. */
  public boolean allowsParallelPaths() {
    return channel.isSourceValidated();
  }

  /** Returns whether the session sends its data on this path. */
  public boolean isActive() {
    return active;
  }

  /**
   * Returns whether {@link #getWindow} limits this path, which leaves data for other connections.
   */
  public boolean hasWindow() {
    return parallel || awaitsParallelPaths();
  }

  /** Returns whether this path is alone, and leaves data for connections that are about to open. */
  public boolean awaitsParallelPaths() {
    return !parallel && expectsParallel && allowsParallelPaths() && window.isStarting();
  }

  public ConnectionWindow getWindow() {
    return window;
  }

  public long getToken() {
    return token;
  }

  /** Returns whether {@code other} has the same rate and delay, as after a new NAT mapping. */
  public boolean isSameRoute(NetworkPath other) {
    return equals(other)
        || (channel.getCost() == other.channel.getCost()
            && channel.getRemoteHost().equals(other.channel.getRemoteHost()));
  }

  public long getLargestAcknowledged() {
    return largestAcknowledged;
  }

  public void recordAcknowledgement(long packetNumber) {
    largestAcknowledged = Math.max(largestAcknowledged, packetNumber);
  }

  /** Returns whether the limit for an unvalidated address allows {@code byteCount} more bytes. */
  public boolean allowsBytes(int byteCount) {
    return validated || byteCount <= allowanceBytes;
  }

  /** Sends {@code packet}, or discards it if {@link #allowsBytes} does not hold. */
  public void sendPacket(byte[] packet) {
    if (chargeBytes(packet.length)) {
      channel.sendPacket(packet);
    }
  }

  /** Counts {@code byteCount} bytes as sent, if {@link #allowsBytes} holds, and returns that. */
  public boolean chargeBytes(int byteCount) {
    boolean allowed = allowsBytes(byteCount);
    allowanceBytes -= allowed ? byteCount : 0;
    return allowed;
  }

  void addAllowance(int byteCount) {
    allowanceBytes += byteCount;
  }

  void recordReceivedBytes(int byteCount) {
    allowanceBytes += (long) AMPLIFICATION_FACTOR * byteCount;
  }
}
