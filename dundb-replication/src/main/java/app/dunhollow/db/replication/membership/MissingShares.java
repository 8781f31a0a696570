package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import app.dunhollow.db.replication.membership.wire.KeyShares;
import app.dunhollow.db.replication.membership.wire.ShareId;
import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.Set;

/** A live view of the keys that a device that has left can derive, and that members lack. */
public final class MissingShares {
  private final Membership membership;
  private final KeyAccess access;
  private final MachineId departedDevice;

  public MissingShares(Membership membership, MachineId departedDevice) {
    this.membership = membership;
    this.departedDevice = departedDevice;
    access = new KeyAccess(membership);
  }

  /** Returns the shares in the control record {@code payload}, or none unless it is a key grant. */
  public static Set<ShareId> parseGrant(ByteString payload) {
    ControlRecord content = Membership.parseRecord(payload);
    Set<ShareId> shareIds = new LinkedHashSet<>();
    if (content == null) {
      return shareIds;
    }

    for (KeyShares key : content.getKeys().getKeysList()) {
      if (key.getPredecessorsCount() > 0 || key.getSharesCount() == 0) {
        return Set.of();
      }
      shareIds.addAll(listShareIds(key));
    }
    return shareIds;
  }

  /**
   * Returns the shares that the device has yet to grant to confirmed devices. There are none if
   * another device has removed it, or if a writer has reported one of its shares as invalid.
   */
  public Set<ShareId> listShares() {
    Set<ShareId> shareIds = new LinkedHashSet<>();
    if (membership.isDeleted()
        || !access.hasLeft(departedDevice)
        || access.isReported(departedDevice)) {
      return shareIds;
    }

    Set<ByteString> derivableKeyIds = access.findKeysHeldBy(departedDevice);
    for (MachineId device : membership.listAdmittedDevices()) {
      if (access.isConfirmedDevice(device)) {
        Set<ByteString> heldKeyIds = access.findKeysHeldBy(device);
        derivableKeyIds.stream()
            .filter(keyId -> !heldKeyIds.contains(keyId))
            .forEach(keyId -> shareIds.add(createShareId(keyId, device.bytes())));
      }
    }
    return shareIds;
  }

  /** Returns whether the records suffice for the device to grant one of {@code shareIds}. */
  public boolean canGrantAny(Set<ShareId> shareIds) {
    if (!access.hasLeft(departedDevice)) {
      return false;
    }

    Set<ByteString> derivableKeyIds = access.findKeysHeldBy(departedDevice);
    return shareIds.stream()
        .anyMatch(
            share ->
                derivableKeyIds.contains(share.getKeyId())
                    && access.isConfirmedDevice(new MachineId(share.getRecipient())));
  }

  private static Set<ShareId> listShareIds(KeyShares key) {
    Set<ShareId> shareIds = new LinkedHashSet<>();
    key.getSharesList()
        .forEach(share -> shareIds.add(createShareId(key.getKeyId(), share.getRecipient())));
    return shareIds;
  }

  private static ShareId createShareId(ByteString keyId, ByteString recipient) {
    return ShareId.newBuilder().setKeyId(keyId).setRecipient(recipient).build();
  }
}
