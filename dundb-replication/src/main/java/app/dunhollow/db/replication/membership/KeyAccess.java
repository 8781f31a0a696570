package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.membership.wire.KeyShares;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** A live view of who may hold content keys, and of the records that distribute them. */
public final class KeyAccess {
  /**
   * The shares of one key in one record.
   *
   * @param valid false if a revocation excludes the record. Its recipients may then hold the key,
   *     but nothing may rely on that.
   */
  public record Distribution(MachineId author, KeyShares shares, boolean valid) {}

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
              membership.getResolution().isValid(node.source())));
    }
    return distributions;
  }

  /**
   * Returns the public keys to which new keys may be sealed: those of confirmed present devices,
   * and of unrevoked invitations that no removed device wrote or redeemed.
   *
   * @param includeExhausted whether to include invitations that can admit no further device
   */
  public Set<MachineId> getEntitledRecipients(boolean includeExhausted) {
    Resolution resolution = membership.getResolution();
    Set<MachineId> recipients = new LinkedHashSet<>();
    for (MachineId device : graph.grantsByDevice.keySet()) {
      Authority authority = resolution.findAuthority(device);
      if (authority != null && resolution.isConfirmed(authority)) {
        recipients.add(device);
      }
    }
    List<MachineId> invitationKeys = new ArrayList<>();
    for (InvitationGrant invitation : graph.invitationsByRecord.values()) {
      if (!resolution.isRevoked(invitation)
          && (includeExhausted || !invitation.isExhausted())
          && !graph.grantsByDevice.containsKey(invitation.publicKey)
          && (invitation.isRecovery() || recipients.contains(invitation.source.author))
          && invitation.admitted.stream().allMatch(grant -> recipients.contains(grant.device))) {
        invitationKeys.add(invitation.publicKey);
      }
    }
    recipients.addAll(invitationKeys);
    return recipients;
  }

  /** Returns the public keys of the invitations with which {@code device} joined. */
  public List<MachineId> getRedeemedInvitationKeys(MachineId device) {
    List<MachineId> invitationKeys = new ArrayList<>();
    for (DeviceGrant grant : graph.getGrants(device)) {
      // A negative depth marks a member that applied the recovery key without storing it.
      if (grant.invitation != null
          && (grant.linkDepth > 0 || grant.member.roles.get(0).depth >= 0)) {
        invitationKeys.add(grant.invitation.publicKey);
      }
    }
    return invitationKeys;
  }
}
