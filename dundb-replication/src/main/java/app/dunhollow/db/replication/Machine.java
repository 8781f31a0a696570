package app.dunhollow.db.replication;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.replication.link.PeerNetwork;

/** What all replicas on one device or host share. */
public record Machine(Identity identity, Environment environment, PeerNetwork network) {}
