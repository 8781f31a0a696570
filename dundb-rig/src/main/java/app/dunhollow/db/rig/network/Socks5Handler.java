package app.dunhollow.db.rig.network;

import static java.util.Objects.requireNonNull;

import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.socksx.v5.DefaultSocks5CommandResponse;
import io.netty.handler.codec.socksx.v5.DefaultSocks5InitialResponse;
import io.netty.handler.codec.socksx.v5.DefaultSocks5PasswordAuthResponse;
import io.netty.handler.codec.socksx.v5.Socks5AddressType;
import io.netty.handler.codec.socksx.v5.Socks5AuthMethod;
import io.netty.handler.codec.socksx.v5.Socks5CommandRequest;
import io.netty.handler.codec.socksx.v5.Socks5CommandRequestDecoder;
import io.netty.handler.codec.socksx.v5.Socks5CommandStatus;
import io.netty.handler.codec.socksx.v5.Socks5CommandType;
import io.netty.handler.codec.socksx.v5.Socks5InitialRequest;
import io.netty.handler.codec.socksx.v5.Socks5InitialRequestDecoder;
import io.netty.handler.codec.socksx.v5.Socks5Message;
import io.netty.handler.codec.socksx.v5.Socks5PasswordAuthRequest;
import io.netty.handler.codec.socksx.v5.Socks5PasswordAuthRequestDecoder;
import io.netty.handler.codec.socksx.v5.Socks5PasswordAuthStatus;
import io.netty.handler.codec.socksx.v5.Socks5ServerEncoder;
import org.jspecify.annotations.Nullable;

/**
 * The server side of a SOCKS5 handshake, which costs no emulated time. The user name identifies the
 * machine. Only the addresses of the emulator's machines are permitted as destinations.
 */
final class Socks5Handler extends SimpleChannelInboundHandler<Socks5Message> {
  private final NetworkEmulator emulator;
  private @Nullable EmulatedMachine client;

  Socks5Handler(NetworkEmulator emulator) {
    this.emulator = emulator;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    addCodec(context, Socks5ServerEncoder.DEFAULT);
    addCodec(context, new Socks5InitialRequestDecoder());
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Socks5Message message) {
    if (message.decoderResult().isFailure()) {
      Link.closeChannel(context.channel());
    } else if (message instanceof Socks5InitialRequest) {
      addCodec(context, new Socks5PasswordAuthRequestDecoder());
      sendReply(context, new DefaultSocks5InitialResponse(Socks5AuthMethod.PASSWORD), true);
    } else if (message instanceof Socks5PasswordAuthRequest request) {
      client = emulator.findMachine(request.username());
      addCodec(context, new Socks5CommandRequestDecoder());
      Socks5PasswordAuthStatus status =
          client == null ? Socks5PasswordAuthStatus.FAILURE : Socks5PasswordAuthStatus.SUCCESS;
      sendReply(context, new DefaultSocks5PasswordAuthResponse(status), client != null);
    } else if (message instanceof Socks5CommandRequest request) {
      openLink(context, request);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Link.closeChannel(context.channel());
  }

  private void openLink(ChannelHandlerContext context, Socks5CommandRequest request) {
    String address = request.dstAddr() + ":" + request.dstPort();
    if (!request.type().equals(Socks5CommandType.CONNECT) || !emulator.hasListener(address)) {
      sendStatus(context, Socks5CommandStatus.FORBIDDEN);
      return;
    }
    emulator.openLink(
        requireNonNull(client),
        context.channel(),
        address,
        opened ->
            sendStatus(
                context,
                opened ? Socks5CommandStatus.SUCCESS : Socks5CommandStatus.CONNECTION_REFUSED));
  }

  /** Each decoder passes all bytes through once it has decoded its message. */
  private static void addCodec(ChannelHandlerContext context, ChannelHandler codec) {
    context.pipeline().addBefore(context.name(), null, codec);
  }

  private static void sendStatus(ChannelHandlerContext context, Socks5CommandStatus status) {
    sendReply(
        context,
        new DefaultSocks5CommandResponse(status, Socks5AddressType.IPv4),
        status.isSuccess());
  }

  private static void sendReply(
      ChannelHandlerContext context, Socks5Message reply, boolean keepOpen) {
    context
        .writeAndFlush(reply)
        .addListener(
            keepOpen ? ChannelFutureListener.CLOSE_ON_FAILURE : ChannelFutureListener.CLOSE);
  }
}
