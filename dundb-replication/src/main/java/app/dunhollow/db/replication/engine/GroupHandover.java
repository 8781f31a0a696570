package app.dunhollow.db.replication.engine;

import app.dunhollow.db.replication.channel.SessionHandover;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.proto.HeadRecord;
import app.dunhollow.db.replication.store.RecordStore;
import java.util.List;

/**
 * What a host's engine leaves behind when it is unloaded.
 *
 * @param store may have buffered changes, none of which needs an fsync
 */
public record GroupHandover(
    HeadRecord head, RecordStore store, EntryLog log, List<SessionHandover> sessions) {}
