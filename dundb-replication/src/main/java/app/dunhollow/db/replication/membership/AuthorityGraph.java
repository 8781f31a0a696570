package app.dunhollow.db.replication.membership;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.fleet.GroupHosting;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import app.dunhollow.db.replication.membership.wire.KeyShares;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Every record whose author was entitled to write it under the grants that it names, and every
 * grant that those records issue. The graph only grows: {@link RecordLinker} adds to it, and {@link
 * RevocationResolver} decides which part of it is in effect.
 */
final class AuthorityGraph {
  /** Content keys that {@code source} distributes. */
  record KeyNode(RecordNode source, KeyShares shares) {}

  final GroupId groupId;
  final RecordNode root;
  final Map<ByteString, DeviceGrant> deviceGrants = new LinkedHashMap<>();
  final Map<ByteString, RoleGrant> roleGrants = new HashMap<>();
  final NavigableMap<MachineId, List<DeviceGrant>> grantsByDevice = new TreeMap<>();
  final Map<ByteString, HostGrant> hostGrants = new HashMap<>();
  final Map<ByteString, InvitationGrant> invitationsByRecord = new TreeMap<>(Bytes.ORDER);
  final Map<ByteString, InvitationGrant> invitationsById = new HashMap<>();
  final Map<ByteString, FleetChoice> fleets = new HashMap<>();
  final List<Revocation> revocations = new ArrayList<>();
  final List<RecordNode> confirmations = new ArrayList<>();

  final List<KeyNode> keys = new ArrayList<>();
  final List<RecordNode> drops = new ArrayList<>(0);
  final List<RecordNode> retentions = new ArrayList<>(0);
  final List<RecordNode> purges = new ArrayList<>(0);

  /** In arrival order. */
  final List<Proposal> proposals = new ArrayList<>(0);

  /** The revocations that name a device other than their author, in arrival order. */
  final Map<ByteString, Revocation> removalsByRecord = new LinkedHashMap<>(0);

  /** The key records that name removals, directly or through a previous rotation. */
  final Map<ByteString, RecordNode> rotationsByRecord = new HashMap<>(0);

  /** The last of {@link #rotationsByRecord} to be linked. */
  @Nullable RecordNode latestRotation;

  /** See {@link KeyLinks}. */
  final Map<DeviceGrant, DeviceGrant> oldGrantsByLinkedGrant = new LinkedHashMap<>();

  /** Keyed by the record id of the proposal. */
  final Map<ByteString, List<RecordNode>> endorsements = new HashMap<>();

  /** The record ids that any closure names. A void closure counts too, or keys would leak. */
  final Set<ByteString> closedInvitationIds = new HashSet<>();

  /** In arrival order. */
  final List<InvitationGrant> limitedInvitations = new ArrayList<>(0);

  /** Keyed by the record id of the revocation. */
  final Map<ByteString, List<RecordNode>> attestations = new HashMap<>();

  /** Keyed by the record id of the revocation. */
  final Map<ByteString, List<RecordNode>> revocationReceipts = new HashMap<>();

  /** For each device with a key request: the invitations that it presented. */
  final Map<MachineId, Set<ByteString>> presentedInvitationIds = new HashMap<>();

  /** For each device: the authors of the shares that it could not open. */
  final Map<MachineId, Set<MachineId>> reportedDistributors = new HashMap<>();

  final AddressBook addresses = new AddressBook();

  final List<RecordNode> deletions = new ArrayList<>(0);

  /** For each deletion's record id: the machines that have acknowledged it. */
  final Map<ByteString, Set<MachineId>> deletionReceipts = new HashMap<>();

  final GroupLevel level;

  AuthorityGraph(Founding founding, int readableLevel) {
    level = new GroupLevel(readableLevel);
    groupId = founding.getGroupId();
    MachineId founder = founding.getFounder();
    root =
        new RecordNode(
            RecordOrder.toId(groupId.bytes()), founder, ControlRecord.getDefaultInstance());
    DeviceGrant grant = new DeviceGrant(root.id, founder, new MemberGrants(), null, 0, null);
    addDeviceGrant(grant);
    addIssuer(grant, root, founding.getBody().getAddressesList());
    addRoleGrant(new RoleGrant(root.id, grant.member, Role.ADMIN, root, RoleGrant.FOUNDER_DEPTH));
    keys.add(new KeyNode(root, founding.getBody().getKey()));
    MachineId recoveryKey = founding.getRecoveryKey();
    if (recoveryKey != null) {
      addInvitation(InvitationGrant.forRecoveryKey(root, recoveryKey.bytes(), null));
    }
    GroupHosting hosting = founding.getHosting();
    if (hosting != null) {
      addHostList(new FleetChoice(root, hosting), root, hosting.getHostList());
    }
  }

  MemberGrants getFounderMember() {
    return requireNonNull(deviceGrants.get(root.id)).member;
  }

  List<RecordNode> getEndorsements(Proposal proposal) {
    return endorsements.getOrDefault(proposal.source().id, List.of());
  }

  List<DeviceGrant> getGrants(MachineId device) {
    return grantsByDevice.getOrDefault(device, List.of());
  }

  /**
   * Returns the invitation that every disk of {@code device} holds, or null if there is none. After
   * a second admission, a backup or a clone may hold only one of the two.
   */
  @Nullable InvitationGrant findHeldInvitation(MachineId device) {
    List<DeviceGrant> grants = getGrants(device);
    InvitationGrant invitation = grants.size() == 1 ? grants.get(0).invitation : null;
    return invitation == null
            || invitation.isSecretless()
            || presentedInvitationIds.containsKey(device)
        ? null
        : invitation;
  }

  void addDeviceGrant(DeviceGrant grant) {
    deviceGrants.put(grant.id, grant);
    grant.member.devices.add(grant);
    grantsByDevice.computeIfAbsent(grant.device, device -> new ArrayList<>(1)).add(grant);
    if (grant.invitation != null) {
      grant.invitation.admitted.add(grant);
    }
  }

  void addIssuer(DeviceGrant grant, RecordNode issuer) {
    grant.addDependency(issuer);
    grant.sequence = Math.min(grant.sequence, issuer.content.getSequence());
  }

  void addIssuer(DeviceGrant grant, RecordNode issuer, List<String> deviceAddresses) {
    addIssuer(grant, issuer);
    addresses.addAddresses(
        grant.device,
        false,
        issuer.getOrder(),
        deviceAddresses,
        issuer.content.getAdmission().getFeatures());
  }

  void addRoleGrant(RoleGrant grant) {
    grant.addDependency(grant.source);
    roleGrants.put(grant.id, grant);
    grant.member.roles.add(grant);
  }

  void addInvitation(InvitationGrant invitation) {
    invitationsByRecord.put(invitation.source.id, invitation);
    if (invitation.isLimited()) {
      limitedInvitations.add(invitation);
    }
    invitationsById.merge(
        invitation.getInvitationId(),
        invitation,
        BinaryOperator.minBy(Comparator.comparing(candidate -> candidate.source.getOrder())));
  }

  /** Throws {@link IllegalArgumentException}, and changes nothing, if {@code list} is malformed. */
  void addHostList(FleetChoice fleet, RecordNode source, HostList list) {
    List<Endpoint> hosts = list.selectHosts(groupId);
    fleets.put(fleet.source.id, fleet);
    fleet.addHosts(list.getVersion(), source, hosts);
    for (Endpoint host : hosts) {
      hostGrants.computeIfAbsent(host.id().bytes(), id -> new HostGrant()).addDependency(source);
    }
  }
}
