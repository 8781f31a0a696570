package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import app.dunhollow.db.replication.membership.wire.InvalidShareRecord;
import app.dunhollow.db.replication.membership.wire.KeyRecord;
import app.dunhollow.db.replication.membership.wire.KeyShares;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A live view of who may hold content keys, and of the records that distribute them. */
public final class KeyAccess {
  /**
   * The shares of one key in one record.
   *
   * @param reliable false if a reader wrote the record, or a revocation excludes it. Its recipients
   *     may then hold the key, but only its author relies on that.
   */
  public record Distribution(MachineId author, KeyShares shares, boolean reliable) {}

  /** Keeps a rotation within the size limit of a control record. */
  private static final int MAX_REMOVAL_COUNT = 2_000;

  private final Membership membership;
  private final AuthorityGraph graph;

  public KeyAccess(Membership membership) {
    this.membership = membership;
    graph = membership.getGraph();
  }

  /**
   * Returns a number that changes whenever a key may have become unsafe or may have to be granted.
   * An ordinary admission does not change it.
   */
  public long getVersion() {
    return membership.getKeyVersion();
  }

  /** Returns the distributions in arrival order, from {@code startIndex}. */
  public List<Distribution> getDistributions(int startIndex) {
    List<Distribution> distributions = new ArrayList<>();
    for (AuthorityGraph.KeyNode node : graph.keys.subList(startIndex, graph.keys.size())) {
      distributions.add(
          new Distribution(
              node.source().author,
              node.shares(),
              membership.getResolution().isValid(node.source())
                  && (node.source().authority == null
                      || node.source().authority.role().role.canWrite())));
    }
    return distributions;
  }

  /**
   * Returns the public keys that may hold a key in use: those of confirmed present devices, and of
   * open invitations that no removed device wrote or redeemed.
   */
  public Set<MachineId> getEntitledHolders() {
    return listEntitled(true);
  }

  /** Returns the record ids of the latest removals, which a rotation must name. */
  private List<ByteString> listRemovalIds() {
    List<ByteString> ids = new ArrayList<>(graph.removalsByRecord.keySet());
    return ids.subList(Math.max(0, ids.size() - MAX_REMOVAL_COUNT), ids.size());
  }

  /** Returns the part of a rotation that names the removals. */
  KeyRecord.Builder describeRemovals() {
    KeyRecord.Builder record = KeyRecord.newBuilder();
    List<ByteString> removalIds = new ArrayList<>(listRemovalIds());
    RecordNode previous = graph.latestRotation;
    if (previous != null && membership.getFeatureLevel() >= 2) {
      record.setPreviousRotation(previous.id);
      removalIds.removeAll(findNamedRemovals(previous));
    }
    return record.addAllRemovalRecords(removalIds);
  }

  private Set<ByteString> findNamedRemovals(RecordNode keyRecord) {
    Set<ByteString> ids = new HashSet<>();
    for (RecordNode step = keyRecord;
        step != null;
        step = graph.rotationsByRecord.get(step.content.getKeys().getPreviousRotation())) {
      ids.addAll(step.content.getKeys().getRemovalRecordsList());
    }
    return ids;
  }

  /**
   * Returns whether {@code keyId} was created after every removal. A member may have granted an
   * earlier key to a removed device, in a record that this machine lacks.
   */
  public boolean followsAllRemovals(ByteString keyId) {
    return graph.keys.stream()
        .filter(node -> node.shares().getKeyId().equals(keyId))
        .limit(1)
        .map(node -> findNamedRemovals(node.source()))
        .allMatch(removalIds -> removalIds.containsAll(listRemovalIds()));
  }

  /** Returns the entitled holders other than exhausted invitations, which need no new keys. */
  public Set<MachineId> getRecipients() {
    return listEntitled(false);
  }

  private Set<MachineId> listEntitled(boolean includeExhausted) {
    Set<MachineId> recipients = new LinkedHashSet<>();
    graph.grantsByDevice.keySet().stream().filter(this::isConfirmedDevice).forEach(recipients::add);
    for (InvitationGrant invitation : graph.invitationsByRecord.values()) {
      if ((includeExhausted || !invitation.isExhausted()) && isEntitled(invitation)) {
        recipients.add(invitation.publicKey);
      }
    }
    return recipients;
  }

  /**
   * Returns whether {@code invitation} is open, and every device known to hold it may have keys.
   */
  boolean isEntitled(InvitationGrant invitation) {
    if (invitation.isAccountKey()) {
      return AccountKeys.isInEffect(invitation, membership.getResolution())
          && !graph.grantsByDevice.containsKey(invitation.publicKey);
    }
    // A recovery key must work after the removal of every device that has used it.
    if (invitation.isRecovery()) {
      return !membership.getResolution().isRevoked(invitation)
          && !graph.grantsByDevice.containsKey(invitation.publicKey)
          && (invitation == membership.getResolution().findRecoveryKey()
              || isConfirmedDevice(invitation.source.author));
    }
    return !membership.getResolution().isRevoked(invitation)
        && !graph.closedInvitationIds.contains(invitation.source.id)
        && !graph.grantsByDevice.containsKey(invitation.publicKey)
        && isConfirmedDevice(invitation.source.author)
        && invitation.admitted.stream().allMatch(grant -> isConfirmedDevice(grant.device))
        && graph.presentedInvitationIds.entrySet().stream()
            .allMatch(
                presented ->
                    isConfirmedDevice(presented.getKey())
                        || !presented.getValue().contains(invitation.getInvitationId()));
  }

  boolean isConfirmedDevice(MachineId device) {
    Authority authority = membership.getResolution().findAuthority(device);
    return authority != null && membership.getResolution().isConfirmed(authority);
  }

  /**
   * Returns the public keys whose shares {@code recipient} can open: its own and its invitation's.
   * A device does not keep a recovery key.
   */
  public List<MachineId> getPublicKeys(MachineId recipient) {
    InvitationGrant invitation = graph.findHeldInvitation(recipient);
    return invitation == null || invitation.isRecovery()
        ? List.of(recipient)
        : List.of(recipient, invitation.publicKey);
  }

  /** Returns the authors whose shares {@code recipient} has reported as invalid. */
  public Set<MachineId> getReportedDistributors(MachineId recipient) {
    return graph.reportedDistributors.getOrDefault(recipient, Set.of());
  }

  /** Returns a record that asks the other members to repeat the shares of {@code distributor}. */
  public ByteString createInvalidShareRecord(MachineId distributor) {
    return membership
        .createRecordBuilder(null)
        .setInvalidShare(InvalidShareRecord.newBuilder().setDistributor(distributor.bytes()))
        .build()
        .toByteString();
  }

  /** Returns the keys that a present member holds or can unwrap, according to the records. */
  public Set<ByteString> findKeysHeldByMembers() {
    Set<ByteString> memberKeys = new HashSet<>();
    for (Endpoint device : membership.getDevices()) {
      getPublicKeys(device.id()).forEach(publicKey -> memberKeys.add(publicKey.bytes()));
    }
    return findHeldKeys(memberKeys);
  }

  /** Returns the keys that every confirmed device holds or can unwrap, according to the records. */
  public Set<ByteString> findKeysHeldByAllMembers() {
    Set<ByteString> keyIds = findKeysHeldByMembers();
    for (Endpoint device : membership.getDevices()) {
      if (isConfirmedDevice(device.id())) {
        keyIds.retainAll(findKeysHeldBy(device.id()));
      }
    }
    return keyIds;
  }

  /** Returns the keys that {@code device} holds or can unwrap, according to the records. */
  Set<ByteString> findKeysHeldBy(MachineId device) {
    return findHeldKeys(
        getPublicKeys(device).stream().map(MachineId::bytes).collect(Collectors.toSet()));
  }

  /** Returns whether a writer has reported a share of {@code distributor} as invalid. */
  boolean isReported(MachineId distributor) {
    return graph.reportedDistributors.entrySet().stream()
        .anyMatch(
            report ->
                report.getValue().contains(distributor)
                    && membership.isTrustedForwarder(report.getKey()));
  }

  private Set<ByteString> findHeldKeys(Set<ByteString> memberKeys) {
    Set<ByteString> keyIds = new LinkedHashSet<>();
    for (AuthorityGraph.KeyNode node : graph.keys) {
      if (reachesMember(node.source().author, node.shares(), memberKeys)) {
        keyIds.add(node.shares().getKeyId());
      }
    }
    // A key arrives after the keys that it wraps.
    for (int index = graph.keys.size() - 1; index >= 0; index--) {
      KeyShares shares = graph.keys.get(index).shares();
      if (keyIds.contains(shares.getKeyId())) {
        shares.getPredecessorsList().forEach(key -> keyIds.add(key.getKeyId()));
      }
    }
    return keyIds;
  }

  /** Returns whether {@code device} has ended its own membership, and nobody has removed it. */
  public boolean hasLeft(MachineId device) {
    return findDepartedAuthority(device) != null;
  }

  /** Returns a record that distributes {@code keys}, by a member or a device that has left. */
  public ByteString createGrantRecord(MachineId self, List<KeyShares> keys) {
    Authority departed = findDepartedAuthority(self);
    return departed == null
        ? new MembershipEditor(membership, self).createKeyRecord(keys)
        : membership
            .createRecordBuilder(departed)
            .setKeys(KeyRecord.newBuilder().addAllKeys(keys))
            .build()
            .toByteString();
  }

  /** Returns whether the control record {@code payload} distributes keys. */
  public static boolean isKeyRecord(ByteString payload) {
    ControlRecord content = Membership.parseRecord(payload);
    return content != null && content.hasKeys();
  }

  private @Nullable Authority findDepartedAuthority(MachineId device) {
    if (!membership.isRemoved(device) || membership.isRemovedByOther(device)) {
      return null;
    }
    // Only an admin's departure also names the grants of its earlier memberships.
    List<DeviceGrant> grants = graph.getGrants(device);
    DeviceGrant latest = Collections.max(grants, Comparator.comparingLong(grant -> grant.sequence));
    List<DeviceGrant> requiredGrants =
        membership.getResolution().isValid(latest) ? List.of(latest) : grants;
    return graph.revocations.stream()
        .filter(revocation -> revocation.source().author.equals(device))
        .filter(revocation -> revocation.devices().containsAll(requiredGrants))
        .map(Revocation::author)
        .findFirst()
        .orElse(null);
  }

  /** The shares of a former member count for nothing once a writer has reported one of them. */
  private boolean reachesMember(
      MachineId distributor, KeyShares shares, Set<ByteString> memberKeys) {
    if (memberKeys.contains(distributor.bytes())) {
      return true;
    }
    if (isReported(distributor)) {
      return false;
    }
    return shares.getSharesList().stream()
        .anyMatch(share -> memberKeys.contains(share.getRecipient()));
  }
}
