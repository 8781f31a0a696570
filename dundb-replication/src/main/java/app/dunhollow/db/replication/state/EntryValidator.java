package app.dunhollow.db.replication.state;

import static app.dunhollow.db.replication.log.RefusedInputException.checkInput;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.snapshot.Manifest;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The checks that entries and snapshots from one peer pass before they change anything. */
public final class EntryValidator {
  private final GroupState state;
  private final MachineId forwarder;

  public EntryValidator(GroupState state, MachineId forwarder) {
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
    List<Entry> entries = new ArrayList<>(serializedEntries.size());
    serializedEntries.forEach(bytes -> entries.add(Entry.parse(state.getGroupId(), bytes)));
    boolean fromHost = state.hasFounding() && state.getMembership().isHost(forwarder);
    Set<EntryId> authenticatedParents = new HashSet<>();
    for (int index = entries.size() - 1; index >= 0; index--) {
      Entry entry = entries.get(index);
      checkInput(
          authenticatedParents.remove(entry.getId())
              || state.getAncestry().containsEntry(entry.getId())
              || entry.hasValidSignature(),
          "Entry has an invalid signature");
      if (fromHost) {
        authenticatedParents.addAll(entry.getParents());
      }
    }
    return entries;
  }

  /** Checks that {@code membership} lets the author of an authenticated {@code entry} write it. */
  public void checkRole(Entry entry, Membership membership) {
    boolean accepted =
        entry.isControl()
            ? membership.acceptsRecord(entry.getAuthor(), entry.getPayload(), forwarder)
            : membership.acceptsCommit(
                entry.getAuthor(), entry.getKind() == Entry.KIND_ADMIN_COMMIT, forwarder);
    checkAccepted(accepted, entry.getAuthor());
  }

  /** Checks the signature of {@code manifest} and the role of its author. */
  public void checkManifest(Manifest manifest, Membership membership) {
    checkInput(manifest.hasValidSignature(), "Snapshot has an invalid signature");
    checkAccepted(
        membership.acceptsCommit(manifest.getAuthor(), false, forwarder), manifest.getAuthor());
  }

  private static void checkAccepted(boolean accepted, MachineId author) {
    if (!accepted) {
      throw new RefusedInputException(
          "PERMISSION_DENIED", "The role of the author does not allow the entry: author=" + author);
    }
  }
}
