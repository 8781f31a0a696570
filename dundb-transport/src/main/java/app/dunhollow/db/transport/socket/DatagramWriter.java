package app.dunhollow.db.transport.socket;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.List;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/** Writes to a UDP socket, from any thread. */
final class DatagramWriter {

  static volatile NativeDatagramSocket.@Nullable Factory nativeFactory;

  /** After the close, the socket's descriptor may belong to another one. */
  private final StampedLock closeLock = new StampedLock();

  private final DatagramChannel socket;

  private final @Nullable NativeDatagramSocket nativeSocket;

  DatagramWriter(DatagramChannel socket) throws IOException {
    this.socket = socket;
    NativeDatagramSocket.Factory factory = nativeFactory;
    nativeSocket = factory == null ? null : factory.wrapSocket(socket);
  }

  DatagramChannel getSocket() {
    return socket;
  }

  @Nullable NativeDatagramSocket getNativeSocket() {
    return nativeSocket;
  }

  /** {@code source} is null, or the {@link Datagram#destination} of a received datagram. */
  void sendPackets(InetSocketAddress target, @Nullable InetAddress source, List<byte[]> packets)
      throws IOException {
    long stamp = closeLock.tryReadLock();
    if (stamp == 0) {
      return;
    }
    try {
      for (int startIndex = 0; startIndex < packets.size(); ) {
        List<byte[]> batch = packets.subList(startIndex, findBatchEnd(packets, startIndex));
        // Only the JDK reports the errors of a connected socket.
        if (nativeSocket == null || (batch.size() == 1 && socket.isConnected())) {
          for (byte[] packet : batch) {
            socket.send(ByteBuffer.wrap(packet), target);
          }
        } else {
          nativeSocket.sendPackets(target, source, batch);
        }
        startIndex += batch.size();
      }
    } finally {
      closeLock.unlockRead(stamp);
    }
  }

  /** Waits for the running sends, and discards all later ones. Call it before the socket closes. */
  synchronized void close() {
    if (!closeLock.isWriteLocked()) {
      long unused = closeLock.writeLock();
    }
  }

  private static int findBatchEnd(List<byte[]> packets, int startIndex) {
    int limitIndex = Math.min(packets.size(), startIndex + NativeDatagramSocket.MAX_SEND_COUNT);
    int packetBytes = packets.get(startIndex).length;
    int endIndex = startIndex + 1;
    while (endIndex < limitIndex
        && packets.get(endIndex - 1).length == packetBytes
        && packets.get(endIndex).length <= packetBytes) {
      endIndex++;
    }
    return endIndex;
  }
}
