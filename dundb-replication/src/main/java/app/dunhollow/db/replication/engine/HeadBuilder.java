package app.dunhollow.db.replication.engine;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.maintenance.SnapshotBuildTimer;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.OrdinaryAdmissions;
import app.dunhollow.db.replication.membership.wire.InvitationRecord;
import app.dunhollow.db.replication.proto.HeadInvitation;
import app.dunhollow.db.replication.proto.HeadRecord;
import app.dunhollow.db.replication.quota.HostQuota;
import app.dunhollow.db.replication.quota.QuotaUsage;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.InviterCommits;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.state.SnapshotRequirement;
import app.dunhollow.db.replication.topology.ClosureConfirmations;
import app.dunhollow.db.replication.topology.HostForwarding;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives a host's {@link HeadRecord} from the state of a group. */
public final class HeadBuilder {
  /** An invitation expires by the fleet's time, which can be behind this host's. */
  private static final long CLOCK_MARGIN_MILLIS = 24 * 3_600_000L;

  private HeadBuilder() {}

  /** Returns null if the group needs the engine for every commit. */
  public static @Nullable HeadRecord buildHead(
      ReplicaState state, HostPolicy policy, boolean devicesNeedEngine) {
    HostList list = policy.getHostList();
    if (!HostForwarding.isLiveHost(state)
        || state.getLog().getEnd() == 0
        || state.isUpgradeRequired()
        || !state.getMembership().getHosts().equals(list.selectHosts(state.getGroupId()))) {
      return null;
    }
    Membership membership = state.getMembership();
    QuotaUsage usage = new HostQuota(state, policy).measureUsage();
    HeadRecord.Builder head =
        HeadRecord.newBuilder()
            // Read before max_log_bytes, so that an order between the two invalidates the record.
            .setOrderedQuotaBytes(policy.getOrderedQuotaBytes(state.getGroupId()))
            .setAuthorizedQuotaBytes(usage.authorizedQuotaBytes())
            .setUsedBytesOffset(
                usage.usedBytes()
                    - state.getLog().getCommitBytes()
                    - state.getLog().getControlBytes())
            .setLogEnd(state.getLog().getEnd())
            .setControlBytes(state.getLog().getControlBytes())
            .setSnapshotWeight(state.getSnapshots().getCurrentWeight())
            .setListVersion(list.getVersion())
            .setOwnersHash(computeOwnersHash(list, state.getGroupId()))
            .setFeatures(state.getMachine().features().bits())
            .setMaxLogBytes(
                new HostQuota(state, policy).countRemainingBytes(policy)
                    + state.getLog().getCommitBytes()
                    + state.getLog().getControlBytes())
            .setQuietSnapshotBytes(SnapshotBuildTimer.computeDueBytes(state, /* quiet= */ true))
            .setBusySnapshotBytes(SnapshotBuildTimer.computeDueBytes(state, /* quiet= */ false))
            .setDevicesNeedEngine(devicesNeedEngine);
    Set<InvitationRecord> invitations = Collections.newSetFromMap(new IdentityHashMap<>());
    OrdinaryAdmissions.describeMembership(membership, head);
    for (MachineId device : membership.listAdmittedDevices()) {
      InvitationRecord invitation = membership.findInvitationOf(device);
      if (invitation != null) {
        invitations.add(invitation);
      }
    }
    for (HeadInvitation invitation : OrdinaryAdmissions.listInvitations(membership)) {
      invitations.add(membership.getInvitationRecord(invitation.getInvitationId()));
      head.addInvitations(describeJoins(state, invitation));
    }
    return head.setRequirement(SnapshotRequirement.combineRequirements(invitations)).build();
  }

  /**
   * Like {@link #buildHead}, for a group that has just been copied. This host does not know yet
   * which snapshots and closures the other hosts have stored.
   */
  public static @Nullable HeadRecord buildHeadOfCopy(ReplicaState state, HostPolicy policy) {
    Membership membership = state.getMembership();
    long wallMillis = state.getMachine().environment().clock().getWallMillis();
    boolean mayAwaitSnapshot =
        membership.getInvitations().stream()
            .filter(
                view ->
                    !view.revoked() && wallMillis - CLOCK_MARGIN_MILLIS < view.expiresAtMillis())
            .map(view -> Bytes.decodeText(view.invitationId()))
            .anyMatch(
                id ->
                    SnapshotRequirement.getMemberInvitation(membership, id).getRequiresSnapshot());
    return buildHead(
        state, policy, mayAwaitSnapshot || ClosureConfirmations.hasUnconfirmedClosure(state));
  }

  /** Returns the value for {@code HeadRecord.owners_hash}. */
  public static long computeOwnersHash(HostList list, GroupId groupId) {
    List<ByteString> parts = new ArrayList<>();
    for (Endpoint owner : list.selectHosts(groupId)) {
      parts.add(owner.id().bytes());
      owner.addresses().forEach(address -> parts.add(ByteString.copyFromUtf8(address.uri())));
    }
    return Hashes.computeHash("dundb/owners/1", parts.toArray(new ByteString[0]))
        .asReadOnlyByteBuffer()
        .getLong();
  }

  /** Applies those conditions of {@code Donor} that do not depend on the joiner. */
  private static HeadInvitation describeJoins(ReplicaState state, HeadInvitation invitation) {
    ByteString id = invitation.getInvitationId();
    StoredSnapshot snapshot = state.getSnapshots().getCurrent();
    if (!InviterCommits.areHeld(state, id)
        || !SnapshotRequirement.isMetBySnapshot(
            state.getMembership().getInvitationRecord(id), snapshot)) {
      return invitation;
    }
    HeadInvitation.Builder served = invitation.toBuilder().setServesJoins(true);
    if (snapshot != null) {
      served.addAllKeyShares(
          state
              .getKeyRing()
              .listSharesOf(snapshot.getManifest().getKeyId(), List.of(invitation.getPublicKey())));
    }
    return served.build();
  }
}
