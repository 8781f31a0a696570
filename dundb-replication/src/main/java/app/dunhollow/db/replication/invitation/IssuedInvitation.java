package app.dunhollow.db.replication.invitation;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.replication.membership.ContentKey;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.replication.membership.wire.InvitationRecord;
import com.google.protobuf.ByteString;
import java.util.List;

/** A new invitation. It works once {@code controlRecord} has been appended to the log. */
public record IssuedInvitation(
    String invitationId, Invitation invitation, ByteString controlRecord) {
  /**
   * Creates an invitation on the device {@code self}.
   *
   * @param keys sealed to the invitation, so that a host can admit while every member is offline
   * @throws app.dunhollow.db.error.PermissionDeniedException if the role of {@code self} is too low
   */
  public static IssuedInvitation create(
      Membership membership,
      MachineId self,
      List<Address> selfAddresses,
      List<ContentKey> keys,
      InvitationOptions options,
      Environment environment) {
    Invitation invitation =
        Invitation.create(
            membership,
            Invitation.generateSecret(environment.random()),
            new Endpoint(self, selfAddresses));
    MachineId publicKey = invitation.getKey().getId();
    long nowMillis = environment.clock().getWallMillis();
    long expiresAtMillis = nowMillis + options.lifetimeMillis();
    InvitationRecord.Builder terms =
        InvitationRecord.newBuilder()
            .setPublicKey(publicKey.bytes())
            .setLinkDevice(options.linkDevice())
            .setExpiresAtMillis(expiresAtMillis < nowMillis ? Long.MAX_VALUE : expiresAtMillis)
            .setMaxUses(options.maxUses());
    if (!options.linkDevice()) {
      terms.setRole(options.role().toCode());
    }
    if (options.maxUses() > 0) {
      terms.setCreatedAtMillis(nowMillis);
      membership.getHosts().forEach(host -> terms.addAdmitters(host.id().bytes()));
    }
    for (ContentKey key : keys) {
      terms.addKeys(key.createShares(List.of(publicKey), List.of(), environment.random()));
    }
    return new IssuedInvitation(
        Bytes.encodeText(invitation.getId()),
        invitation,
        new MembershipEditor(membership, self).createInvitation(terms.build()));
  }

  @Override
  public String toString() {
    return "IssuedInvitation[" + invitationId + "]";
  }
}
