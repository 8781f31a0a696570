package app.dunhollow.db.replication.channel;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.proto.SyncMessage;
import com.google.protobuf.ByteString;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A stream that is opened before its group's store exists. The replica adopts it when it makes the
 * same dial.
 */
public final class EarlyStream {
  private final Candidate peer;
  private final ByteString firstMessage;
  private final BufferedListener listener = new BufferedListener();
  private final PeerStream stream;
  private volatile Supplier<ByteString> openingMessage;

  /** Dials {@code peer}. The caller must call {@link #closeIfUnused} afterward. */
  public EarlyStream(Machine machine, GroupId groupId, Candidate peer, SyncMessage message) {
    this.peer = peer;
    firstMessage =
        OpeningMessage.encode(
            groupId, message.toBuilder().setFeatures(machine.features().bits()).build());
    openingMessage = () -> firstMessage;
    stream =
        machine
            .network()
            .openStream(peer.endpoint(), peer.priority(), () -> openingMessage.get(), listener);
  }

  public void closeIfUnused() {
    if (!listener.hasTarget()) {
      stream.close();
    }
  }

  /** Returns the stream if it equals the one that these arguments would open, or else null. */
  @Nullable PeerStream adoptStream(
      Candidate dialed, Supplier<ByteString> dialedMessage, StreamListener newListener) {
    if (!dialed.equals(peer) || !dialedMessage.get().equals(firstMessage)) {
      return null;
    }
    openingMessage = dialedMessage;
    listener.setTarget(newListener);
    return stream;
  }
}
