package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.membership.wire.AddressRecord;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/** Compares the features in the devices' latest address records with the group's feature level. */
public final class DeviceLevels {
  private final Membership membership;
  private final AuthorityGraph graph;

  public DeviceLevels(Membership membership) {
    this.membership = membership;
    graph = membership.getGraph();
  }

  /**
   * Returns whether a machine with {@code features} keeps the group below {@link
   * FeatureSet#LATEST_LEVEL}, or cannot read it at that level.
   */
  public boolean isOutdated(FeatureSet features) {
    return FeatureSet.LATEST_LEVEL
        > (membership.getFeatureLevel() < FeatureSet.LATEST_LEVEL
            ? features.getAllowedLevel()
            : features.getReadableLevel());
  }

  /** Returns the present devices that are outdated by their records, in the order of their ids. */
  public List<MachineId> listOutdatedDevices() {
    List<MachineId> devices = new ArrayList<>(graph.addresses.getPossiblyOutdatedDevices());
    devices.removeIf(device -> !isRecordedAsOutdated(device) || membership.getRole(device) == null);
    return devices;
  }

  /** Returns whether another device would misjudge {@code self}, which has {@code features}. */
  public boolean needsAnnouncement(MachineId self, FeatureSet features) {
    return graph.grantsByDevice.size() > 1
        && isRecordedAsOutdated(self) != isOutdated(features)
        && membership.getRole(self) != null;
  }

  /** Returns an address record of {@code self} that changes only its {@code features}. */
  public ByteString createAnnouncement(MachineId self, FeatureSet features) {
    return membership
        .createRecordBuilder(null)
        .setAddresses(
            AddressRecord.newBuilder()
                .addAllAddresses(graph.addresses.getUris(self))
                .setFeatures(features.bits()))
        .build()
        .toByteString();
  }

  /**
   * Returns whether only former members have written the level record. A release that cannot read
   * that record would then ignore it.
   */
  public boolean needsRepetition() {
    return membership.getFeatureLevel() > FeatureSet.BASE_LEVEL
        && graph.level.getAuthors().stream().allMatch(author -> membership.getRole(author) == null);
  }

  /** Returns whether the founder allowed the latest level; only then does it set that flag. */
  public boolean isFoundedByLatestRelease() {
    return membership.getFounding().storesLocalDateTimesAsText();
  }

  /** Returns whether {@code device} is the founder, and has not yet announced its features. */
  public boolean isFounderWithoutFeatures(MachineId device) {
    return device.equals(membership.getFounding().getFounder())
        && graph.addresses.getFeatures(device).equals(FeatureSet.NONE);
  }

  private boolean isRecordedAsOutdated(MachineId device) {
    return isOutdated(graph.addresses.getFeatures(device))
        && !graph.level.getAuthors().contains(device);
  }
}
