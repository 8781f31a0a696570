package app.dunhollow.db.transport.virtual;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.PacketListener;

/** One end of a channel of a {@link VirtualNetwork}. */
abstract class VirtualChannel implements PacketChannel {
  final VirtualNetwork network;
  final VirtualTransport owner;
  final VirtualTransport target;
  final Address address;
  private final PacketListener listener;
  private final long processNumber;
  private boolean closed;

  VirtualChannel(
      VirtualTransport owner, VirtualTransport target, Address address, PacketListener listener) {
    this.owner = owner;
    this.target = target;
    this.address = address;
    this.listener = listener;
    network = owner.getNetwork();
    processNumber = owner.getProcessNumber();
  }

  /** Resets a connection, or gives a datagram socket another public address. */
  abstract void reset();

  @Override
  public final int getCost() {
    return (address.isRelayed() ? RELAY_COST : 0) + (isReliable() ? 1 : 0);
  }

  @Override
  public final Object getRemoteHost() {
    return target.getPublicHost();
  }

  @Override
  public final String getName() {
    return "channel " + System.identityHashCode(this);
  }

  @Override
  public void close() {
    markClosed();
  }

  final boolean isClosed() {
    return closed || processNumber != owner.getProcessNumber();
  }

  /** Closes this end without telling the other, and reports {@code reason} to the listener. */
  final void terminate(String reason) {
    if (!isClosed()) {
      markClosed();
      network.getScheduler().execute(() -> dispatchEvent(() -> listener.onClose(this, reason)));
    }
  }

  final void notifyOpen() {
    if (isReliable() && !isClosed()) {
      dispatchEvent(() -> listener.onConnect(this));
    }
    if (!isClosed()) {
      dispatchEvent(() -> listener.onOpen(this));
    }
  }

  final void deliverPacket(byte[] packet) {
    if (!isClosed()) {
      dispatchEvent(() -> listener.onPacket(this, packet));
    }
  }

  private void markClosed() {
    closed = true;
    owner.removeChannel(this);
  }

  private void dispatchEvent(Runnable event) {
    if (processNumber == owner.getProcessNumber()) {
      owner.runEvent(event);
    }
  }
}
