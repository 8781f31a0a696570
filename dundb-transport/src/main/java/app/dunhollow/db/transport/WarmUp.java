package app.dunhollow.db.transport;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.runtime.DaemonThreads;
import app.dunhollow.db.transport.noise.Handshaker;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.Requests;
import app.dunhollow.db.transport.socket.BufferBudget;
import app.dunhollow.db.transport.socket.PacketSocket;
import app.dunhollow.db.transport.socket.SocketServer;
import app.dunhollow.db.transport.wire.Forward;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Loads the classes of a first connection in the background, while the app opens its database. In a
 * new JVM that work would otherwise delay the first join. Nothing is sent over the network.
 */
final class WarmUp {
  private static final AtomicBoolean STARTED = new AtomicBoolean();

  private WarmUp() {}

  /** Returns at once. Only the first call in a process has an effect. */
  static void startOnce(Identity identity) {
    if (!STARTED.getAndSet(true)) {
      DaemonThreads.startThread("dundb-warm-up", () -> exerciseHandshake(identity));
      DaemonThreads.startThread("dundb-warm-up", WarmUp::exerciseSocket);
    }
  }

  private static void exerciseHandshake(Identity identity) {
    Handshaker handshaker = new Handshaker(identity, new SecureRandom());
    try {
      Handshaker.Initiation initiation =
          handshaker.initiateHandshake(identity.getId(), ByteString.EMPTY);
      Handshaker.Acceptance acceptance =
          handshaker.acceptHandshake(initiation.getRequest().toByteString());
      initiation.completeHandshake(acceptance.response().toByteString());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void exerciseSocket() {
    new NioSocketChannel().unsafe().closeForcibly();
    EmbeddedChannel channel = new EmbeddedChannel();
    PacketSocket socket =
        SocketServer.createAcceptedSocket(channel, new BufferBudget(Long.MAX_VALUE));
    socket.setListener(
        new PacketChannel.Listener() {
          @Override
          public void onPacket(ByteString packet) {}

          @Override
          public void onClose(String reason) {}
        });
    socket.sendMessage(Requests.createRequest().setForward(Forward.getDefaultInstance()).build());
    channel.runPendingTasks();
    channel.writeInbound(channel.<ByteBuf>readOutbound());
    channel.finishAndReleaseAll();
  }
}
