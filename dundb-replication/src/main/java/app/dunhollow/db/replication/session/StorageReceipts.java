package app.dunhollow.db.replication.session;

import static app.dunhollow.db.replication.log.RefusedInputException.checkInput;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.proto.AncestryProof;
import app.dunhollow.db.replication.proto.EntryReference;
import app.dunhollow.db.replication.proto.ReceiptRequest;
import app.dunhollow.db.replication.proto.StorageReceipt;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Passes the signed confirmations of writers through readers, whose own word does not count. They
 * are only in memory, because a requester asks again on each new session.
 */
public final class StorageReceipts implements SyncComponent {
  public static final int MAX_ENTRY_COUNT = 256;
  private static final int MAX_REQUEST_COUNT = 64;

  private static final class RequestState {
    final Map<MachineId, StorageReceipt> receiptsBySigner = new LinkedHashMap<>();
    final Set<SyncSession> askedSessions = new HashSet<>();

    /** The sessions that have sent the request, each with the signers whose receipts it has got. */
    final Map<SyncSession, Set<MachineId>> requesters = new LinkedHashMap<>();

    boolean requestedLocally;
  }

  private final ReplicaState state;
  private final SyncSessionTable sessions;
  private final AncestryProofs proofs;
  private final Set<ByteString> settledRefusals = new HashSet<>(0);

  /** Oldest first. */
  private final Map<ReceiptRequest, RequestState> requests = new LinkedHashMap<>(0);

  public StorageReceipts(ReplicaState state, SyncSessionTable sessions) {
    this.state = state;
    this.sessions = sessions;
    proofs = new AncestryProofs(state);
  }

  AncestryProofs getProofs() {
    return proofs;
  }

  /** Records that a peer's whole log has left the commit {@code hash} refused. */
  void settleRefusal(ByteString hash) {
    settledRefusals.add(hash);
  }

  boolean isSettledRefusal(ByteString hash) {
    return settledRefusals.contains(hash);
  }

  /** Returns whether a present writer has signed that it holds the item with {@code hash}. */
  boolean isAttested(ByteString hash) {
    return proofs.coversEntry(hash) || findReceipt(hash) != null;
  }

  /** Sends {@code request} in the next {@link #sendPending}. Repeat it in every pass. */
  public void requestReceipt(ReceiptRequest request) {
    addRequest(request).requestedLocally = true;
  }

  /** Returns the receipts that present writers have signed for {@code request}. */
  public List<StorageReceipt> listReceipts(ReceiptRequest request) {
    RequestState requestState = requests.get(request);
    return requestState == null ? List.of() : listValidReceipts(requestState);
  }

  /** Returns a present writer's receipt for the entry with {@code hash}, or null. */
  @Nullable StorageReceipt findReceipt(ByteString hash) {
    return requests.values().stream()
        .flatMap(requestState -> listValidReceipts(requestState).stream())
        .filter(
            receipt ->
                listHeldEntries(receipt).stream().anyMatch(entry -> entry.getHash().equals(hash)))
        .findFirst()
        .orElse(null);
  }

  @Override
  public void handleMessage(SyncSession session, SyncMessage message) {
    switch (message.getKindCase()) {
      case RECEIPT_REQUEST -> handleRequest(session, message.getReceiptRequest());
      case ANCESTRY_PROOF -> handleProof(message.getAncestryProof());
      case STORAGE_RECEIPT -> handleReceipt(message.getStorageReceipt());
      default -> {}
    }
  }

  private void handleRequest(SyncSession session, ReceiptRequest request) {
    checkRequest(request);
    if (!state.isHost() && state.isTrusted(session.getPeer())) {
      addRequest(request).requesters.putIfAbsent(session, new HashSet<>());
    }
  }

  private void handleReceipt(StorageReceipt receipt) {
    ReceiptRequest request = receipt.getRequest();
    checkRequest(request);
    checkInput(
        receipt.getSigner().size() == MachineId.LENGTH
            && receipt.getHeldCount() >= request.getRequiredCount()
            && receipt.getHeldCount() <= request.getEntriesCount(),
        "StorageReceipt has an invalid signer or held_count");

    MachineId signer = new MachineId(receipt.getSigner());
    if (state.hasFounding() && state.getMembership().isWriter(signer)) {
      checkInput(
          Identity.verifySignature(signer, computeHash(receipt), receipt.getSignature()),
          "StorageReceipt has an invalid signature");
      addRequest(request).receiptsBySigner.put(signer, receipt);
    }
  }

  private void handleProof(AncestryProof proof) {
    if (proof.hasReceipt()) {
      handleReceipt(proof.getReceipt());
    }
    proofs.verifyProof(proof);
  }

  /** Signs and forwards what is due. The log must be durable. */
  public void sendPending() {
    requests.forEach(
        (request, requestState) -> {
          requestState.askedSessions.retainAll(sessions);
          requestState.requesters.keySet().retainAll(sessions);
          boolean requestedByPeer = !requestState.requesters.isEmpty();
          boolean writer = state.getMembership().isWriter(state.getSelf());
          if (writer
              && requestedByPeer
              && !requestState.receiptsBySigner.containsKey(state.getSelf())) {
            signIfHeld(request, requestState);
          }
          if (requestState.requestedLocally || (requestedByPeer && !writer)) {
            forwardRequest(request, requestState);
          }
          requestState.requestedLocally = false;
          forwardReceipts(requestState);
        });
  }

  private void signIfHeld(ReceiptRequest request, RequestState requestState) {
    List<EntryId> entries = EntryId.fromMessages(request.getEntriesList());
    int heldCount = 0;
    while (heldCount < entries.size() && holdsItem(entries.get(heldCount))) {
      heldCount++;
    }
    if (heldCount < request.getRequiredCount()
        || request.getRequester().equals(state.getSelf().bytes())) {
      return;
    }

    List<EntryId> commitTips = List.of();
    if (request.getAcceptsCommitTips() && heldCount == 0) {
      if (entries.isEmpty() || !state.getAncestry().mayContainEntry(entries.get(0))) {
        return;
      }
      commitTips = state.getAncestry().getTips(entries.get(0).chain());
    }
    List<EntryId> controlTips = state.getAncestry().getTipsAfter(0);
    controlTips.removeIf(tip -> !tip.chain().control());
    StorageReceipt unsigned =
        StorageReceipt.newBuilder()
            .setRequest(request)
            .setHeldCount(heldCount)
            .addAllControlTips(EntryId.toMessages(controlTips))
            .addAllCommitTips(EntryId.toMessages(commitTips))
            .setSigner(state.getSelf().bytes())
            .build();
    ByteString signature = state.getMachine().identity().signHash(computeHash(unsigned));
    requestState.receiptsBySigner.put(
        state.getSelf(), unsigned.toBuilder().setSignature(signature).build());
  }

  private boolean holdsItem(EntryId id) {
    StoredSnapshot snapshot = state.getSnapshots().findById(id.hash());
    return state.getAncestry().containsEntry(id)
        || (snapshot != null
            && (snapshot.getState().getComplete() || snapshot.getState().getInLog()));
  }

  private void forwardRequest(ReceiptRequest request, RequestState requestState) {
    if (listValidReceipts(requestState).stream().anyMatch(receipt -> receipt.getHeldCount() > 0)) {
      return;
    }

    for (SyncSession session : sessions) {
      if (session.isUsable()
          && !session.isPeerHost()
          && !requestState.requesters.containsKey(session)
          && requestState.askedSessions.add(session)) {
        session.getChannel().sendMessage(SyncMessage.newBuilder().setReceiptRequest(request));
      }
    }
  }

  private void forwardReceipts(RequestState requestState) {
    for (StorageReceipt receipt : listValidReceipts(requestState)) {
      requestState.requesters.forEach(
          (session, sentSigners) -> {
            if (sentSigners.add(new MachineId(receipt.getSigner()))) {
              session.getChannel().sendMessage(SyncMessage.newBuilder().setStorageReceipt(receipt));
            }
          });
    }
  }

  private List<StorageReceipt> listValidReceipts(RequestState requestState) {
    return requestState.receiptsBySigner.values().stream()
        .filter(receipt -> state.getMembership().isWriter(new MachineId(receipt.getSigner())))
        .collect(Collectors.toList());
  }

  private RequestState addRequest(ReceiptRequest request) {
    if (requests.size() == MAX_REQUEST_COUNT && !requests.containsKey(request)) {
      requests.remove(requests.keySet().iterator().next());
    }
    return requests.computeIfAbsent(request, unused -> new RequestState());
  }

  private ByteString computeHash(StorageReceipt receipt) {
    return Hashes.computeHash(
        "dundb/storage-receipt/1",
        state.getGroupId().bytes(),
        receipt.toBuilder().clearSignature().build().toByteString());
  }

  private static List<EntryReference> listHeldEntries(StorageReceipt receipt) {
    return receipt.getRequest().getEntriesList().subList(0, receipt.getHeldCount());
  }

  private static void checkRequest(ReceiptRequest request) {
    int entryCount = EntryId.fromMessages(request.getEntriesList()).size();
    checkInput(
        request.getRequiredCount() >= 0
            && request.getRequiredCount() <= entryCount
            && entryCount <= MAX_ENTRY_COUNT,
        "ReceiptRequest has too many entries, or an invalid required_count");
  }
}
