package app.dunhollow.db.replication.channel;

import app.dunhollow.db.replication.ReplicaError;
import org.jspecify.annotations.Nullable;

/** The latest failure of a group's sync, until it has caught up again. */
public final class LastError {
  private @Nullable ReplicaError error;

  public @Nullable ReplicaError get() {
    return error;
  }

  public void set(@Nullable ReplicaError newError) {
    error = newError;
  }
}
