package app.dunhollow.db.transport.packet;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.LocalPort;
import app.dunhollow.db.core.net.PeerNetwork;
import app.dunhollow.db.core.net.RelayDirectory;
import app.dunhollow.db.core.runtime.Cancellable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The injected network of one machine. Methods are thread-safe and never block. */
public interface PacketNetwork {
  /** Starts to pass the events of the channels that other machines open to {@code listener}. */
  void acceptPackets(PacketListener listener);

  /** Returns the dialer for the direct and relayed addresses of {@code peer}. */
  ChannelDialer getDialer(MachineId peer);

  /** See {@link PeerNetwork#getLocalAddresses}. */
  List<Address> getLocalAddresses();

  /** See {@link PeerNetwork#registerAtRelay}. */
  Cancellable registerAtRelay(Address relay);

  RelayDirectory getRelayDirectory();

  /** See {@link PeerNetwork#openLocalPort}. */
  default @Nullable LocalPort openLocalPort() {
    return null;
  }
}
