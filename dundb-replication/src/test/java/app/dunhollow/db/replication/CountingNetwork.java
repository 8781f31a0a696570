package app.dunhollow.db.replication;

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
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reports every message that a machine receives, without the transport's overhead. */
record CountingNetwork(PeerNetwork network, BiConsumer<MachineId, ByteString> counter)
    implements PeerNetwork {
  @Override
  public void acceptStreams(StreamAcceptor acceptor) {
    network.acceptStreams(
        (stream, opening) -> {
          counter.accept(stream.getPeer(), opening);
          return countMessages(stream.getPeer(), acceptor.acceptStream(stream, opening));
        });
  }

  @Override
  public PeerStream openStream(
      Endpoint peer, DialPriority priority, Supplier<ByteString> opening, StreamListener listener) {
    return network.openStream(peer, priority, opening, countMessages(peer.id(), listener));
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

  private StreamListener countMessages(MachineId sender, StreamListener listener) {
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
        counter.accept(sender, message);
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
