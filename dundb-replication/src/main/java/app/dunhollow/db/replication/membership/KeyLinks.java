package app.dunhollow.db.replication.membership;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.replication.membership.wire.KeyLinkRecord;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The links from the old key of a restored device to its new one. A link that the removal of the
 * old key had not seen is <em>unconfirmed</em>: a thief can write one too, so it grants nothing
 * until an admin confirms it. See journal/restored-device-keys.md.
 */
public final class KeyLinks {
  /** Bounds the records that a removed key can cause. */
  private static final int MAX_UNCONFIRMED_LINKS_PER_MEMBER = 8;

  private final Membership membership;
  private final AuthorityGraph graph;

  public KeyLinks(Membership membership) {
    this.membership = membership;
    graph = membership.getGraph();
  }

  /**
   * Returns null if {@code newKey} is already linked, or {@code oldKey} is no confirmed member. An
   * unconfirmed link is replaced if {@code oldKey} has been admitted again.
   */
  public @Nullable ByteString createRecord(
      Identity oldKey, Identity newKey, Supplier<List<Address>> addresses) {
    Authority authority = membership.getResolution().findAuthority(oldKey.getId());
    if ((isKnown(newKey.getId()) && findRelinkGrantId(newKey.getId()) == null)
        || authority == null
        || !membership.getResolution().isConfirmed(authority)
        || membership.isDeleted()) {
      return null;
    }
    return wrapLink(signLink(authority.device().id, oldKey, newKey, addresses.get()));
  }

  /**
   * Returns the grant to which {@code newKey} can be linked again: its link is unconfirmed, and its
   * old key has been admitted again since the removal. Otherwise returns null.
   */
  public @Nullable ByteString findRelinkGrantId(MachineId newKey) {
    DeviceGrant oldGrant = graph.oldGrantsByLinkedGrant.get(findUnconfirmedGrant(newKey));
    Resolution resolution = membership.getResolution();
    Authority authority = oldGrant == null ? null : resolution.findAuthority(oldGrant.device);
    if (authority == null || !resolution.isConfirmed(authority) || membership.isDeleted()) {
      return null;
    }
    boolean isLinked =
        graph.getGrants(newKey).stream()
            .anyMatch(grant -> graph.oldGrantsByLinkedGrant.get(grant) == authority.device());
    return isLinked ? null : authority.device().id;
  }

  /**
   * Returns the serialized link from {@code grantId}, which a peer's {@link #findRelinkGrantId}
   * returned, to {@code presentKey}, signed by one of {@code ownKeys}. Returns null if that key has
   * no old key.
   */
  public @Nullable ByteString createRelink(
      ByteString grantId, Identity presentKey, List<Identity> ownKeys, List<Address> addresses) {
    return graph.getGrants(presentKey.getId()).stream()
        .map(graph.oldGrantsByLinkedGrant::get)
        .filter(Objects::nonNull)
        .flatMap(oldGrant -> ownKeys.stream().filter(key -> key.getId().equals(oldGrant.device)))
        .findFirst()
        .map(oldKey -> signLink(grantId, oldKey, presentKey, addresses).toByteString())
        .orElse(null);
  }

  /**
   * Returns the record for the result of {@link #createRelink} on {@code newKey}, or null unless it
   * is a correctly signed link from the result of {@link #findRelinkGrantId}.
   */
  public @Nullable ByteString createRelinkRecord(MachineId newKey, ByteString serializedLink) {
    KeyLinkRecord link;
    try {
      link = KeyLinkRecord.parseFrom(serializedLink);
    } catch (InvalidProtocolBufferException e) {
      return null;
    }
    return link.getNewDevice().equals(newKey.bytes())
            && link.getOldDeviceGrant().equals(findRelinkGrantId(newKey))
            && hasValidSignatures(
                graph, link, requireNonNull(graph.deviceGrants.get(link.getOldDeviceGrant())))
        ? wrapLink(link)
        : null;
  }

  /**
   * Returns a copy of the unconfirmed link to {@code device} in {@code proof}, so that the admins
   * see it. Returns null if there is none, or if this machine has it.
   */
  public @Nullable ByteString createCopy(Membership proof, MachineId device) {
    DeviceGrant grant = new KeyLinks(proof).findUnconfirmedGrant(device);
    if (grant == null || isKnown(device)) {
      return null;
    }
    KeyLinkRecord link = ((RecordNode) grant.dependencies.get(0)).content.getKeyLink();
    DeviceGrant oldGrant = graph.deviceGrants.get(link.getOldDeviceGrant());
    if (oldGrant == null) {
      return null;
    }
    long linkCount =
        listUnconfirmedGrants(graph, membership.getResolution()).stream()
            .filter(other -> other.member == oldGrant.member)
            .count();
    return linkCount < MAX_UNCONFIRMED_LINKS_PER_MEMBER ? wrapLink(link) : null;
  }

  /** Returns whether {@code device} has any grant, in effect or not. */
  public boolean isKnown(MachineId device) {
    return graph.grantsByDevice.containsKey(device);
  }

  /** Returns whether a restored copy of {@code device} is a member under its own key. */
  public boolean hasSuccessor(MachineId device) {
    return graph.oldGrantsByLinkedGrant.entrySet().stream()
        .anyMatch(
            link ->
                link.getValue().device.equals(device)
                    && membership.getResolution().isActive(link.getKey()));
  }

  /** Returns the key from which restores have led to {@code device}, or else {@code device}. */
  public MachineId findOriginalKey(MachineId device) {
    MachineId original = device;
    for (DeviceGrant grant : graph.getGrants(device)) {
      for (DeviceGrant old = graph.oldGrantsByLinkedGrant.get(grant);
          old != null;
          old = graph.oldGrantsByLinkedGrant.get(old)) {
        original = old.device;
      }
    }
    return original;
  }

  public boolean isUnconfirmed(MachineId device) {
    return findUnconfirmedGrant(device) != null;
  }

  /**
   * Returns whether {@code newKey} can admit with each open invitation that needs {@code oldKey}.
   * The restore at {@code restoredAtMillis} has ended the older limited ones.
   */
  public boolean canTakeOverInvitations(MachineId oldKey, MachineId newKey, long restoredAtMillis) {
    boolean hasHosts = !membership.getHosts().isEmpty();
    return new InvitationClosures(membership)
        .listOpenInvitations().stream()
            .filter(open -> !open.exhausted())
            .map(open -> requireNonNull(graph.invitationsByRecord.get(open.recordId())))
            .filter(
                invitation ->
                    !invitation.isLimited() || invitation.getCreatedAtMillis() >= restoredAtMillis)
            .allMatch(
                invitation ->
                    invitation.allowsDonor(newKey, hasHosts)
                        || graph.getGrants(newKey).stream()
                            .anyMatch(grant -> inheritsInvitation(graph, grant, invitation))
                        || !invitation.allowsDonor(oldKey, false));
  }

  /**
   * Returns whether {@code donor} may admit with {@code invitation} because one of its old keys
   * may. Two copies of a device cannot share the count of a limited invitation.
   */
  static boolean inheritsInvitation(
      AuthorityGraph graph, DeviceGrant donor, InvitationGrant invitation) {
    DeviceGrant oldGrant = graph.oldGrantsByLinkedGrant.get(donor);
    while (oldGrant != null && !invitation.allowsDonor(oldGrant.device, false)) {
      oldGrant = graph.oldGrantsByLinkedGrant.get(oldGrant);
    }
    return oldGrant != null && !invitation.isLimited();
  }

  @Nullable DeviceGrant findUnconfirmedGrant(MachineId device) {
    return listUnconfirmedGrants(graph, membership.getResolution()).stream()
        .filter(grant -> grant.device.equals(device))
        .findFirst()
        .orElse(null);
  }

  /** Returns the grants that lack only a confirmation, in the order of their ids. */
  static List<DeviceGrant> listUnconfirmedGrants(AuthorityGraph graph, Resolution resolution) {
    List<DeviceGrant> grants = new ArrayList<>(0);
    graph.oldGrantsByLinkedGrant.forEach(
        (grant, oldGrant) -> {
          if (resolution.isValid(oldGrant)
              && !resolution.isValid(grant)
              && !resolution.revokedGrants.contains(grant)
              && resolution.findAuthority(grant.device) == null) {
            grants.add(grant);
          }
        });
    // A former member's unconfirmed grant gives no role either.
    for (DeviceGrant grant : resolution.unconfirmedGrants) {
      if (resolution.findAuthority(grant) != null
          && resolution.findAuthority(grant.device) == null) {
        grants.add(grant);
      }
    }
    grants.sort(Comparator.comparing(grant -> grant.id, Bytes.ORDER));
    return grants;
  }

  /** An admin cannot return a device to a member that outranks it. */
  static boolean mayConfirm(Authority admin, DeviceGrant grant, Resolution resolution) {
    return (admin.device().member == grant.member
            && Recovery.ORDER.compare(admin.device().recovery, grant.recovery) <= 0)
        || grant.member.roles.stream()
            .noneMatch(
                role ->
                    resolution.isActive(role)
                        && resolution.seniority.isSeniorAdmin(new Authority(grant, role), admin));
  }

  /**
   * Adds {@code record} to {@code graph}, and returns the id of its grant. Verifies the signatures
   * for the reason that {@link RecoveryLinker} gives.
   */
  static ByteString linkRecord(AuthorityGraph graph, RecordNode record, DeviceGrant oldGrant) {
    KeyLinkRecord link = record.content.getKeyLink();
    MachineId device = new MachineId(link.getNewDevice());
    ByteString hash = computeSignedHash(graph, link);
    RecordLinker.checkRule(hasValidSignatures(graph, link, oldGrant), "invalid key link");
    ByteString id = RecordOrder.toId(hash);
    DeviceGrant grant = graph.deviceGrants.get(id);
    if (grant == null) {
      grant = oldGrant.createLinkedGrant(id, device, null);
      graph.addDeviceGrant(grant);
      graph.oldGrantsByLinkedGrant.put(grant, oldGrant);
    }
    record.addDependency(oldGrant);
    graph.addIssuer(grant, record, link.getAddressesList());
    return id;
  }

  private static boolean hasValidSignatures(
      AuthorityGraph graph, KeyLinkRecord link, DeviceGrant oldGrant) {
    ByteString hash = computeSignedHash(graph, link);
    return Identity.verifySignature(oldGrant.device, hash, link.getOldSignature())
        && Identity.verifySignature(
            new MachineId(link.getNewDevice()), hash, link.getNewSignature());
  }

  private KeyLinkRecord signLink(
      ByteString oldGrantId, Identity oldKey, Identity newKey, List<Address> addresses) {
    KeyLinkRecord.Builder link =
        KeyLinkRecord.newBuilder()
            .setOldDeviceGrant(oldGrantId)
            .setNewDevice(newKey.getId().bytes())
            .addAllAddresses(AddressBook.encodeAddresses(addresses));
    ByteString hash = computeSignedHash(graph, link.build());
    return link.setOldSignature(oldKey.signHash(hash))
        .setNewSignature(newKey.signHash(hash))
        .build();
  }

  private ByteString wrapLink(KeyLinkRecord link) {
    return membership.createRecordBuilder(null).setKeyLink(link).build().toByteString();
  }

  private static ByteString computeSignedHash(AuthorityGraph graph, KeyLinkRecord link) {
    return Hashes.computeHash(
        "dundb/key-link",
        graph.groupId.bytes(),
        link.getOldDeviceGrant(),
        link.getNewDevice(),
        ByteString.copyFromUtf8(String.join("\n", link.getAddressesList())));
  }
}
