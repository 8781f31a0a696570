package app.dunhollow.db.replication.membership;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.membership.wire.AdmissionRecord;
import app.dunhollow.db.replication.membership.wire.InvitationRecord;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Adds the devices of an account to the member of one of them, by <em>direct links</em>:
 * invitations that the inviter redeems for a device whose id it knows. No secret leaves the
 * inviter, and every release accepts both records.
 */
public final class AccountLinks {
  private final Membership membership;
  private final AuthorityGraph graph;
  private final MachineId self;
  private final Authority authority;

  /** Throws unless {@code self} is a confirmed member. */
  public AccountLinks(Membership membership, MachineId self) {
    this.membership = membership;
    this.self = self;
    graph = membership.getGraph();
    authority =
        new MembershipEditor(membership, self).getAuthority(Role.READER, "Linking a device");
  }

  /** Returns false if {@code device} is a member, or a removal from this member has named it. */
  public boolean canLink(MachineId device) {
    return membership.getRole(device) == null
        && !new KeyLinks(membership).isUnconfirmed(device)
        && graph.getGrants(device).stream()
            .filter(grant -> grant.member == authority.device().member)
            .noneMatch(membership.getResolution().revokedGrants::contains);
  }

  /**
   * Passes the two records that link {@code device} to {@code append}, which must add each to the
   * membership. The caller then grants the content keys.
   */
  public void linkDevice(
      MachineId device, FeatureSet features, Environment environment, Consumer<ByteString> append) {
    Identity key = Identity.generate(environment.random());
    long nowMillis = environment.clock().getWallMillis();
    append.accept(
        new MembershipEditor(membership, self)
            .createInvitation(
                InvitationRecord.newBuilder()
                    .setPublicKey(key.getId().bytes())
                    .setLinkDevice(true)
                    .setMaxUses(1)
                    .setCreatedAtMillis(nowMillis)
                    .setExpiresAtMillis(Long.MAX_VALUE)
                    .build()));
    InvitationGrant link =
        requireNonNull(graph.invitationsById.get(JoinProofs.deriveInvitationId(self, key.getId())));
    append.accept(
        membership
            .createRecordBuilder(authority)
            .setAdmission(
                AdmissionRecord.newBuilder()
                    .setInvitationRecord(link.source.id)
                    .setDevice(device.bytes())
                    .setProof(key.signHash(link.computeProofHash(graph.groupId, device, 0)))
                    .setFeatures(features.bits())
                    .setAdmittedAtMillis(nowMillis))
            .build()
            .toByteString());
  }

  /**
   * Returns the member's devices, each with the invitation id of its direct link or an empty id.
   */
  public Map<MachineId, ByteString> listDevices() {
    Map<MachineId, ByteString> linkIds = new TreeMap<>();
    for (DeviceGrant grant : authority.device().member.devices) {
      if (membership.getResolution().findAuthority(grant) != null) {
        InvitationGrant link = grant.invitation;
        linkIds.merge(
            grant.device,
            link != null && link.isDirectLink() ? link.getInvitationId() : ByteString.EMPTY,
            BinaryOperator.maxBy(Bytes.ORDER));
      }
    }
    return linkIds;
  }

  /**
   * Returns the nearest of {@code candidates} from which {@code device} descends by links, restores
   * or restored backups, or null.
   */
  public @Nullable MachineId findAncestor(MachineId device, Set<MachineId> candidates) {
    Authority present = membership.getResolution().findAuthority(device);
    DeviceGrant grant = present == null ? null : findParent(present.device());
    while (grant != null && !candidates.contains(grant.device)) {
      grant = findParent(grant);
    }
    return grant == null ? null : grant.device;
  }

  private @Nullable DeviceGrant findParent(DeviceGrant grant) {
    return grant.invitation != null && grant.invitation.terms.getLinkDevice()
        ? requireNonNull(grant.invitation.findInviter()).device()
        : graph.oldGrantsByLinkedGrant.get(grant);
  }

  /**
   * Returns whether this device has proposed the removal of every active grant of {@code device}.
   */
  public boolean hasProposedRemoval(MachineId device) {
    List<DeviceGrant> grants = new ArrayList<>(graph.getGrants(device));
    grants.removeIf(grant -> !membership.getResolution().isActive(grant));
    return graph.proposals.stream()
        .filter(proposal -> proposal.author().equals(authority))
        .map(Proposal::removal)
        .anyMatch(removal -> removal != null && removal.devices().containsAll(grants));
  }

  /** Returns the present devices whose keys {@code device} holds as a restored backup of theirs. */
  public static Set<MachineId> listHeldKeys(Membership membership, MachineId device) {
    Map<DeviceGrant, DeviceGrant> oldGrants = membership.getGraph().oldGrantsByLinkedGrant;
    Set<MachineId> keys = new TreeSet<>();
    for (DeviceGrant grant : membership.getGraph().getGrants(device)) {
      for (DeviceGrant old = oldGrants.get(grant); old != null; old = oldGrants.get(old)) {
        if (membership.getRole(old.device) != null) {
          keys.add(old.device);
        }
      }
    }
    return keys;
  }

  /** Returns what {@code device} has announced in the group of {@code membership}. */
  public static FeatureSet getFeatures(Membership membership, MachineId device) {
    return membership.getGraph().addresses.getFeatures(device);
  }
}
