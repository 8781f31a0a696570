package app.dunhollow.db.rig.fleetbench.socket;

import app.dunhollow.db.core.id.Bytes;
import com.google.protobuf.ByteString;
import com.sun.jna.Native;
import java.nio.ByteBuffer;

/** A TCP connection whose packets each follow their 32-bit length. */
final class TcpFlow implements Flow {
  /** Receives the events of a connection. */
  interface Listener {
    void onConnect();

    void onPacket(byte[] packet);

    void onClose(String reason);
  }

  /** Native memory that the connections of one loop share. */
  static final class Buffers {
    private static final int CAPACITY_BYTES = 256 * 1024;

    final ByteBuffer input = ByteBuffer.allocateDirect(CAPACITY_BYTES);
    final ByteBuffer output = ByteBuffer.allocateDirect(CAPACITY_BYTES);
    final long inputAddress = Syscalls.getAddress(input);
    final long outputAddress = Syscalls.getAddress(output);
  }

  private final ShardLoop loop;
  private final Buffers buffers;
  private final Listener listener;
  private final int descriptor = Syscalls.openSocket(Syscalls.SOCK_STREAM);
  private ByteString unsentBytes = ByteString.EMPTY;
  private ByteString incompletePacket = ByteString.EMPTY;
  private boolean connected;
  private boolean awaitsWritable = true;
  private boolean closed;

  /** A {@code sourceAddress} of 0 lets the kernel choose. */
  TcpFlow(ShardLoop loop, Buffers buffers, int sourceAddress, Server server, Listener listener) {
    this.loop = loop;
    this.buffers = buffers;
    this.listener = listener;
    Syscalls.setOption(descriptor, Syscalls.IPPROTO_TCP, Syscalls.TCP_NODELAY, 1);
    Syscalls.setOption(descriptor, Syscalls.IPPROTO_IP, Syscalls.IP_BIND_ADDRESS_NO_PORT, 1);
    Syscalls.checkResult(
        "bind",
        Syscalls.bind(
            descriptor, Syscalls.encodeAddress(sourceAddress, 0), Syscalls.SOCKADDR_BYTES));
    if (Syscalls.connect(descriptor, server.encodeAddress(), Syscalls.SOCKADDR_BYTES) < 0
        && Native.getLastError() != Syscalls.EINPROGRESS) {
      String reason = Syscalls.describeError();
      loop.execute(() -> abort(reason));
    } else {
      loop.registerSocket(descriptor, Syscalls.EPOLLIN | Syscalls.EPOLLOUT, this::handleEvents);
    }
  }

  @Override
  public void sendPacket(byte[] packet) {
    if (unsentBytes.isEmpty()) {
      loop.execute(this::writeBytes);
    }
    byte[] frame =
        ByteBuffer.allocate(Integer.BYTES + packet.length)
            .putInt(packet.length)
            .put(packet)
            .array();
    unsentBytes = unsentBytes.concat(Bytes.wrap(frame));
  }

  @Override
  public void close() {
    if (!closed) {
      writeBytes();
      closed = true;
      // The events of this turn may still name the descriptor.
      loop.execute(() -> loop.closeSocket(descriptor));
    }
  }

  private void handleEvents(int mask) {
    if (closed) {
      return;
    }
    if (!connected && (mask & Syscalls.EPOLLERR) == 0) {
      connected = true;
      listener.onConnect();
    }
    if ((mask & Syscalls.EPOLLOUT) != 0) {
      writeBytes();
    }
    if (mask != Syscalls.EPOLLOUT) {
      readPackets();
    }
  }

  private void writeBytes() {
    if (closed || !connected) {
      return;
    }
    int byteCount = Math.min(unsentBytes.size(), buffers.output.capacity());
    if (byteCount > 0) {
      unsentBytes.substring(0, byteCount).copyTo(buffers.output.clear());
      // The next read reports a failure.
      long sentBytes =
          Syscalls.send(descriptor, buffers.outputAddress, byteCount, Syscalls.MSG_NOSIGNAL);
      unsentBytes = unsentBytes.substring((int) Math.max(0, sentBytes));
    }
    if (awaitsWritable == unsentBytes.isEmpty()) {
      awaitsWritable = !awaitsWritable;
      loop.setEventMask(descriptor, Syscalls.EPOLLIN | (awaitsWritable ? Syscalls.EPOLLOUT : 0));
    }
  }

  private void readPackets() {
    ByteBuffer input = buffers.input.clear();
    incompletePacket.copyTo(input);
    long readBytes =
        Syscalls.recv(descriptor, buffers.inputAddress + input.position(), input.remaining(), 0);
    if (readBytes <= 0) {
      if (readBytes == 0 || Native.getLastError() != Syscalls.EAGAIN) {
        abort(readBytes == 0 ? "Connection closed by the peer" : Syscalls.describeError());
      }
      return;
    }
    input.limit(input.position() + (int) readBytes).position(0);
    while (input.remaining() >= Integer.BYTES
        && input.remaining() - Integer.BYTES >= input.getInt(input.position())) {
      byte[] packet = new byte[input.getInt()];
      input.get(packet);
      listener.onPacket(packet);
    }
    incompletePacket = ByteString.copyFrom(input);
  }

  private void abort(String reason) {
    if (!closed) {
      close();
      listener.onClose(reason);
    }
  }
}
