package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.error.ErrorCode;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.FeatureLevelStatus;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.ReplicaStatus;
import app.dunhollow.db.replication.feature.FeatureSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides which features each machine announces. One that announces none stands for the previous
 * release. In half of the seeds, the new machines cap the feature level, and the releases stay
 * mixed until the last heal. In the others the level can rise at any time, and each heal upgrades
 * all.
 */
final class MixedReleases {

  private final World world;
  private final Map<SimulatedMachine, FeatureSet> features = new HashMap<>();

  /** Null without {@link Feature#MIXED_RELEASES}, and after the last heal. */
  private @Nullable Choices choices;

  private FeatureSet newFeatures = FeatureSet.ALL;

  MixedReleases(World world) {
    this.world = world;
    choices = world.findChoices(Feature.MIXED_RELEASES).orElse(null);
    if (choices != null && choices.drawPercent(50)) {
      newFeatures = FeatureSet.ALL.withMaxLevel(FeatureSet.BASE_LEVEL);
    }
  }

  /** Returns the features of the next process of {@code machine}. */
  FeatureSet getFeatures(SimulatedMachine machine) {
    return features.computeIfAbsent(
        machine,
        unused -> {
          boolean old = choices != null && choices.drawPercent(50);
          world.trace.countStateIf(old, RareState.PREVIOUS_RELEASE_STARTED);
          return old ? FeatureSet.NONE : newFeatures;
        });
  }

  /** Upgrades a machine, or rolls a host back. */
  void changeRelease(Choices stepChoices) {
    SimulatedMachine machine = stepChoices.pickOne(world.getMachines());
    boolean old = getFeatures(machine).equals(FeatureSet.NONE);
    if (old || machine instanceof SimulatedHost) {
      world.trace.countStateIf(!old, RareState.HOST_ROLLED_BACK);
      restartWith(machine, old ? newFeatures : FeatureSet.NONE);
    }
  }

  /** Precedes each heal but the last. An old device cannot converge in a group that has risen. */
  void upgradeUnlessCapped() {
    if (newFeatures.equals(FeatureSet.ALL)) {
      world.getMachines().forEach(machine -> restartWith(machine, FeatureSet.ALL));
    }
  }

  /** Precedes the last heal. */
  void finishRollout() {
    choices = null;
    newFeatures = FeatureSet.ALL;
    upgradeUnlessCapped();
  }

  /** Requires that all machines are quiet. */
  static void checkLevel(DeviceReplica device) {
    ReplicaStatus status = device.getStatus();
    FeatureLevelStatus level = status.featureLevel();
    Invariant.LEVEL_RISES.check(
        level.level() == FeatureSet.LATEST_LEVEL
            || status.state() != JoinState.WRITABLE
            || !status.caughtUp()
            || !level.outdatedDevices().isEmpty()
            || !level.outdatedHosts().isEmpty(),
        () -> device + " names no outdated machine, but reports " + status);
  }

  private void restartWith(SimulatedMachine machine, FeatureSet nextFeatures) {
    if (!nextFeatures.equals(features.put(machine, nextFeatures)) && machine.isRunning()) {
      world.trace.logEvent(machine + " changes its release to " + nextFeatures);
      machine.crash();
      startUnlessDiskFails(machine);
    }
  }

  /** A group that has to commit at its open stays closed until the heal ends the disk's fault. */
  private static void startUnlessDiskFails(SimulatedMachine machine) {
    try {
      machine.start();
    } catch (StorageException e) {
      if (e.getCode() != ErrorCode.STORAGE_FULL
          || machine.getCommitFault() != SimulatedMachine.CommitFault.DISK_FULL) {
        throw e;
      }
      machine.crash();
    }
  }
}
