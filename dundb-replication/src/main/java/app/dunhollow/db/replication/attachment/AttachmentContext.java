package app.dunhollow.db.replication.attachment;

import app.dunhollow.db.core.attachment.AttachmentDisk;
import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.net.PeerNetwork;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.runtime.SerialExecutor;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What the transfers of one group share. They run on {@code executor}, which is not that of the
 * group's log, so that no row waits for an attachment's disk.
 *
 * @param sources opens what this machine can send of an attachment
 */
public record AttachmentContext(
    GroupId groupId,
    AttachmentDisk disk,
    AttachmentIndex index,
    Function<AttachmentId, CiphertextSource> sources,
    Supplier<SweepRule> sweepRule,
    SerialExecutor executor,
    Clock clock,
    Supplier<PeerNetwork> network) {
  long getNowMillis() {
    return clock.getMonotonicMillis();
  }
}
