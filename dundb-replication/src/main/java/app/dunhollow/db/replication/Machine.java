package app.dunhollow.db.replication;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.replication.link.PeerNetwork;

/**
 * What all replicas of one process share.
 *
 * @param startedAtMillis the wall time since which the process has owned its disk
 */
public record Machine(
    Identity identity, Environment environment, PeerNetwork network, long startedAtMillis) {
  /** Describes a process that starts now. */
  public Machine(Identity identity, Environment environment, PeerNetwork network) {
    this(identity, environment, network, environment.clock().getWallMillis());
  }
}
