package app.dunhollow.db.transport.relay;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.transport.packet.EventLoops;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.socket.SocketDialer;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** The relays at which one machine keeps itself registered. Thread-safe. */
public final class RelayRegistrations {
  private final RelayRegistration.Context context;
  private final Map<Address, RelayRegistration> registrations = new HashMap<>();
  private final Map<Address, Integer> requestCounts = new HashMap<>();
  private boolean foreground = true;
  private boolean closed;

  /**
   * {@code streamAcceptor} sets the listener of each stream that a relay opens, on {@code loop}.
   */
  public RelayRegistrations(
      Identity identity,
      SocketDialer dialer,
      EventLoop loop,
      Consumer<PacketChannel> streamAcceptor) {
    context = new RelayRegistration.Context(identity, dialer, loop, streamAcceptor);
  }

  /** Stays registered at {@code relay} until every request for it is cancelled. */
  public Cancellable addRequest(Address relay) {
    submitTask(
        () -> {
          if (requestCounts.merge(relay, 1, Integer::sum) == 1) {
            RelayRegistration registration = new RelayRegistration(context, relay, foreground);
            registrations.put(relay, registration);
            registration.renew();
          }
        });
    return Cancellable.forAction(() -> submitTask(() -> removeRequest(relay)));
  }

  public void setForeground(boolean newForeground) {
    submitTask(
        () -> {
          if (foreground != newForeground) {
            foreground = newForeground;
            registrations.values().forEach(registration -> registration.setForeground(foreground));
          }
        });
  }

  public void reportNetworkChange() {
    submitTask(() -> registrations.values().forEach(RelayRegistration::renew));
  }

  public void close() {
    submitTask(
        () -> {
          closed = true;
          registrations.values().forEach(RelayRegistration::close);
        });
  }

  private void removeRequest(Address relay) {
    if (requestCounts.merge(relay, -1, Integer::sum) == 0) {
      requestCounts.remove(relay);
      requireNonNull(registrations.remove(relay)).close();
    }
  }

  private void submitTask(Runnable task) {
    EventLoops.submitTask(
        context.loop(),
        () -> {
          if (!closed) {
            task.run();
          }
        });
  }
}
