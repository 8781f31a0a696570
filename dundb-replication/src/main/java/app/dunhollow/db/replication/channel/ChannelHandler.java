package app.dunhollow.db.replication.channel;

import app.dunhollow.db.replication.proto.SyncMessage;

/** The protocol phase of one {@link Channel}. It is called on the group's executor. */
public interface ChannelHandler {
  void handleMessage(SyncMessage message);

  /** Called once, whichever side closed the channel. */
  void handleClose();

  /** Called after each change of {@link Channel#isSuspected}, unless that closes the channel. */
  default void handleSuspicionChange() {}

  /** Returns whether the channel stays open while its peer does not answer. */
  default boolean outlastsOutage() {
    return false;
  }
}
