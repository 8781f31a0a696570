package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.proto.AttachmentSweep;
import app.dunhollow.db.replication.proto.CheckpointState;
import app.dunhollow.db.replication.proto.DeletionState;
import app.dunhollow.db.replication.quota.HostQuota;
import app.dunhollow.db.replication.state.DeletionProgress;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import app.dunhollow.db.server.attachment.HostGroups;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers the questions of a host's attachments from its groups and its policy. Thread-safe. */
record AttachmentAccess(HostedGroups groups, FleetPolicy policy, HostStorage storage)
    implements HostGroups {
  /** Returns null if only the engine knows whether {@code peer} was a writer or a host. */
  static @Nullable Access readHead(
      GroupHead head, HostPolicy policy, MachineId peer, boolean uploads) {
    List<Endpoint> hosts = policy.getHostList().selectHosts(head.groupId());
    boolean isHost = hosts.stream().anyMatch(host -> host.id().equals(peer));
    return isHost || (uploads ? head.isWriter(peer) : head.isMember(peer))
        ? new Access(!isHost, head.isWriter(peer), isHost, head.getRemainingQuotaBytes(), hosts)
        : null;
  }

  static Access readEngine(Replica replica, HostPolicy policy, MachineId peer) {
    try {
      ReplicaState state = replica.getState();
      if (!state.hasFounding() || state.getMembership().isDeleted()) {
        return Access.NONE;
      }
      Membership membership = state.getMembership();
      return new Access(
          membership.getRole(peer) != null,
          membership.getRole(peer) != null && membership.couldCommit(peer, false),
          membership.hasBeenHost(peer),
          new HostQuota(state, policy).countRemainingBytes(policy),
          List.copyOf(membership.getHosts()));
    } catch (StorageException | CorruptRecordException e) {
      return Access.NONE;
    }
  }

  @Override
  public void checkAccess(
      GroupId groupId, MachineId peer, boolean uploads, Consumer<Access> callback) {
    if (policy.getOrders().findRefusal(groupId) != null
        || storage.findDigest(groupId) == null
        || !groups.tryInspect(
            groupId,
            head -> readHead(head, policy, peer, uploads),
            replica -> readEngine(replica, policy, peer),
            callback)) {
      callback.accept(Access.NONE);
    }
  }

  @Override
  public StoredState readState(GroupId groupId) {
    RecordStore store = new RecordStore(storage.getStore(groupId));
    boolean isBlocked = policy.getOrders().findRefusal(groupId) != null;
    try {
      CheckpointState checkpoints =
          store.getMessageOrEmpty(RecordType.CHECKPOINTS.createKey(), CheckpointState.parser());
      return new StoredState(
          checkpoints.getAttachmentSweep(),
          checkpoints.getErasedAtMillis(),
          policy.getOrders().isDeleted(groupId)
              || new DeletionProgress(store).getStage() == DeletionState.Stage.ERASED,
          isBlocked);
    } catch (CorruptRecordException e) {
      return new StoredState(AttachmentSweep.getDefaultInstance(), 0, false, isBlocked);
    }
  }

  @Override
  public void updateUsage(GroupId groupId) {
    groups.getUsage().findUsage(groupId);
  }

  @Override
  public HostList getHostList() {
    return policy.getHostList();
  }

  @Override
  public boolean isFleetHost(MachineId machine) {
    return getHostList().containsHost(machine) || policy.getOrders().isFormerHost(machine);
  }

  @Override
  public boolean isReachable(MachineId host) {
    return !policy.isUnreachable(host);
  }
}
