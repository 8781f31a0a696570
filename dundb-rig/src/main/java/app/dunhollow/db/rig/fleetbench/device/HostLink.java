package app.dunhollow.db.rig.fleetbench.device;

import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.proto.LogPosition;
import org.jspecify.annotations.Nullable;

/** What a {@link LoadMember} knows about one host of its group. */
final class HostLink {
  final Endpoint host;

  /** The prefix of the host's log that the member holds. */
  @Nullable LogPosition cursor;

  /** Whether the member has received entries from another host since {@link #cursor}. */
  boolean cursorOutdated;

  @Nullable HostSession session;
  long earliestDialMillis = Long.MIN_VALUE;

  HostLink(Endpoint host) {
    this.host = host;
  }

  void closeSession() {
    if (session != null) {
      session.close();
      session = null;
    }
  }
}
