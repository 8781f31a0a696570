package app.dunhollow.db.replication.departure;

import static app.dunhollow.db.replication.log.RefusedInputException.checkInput;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.keys.KeyRing;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.MissingShares;
import app.dunhollow.db.replication.membership.wire.ShareId;
import app.dunhollow.db.replication.progress.Durability;
import app.dunhollow.db.replication.proto.KeyGrantRequest;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.quota.HostQuota;
import app.dunhollow.db.replication.state.EntryValidator;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** Obtains the keys that members lack from the {@link KeyHandover} of a device that has left. */
public final class KeyCollector {
  private final ReplicaState state;
  private final Durability durability;
  private final HostQuota quota;
  private final Channel channel;
  private final LongSupplier getMajorityExchangePosition;
  private final MachineId peer;
  private Set<ShareId> requestedShares = Set.of();

  public KeyCollector(
      ReplicaState state,
      Durability durability,
      HostQuota quota,
      Channel channel,
      LongSupplier getMajorityExchangePosition) {
    this.state = state;
    this.durability = durability;
    this.quota = quota;
    this.channel = channel;
    this.getMajorityExchangePosition = getMajorityExchangePosition;
    peer = channel.getPeer();
  }

  /** Sends what is due. Returns false while it waits for a grant, or for the other hosts. */
  public boolean tryComplete() {
    if (!canCollect()) {
      return true;
    }

    Set<ShareId> missingShares = listMissingShares();
    if (!missingShares.isEmpty()) {
      if (!missingShares.equals(requestedShares)) {
        requestedShares = missingShares;
        sendRequest();
      }
      return false;
    }

    if (!state.isHost()) {
      return true;
    }

    // Another host may store a replicated key that only the peer can still grant.
    if (getMajorityExchangePosition.getAsLong()
        < state.getAncestry().getLastPosition(new ChainId(peer, true))) {
      durability.getCursors().setAwaitedPosition(state.getLog().getEnd());
      return false;
    }

    channel.sendMessage(
        SyncMessage.newBuilder().setKeyGrantRequest(KeyGrantRequest.getDefaultInstance()));
    return true;
  }

  /** Stores the peer's grant, unless it has a share that no present member lacks. */
  public void handleGrant(ByteString serializedEntry) {
    if (!canCollect()) {
      return;
    }

    Entry entry =
        new EntryValidator(state, peer).authenticateEntries(List.of(serializedEntry)).get(0);
    Set<ShareId> shares = MissingShares.parseGrant(entry.getPayload());
    checkInput(
        entry.getId().chain().equals(new ChainId(peer, true))
            && state.getAncestry().containsAll(entry.getParents())
            && !shares.isEmpty(),
        "key_grant is not a key grant of its sender, or follows a gap");
    if (!listMissingShares().containsAll(shares)) {
      return;
    }

    // A record without effect could be repeated without limit.
    Membership granted = state.getMembership().copy();
    granted.addRecord(entry.getId().hash(), peer, entry.getPayload());
    checkInput(
        new MissingShares(granted, peer).listShares().stream().noneMatch(shares::contains),
        "key_grant does not name a device_grant and role_grant of its sender");
    quota.checkControlRecord(peer, entry);
    state.appendReceivedEntry(entry);
    if (!state.isHost()) {
      durability.recordReceivedItem(peer);
    }
  }

  private boolean canCollect() {
    return state.canSync()
        && (state.isHost() || durability.isMember())
        && state.getMembership().isRemoved(peer)
        && !state.getMembership().hasUnknownRecord();
  }

  private Set<ShareId> listMissingShares() {
    return new MissingShares(state.getMembership(), peer)
        .listShares().stream()
            .limit(KeyRing.MAX_SHARES_PER_GRANT)
            .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /** Reveals only the control records that the peer needs for its next share. */
  private void sendRequest() {
    KeyGrantRequest.Builder request =
        KeyGrantRequest.newBuilder()
            .addAllShares(requestedShares)
            .addAllTips(EntryId.toMessages(state.getAncestry().getTips(new ChainId(peer, true))));
    Membership replayed = new Membership(state.getMembership().getFounding());
    for (EntryItem item : state.getLog().readControlItems()) {
      ReplicaState.addControlItem(replayed, item);
      request.addEntries(item.getEntry());
      if (new MissingShares(replayed, peer).canGrantAny(requestedShares)) {
        break;
      }
    }
    channel.sendMessage(SyncMessage.newBuilder().setKeyGrantRequest(request));
  }
}
