package app.dunhollow.db.android;

import android.content.Context;
import android.net.ConnectivityManager;
import android.net.LinkAddress;
import android.net.LinkProperties;
import android.net.Network;
import java.net.InetAddress;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reports when the device should redial: the default network has changed or returned, has lost an
 * address, or is no longer blocked. Android runs its callbacks on one thread.
 */
final class NetworkTracker extends ConnectivityManager.NetworkCallback {
  private final ConnectivityManager connectivity;
  private final Runnable listener;
  private @Nullable Network network;
  private Set<InetAddress> addresses = new HashSet<>();
  private boolean blocked;

  NetworkTracker(Context context, Runnable listener) {
    connectivity = context.getSystemService(ConnectivityManager.class);
    this.listener = listener;
  }

  void start() {
    // The registration reports the present network, which is no change.
    network = connectivity.getActiveNetwork();
    connectivity.registerDefaultNetworkCallback(this);
  }

  void stop() {
    connectivity.unregisterNetworkCallback(this);
  }

  @Override
  public void onAvailable(Network available) {
    if (!available.equals(network)) {
      network = available;
      addresses = new HashSet<>();
      listener.run();
    }
  }

  @Override
  public void onLost(Network lost) {
    if (lost.equals(network)) {
      network = null;
    }
  }

  @Override
  public void onLinkPropertiesChanged(Network changed, LinkProperties properties) {
    Set<InetAddress> previous = addresses;
    addresses = new HashSet<>();
    for (LinkAddress address : properties.getLinkAddresses()) {
      addresses.add(address.getAddress());
    }
    if (!addresses.containsAll(previous)) {
      listener.run();
    }
  }

  /** From API level 29 on, this follows Doze and Data Saver. */
  @Override
  public void onBlockedStatusChanged(Network changed, boolean newBlocked) {
    if (blocked && !newBlocked) {
      listener.run();
    }
    blocked = newBlocked;
  }
}
