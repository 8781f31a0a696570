package app.dunhollow.db.replication.invitation;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.replication.membership.ContentKey;
import app.dunhollow.db.replication.membership.KeyLinks;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.replication.membership.RecoveryEditor;
import app.dunhollow.db.replication.membership.wire.InvitationRecord;
import app.dunhollow.db.replication.membership.wire.KeyShares;
import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A new invitation. It works once {@code controlRecord} has been appended to the log. */
public record IssuedInvitation(
    String invitationId, Invitation invitation, ByteString controlRecord) {
  static final int MAX_FALLBACK_COUNT = 2;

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
    List<Endpoint> fallbacks = selectFallbacks(membership, self);
    Invitation invitation =
        Invitation.create(
            membership,
            Invitation.generateSecret(environment.random()),
            new Endpoint(self, selfAddresses),
            membership.getHosts().isEmpty() || !options.allowsAnyWriter()
                ? fallbacks
                : selectStandbyWriters(membership, self, selfAddresses));
    MachineId publicKey = invitation.getKey().getId();
    long nowMillis = environment.clock().getWallMillis();
    long expiresAtMillis = nowMillis + options.lifetimeMillis();
    InvitationRecord.Builder terms =
        InvitationRecord.newBuilder()
            .setPublicKey(publicKey.bytes())
            .setLinkDevice(options.linkDevice())
            .setCreatedAtMillis(nowMillis)
            .setExpiresAtMillis(expiresAtMillis < nowMillis ? Long.MAX_VALUE : expiresAtMillis)
            .setMaxUses(options.maxUses());
    if (!options.linkDevice()) {
      terms.setRole(options.role().toCode());
    }
    if (options.maxUses() > 0) {
      membership.getHosts().forEach(host -> terms.addAdmitters(host.id().bytes()));
    }
    // An inviter that cannot serve a joiner delegates the admission. Only hosts can share a use
    // count.
    if (selfAddresses.isEmpty() || !membership.isTrustedForwarder(self)) {
      fallbacks.stream()
          .limit(options.maxUses() > 0 ? 1 : MAX_FALLBACK_COUNT)
          .forEach(writer -> terms.addAdmitters(writer.id().bytes()));
    }
    terms.addAllKeys(sealKeys(keys, publicKey, environment.random()));
    return new IssuedInvitation(
        Bytes.encodeText(invitation.getId()),
        invitation,
        new MembershipEditor(membership, self).createInvitation(terms.build()));
  }

  /** Creates a recovery key; see {@link RecoveryEditor#createKeyProposal}. */
  public static IssuedInvitation createRecoveryKey(
      Membership membership,
      Endpoint self,
      List<ContentKey> keys,
      @Nullable Invitation presentKey,
      Random random) {
    Invitation invitation =
        Invitation.create(
            membership,
            Invitation.generateSecret(random),
            self,
            selectFallbacks(membership, self.id()));
    MachineId publicKey = invitation.getKey().getId();
    return new IssuedInvitation(
        Bytes.encodeText(invitation.getId()),
        invitation,
        new RecoveryEditor(membership, self.id())
            .createKeyProposal(
                publicKey,
                sealKeys(keys, publicKey, random),
                presentKey == null ? null : presentKey.getKey()));
  }

  private static List<KeyShares> sealKeys(
      List<ContentKey> keys, MachineId publicKey, Random random) {
    return keys.stream()
        .map(key -> key.createShares(List.of(publicKey), List.of(), random))
        .collect(toList());
  }

  /** Returns the most senior other writers that have an address, unless the group has hosts. */
  static List<Endpoint> selectFallbacks(Membership membership, MachineId self) {
    return membership.getHosts().isEmpty()
        ? selectWriters(membership, self, writer -> true)
        : List.of();
  }

  /** Returns the most senior other writers that no relay among {@code selfAddresses} lists. */
  private static List<Endpoint> selectStandbyWriters(
      Membership membership, MachineId self, List<Address> selfAddresses) {
    return selectWriters(
        membership,
        self,
        writer ->
            writer.addresses().stream()
                .filter(Address::isRelayed)
                .noneMatch(selfAddresses::contains));
  }

  /** An old key comes last, because a restored device answers for it but cannot admit under it. */
  private static List<Endpoint> selectWriters(
      Membership membership, MachineId self, Predicate<Endpoint> filter) {
    return membership.getMembers().stream()
        .flatMap(
            member ->
                member.devices().stream()
                    .filter(device -> !member.unconfirmedDevices().contains(device)))
        .filter(device -> !device.equals(self) && membership.isTrustedForwarder(device))
        .sorted(Comparator.comparing(new KeyLinks(membership)::hasSuccessor))
        .map(device -> requireNonNull(membership.getDevice(device)))
        .filter(writer -> !writer.addresses().isEmpty() && filter.test(writer))
        .limit(MAX_FALLBACK_COUNT)
        .collect(toList());
  }

  @Override
  public String toString() {
    return "IssuedInvitation[" + invitationId + "]";
  }
}
