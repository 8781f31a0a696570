package app.dunhollow.db.rig.fleetbench.socket;

/** The socket end of a {@link LoadChannel}: a UDP flow or a TCP connection. */
interface Flow {
  void sendPacket(byte[] packet);

  /** Idempotent. */
  void close();
}
