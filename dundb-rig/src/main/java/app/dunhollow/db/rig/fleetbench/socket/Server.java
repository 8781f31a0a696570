package app.dunhollow.db.rig.fleetbench.socket;

import app.dunhollow.db.core.net.Address;
import java.io.UncheckedIOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A host's resolved {@code address}. */
record Server(Address address, int ipAddress, int port) {
  private static final int LOOPBACK_NETWORK = 127;

  static Server resolve(Address address) {
    URI uri = address.getServerUri();
    try {
      InetAddress resolved =
          Arrays.stream(InetAddress.getAllByName(uri.getHost()))
              .filter(Inet4Address.class::isInstance)
              .findFirst()
              .orElseThrow(() -> new UnknownHostException(uri.getHost() + " has no IPv4 address"));
      return new Server(address, ByteBuffer.wrap(resolved.getAddress()).getInt(), uri.getPort());
    } catch (UnknownHostException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns the source address of the device {@code deviceNumber}. Each has its own on the loopback
   * interface; elsewhere the result is 0, which lets the kernel choose.
   */
  int selectSourceAddress(int deviceNumber) {
    return ipAddress >>> 24 == LOOPBACK_NETWORK
        ? (LOOPBACK_NETWORK << 24) + 0x10000 + Math.floorMod(deviceNumber, 0xFE0000)
        : 0;
  }

  byte[] encodeAddress() {
    return Syscalls.encodeAddress(ipAddress, port);
  }
}
