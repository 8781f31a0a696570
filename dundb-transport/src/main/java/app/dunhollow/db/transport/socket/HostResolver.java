package app.dunhollow.db.transport.socket;

import io.netty.util.NetUtil;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** Runs the platform's blocking name lookup off the event loops. Thread-safe. */
public final class HostResolver {
  private final Executor executor;
  private final Map<String, CompletableFuture<List<InetAddress>>> runningLookups =
      new ConcurrentHashMap<>();

  public HostResolver(Executor executor) {
    this.executor = executor;
  }

  /** Concurrent calls for one name share a lookup, so redials cannot pile up behind a slow one. */
  CompletableFuture<List<InetAddress>> resolveHost(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    if (literal != null) {
      return CompletableFuture.completedFuture(List.of(literal));
    }
    return runningLookups.computeIfAbsent(
        host, name -> CompletableFuture.supplyAsync(() -> lookUpHost(name), executor));
  }

  private List<InetAddress> lookUpHost(String host) {
    try {
      return List.of(InetAddress.getAllByName(host));
    } catch (UnknownHostException e) {
      throw new UncheckedIOException(e);
    } finally {
      runningLookups.remove(host);
    }
  }
}
