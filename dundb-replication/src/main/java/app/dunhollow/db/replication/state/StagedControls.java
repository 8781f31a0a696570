package app.dunhollow.db.replication.state;

import app.dunhollow.db.core.crypto.SignatureBatch;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.membership.Membership;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Verified control records that arrived ahead of causal order, before a snapshot or as proof of
 * membership. They stay outside the log and its frontier.
 */
public final class StagedControls {
  public static final int MAX_STAGED_BYTES = 64 * 1024 * 1024;

  private final EntryValidator validator;
  private final Membership membership;
  private final Map<EntryId, Entry> entries = new LinkedHashMap<>();
  private final Map<EntryId, Entry> receivedEntries = new LinkedHashMap<>();
  private final ReplicaState state;
  private long byteCount;
  private long membershipVersion;

  /** Stages records on top of {@code membership}, which this object modifies. */
  public StagedControls(ReplicaState state, MachineId forwarder, Membership membership) {
    this.validator = new EntryValidator(state, forwarder);
    this.membership = membership;
    this.state = state;
    membershipVersion = state.getMembershipVersion();
  }

  /**
   * Returns the membership that includes the staged records. It also includes what the log has
   * gained meanwhile, so that a peer cannot outlast its demotion by staging early.
   */
  public Membership getMembership() {
    if (membershipVersion != state.getMembershipVersion() && state.hasFounding()) {
      membershipVersion = state.getMembershipVersion();
      membership.addRecordsOf(state.getMembership());
    }
    return membership;
  }

  /** Verifies and stages entries. After a refusal, this object must be discarded. */
  public void addEntries(List<ByteString> serializedEntries) {
    serializedEntries.forEach(bytes -> byteCount += bytes.size());
    RefusedInputException.checkInput(
        byteCount <= MAX_STAGED_BYTES, "Too many staged control records");
    SignatureBatch proofs = state.createSignatureBatch();
    for (Entry entry : validator.authenticateEntries(serializedEntries)) {
      RefusedInputException.checkInput(
          entry.isControl() && entry.getParents().stream().allMatch(this::containsEntry),
          "Staged entry is not a control record, or follows a gap");
      if (!containsEntry(entry.getId())) {
        validator.checkControlRecord(entry, membership, proofs);
        entries.put(entry.getId(), entry);
      }
      receivedEntries.put(entry.getId(), entry);
      membership.addRecord(entry.getId().hash(), entry.getAuthor(), entry.getPayload());
    }
    RefusedInputException.checkInput(proofs.verifyAll(), "Admission has an invalid join proof");
  }

  /** Returns whether {@code id} is staged or in the log. */
  public boolean containsEntry(EntryId id) {
    return entries.containsKey(id) || state.getAncestry().containsEntry(id);
  }

  /** Returns the staged entries, and the received ones that the log already had. */
  public Collection<Entry> getReceivedEntries() {
    return receivedEntries.values();
  }

  public Collection<Entry> getEntries() {
    return entries.values();
  }
}
