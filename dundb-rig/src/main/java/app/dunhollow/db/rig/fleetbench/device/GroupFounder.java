package app.dunhollow.db.rig.fleetbench.device;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.invitation.IssuedInvitation;
import app.dunhollow.db.replication.keys.KeyRing;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.membership.AdmissionDecision;
import app.dunhollow.db.replication.membership.ContentKey;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.membership.Membership;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/**
 * Founds a group in one session: the founder's log already has the rows, an invitation, the
 * admission of each member and their commits.
 */
final class GroupFounder {
  /** A host asks for a snapshot of a group above this size. */
  private static final int MIN_SNAPSHOT_BYTES = 16 * 1024;

  private final ShardContext context;
  private final LoadMember founder;
  private final Membership membership;
  private final List<Entry> entries = new ArrayList<>();
  private List<EntryId> controlTips = List.of();

  /** Creates the group and its entries. The first of {@code devices} is the founder. */
  GroupFounder(FleetCredential credential, List<LoadDevice> devices, int contentBytes) {
    context = devices.get(0).context;
    Identity key = devices.get(0).key;
    Founding founding = createFounding(credential, key);
    membership = new Membership(founding);
    List<ContentKey> contentKeys = new KeyRing(membership, key, List.of()).getHeadKeys();
    IssuedInvitation issued =
        IssuedInvitation.create(
            membership,
            key.getId(),
            List.of(),
            contentKeys,
            InvitationOptions.DEFAULT,
            context.environment);
    LoadGroup group =
        new LoadGroup(founding, issued.invitation(), contentKeys.get(0), contentBytes);
    List<LoadMember> members =
        devices.stream().map(device -> new LoadMember(device, group, false)).toList();
    founder = members.get(0);
    for (ByteString block : group.listContentBlocks()) {
      entries.add(founder.signCommit(Entry.KIND_ADMIN_COMMIT, block));
    }
    appendControl(issued.controlRecord());
    members.subList(1, members.size()).forEach(member -> admitDevice(member.device.key.getId()));
    for (int index = 0; index < context.options.memberCommitCount; index++) {
      members.forEach(
          member -> entries.add(member.signCommit(Entry.KIND_COMMIT, LoadGroup.getRow())));
    }
    members.subList(1, members.size()).forEach(member -> member.log.addGroupTips());
  }

  LoadGroup getGroup() {
    return founder.group;
  }

  /** Runs {@code onEnd} once the log is replicated, and one host has a snapshot if it needs one. */
  void uploadGroup(Runnable onEnd) {
    Runnable stopFounder =
        () -> {
          founder.stop();
          onEnd.run();
        };
    founder.log.appendEntries(
        entries,
        () -> {
          HostSession upstream = founder.getUpstream();
          long logBytes = entries.stream().mapToLong(entry -> entry.toByteString().size()).sum();
          if (upstream != null && logBytes > MIN_SNAPSHOT_BYTES) {
            upstream.offerSnapshot(stopFounder);
          } else {
            stopFounder.run();
          }
        });
    founder.start(null, () -> {});
  }

  /** Abandons {@link #uploadGroup}, and returns whether the log was replicated. */
  boolean cancelUpload() {
    founder.stop();
    return !founder.log.hasUnreplicatedEntries();
  }

  private Founding createFounding(FleetCredential credential, Identity key) {
    HostList list = credential.getHostList();
    Endpoint firstHost = list.getHosts().get(0).endpoint();
    Founding founding;
    do {
      founding = Founding.create(key, List.of(), credential, context.random);
    } while (context.options.oneUpstream
        && !list.selectHosts(founding.getGroupId()).get(0).equals(firstHost));
    return founding;
  }

  private void admitDevice(MachineId device) {
    AdmissionDecision decision =
        membership.decideAdmission(
            founder.device.key.getId(),
            device,
            founder.group.invitation.createJoinProof(device),
            List.of(),
            System.currentTimeMillis());
    appendControl(((AdmissionDecision.Admit) decision).controlRecord());
  }

  private void appendControl(ByteString record) {
    Identity key = founder.device.key;
    Entry entry =
        Entry.sign(
            founder.group.id, key, Entry.KIND_CONTROL, controlTips, ByteString.EMPTY, record);
    membership.addRecord(entry.getId().hash(), key.getId(), record);
    founder.group.recordEntry(entry.getId());
    controlTips = List.of(entry.getId());
    entries.add(entry);
  }
}
