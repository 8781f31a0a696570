package app.dunhollow.db.server.host;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.expiry.ExpiryClock;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.join.JoinStream;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.membership.OrdinaryAdmissions;
import app.dunhollow.db.replication.membership.wire.JoinProof;
import app.dunhollow.db.replication.proto.HeadInvitation;
import app.dunhollow.db.replication.proto.HeadRecord;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.replication.store.RecordStore;
import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A join that a host has accepted by its head record.
 *
 * @param head the group's head after the admission, which awaits its commit
 * @param messages the whole answer to {@code request}
 */
record HeadJoin(GroupHead head, SyncMessage request, List<SyncMessage.Builder> messages) {
  /**
   * Appends the admission of {@code device} to {@code head}, or changes nothing and returns null if
   * the engine must decide the ordinary {@code request}. That includes every refusal.
   */
  static @Nullable HeadJoin tryAdmit(
      GroupHead head,
      RecordStore store,
      Machine machine,
      MachineId device,
      SyncMessage request,
      long clockOffsetMillis) {
    HeadRecord record = head.record();
    JoinProof proof = HeadMessages.parseProof(request.getJoinRequest().getProof());
    HeadInvitation invitation = findInvitation(record, proof);
    List<Address> addresses = JoinStream.findAddresses(request.getJoinRequest());
    // With a due snapshot, the engine asks for it sooner after a join.
    if (invitation == null
        || addresses == null
        || head.log().getCommitBytes() >= record.getQuietSnapshotBytes()) {
      return null;
    }
    long wallMillis = machine.environment().clock().getWallMillis();
    ByteString payload =
        OrdinaryAdmissions.createRecord(
            record,
            invitation,
            new Endpoint(device, addresses),
            proof,
            new FeatureSet(request.getFeatures()),
            ExpiryClock.computeHostAdmissionMillis(wallMillis, clockOffsetMillis));
    OrdinaryAdmissions.NewMember member =
        payload == null ? null : OrdinaryAdmissions.findNewMember(head.groupId(), payload, record);
    if (payload == null || member == null) {
      return null;
    }
    JoinStream stream;
    try {
      stream =
          JoinStream.readStream(
              head.groupId(), store, head.log(), invitation.getKeySharesList(), head::isSendable);
    } catch (CorruptRecordException e) {
      return null;
    }
    if (stream == null) {
      return null;
    }
    Identity key = machine.identity();
    Entry admission =
        Entry.sign(
            head.groupId(),
            key,
            Entry.KIND_CONTROL,
            head.log().getAncestry().getTips(new ChainId(key.getId(), /* control= */ true)),
            ByteString.EMPTY,
            payload);
    GroupHead newHead =
        head.appendEntries(
            new GroupHead.Additions(
                List.of(admission), OrdinaryAdmissions.addMember(record, member)),
            store);
    return new HeadJoin(
        newHead, request, stream.finishStream(admission, wallMillis + clockOffsetMillis));
  }

  private static @Nullable HeadInvitation findInvitation(HeadRecord record, JoinProof proof) {
    for (HeadInvitation invitation : record.getInvitationsList()) {
      if (invitation.getServesJoins()
          && invitation.getInvitationId().equals(proof.getInvitationId())) {
        return invitation;
      }
    }
    return null;
  }
}
