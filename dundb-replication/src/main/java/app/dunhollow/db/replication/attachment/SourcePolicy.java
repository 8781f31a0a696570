package app.dunhollow.db.replication.attachment;

import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import java.util.List;
import java.util.Set;

/** Where a machine fetches attachments. Called on the attachment executor. */
public interface SourcePolicy {
  /**
   * Returns the peers to ask, best first.
   *
   * @param round the number of earlier rounds in which no peer has supplied a segment
   */
  List<Endpoint> listSources(int round);

  /**
   * Returns whether the answers of one round prove that {@code id} is erased.
   *
   * @param erasedPeers those that have erased it
   * @param absentPeers those that have never had it
   */
  boolean isErased(AttachmentId id, Set<MachineId> erasedPeers, Set<MachineId> absentPeers);

  /** {@code peer} has started to supply {@code id}. */
  default void onSourceFound(AttachmentId id, MachineId peer) {}
}
