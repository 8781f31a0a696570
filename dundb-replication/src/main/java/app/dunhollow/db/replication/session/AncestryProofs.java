package app.dunhollow.db.replication.session;

import static app.dunhollow.db.replication.log.RefusedInputException.checkInput;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryHeader;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.proto.AncestryProof;
import app.dunhollow.db.replication.proto.StorageReceipt;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a present writer held a former writer's commits, by the held tips in one of its own,
 * which needs no connection to the writer, or by the commit tips in its {@link StorageReceipts
 * receipt}.
 */
public final class AncestryProofs {
  /** Bounds one proof to about 12 MB, and the hashes of all verified ones. */
  private static final int MAX_COMMIT_COUNT = 65_536;

  private record VerifiedProof(MachineId writer, Set<ByteString> hashes) {}

  private final ReplicaState state;

  /** Oldest first. */
  private final Deque<VerifiedProof> verifiedProofs = new ArrayDeque<>(0);

  /** The start and end positions of the commits for which the whole log had no proof. */
  private final Map<Long, Long> searchedPositions = new HashMap<>(0);

  AncestryProofs(ReplicaState state) {
    this.state = state;
  }

  /** Returns whether a verified proof shows that a present writer held the entry {@code hash}. */
  boolean coversEntry(ByteString hash) {
    return verifiedProofs.stream()
        .anyMatch(
            proof ->
                proof.hashes().contains(hash) && state.getMembership().isWriter(proof.writer()));
  }

  /**
   * Returns a proof for commits of {@code author} from log {@code startPosition} on, or null.
   * {@code receipts} are those of present writers.
   */
  @Nullable AncestryProof createProof(
      MachineId author, long startPosition, List<StorageReceipt> receipts) {
    List<ByteString> headers = new ArrayList<>();
    Map<ByteString, Integer> countsByTip = new HashMap<>();
    long endPosition = state.getAncestry().getLastPosition(new ChainId(author, false));
    for (long position = startPosition;
        position <= endPosition && headers.size() < MAX_COMMIT_COUNT;
        position++) {
      Entry commit = findCommit(position);
      if (commit != null && commit.getAuthor().equals(author)) {
        headers.add(commit.toHeader());
        countsByTip.put(Entry.toHeldTip(commit.getId().hash()), headers.size());
      }
    }

    // After an earlier refusal by this device, the writer's commit precedes those that it names.
    long position =
        state.getMachine().hasKey(author)
                || searchedPositions.getOrDefault(startPosition, 0L) == endPosition
            ? startPosition
            : 1;
    AncestryProof.Builder proof = AncestryProof.newBuilder();
    int provedCount = 0;
    for (StorageReceipt receipt : receipts) {
      int count = countProvedCommits(listHeldTips(receipt), countsByTip);
      if (count > provedCount) {
        provedCount = count;
        proof.setReceipt(receipt);
      }
    }
    for (; position <= state.getLog().getEnd() && provedCount < headers.size(); position++) {
      Entry commit = findCommit(position);
      if (commit != null && state.getMembership().isWriter(commit.getAuthor())) {
        int count = countProvedCommits(commit.getHeldTips(), countsByTip);
        if (count > provedCount) {
          provedCount = count;
          proof.clearReceipt().setWriterHeader(commit.toHeader());
        }
      }
    }

    if (provedCount == 0) {
      searchedPositions.put(startPosition, endPosition);
      return null;
    }
    return proof.addAllHeaders(headers.subList(0, provedCount)).build();
  }

  private static int countProvedCommits(
      List<ByteString> heldTips, Map<ByteString, Integer> countsByTip) {
    return heldTips.stream().mapToInt(tip -> countsByTip.getOrDefault(tip, 0)).max().orElse(0);
  }

  private static List<ByteString> listHeldTips(StorageReceipt receipt) {
    return EntryId.fromMessages(receipt.getCommitTipsList()).stream()
        .map(tip -> Entry.toHeldTip(tip.hash()))
        .collect(Collectors.toList());
  }

  private @Nullable Entry findCommit(long position) {
    EntryItem item = state.getLog().findIntactEntry(position);
    Entry entry = item == null ? null : item.parseEntry(state.getGroupId());
    return entry == null || entry.isControl() ? null : entry;
  }

  /**
   * Records the headers of {@code proof} that its writer's held tips name or descend from. The
   * caller has verified the signature of a present writer's receipt in it.
   */
  void verifyProof(AncestryProof proof) {
    checkInput(
        proof.getHeadersCount() <= MAX_COMMIT_COUNT,
        "AncestryProof has more than " + MAX_COMMIT_COUNT + " headers");
    EntryHeader commit =
        proof.hasReceipt() ? null : new EntryHeader(state.getGroupId(), proof.getWriterHeader());
    MachineId writer =
        commit == null ? new MachineId(proof.getReceipt().getSigner()) : commit.getAuthor();
    if (!state.hasFounding() || !state.getMembership().isWriter(writer)) {
      return;
    }
    checkInput(
        commit == null || commit.hasValidSignature(), "AncestryProof has an invalid signature");

    Set<ByteString> heldTips =
        new HashSet<>(commit == null ? listHeldTips(proof.getReceipt()) : commit.getHeldTips());
    Set<ByteString> parentHashes = new HashSet<>();
    Set<ByteString> hashes = new HashSet<>();
    for (int index = proof.getHeadersCount() - 1; index >= 0; index--) {
      EntryHeader header = new EntryHeader(state.getGroupId(), proof.getHeaders(index));
      ByteString hash = header.computeHash();
      if (parentHashes.remove(hash) || heldTips.contains(Entry.toHeldTip(hash))) {
        hashes.add(hash);
        parentHashes.addAll(header.listParentHashes());
      }
    }

    VerifiedProof verified = new VerifiedProof(writer, hashes);
    if (hashes.isEmpty() || verifiedProofs.contains(verified)) {
      return;
    }
    verifiedProofs.add(verified);
    while (verifiedProofs.stream().mapToInt(each -> each.hashes().size()).sum()
        > MAX_COMMIT_COUNT) {
      verifiedProofs.removeFirst();
    }
  }
}
