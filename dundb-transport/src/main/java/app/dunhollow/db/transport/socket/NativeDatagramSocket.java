package app.dunhollow.db.transport.socket;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.DatagramChannel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The system calls of one UDP socket that Java's own API lacks: several datagrams per call, and the
 * local address of each. The socket stays open during each call. Thread-safe.
 */
public interface NativeDatagramSocket {
  /** This many datagrams fit the 64 KB of one send. */
  int MAX_SEND_COUNT = 52;

  int MAX_RECEIVE_COUNT = 64;

  /** See {@link DatagramFilter}. */
  interface BufferSelector {
    byte @Nullable [] selectBuffer(
        InetSocketAddress source, @Nullable InetAddress destination, byte firstByte, int byteCount);
  }

  /** Wraps a bound socket. */
  interface Factory {
    NativeDatagramSocket wrapSocket(DatagramChannel socket) throws IOException;
  }

  /**
   * Sends or discards {@code packets}, which have equal sizes, except that the last may be shorter.
   *
   * @param source null to let the kernel select the local address
   */
  void sendPackets(InetSocketAddress target, @Nullable InetAddress source, List<byte[]> packets)
      throws IOException;

  /** Returns at most {@link #MAX_RECEIVE_COUNT} datagrams, without waiting for any. */
  List<Datagram> receiveDatagrams() throws IOException;

  /** Like {@link #receiveDatagrams()}, but may omit those that {@code selector} discards. */
  default List<Datagram> receiveDatagrams(BufferSelector selector) throws IOException {
    return receiveDatagrams();
  }

  /** Makes all later UDP sockets of this process use {@code factory}, or with null none. */
  static void installFactory(@Nullable Factory factory) {
    DatagramWriter.nativeFactory = factory;
  }
}
