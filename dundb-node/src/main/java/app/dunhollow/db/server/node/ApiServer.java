package app.dunhollow.db.server.node;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.server.node.http.HttpServer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;

/** The HTTP API of one or more devices: a thin layer over {@link Device} and {@link Group}. */
public final class ApiServer implements AutoCloseable {
  public static final int NETWORK_THREAD_COUNT = 2;
  public static final String NETWORK_THREAD_NAME = "dundb-http";

  private final WorkerPools pools = new WorkerPools();
  private final HttpServer server;
  private final ApiToken token;

  /** Uses Netty's plain event loops, which wake once a second. */
  public ApiServer(InetSocketAddress address, ApiToken token, Map<String, Device> devicesByPrefix) {
    this(
        address,
        new MultiThreadIoEventLoopGroup(
            NETWORK_THREAD_COUNT,
            new DefaultThreadFactory(NETWORK_THREAD_NAME, true),
            NioIoHandler.newFactory()),
        token,
        devicesByPrefix,
        CorsPolicy.NONE);
  }

  /**
   * Starts to serve at {@code address}, whose port may be 0.
   *
   * @param threads NIO event loops, which {@link #close} shuts down
   * @param devicesByPrefix the devices by the path that precedes {@code /v1}, such as "" or
   *     "/devices/0"; the caller closes them after this server
   * @throws app.dunhollow.db.error.InvalidRequestException if the address cannot be bound
   */
  public ApiServer(
      InetSocketAddress address,
      EventLoopGroup threads,
      ApiToken token,
      Map<String, Device> devicesByPrefix,
      CorsPolicy cors) {
    this.token = token;
    server =
        new HttpServer(address, threads, new ApiDispatcher(devicesByPrefix, token, pools, cors));
  }

  /** Returns the bound {@code host:port}. */
  public String getAddress() {
    return NetUtil.toSocketAddressString(server.getAddress());
  }

  /** Returns the URL at which a client on this machine reaches the server. */
  public String getLocalUrl() {
    return "http://" + NetUtil.toSocketAddressString(getLocalAddress());
  }

  /** Prepares a new process for its first request, in the background. */
  public void startWarmUp() {
    ApiWarmUp.start(getLocalAddress(), token);
  }

  private InetSocketAddress getLocalAddress() {
    InetSocketAddress bound = server.getAddress();
    return bound.getAddress().isAnyLocalAddress()
        ? new InetSocketAddress(InetAddress.getLoopbackAddress(), bound.getPort())
        : bound;
  }

  @Override
  public void close() {
    server.close();
    pools.close();
  }
}
