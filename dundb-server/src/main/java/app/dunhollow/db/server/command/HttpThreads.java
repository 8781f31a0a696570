package app.dunhollow.db.server.command;

import app.dunhollow.db.transport.socket.TicklessEventLoopGroup;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultEventExecutorChooserFactory;

/** The network threads of the HTTP API. */
public final class HttpThreads {
  private static final int THREAD_COUNT = 2;

  private HttpThreads() {}

  /** Returns event loops that do not wake while no client is connected. */
  public static EventLoopGroup createEventLoops() {
    return new TicklessEventLoopGroup(
        "dundb-http", THREAD_COUNT, DefaultEventExecutorChooserFactory.INSTANCE);
  }
}
