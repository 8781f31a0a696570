package app.dunhollow.db.replication.link;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.net.Transport;
import app.dunhollow.db.core.runtime.Cancellable;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Supplier;

/**
 * Message streams between machines. All streams to one peer share a connection. Methods are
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
   * Opens a stream, and dials {@code peer} until it answers or the stream is closed. The peer
   * accepts the stream at most once per connection, and normally once across overlapping attempts.
   *
   * @param openingMessage called on any thread, once per attempt; the message travels in the first
   *     flight if it fits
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

  /** See {@link Transport#getLocalAddresses}. */
  List<Address> getLocalAddresses();

  /** See {@link Transport#registerAtRelay}. */
  Cancellable registerAtRelay(Address relay);
}
