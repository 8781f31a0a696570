package app.dunhollow.db.replication.maintenance;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.DeviceKey;
import app.dunhollow.db.replication.membership.KeyLinks;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.progress.Durability;
import app.dunhollow.db.replication.progress.ProgressRecords;
import app.dunhollow.db.replication.proto.GateRecord;
import app.dunhollow.db.replication.state.Gate;
import app.dunhollow.db.replication.state.OwnAddresses;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves a restored device to its newest key, because another device may still hold the old one. See
 * journal/restored-device-keys.md.
 */
public final class KeySwitch {
  private final ReplicaState state;
  private final Durability durability;
  private final ProgressRecords records;
  private final DeviceKey newKey;
  private final MachineId newId;

  /** A position at or after that of the link; 0 until the log has the link. */
  private long linkPosition;

  private KeySwitch(
      ReplicaState state, Durability durability, ProgressRecords records, DeviceKey newKey) {
    this.state = state;
    this.durability = durability;
    this.records = records;
    this.newKey = newKey;
    newId = newKey.getIdentity().getId();
  }

  /** Returns null if the machine already acts under its newest key. */
  public static @Nullable KeySwitch createIfNeeded(
      ReplicaState state, Durability durability, ProgressRecords records) {
    List<DeviceKey> keys = state.getMachine().keys();
    DeviceKey newest = keys.isEmpty() ? null : keys.get(keys.size() - 1);
    return newest == null || newest.getIdentity().getId().equals(state.getSelf())
        ? null
        : new KeySwitch(state, durability, records, newest);
  }

  /** A join under the old key would admit its other holders too. */
  public void switchForJoin() {
    switchKey();
  }

  /** Runs before each commit. */
  public void advanceSwitch() {
    if (!state.hasFounding()) {
      return;
    }
    Gate gate = state.getGate();
    KeyLinks links = new KeyLinks(state.getMembership());
    if (gate.getPhase() == GateRecord.Phase.REMOVED && links.isKnown(newId)) {
      // The peers will tell whether the removal affects the new key too.
      gate.markReinstated();
      gate.clearRejoinRejection();
      switchKey();
    } else if (gate.isSynced()) {
      ByteString link =
          links.createRecord(
              state.getMachine().identity(),
              newKey.getIdentity(),
              () -> OwnAddresses.listAddresses(state.getMachine().selectKey(newId), state));
      if (link != null) {
        state.appendControl(link);
        linkPosition = 0;
      }
      if (links.isKnown(newId) && isSwitchDue(links)) {
        switchKey();
      }
    }
  }

  /** Switches without waiting for a peer. */
  public void switchIfLinked() {
    if (state.getMembership().getRole(newId) != null) {
      switchKey();
    }
  }

  private void switchKey() {
    records.saveRecords();
    state.switchKey(newId);
  }

  private boolean isSwitchDue(KeyLinks links) {
    Membership membership = state.getMembership();
    if (membership.getRole(state.getSelf()) == null) {
      // The log may still lack a later admission. If the removal stands, a peer reports it.
      return membership.getRole(newId) != null;
    }
    if (linkPosition == 0) {
      linkPosition = state.getLastOwnPosition(true);
    }
    return membership.getRole(newId) != null
        && durability.isStoredByPeer(linkPosition)
        && (newKey.isReachable() || !membership.getHosts().isEmpty())
        && links.canTakeOverInvitations(
            state.getSelf(), newId, state.getMachine().diskCreatedAtMillis());
  }
}
