package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.membership.wire.InvalidShareRecord;
import app.dunhollow.db.replication.membership.wire.KeyShares;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** A live view of who may hold content keys, and of the records that distribute them. */
public final class KeyAccess {
  /**
   * The shares of one key in one record.
   *
   * @param reliable false if a reader wrote the record, or a revocation excludes it. Its recipients
   *     may then hold the key, but only its author relies on that.
   */
  public record Distribution(MachineId author, KeyShares shares, boolean reliable) {}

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

  private boolean isConfirmedDevice(MachineId device) {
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

  /**
   * Returns whether a present member holds {@code keyId}, or a key that wraps it, by the records.
   */
  public boolean isHeldByMember(ByteString keyId) {
    for (AuthorityGraph.KeyNode node : graph.keys) {
      KeyShares shares = node.shares();
      boolean containsKey =
          shares.getKeyId().equals(keyId)
              || shares.getPredecessorsList().stream()
                  .anyMatch(key -> key.getKeyId().equals(keyId));
      if (containsKey && reachesMember(node.source().author, shares)) {
        return true;
      }
    }
    return false;
  }

  /** The shares of a former member count for nothing once a writer has reported one of them. */
  private boolean reachesMember(MachineId distributor, KeyShares shares) {
    if (membership.getRole(distributor) != null) {
      return true;
    }
    if (graph.reportedDistributors.entrySet().stream()
        .anyMatch(
            report ->
                report.getValue().contains(distributor)
                    && membership.isTrustedForwarder(report.getKey()))) {
      return false;
    }
    Set<ByteString> recipients = new HashSet<>();
    shares.getSharesList().forEach(share -> recipients.add(share.getRecipient()));
    return membership.getDevices().stream()
        .flatMap(device -> getPublicKeys(device.id()).stream())
        .anyMatch(publicKey -> recipients.contains(publicKey.bytes()));
  }
}
