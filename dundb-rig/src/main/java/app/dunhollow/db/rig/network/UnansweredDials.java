package app.dunhollow.db.rig.network;

import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The sockets of connection attempts that met a cut. One process holds them for all machines, so
 * beyond a limit the oldest is closed, as by a connect timeout. Thread-safe.
 */
final class UnansweredDials {
  private static final int MAX_SOCKET_COUNT = 6_000;

  private final Set<Channel> channels = new LinkedHashSet<>();

  synchronized void addChannel(Channel channel) {
    channels.add(channel);
    channel.closeFuture().addListener(closed -> removeChannel(channel));
    if (channels.size() > MAX_SOCKET_COUNT) {
      Channel oldest = channels.iterator().next();
      channels.remove(oldest);
      Link.closeChannel(oldest);
    }
  }

  private synchronized void removeChannel(Channel channel) {
    channels.remove(channel);
  }
}
