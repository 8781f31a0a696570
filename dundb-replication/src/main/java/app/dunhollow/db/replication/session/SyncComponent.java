package app.dunhollow.db.replication.session;

import app.dunhollow.db.replication.proto.SyncMessage;

/**
 * A feature of a group that spans its sessions. An engine runs its components in the order of
 * registration.
 */
public interface SyncComponent {
  /**
   * Handles {@code message} if its kind belongs to this component. The peer's earlier messages have
   * taken effect.
   */
  default void handleMessage(SyncSession session, SyncMessage message) {}

  /** Runs in every pass, after the commit of the store and the sending of the log. */
  default void finishPass() {}

  /** Runs when the engine closes. It must not use the store. */
  default void close() {}

  /** On a host: returns whether this component has state that unloading the engine would lose. */
  default boolean needsEngine() {
    return false;
  }
}
