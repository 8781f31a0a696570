package app.dunhollow.db.server.command;

import app.dunhollow.db.server.node.ApiServer;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultEventExecutorChooserFactory;

/** The network threads of the HTTP API of a long-running node. */
public final class HttpThreads {
  private HttpThreads() {}

  /** Returns event loops that do not wake while no client is connected. */
  public static EventLoopGroup createEventLoops() {
    return new TicklessEventLoopGroup(
        ApiServer.NETWORK_THREAD_NAME,
        ApiServer.NETWORK_THREAD_COUNT,
        DefaultEventExecutorChooserFactory.INSTANCE);
  }
}
