package app.dunhollow.db.replication;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.PeerNetwork;
import java.util.List;

/** One key of a device that was restored from a backup. Each restore adds one. */
public interface DeviceKey {
  Identity getIdentity();

  /** Returns the network that authenticates with this key. The first call may open it. */
  PeerNetwork getNetwork();

  /**
   * Returns the addresses of the configured port, which this key may take over at a later start.
   */
  default List<Address> getConfiguredAddresses() {
    return List.of();
  }

  /** Returns false if peers depend on a fixed port, which belongs to another key. */
  default boolean isReachable() {
    return true;
  }
}
