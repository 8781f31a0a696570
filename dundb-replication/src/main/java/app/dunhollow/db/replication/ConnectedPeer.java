package app.dunhollow.db.replication;

import app.dunhollow.db.core.id.MachineId;
import org.jspecify.annotations.Nullable;

/**
 * A machine with which a replica has a working stream.
 *
 * @param memberId null unless the stored control records name the machine as a member's device
 * @param host whether those records name it as a present or former host
 * @param active whether the stream carries entries, instead of standing by
 * @param sessionStartMillis the monotonic time at which its latest session began, or 0 without one
 */
public record ConnectedPeer(
    MachineId id,
    @Nullable String memberId,
    boolean host,
    boolean active,
    long sessionStartMillis) {}
