package app.dunhollow.db.rig.fleetbench;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.RelayDirectory;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.transport.packet.ChannelDialer;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.PacketListener;
import app.dunhollow.db.transport.packet.PacketNetwork;
import app.dunhollow.db.transport.packet.Protocol;
import java.util.List;

/**
 * Adds the delay of the link model to the channels that a load device dials. Unlike the link
 * emulator, it needs no further socket and copies no byte.
 */
record DelayedNetwork(PacketNetwork network, Scheduler scheduler, int delayMillis)
    implements PacketNetwork {
  @Override
  public ChannelDialer getDialer(MachineId peer) {
    ChannelDialer dialer = network.getDialer(peer);
    return new ChannelDialer() {
      @Override
      public boolean supportsDatagrams(Address address) {
        return dialer.supportsDatagrams(address);
      }

      @Override
      public PacketChannel openChannel(
          Address address, Protocol protocol, PacketListener listener) {
        return new DelayedChannel(
            dialer.openChannel(address, protocol, delayEvents(listener)), DelayedNetwork.this);
      }
    };
  }

  @Override
  public void acceptPackets(PacketListener listener) {
    throw new UnsupportedOperationException("A load device accepts no session");
  }

  @Override
  public List<Address> getLocalAddresses() {
    return network.getLocalAddresses();
  }

  @Override
  public RelayDirectory getRelayDirectory() {
    return network.getRelayDirectory();
  }

  @Override
  public Cancellable registerAtRelay(Address relay) {
    return network.registerAtRelay(relay);
  }

  private PacketListener delayEvents(PacketListener listener) {
    DelayedNetwork delay = this;
    return new PacketListener() {
      @Override
      public void onOpen(PacketChannel channel) {
        scheduler.schedule(
            channel.isReliable() ? 2L * delayMillis : 0,
            () -> listener.onOpen(new DelayedChannel(channel, delay)));
      }

      @Override
      public void onPacket(PacketChannel channel, byte[] packet) {
        runDelayed(() -> listener.onPacket(new DelayedChannel(channel, delay), packet));
      }

      @Override
      public void onClose(PacketChannel channel, String reason) {
        runDelayed(() -> listener.onClose(new DelayedChannel(channel, delay), reason));
      }
    };
  }

  /** The scheduler's one timer thread keeps tasks with equal delays in order. */
  private void runDelayed(Runnable task) {
    scheduler.schedule(delayMillis, task);
  }

  private record DelayedChannel(PacketChannel channel, DelayedNetwork delay)
      implements PacketChannel {
    @Override
    public void sendPacket(byte[] packet) {
      delay.runDelayed(() -> channel.sendPacket(packet));
    }

    @Override
    public boolean isReliable() {
      return channel.isReliable();
    }

    @Override
    public Object getRemoteHost() {
      return channel.getRemoteHost();
    }

    @Override
    public String getName() {
      return channel.getName();
    }

    @Override
    public void close() {
      delay.runDelayed(channel::close);
    }
  }
}
