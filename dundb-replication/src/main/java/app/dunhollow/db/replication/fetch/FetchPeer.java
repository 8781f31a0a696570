package app.dunhollow.db.replication.fetch;

import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.replication.proto.SyncMessage;

/** The stream on which a peer requests and serves objects. */
public interface FetchPeer {
  PeerStream getStream();

  void sendMessage(SyncMessage.Builder message);
}
