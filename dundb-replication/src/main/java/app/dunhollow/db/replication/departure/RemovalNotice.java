package app.dunhollow.db.replication.departure;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.membership.KeyLinks;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.progress.Durability;
import app.dunhollow.db.replication.proto.ProofRequest;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.state.StagedControls;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Tells a removed device of its removal, with the control records that prove it. */
public final class RemovalNotice {
  private RemovalNotice() {}

  /**
   * Returns a request with this machine's records up to the removal of {@code peer}, if {@code
   * membership} shows one, and with no record after it.
   *
   * @param peerEntries all records that the peer is known to hold. It evaluates the request
   *     together with them.
   */
  public static ProofRequest.Builder createRequest(
      ReplicaState state, MachineId peer, Membership membership, Collection<Entry> peerEntries) {
    ProofRequest.Builder request = ProofRequest.newBuilder();
    // The notice ends the peer's delivery, which a device that has left would not take over.
    if (!membership.isRemoved(peer) || !Durability.canConfirm(state)) {
      return request;
    }
    Membership replayed = new Membership(membership.getFounding());
    peerEntries.forEach(
        entry -> replayed.addRecord(entry.getId().hash(), entry.getAuthor(), entry.getPayload()));
    List<ByteString> entries = new ArrayList<>();
    int removalIndex = 0;
    for (EntryItem item : state.getLog().readControlItems()) {
      ReplicaState.addControlItem(replayed, item);
      entries.add(item.getEntry());
      if (!replayed.isRemoved(peer)) {
        removalIndex = entries.size();
      }
    }
    if (removalIndex == entries.size()) {
      return request;
    }
    return request
        .addAllRemovalEntries(entries.subList(0, removalIndex + 1))
        .addAllHeldCommits(
            EntryId.toMessages(state.getAncestry().getTips(new ChainId(peer, false))))
        .addAllHeldCommits(
            EntryId.toMessages(state.getAncestry().getTips(new ChainId(peer, true))));
  }

  /** Closes the gate and returns true if {@code request} proves that this device was removed. */
  public static boolean applyEvidence(
      ProofRequest request, ReplicaState state, Durability durability, MachineId peer) {
    List<ByteString> entries = request.getRemovalEntriesList();
    if (entries.isEmpty() || state.isHost() || !state.getGate().isRemovable()) {
      return false;
    }
    StagedControls evidence = new StagedControls(state, peer, state.getMembership().copy());
    evidence.addEntries(entries);
    if (!evidence.getMembership().isRemoved(state.getSelf())) {
      return false;
    }
    state
        .getGate()
        .markRemoved(
            Entry.parse(state.getGroupId(), entries.get(entries.size() - 1)).getId(),
            evidence.getMembership().isRemovedByOther(state.getSelf()),
            new KeyLinks(evidence.getMembership()).isUnconfirmed(state.getSelf()));
    // The session ended with the removal, possibly before the peer confirmed the last commits.
    ChainId commits = new ChainId(state.getSelf(), false);
    if (EntryId.fromMessages(request.getHeldCommitsList())
        .containsAll(state.getAncestry().getTips(commits))) {
      durability.recordConfirmation(
          peer, state.getAncestry().getLastPosition(commits), 0, /* caughtUp= */ true);
    }
    durability.recordRemoval(omitUnsentRecords(request, state, evidence));
    return true;
  }

  /**
   * Returns the membership by {@code evidence} and the log, without own records that were not sent.
   */
  private static Membership omitUnsentRecords(
      ProofRequest request, ReplicaState state, StagedControls evidence) {
    ChainId ownRecords = new ChainId(state.getSelf(), true);
    long heldSequence =
        EntryId.fromMessages(request.getHeldCommitsList()).stream()
            .filter(tip -> tip.chain().equals(ownRecords))
            .mapToLong(EntryId::sequence)
            .max()
            .orElse(0);
    List<Entry> entries = new ArrayList<>();
    for (EntryItem item : state.getLog().readControlItems()) {
      entries.add(item.parseEntry(state.getGroupId()));
    }
    entries.addAll(evidence.getEntries());

    Membership membership = new Membership(state.getMembership().getFounding());
    for (Entry entry : entries) {
      if (!entry.getId().chain().equals(ownRecords) || entry.getId().sequence() <= heldSequence) {
        membership.addRecord(entry.getId().hash(), entry.getAuthor(), entry.getPayload());
      }
    }
    return membership;
  }
}
