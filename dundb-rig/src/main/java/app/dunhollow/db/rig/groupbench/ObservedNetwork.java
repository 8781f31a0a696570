package app.dunhollow.db.rig.groupbench;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.net.LocalPort;
import app.dunhollow.db.core.net.PeerNetwork;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.RelayDirectory;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Scheduler;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes the messages that a machine receives after a stream's opening to an observer of that
 * stream.
 */
record ObservedNetwork(PeerNetwork network, Supplier<Consumer<ByteString>> createObserver)
    implements PeerNetwork {
  @Override
  public void acceptStreams(StreamAcceptor acceptor) {
    network.acceptStreams(
        (stream, opening) -> observeMessages(acceptor.acceptStream(stream, opening)));
  }

  @Override
  public PeerStream openStream(
      Endpoint peer, DialPriority priority, Supplier<ByteString> opening, StreamListener listener) {
    return network.openStream(peer, priority, opening, observeMessages(listener));
  }

  @Override
  public void declareHost(MachineId host) {
    network.declareHost(host);
  }

  @Override
  public List<Address> getLocalAddresses() {
    return network.getLocalAddresses();
  }

  @Override
  public long estimateUplinkBytesPerSecond() {
    return network.estimateUplinkBytesPerSecond();
  }

  @Override
  public Scheduler getScheduler() {
    return network.getScheduler();
  }

  @Override
  public RelayDirectory getRelayDirectory() {
    return network.getRelayDirectory();
  }

  @Override
  public Cancellable registerAtRelay(Address relay) {
    return network.registerAtRelay(relay);
  }

  @Override
  public @Nullable LocalPort openLocalPort() {
    return network.openLocalPort();
  }

  private StreamListener observeMessages(StreamListener listener) {
    Consumer<ByteString> observer = createObserver.get();
    return new StreamListener() {
      @Override
      public void onConnected() {
        listener.onConnected();
      }

      @Override
      public void onConfirmed() {
        listener.onConfirmed();
      }

      @Override
      public void onDialFailed(String reason) {
        listener.onDialFailed(reason);
      }

      @Override
      public void onMessage(ByteString message) {
        observer.accept(message);
        listener.onMessage(message);
      }

      @Override
      public void onWritable() {
        listener.onWritable();
      }

      @Override
      public void onStallChanged(boolean stalled) {
        listener.onStallChanged(stalled);
      }

      @Override
      public void onSuspicionChanged(boolean suspected) {
        listener.onSuspicionChanged(suspected);
      }

      @Override
      public void onClose(String reason) {
        listener.onClose(reason);
      }
    };
  }
}
