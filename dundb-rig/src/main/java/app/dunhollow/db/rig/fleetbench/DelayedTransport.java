package app.dunhollow.db.rig.fleetbench;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Connection;
import app.dunhollow.db.core.net.ConnectionListener;
import app.dunhollow.db.core.net.Transport;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Scheduler;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Adds the delay of the link model to the connections that a load device dials. Unlike the link
 * emulator, it needs no further socket and copies no byte.
 */
record DelayedTransport(Transport transport, Scheduler scheduler, int delayMillis)
    implements Transport {
  /** The round trip that opens the connection, and the first flight. */
  private static final int DELAYS_PER_DIAL = 3;

  @Override
  public Connection dial(
      MachineId peer,
      Address address,
      Supplier<ByteString> firstFrame,
      ConnectionListener listener) {
    DelayedConnection connection = new DelayedConnection(peer, listener);
    scheduler.schedule(
        (long) DELAYS_PER_DIAL * delayMillis, () -> connection.dial(address, firstFrame));
    return connection;
  }

  @Override
  public void acceptConnections(Function<Connection, ConnectionListener> acceptor) {
    throw new UnsupportedOperationException("A load device accepts no connection");
  }

  @Override
  public List<Address> getLocalAddresses() {
    return transport.getLocalAddresses();
  }

  @Override
  public Cancellable registerAtRelay(Address relay) {
    return transport.registerAtRelay(relay);
  }

  private final class DelayedConnection implements Connection, ConnectionListener {
    private final MachineId peer;
    private final ConnectionListener listener;
    private volatile @Nullable Connection connection;
    private volatile boolean closed;

    DelayedConnection(MachineId peer, ConnectionListener listener) {
      this.peer = peer;
      this.listener = listener;
    }

    void dial(Address address, Supplier<ByteString> firstFrame) {
      if (!closed) {
        connection = transport.dial(peer, address, firstFrame, this);
      }
    }

    @Override
    public MachineId getPeer() {
      return peer;
    }

    @Override
    public void sendFrame(ByteString frame) {
      runDelayed(() -> requireNonNull(connection).sendFrame(frame));
    }

    @Override
    public boolean hasUnsentData() {
      return !closed && connection != null && connection.hasUnsentData();
    }

    @Override
    public boolean isWritable() {
      return !closed && connection != null && connection.isWritable();
    }

    @Override
    public void close() {
      closed = true;
      runDelayed(
          () -> {
            if (connection != null) {
              connection.close();
            }
          });
    }

    @Override
    public void onOpen() {
      runDelayed(listener::onOpen);
    }

    @Override
    public void onFrame(ByteString frame) {
      runDelayed(() -> listener.onFrame(frame));
    }

    @Override
    public void onWritable() {
      runDelayed(listener::onWritable);
    }

    @Override
    public void onClose(String reason) {
      runDelayed(() -> listener.onClose(reason));
    }

    /** The scheduler's one timer thread keeps tasks with equal delays in order. */
    private void runDelayed(Runnable task) {
      scheduler.schedule(delayMillis, task);
    }
  }
}
