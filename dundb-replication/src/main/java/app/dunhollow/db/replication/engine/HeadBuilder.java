package app.dunhollow.db.replication.engine;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.maintenance.SnapshotBuildTimer;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.OrdinaryAdmissions;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.membership.wire.InvitationRecord;
import app.dunhollow.db.replication.proto.HeadRecord;
import app.dunhollow.db.replication.quota.HostQuota;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.state.SnapshotRequirement;
import app.dunhollow.db.replication.topology.HostForwarding;
import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.TreeSet;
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
            .addAllInvitations(OrdinaryAdmissions.listInvitations(membership))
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
    Set<ByteString> writers = new TreeSet<>(Bytes.ORDER);
    Set<ByteString> readers = new TreeSet<>(Bytes.ORDER);
    for (MachineId device : membership.listAdmittedDevices()) {
      Role role = membership.getRole(device);
      InvitationRecord invitation = membership.findInvitationOf(device);
      if (role != null) {
        (role.canWrite() ? writers : readers).add(device.bytes());
      }
      if (invitation != null) {
        invitations.add(invitation);
      }
    }
    return head.addAllWriters(writers)
        .addAllReaders(readers)
        .setRequirement(SnapshotRequirement.combineRequirements(invitations))
        .build();
  }
}
