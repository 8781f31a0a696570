package app.dunhollow.db.replication;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.feature.FeatureSet;
import java.util.List;

/**
 * A group's feature level, and the machines that are known not to support this release's highest.
 * Below that level, a machine with a cap is outdated too.
 */
public record FeatureLevelStatus(
    int level,
    List<MachineId> outdatedDevices,
    List<MachineId> outdatedHosts,
    boolean storesLocalDateTimesAsText) {
  /** The status before the founding record, and on a host. */
  public static final FeatureLevelStatus INITIAL =
      new FeatureLevelStatus(FeatureSet.BASE_LEVEL, List.of(), List.of());

  /** Creates the status of a group whose founding record selects no later form of values. */
  public FeatureLevelStatus(
      int level, List<MachineId> outdatedDevices, List<MachineId> outdatedHosts) {
    this(level, outdatedDevices, outdatedHosts, false);
  }
}
