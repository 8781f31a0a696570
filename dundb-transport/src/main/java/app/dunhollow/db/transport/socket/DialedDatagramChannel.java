package app.dunhollow.db.transport.socket;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.transport.packet.Failures;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.PacketListener;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.PortUnreachableException;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A UDP socket of its own, connected so that the kernel reports a closed port. */
final class DialedDatagramChannel implements PacketChannel {
  private final EventLoop loop;
  private final String remoteHost;
  private final PacketListener listener;
  private volatile @Nullable DatagramChannel socket;

  // Confined to the event loop.
  private @Nullable DatagramReader reader;
  private boolean answered;
  private boolean closed;

  DialedDatagramChannel(EventLoop loop, String remoteHost, PacketListener listener) {
    this.loop = loop;
    this.remoteHost = remoteHost;
    this.listener = listener;
  }

  /** Runs on the event loop. {@code onAnswer} runs at the first packet. */
  void connect(InetSocketAddress address, Runnable onAnswer) {
    if (closed) {
      return;
    }
    try {
      DatagramChannel opened = DatagramChannel.open();
      reader =
          new DatagramReader(
              opened,
              loop,
              List.of(),
              (source, packet) -> receivePacket(packet, onAnswer),
              this::abort);
      DatagramReader.configureSocket(opened);
      socket = opened.connect(address);
      reader.startReading();
      listener.onOpen(this);
    } catch (IOException | UnsupportedAddressTypeException e) {
      abort(e);
    }
  }

  /** Runs on the event loop. */
  void abort(Throwable failure) {
    if (!closed) {
      closeSocket();
      listener.onClose(
          this,
          failure instanceof PortUnreachableException
              ? "Connection refused"
              : Failures.describeFailure(failure));
    }
  }

  @Override
  public void sendPacket(byte[] packet) {
    try {
      requireNonNull(socket).write(ByteBuffer.wrap(packet));
    } catch (IOException e) {
      EventLoops.submitTask(loop, () -> abort(e));
    }
  }

  @Override
  public boolean isReliable() {
    return false;
  }

  @Override
  public Object getRemoteHost() {
    return remoteHost;
  }

  @Override
  public long getQueueMicros() {
    return DatagramReader.getQueueMicros();
  }

  @Override
  public String getName() {
    return "datagrams to " + remoteHost;
  }

  @Override
  public void close() {
    EventLoops.submitTask(loop, this::closeSocket);
  }

  private void receivePacket(byte[] packet, Runnable onAnswer) {
    if (!answered) {
      answered = true;
      onAnswer.run();
    }
    listener.onPacket(this, packet);
  }

  private void closeSocket() {
    closed = true;
    if (reader != null) {
      reader.close();
    }
  }
}
