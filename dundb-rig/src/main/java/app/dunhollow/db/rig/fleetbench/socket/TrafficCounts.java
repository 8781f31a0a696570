package app.dunhollow.db.rig.fleetbench.socket;

/** The transport packets of the load devices of one loop, over UDP and TCP. Single-threaded. */
public final class TrafficCounts {
  public long sentPacketCount;
  public long sentBytes;
  public long receivedPacketCount;
  public long receivedBytes;

  /** The TCP connections that a device would have opened, if the process had more descriptors. */
  public long omittedConnectionCount;
}
