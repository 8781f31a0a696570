package app.dunhollow.db.replication.session;

import app.dunhollow.db.core.id.MachineId;

/** One running replica. Clones of one disk have the same {@code id}, but not the same instance. */
public record PeerInstance(MachineId id, long instance) {}
