package app.dunhollow.db.replication.attachment;

import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.proto.AttachmentMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The attachment streams that peers have opened for one group. */
public final class AttachmentServer {
  /** Bounds the descriptors and buffers that one peer can hold. It tries again after a refusal. */
  private static final int MAX_STREAMS_PER_PEER = 32;

  private final AttachmentContext context;
  private final ServingPolicy policy;
  private final Map<AttachmentChannel, AttachmentChannel.Handler> handlers = new LinkedHashMap<>();
  private boolean closed;

  public AttachmentServer(AttachmentContext context, ServingPolicy policy) {
    this.context = context;
    this.policy = policy;
  }

  /** Returns the listener of {@code stream}, whose first message is {@code opening}. Any thread. */
  public StreamListener acceptStream(PeerStream stream, AttachmentMessage opening) {
    AttachmentChannel channel;
    AttachmentChannel.Handler handler;
    if (opening.hasFetch()) {
      FetchServer server = new FetchServer(this, context, policy);
      channel = server.getChannel();
      handler = server;
    } else {
      OfferServer server = new OfferServer(this, context, policy);
      channel = server.getChannel();
      handler = server;
    }
    synchronized (this) {
      if (closed || countStreams(stream.getPeer()) >= MAX_STREAMS_PER_PEER) {
        stream.close();
        return Channel.createIgnoringListener();
      }
      channel.acceptStream(stream, opening);
      handlers.put(channel, handler);
    }
    return channel;
  }

  /** Any thread. */
  public synchronized boolean isIdle() {
    return handlers.isEmpty();
  }

  /** Ends the streams of the peers that {@code filter} accepts. Call it on the executor. */
  public void closeStreams(Predicate<MachineId> filter) {
    List<AttachmentChannel> channels;
    synchronized (this) {
      channels = new ArrayList<>(handlers.keySet());
    }
    channels.removeIf(channel -> !filter.test(channel.getStream().getPeer()));
    channels.forEach(channel -> channel.failChannel("The stream is no longer permitted"));
  }

  /** Ends all streams, and refuses later ones. Call it on the executor. */
  public void close() {
    synchronized (this) {
      closed = true;
    }
    closeStreams(peer -> true);
  }

  synchronized void removeChannel(AttachmentChannel channel) {
    handlers.remove(channel);
  }

  /**
   * Returns whether a host other than {@code peer} has been asked for the content of {@code id}.
   */
  synchronized boolean isExpectedElsewhere(AttachmentId id, MachineId peer) {
    return handlers.values().stream()
        .anyMatch(
            handler ->
                handler instanceof OfferServer server
                    && !server.getChannel().getStream().getPeer().equals(peer)
                    && server.expectsFromHost(id));
  }

  private long countStreams(MachineId peer) {
    return handlers.keySet().stream()
        .filter(channel -> channel.getStream().getPeer().equals(peer))
        .count();
  }
}
