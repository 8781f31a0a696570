package app.dunhollow.db.internal.account;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;

import app.dunhollow.db.GroupState;
import app.dunhollow.db.GroupStatus;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.internal.engine.GroupEngine;
import app.dunhollow.db.replication.attachment.GroupAttachments;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.proto.GateRecord;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Erases what a device no longer needs after its removal or detachment from an account. */
final class AccountErasure {
  private final AccountGroups groups;
  private final AccountStore store;

  AccountErasure(AccountGroups groups, AccountStore store) {
    this.groups = groups;
    this.store = store;
  }

  /** A directory stays until it has delivered its rows and this device's departure. */
  void eraseFormerDirectories() {
    List<ByteString> remainingIds = new ArrayList<>();
    for (ByteString id : store.getContent().getFormerDirectoryIdsList()) {
      GroupId directoryId = new GroupId(id);
      GroupStatus status = groups.findStatus(directoryId);
      if (status == null
          || status.state().isJoining()
          || status.state() == GroupState.REJECTED
          || readReplica(directoryId, AccountErasure::hasNothingToSend)) {
        groups.eraseGroup(directoryId);
      } else {
        groups.setPaused(directoryId, false);
        remainingIds.add(id);
      }
    }
    store.updateContent(
        file -> file.clearFormerDirectoryIds().addAllFormerDirectoryIds(remainingIds));
  }

  /** Returns whether another device has removed this one from the directory. */
  boolean detectRemoval() {
    GroupId directoryId = store.findDirectoryId();
    if (directoryId == null
        || (!store.getContent().getRemoved() && !isRemovedByOther(directoryId))) {
      return false;
    }
    if (!store.getContent().getRemoved()) {
      List<ByteString> ids =
          groups.listGroupIds().stream()
              .filter(id -> !store.isDirectory(id))
              .map(GroupId::bytes)
              .collect(toList());
      store.updateContent(
          file -> file.setRemoved(true).clearRemovals().addAllErasableGroupIds(ids));
    }
    return true;
  }

  /** Requires {@link #detectRemoval}. */
  void eraseGroups() {
    groups.eraseGroup(requireNonNull(store.findDirectoryId()));
    List<ByteString> erasedIds = new ArrayList<>();
    for (ByteString id : store.getContent().getErasableGroupIdsList()) {
      GroupId groupId = new GroupId(id);
      if (isErasable(groupId)) {
        groups.eraseGroup(groupId);
        erasedIds.add(id);
      }
    }
    store.updateContent(
        file -> {
          List<ByteString> remainingIds = new ArrayList<>(file.getErasableGroupIdsList());
          remainingIds.removeAll(erasedIds);
          file.clearErasableGroupIds().addAllErasableGroupIds(remainingIds);
        });
  }

  /** A thief can remove the owner's devices too, so an erasure must never destroy a last copy. */
  private boolean isErasable(GroupId groupId) {
    GroupStatus status = groups.findStatus(groupId);
    if (status != null && status.state() == GroupState.REJECTED) {
      return readReplica(
          groupId, replica -> replica.getGate().getLastJoinedPhase() == GateRecord.Phase.NONE);
    }
    return status != null
        && isRemovedByOther(groupId)
        && readReplica(groupId, replica -> replica.findForgetRefusal() == null)
        && groups.callEngine(groupId, AccountErasure::hasNoLastCopyOfAttachment)
        && readReplica(
            groupId,
            replica -> {
              Membership membership = replica.getMembership();
              String ownId = membership.getMemberId(replica.getId());
              return !membership.getHosts().isEmpty()
                  || membership.getMembers().stream()
                      .anyMatch(member -> ownId != null && !member.memberId().equals(ownId));
            });
  }

  private boolean isRemovedByOther(GroupId groupId) {
    GroupStatus status = groups.findStatus(groupId);
    return status != null
        && status.state() == GroupState.REMOVED
        && readReplica(
            groupId,
            replica ->
                replica.getGate().getPhase() == GateRecord.Phase.REMOVED
                    && replica.getGate().isRemovedByOther());
  }

  private static boolean hasNoLastCopyOfAttachment(GroupEngine engine) {
    GroupAttachments attachments = engine.getAttachments().findUpdated();
    return attachments == null || attachments.countLastCopies() == 0;
  }

  private static boolean hasNothingToSend(Replica replica) {
    Membership membership = replica.getMembership();
    return replica.getStatus().delivered()
        || (membership.getHosts().isEmpty()
            && membership.getDevices().stream()
                .allMatch(device -> device.id().equals(replica.getId())));
  }

  private boolean readReplica(GroupId groupId, Predicate<Replica> condition) {
    return groups.callEngine(
        groupId, engine -> engine.getMembership().readReplica(condition::test));
  }
}
