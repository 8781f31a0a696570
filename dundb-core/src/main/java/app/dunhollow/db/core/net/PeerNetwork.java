package app.dunhollow.db.core.net;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Scheduler;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Message streams between machines. All streams to one peer share a session. Methods are
 * thread-safe and never block.
 */
public interface PeerNetwork {
  /** Decides what happens to a stream that a peer has opened. */
  interface StreamAcceptor {
    /** Returns the listener for the messages after {@code openingMessage}. Must not block. */
    StreamListener acceptStream(PeerStream stream, ByteString openingMessage);
  }

  /** Starts to accept streams. */
  void acceptStreams(StreamAcceptor acceptor);

  /**
   * Opens a stream, and dials {@code peer} until it answers or the stream is closed. Overlapping
   * attempts open the stream only once.
   *
   * @param openingMessage called on any thread, once per attempt, and must not block; the message
   *     travels in the first flight if it fits
   */
  PeerStream openStream(
      Endpoint peer,
      DialPriority priority,
      Supplier<ByteString> openingMessage,
      StreamListener listener);

  /** Opens a stream with {@link DialPriority#NORMAL}. */
  default PeerStream openStream(
      Endpoint peer, Supplier<ByteString> openingMessage, StreamListener listener) {
    return openStream(peer, DialPriority.NORMAL, openingMessage, listener);
  }

  /**
   * Tells a device's network that {@code host} serves many devices. Later dials of it then send few
   * packets, and share one retry budget with those of the other hosts.
   */
  default void declareHost(MachineId host) {}

  /** Returns the configured addresses of this machine, direct and relayed. */
  List<Address> getLocalAddresses();

  /** Keeps this machine registered at {@code relay} until every such request is cancelled. */
  Cancellable registerAtRelay(Address relay);

  /** Returns null unless {@code peer} has a session with an open stream. */
  default @Nullable PeerLiveness findLiveness(MachineId peer) {
    return null;
  }

  RelayDirectory getRelayDirectory();

  /** Returns the network's threads, which never wait for a disk. Their tasks must not block. */
  Scheduler getScheduler();

  /** Returns the measured rate of the uplink, or that of a common one if that is higher. */
  long estimateUplinkBytesPerSecond();

  /**
   * Accepts sessions on the local network, or returns null if this machine may not or cannot.
   * Opening and closing the port block briefly.
   */
  @Nullable LocalPort openLocalPort();
}
