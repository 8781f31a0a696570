package app.dunhollow.db.core.net;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Cancellable;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The injected network of one machine: authenticated, encrypted, ordered connections. Redialing,
 * heartbeats and multiplexing are built on top of it. Methods are thread-safe and never block, and
 * no listener is called from within one of them.
 */
public interface Transport {
  /** Starts to pass incoming connections to {@code acceptor}, which returns their listeners. */
  void acceptConnections(Function<Connection, ConnectionListener> acceptor);

  /**
   * Makes one attempt to connect to {@code peer} at {@code address}. The attempt has no timeout;
   * the caller ends it with {@link Connection#close}.
   *
   * @param firstFrame is called at most once, when the socket has connected. Its frame travels with
   *     the handshake, and is the peer's first {@link ConnectionListener#onFrame}. The network can
   *     replay it. The peer can reply at once.
   */
  Connection dial(
      MachineId peer,
      Address address,
      Supplier<ByteString> firstFrame,
      ConnectionListener listener);

  /** Returns the configured addresses of this machine, direct and relayed. */
  List<Address> getLocalAddresses();

  /** Keeps this machine registered at {@code relay} until every such request is cancelled. */
  Cancellable registerAtRelay(Address relay);
}
