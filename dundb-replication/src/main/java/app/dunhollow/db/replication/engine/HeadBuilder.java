package app.dunhollow.db.replication.engine;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.maintenance.SnapshotBuildTimer;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.OrdinaryAdmissions;
import app.dunhollow.db.replication.membership.wire.InvitationRecord;
import app.dunhollow.db.replication.proto.HeadInvitation;
import app.dunhollow.db.replication.proto.HeadRecord;
import app.dunhollow.db.replication.quota.HostQuota;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.InviterCommits;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.state.SnapshotRequirement;
import app.dunhollow.db.replication.topology.HostForwarding;
import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives a host's {@link HeadRecord} from the state of a group. */
public final class HeadBuilder {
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
    HeadRecord.Builder head =
        HeadRecord.newBuilder()
            .setLogEnd(state.getLog().getEnd())
            .setControlBytes(state.getLog().getControlBytes())
            .setSnapshotWeight(state.getSnapshots().getCurrentWeight())
            .setListVersion(list.getVersion())
            .setFeatures(state.getMachine().features().bits())
            .setMaxLogBytes(
                new HostQuota(state, policy).getQuotaBytes(policy)
                    - state.getSnapshots().countLogItemBytes())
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
