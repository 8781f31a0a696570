package app.dunhollow.db.replication.log;

import app.dunhollow.db.core.id.MachineId;

/**
 * One of an author's two hash chains. Control records have their own, because every machine holds
 * all of them, whereas a snapshot can replace commits.
 */
public record ChainId(MachineId author, boolean control) {}
