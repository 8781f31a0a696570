package app.dunhollow.db.replication.link;

import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.net.VirtualTransport;
import app.dunhollow.db.core.runtime.Environment;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/** A machine that records the streams that it accepts, and answers each with {@link #replies}. */
final class LinkMachine {
  static final ByteString HELLO = ByteString.copyFromUtf8("hello");
  static final ByteString REPLY = ByteString.copyFromUtf8("reply");

  final VirtualTransport transport;
  final MultiplexedNetwork network;
  final List<RecordingListener> accepted = new ArrayList<>();
  List<ByteString> replies = List.of(REPLY);
  boolean authorizing = true;

  LinkMachine(VirtualTransport transport, Environment environment) {
    this.transport = transport;
    network = new MultiplexedNetwork(transport, environment);
    network.acceptStreams(this::acceptStream);
  }

  RecordingListener openStream(LinkMachine peer) {
    return openStream(peer.transport.getEndpoint(), HELLO);
  }

  RecordingListener openStream(Endpoint peer, ByteString openingMessage) {
    RecordingListener listener = new RecordingListener();
    listener.stream = network.openStream(peer, () -> openingMessage, listener);
    return listener;
  }

  private StreamListener acceptStream(PeerStream stream, ByteString openingMessage) {
    RecordingListener listener = new RecordingListener();
    listener.stream = stream;
    listener.openingMessage = openingMessage;
    accepted.add(listener);
    if (authorizing) {
      stream.markAuthorized();
    }
    replies.forEach(stream::sendMessage);
    return listener;
  }
}
