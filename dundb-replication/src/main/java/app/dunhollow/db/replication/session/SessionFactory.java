package app.dunhollow.db.replication.session;

import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.proto.Route;

/** Ends a handshake. */
public interface SessionFactory {
  /** Takes over {@code channel}, on which this side has announced {@code route}. */
  SyncSession startSession(Channel channel, Route route, Route peerRoute);
}
