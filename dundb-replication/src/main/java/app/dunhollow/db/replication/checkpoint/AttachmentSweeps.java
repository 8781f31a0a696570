package app.dunhollow.db.replication.checkpoint;

import app.dunhollow.db.replication.attachment.AttachmentEntry;
import app.dunhollow.db.replication.log.Coverage;
import app.dunhollow.db.replication.proto.AttachmentSweep;
import app.dunhollow.db.replication.proto.CheckpointNotice;
import app.dunhollow.db.replication.proto.CheckpointState;
import app.dunhollow.db.replication.state.CheckpointStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** What checkpoints say about attachments. The files follow by {@code SweepRule}. */
final class AttachmentSweeps {
  private AttachmentSweeps() {}

  static CheckpointNotice.Builder addList(
      CheckpointNotice.Builder proposal, Set<Long> fingerprints) {
    return fingerprints.size() > CheckpointStore.MAX_ATTACHMENT_COUNT
        ? proposal.setOmitsAttachments(true)
        : proposal.addAllAttachments(fingerprints);
  }

  /** Returns whether {@code proposal} would let none of {@code fingerprints} be erased. */
  static boolean listsAll(CheckpointNotice proposal, Set<Long> fingerprints) {
    return proposal.getOmitsAttachments()
        || new HashSet<>(proposal.getAttachmentsList()).containsAll(fingerprints);
  }

  /**
   * Records the sweep of the erased {@code checkpoint}. It spares what a later proposal lists,
   * unless it is a purge's: such a proposal can be concurrent, and lack the deletes before the
   * purge.
   */
  static void addSweep(
      CheckpointState.Builder record,
      CheckpointNotice checkpoint,
      boolean purging,
      Coverage coverage) {
    List<CheckpointNotice> proposals = new ArrayList<>(List.of(checkpoint));
    if (!purging) {
      record.getPendingList().forEach(pending -> proposals.add(pending.getProposal()));
    }
    record.clearAttachmentSweep();
    if (proposals.stream().noneMatch(CheckpointNotice::getOmitsAttachments)) {
      Set<Long> fingerprints = new TreeSet<>();
      proposals.forEach(proposal -> fingerprints.addAll(proposal.getAttachmentsList()));
      AttachmentSweep.Builder sweep = AttachmentSweep.newBuilder().addAllFingerprints(fingerprints);
      coverage
          .listCoveredPrefixes()
          .forEach(
              (author, sequence) ->
                  sweep.addCoveredSequences(
                      AttachmentEntry.createClaim(
                          AttachmentEntry.getFingerprint(author), sequence)));
      record.setAttachmentSweep(sweep);
    }
  }
}
