package app.dunhollow.db.transport.virtual;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.transport.packet.PacketListener;
import app.dunhollow.db.transport.wire.Response;
import org.jspecify.annotations.Nullable;

/**
 * A connected UDP socket. A target without a process answers as a closed port does. For one without
 * power, its relays refuse once they have forgotten it.
 */
final class VirtualDatagramChannel extends VirtualChannel {
  private final boolean resolved;

  /** This socket's public address, as the target's present process sees it. */
  private @Nullable VirtualChannel remote;

  VirtualDatagramChannel(
      VirtualTransport owner,
      @Nullable VirtualTransport target,
      Address address,
      PacketListener listener) {
    super(owner, target == null ? owner : target, address, listener);
    resolved = target != null;
    network.getScheduler().execute(this::notifyOpen);
  }

  @Override
  public void sendPacket(byte[] packet) {
    if (!isClosed() && (!resolved || address.isRelayed() || target.isDirectlyReachable())) {
      network
          .selectLink(owner, target, address)
          .sendDatagram(
              packet.length, () -> target.getReceiveQueue().receiveDatagram(() -> arrive(packet)));
    }
  }

  @Override
  public boolean isReliable() {
    return false;
  }

  @Override
  void reset() {
    remote = null;
  }

  private void arrive(byte[] packet) {
    if (resolved && target.acceptsAt(address)) {
      if (remote == null || remote.isClosed()) {
        remote = new Accepted();
      }
      remote.deliverPacket(packet);
    } else if (address.isRelayed()
        && network.isRelayRunning(address)
        && target.hasExpiredRegistration()) {
      byte[] refusal =
          Response.newBuilder().setRefusal("The machine is not registered").build().toByteArray();
      network
          .selectLink(target, owner, address)
          .sendDatagram(refusal.length, () -> deliverPacket(refusal));
    } else if (!target.isPoweredOff()) {
      network
          .selectLink(target, owner, address)
          .sendDatagram(0, () -> terminate("Connection refused"));
    }
  }

  private final class Accepted extends VirtualChannel {
    Accepted() {
      super(
          /* owner= */ VirtualDatagramChannel.this.target,
          /* target= */ VirtualDatagramChannel.this.owner,
          VirtualDatagramChannel.this.address,
          VirtualDatagramChannel.this.target.getListener());
    }

    @Override
    public void sendPacket(byte[] packet) {
      if (!isClosed()) {
        network
            .selectLink(owner, target, address)
            .sendDatagram(
                packet.length,
                () -> target.getReceiveQueue().receiveDatagram(() -> arriveAtDialer(packet)));
      }
    }

    private void arriveAtDialer(byte[] packet) {
      if (equals(remote)) {
        VirtualDatagramChannel.this.deliverPacket(packet);
      }
    }

    @Override
    public boolean isReliable() {
      return false;
    }

    @Override
    public void close() {}

    @Override
    void reset() {}
  }
}
