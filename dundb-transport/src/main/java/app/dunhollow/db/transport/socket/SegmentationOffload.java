package app.dunhollow.db.transport.socket;

import java.net.InetSocketAddress;
import java.nio.channels.DatagramChannel;
import java.util.List;

/** Sends several datagrams with one system call, which Java's own API cannot. Thread-safe. */
public interface SegmentationOffload {
  /** This many datagrams fit the 64 KB of one call. */
  int MAX_PACKET_COUNT = 52;

  /**
   * Returns whether it has sent {@code packets}; otherwise it has sent none. They have equal sizes,
   * except that the last may be shorter. {@code socket} stays open during the call.
   */
  boolean trySend(DatagramChannel socket, InetSocketAddress target, List<byte[]> packets);

  /** Makes all UDP sockets of this process use {@code offload}. */
  static void installOffload(SegmentationOffload offload) {
    DatagramWriter.offload = offload;
  }
}
