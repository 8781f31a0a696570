package app.dunhollow.db.replication.engine;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.net.PeerNetwork;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.OpeningMessage;
import com.google.protobuf.ByteString;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Passes each stream that a peer opens to the replica of the group that the stream names. */
public final class ReplicaRouter implements PeerNetwork.StreamAcceptor {
  private static final int MAX_LOOKUP_COUNT = 3;

  private final Function<GroupId, @Nullable Replica> findReplica;

  /** {@code findReplica} runs on a network thread, and again if its result has just been closed. */
  public ReplicaRouter(Function<GroupId, @Nullable Replica> findReplica) {
    this.findReplica = findReplica;
  }

  public static boolean isGroupStream(ByteString openingMessage) {
    return OpeningMessage.isGroupStream(openingMessage);
  }

  @Override
  public StreamListener acceptStream(PeerStream stream, ByteString openingMessage) {
    if (isGroupStream(openingMessage)) {
      OpeningMessage opening = OpeningMessage.parse(openingMessage);
      for (int lookupCount = 0; lookupCount < MAX_LOOKUP_COUNT; lookupCount++) {
        Replica replica = findReplica.apply(opening.groupId());
        StreamListener listener = replica == null ? null : replica.acceptStream(stream, opening);
        if (listener != null) {
          return listener;
        }
      }
    }
    stream.close();
    return Channel.createIgnoringListener();
  }
}
