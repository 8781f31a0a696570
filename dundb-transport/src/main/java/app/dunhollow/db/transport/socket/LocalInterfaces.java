package app.dunhollow.db.transport.socket;

import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The IP addresses at which other machines may reach a socket that is bound to a wildcard. */
public final class LocalInterfaces {
  private static final Logger LOG = LoggerFactory.getLogger(LocalInterfaces.class);

  /** Addresses travel in invitations, and peers dial all of them. */
  private static final int MAX_ADDRESS_COUNT = 3;

  private LocalInterfaces() {}

  /**
   * Returns {@code boundAddress}, or for a wildcard the IPv4 addresses of the active interfaces.
   */
  public static List<InetAddress> expandWildcard(InetAddress boundAddress) {
    if (!boundAddress.isAnyLocalAddress()) {
      return List.of(boundAddress);
    }
    List<InetAddress> addresses = new ArrayList<>();
    try {
      List<NetworkInterface> interfaces = Collections.list(NetworkInterface.getNetworkInterfaces());
      // Physical interfaces are numbered before the bridges of containers and virtual machines.
      interfaces.sort(Comparator.comparingInt(NetworkInterface::getIndex));
      for (NetworkInterface networkInterface : interfaces) {
        if (networkInterface.isUp() && !networkInterface.isLoopback()) {
          addresses.addAll(Collections.list(networkInterface.getInetAddresses()));
        }
      }
    } catch (SocketException e) {
      LOG.warn("Cannot list the network interfaces", e);
    }
    addresses.removeIf(address -> !(address instanceof Inet4Address));
    return addresses.isEmpty()
        ? List.of(InetAddress.getLoopbackAddress())
        : List.copyOf(addresses.subList(0, Math.min(addresses.size(), MAX_ADDRESS_COUNT)));
  }
}
