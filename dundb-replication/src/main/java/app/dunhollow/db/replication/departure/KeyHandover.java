package app.dunhollow.db.replication.departure;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.membership.KeyAccess;
import app.dunhollow.db.replication.membership.MissingShares;
import app.dunhollow.db.replication.membership.wire.ShareId;
import app.dunhollow.db.replication.progress.Durability;
import app.dunhollow.db.replication.proto.GateRecord;
import app.dunhollow.db.replication.proto.KeyGrantRequest;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.state.Gate;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.state.StagedControls;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Lets a device that has left, and so has no sessions, grant the keys that a {@link KeyCollector}
 * requests. It may be their last holder, because a key or a member can be concurrent with its
 * departure.
 */
public final class KeyHandover {
  private final ReplicaState state;
  private final Durability durability;

  public KeyHandover(ReplicaState state, Durability durability) {
    this.state = state;
    this.durability = durability;
  }

  /** Returns whether this device has left, and knows of no removal by another device. */
  public boolean canGrantKeys() {
    return hasLeft(state.getSelf());
  }

  private boolean hasLeft(MachineId ownKey) {
    Gate gate = state.getGate();
    boolean removedByOther =
        gate.getLastJoinedPhase() == GateRecord.Phase.REMOVED
            ? gate.isRemovedByOther()
            : gate.isSendOnly();
    return durability.isFormerMember()
        && !removedByOther
        && new KeyAccess(state.getMembership()).hasLeft(ownKey);
  }

  /** Returns whether the hosts have yet to confirm that no member needs a key from this device. */
  public boolean isAwaitingRelease() {
    // A restored device joins again under a new key, and grants its keys once it is a member.
    boolean rejoining = state.getGate().getPhase() != state.getGate().getLastJoinedPhase();
    return !durability.areKeysReleased()
        && (rejoining
            ? state.getMachine().listIdentities().stream().anyMatch(key -> hasLeft(key.getId()))
            : canGrantKeys())
        && !state.getMembership().getHosts().isEmpty();
  }

  /** Grants the requested shares whose recipients the signed records prove to be entitled. */
  public void handleRequest(Channel channel, KeyGrantRequest request) {
    if (!canGrantKeys() || request.getHostsCount() > 0) {
      return;
    }

    MachineId peer = channel.getPeer();
    ByteString record = null;
    if (request.getSharesCount() > 0) {
      StagedControls evidence = new StagedControls(state, peer, state.getMembership().copy());
      evidence.addEntries(request.getEntriesList());
      // An unknown record may have removed a recipient.
      if (evidence.getMembership().hasUnknownRecord()) {
        return;
      }
      record =
          state
              .createKeyRing(evidence.getMembership())
              .createHandoverRecord(
                  request.getSharesList(), state.getMachine().environment().random());
    }

    if (record != null) {
      Entry grant = findOrAppendGrant(record, listParents(request));
      channel.sendMessage(SyncMessage.newBuilder().setKeyGrant(grant.toByteString()));
    } else if (state.getMembership().getRole(peer) == null) {
      // Each dialed peer is a member, or a host that the log or a writer has named.
      durability.recordKeysReleased();
    }
  }

  /** A grant must not follow the own records that the peer lacks, because it accepts no others. */
  private List<EntryId> listParents(KeyGrantRequest request) {
    ChainId ownRecords = new ChainId(state.getSelf(), true);
    return EntryId.fromMessages(request.getTipsList()).stream()
        .filter(tip -> tip.chain().equals(ownRecords) && state.getAncestry().containsEntry(tip))
        .distinct()
        .collect(Collectors.toList());
  }

  /** Equal requests of several peers get the same entry. */
  private Entry findOrAppendGrant(ByteString record, List<EntryId> parents) {
    Set<ShareId> shares = MissingShares.parseGrant(record);
    for (EntryItem item : state.getLog().readControlItems()) {
      Entry entry = item.parseEntry(state.getGroupId());
      if (entry.getAuthor().equals(state.getSelf())
          && entry.getParents().equals(parents)
          && MissingShares.parseGrant(entry.getPayload()).equals(shares)) {
        return entry;
      }
    }
    return state.appendControlAfter(parents, record);
  }
}
