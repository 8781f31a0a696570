package app.dunhollow.db.replication.state;

import static app.dunhollow.db.replication.log.RefusedInputException.checkInput;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.crypto.SignatureBatch;
import app.dunhollow.db.core.crypto.SignatureVerifier;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.replication.log.Ancestry;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.proto.GateRecord;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** The checks that entries and snapshots from one peer pass before they change anything. */
public final class EntryValidator {
  private static final String INVALID_SIGNATURE = "Entry has an invalid signature";

  private final ReplicaState state;
  private final MachineId forwarder;

  public EntryValidator(ReplicaState state, MachineId forwarder) {
    this.state = state;
    this.forwarder = forwarder;
  }

  /**
   * Parses {@code serializedEntries} and proves that their authors signed them.
   *
   * <p>A verified entry authenticates its ancestors through its hash. That shortcut is used only
   * for what a host forwards: an author could otherwise hide an invalid signature inside a run, and
   * a peer that later received the run in two parts would refuse the first part forever.
   */
  public List<Entry> authenticateEntries(List<ByteString> serializedEntries) {
    List<Entry> entries = parseEntries(serializedEntries);
    verifySignatures(entries, state.getAncestry(), isFromHost(), getScheduler());
    return entries;
  }

  /** Returns entries that are not authenticated yet. */
  public List<Entry> parseEntries(List<ByteString> serializedEntries) {
    List<Entry> entries = new ArrayList<>(serializedEntries.size());
    serializedEntries.forEach(bytes -> entries.add(Entry.parse(state.getGroupId(), bytes)));
    return entries;
  }

  /**
   * Passes each of {@code entries} to {@code consumer} once it is authenticated, in order. Other
   * threads verify the later ones meanwhile, so a refusal can follow the first entries.
   */
  public void forEachAuthenticated(List<Entry> entries, Consumer<Entry> consumer) {
    if (isFromHost()) {
      verifySignatures(entries, state.getAncestry(), isFromHost(), getScheduler());
      entries.forEach(consumer);
      return;
    }
    SignatureBatch signatures = new SignatureBatch(getScheduler());
    int[] signatureCounts = new int[entries.size()];
    for (int index = 0; index < entries.size(); index++) {
      if (!state.getAncestry().containsEntry(entries.get(index).getId())) {
        entries.get(index).checkSignature(signatures);
      }
      signatureCounts[index] = signatures.getSignatureCount();
    }
    for (int index = 0; index < entries.size(); index++) {
      checkInput(signatures.verifyFirst(signatureCounts[index]), INVALID_SIGNATURE);
      consumer.accept(entries.get(index));
    }
  }

  /** The part of {@link #authenticateEntries} that follows the parsing. */
  public static void verifySignatures(
      List<Entry> entries, Ancestry ancestry, boolean fromHost, Scheduler scheduler) {
    Set<EntryId> authenticatedParents = new HashSet<>();
    SignatureBatch signatures = new SignatureBatch(scheduler);
    for (int index = entries.size() - 1; index >= 0; index--) {
      Entry entry = entries.get(index);
      if (!authenticatedParents.remove(entry.getId()) && !ancestry.containsEntry(entry.getId())) {
        entry.checkSignature(signatures);
      }
      if (fromHost) {
        authenticatedParents.addAll(entry.getParents());
      }
    }
    checkInput(signatures.verifyAll(), INVALID_SIGNATURE);
  }

  /** Checks an authenticated, new {@code entry} that another host has sent outside a session. */
  public void checkCopiedEntry(Entry entry) {
    checkInput(state.getAncestry().holdsParents(entry), "Entry follows a gap in its chain");
    checkInput(entry.getPartBytes() == 0, "A split commit needs a session");
    Membership membership = state.getMembership();
    if (entry.isControl()) {
      checkControlRecord(entry, membership);
    } else {
      checkAccepted(
          membership.acceptsCommit(entry.getAuthor(), entry.needsAdmin(), forwarder),
          entry.getAuthor());
    }
  }

  /** Checks that {@code membership} accepts the authenticated control record {@code entry}. */
  public void checkControlRecord(Entry entry, Membership membership) {
    checkControlRecord(entry, membership, Identity::verifySignature);
  }

  /** A joiner passes the join proof in {@code entry} to {@code proofVerifier}. */
  void checkControlRecord(Entry entry, Membership membership, SignatureVerifier proofVerifier) {
    checkAccepted(
        state.getGate().getPhase() == GateRecord.Phase.JOINING
            ? membership.acceptsDonorRecord(entry.getAuthor(), entry.getPayload(), proofVerifier)
            : membership.acceptsRecord(entry.getAuthor(), entry.getPayload(), forwarder),
        entry.getAuthor());
  }

  /** Refuses an entry or snapshot of {@code author} unless it was {@code accepted}. */
  public static void checkAccepted(boolean accepted, MachineId author) {
    if (!accepted) {
      throw new RefusedInputException(
          "PERMISSION_DENIED", "The role of the author does not allow the entry: author=" + author);
    }
  }

  private boolean isFromHost() {
    return state.hasFounding() && state.getMembership().isHost(forwarder);
  }

  private Scheduler getScheduler() {
    return state.getMachine().environment().scheduler();
  }
}
