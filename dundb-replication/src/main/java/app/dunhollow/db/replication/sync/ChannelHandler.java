package app.dunhollow.db.replication.sync;

import app.dunhollow.db.replication.proto.SyncMessage;

/** The protocol phase of one {@link Channel}. It is called on the group's executor. */
interface ChannelHandler {
  void handleMessage(SyncMessage message);

  /** Called once, whichever side closed the channel. */
  void handleClose();
}
