package app.dunhollow.db.rig.faulttest;

import app.dunhollow.db.rig.cluster.Build;
import app.dunhollow.db.rig.cluster.ChildProcess;
import java.util.List;

/**
 * The changes of build in a fault test that mixes two. In each round, one host changes its build
 * and returns. In {@code upgradeRound}, every process of {@code oldBuild} is upgraded instead, and
 * in the next round the devices restart without their cap on the feature level.
 *
 * @param upgradeRound {@link #NO_UPGRADE} if the builds stay mixed
 * @param newDeviceOptions the options of an upgraded device, which cap its level
 */
record ReleaseSchedule(Build oldBuild, int upgradeRound, List<String> newDeviceOptions) {
  static final int NO_UPGRADE = Integer.MAX_VALUE;

  boolean isOld(ChildProcess process) {
    return process.getBuild().equals(oldBuild);
  }

  /** Returns whether a host that is about to change its build should be an old one. */
  boolean prefersOldHost(int round) {
    return round % 2 == 0;
  }

  boolean upgradesProcess(int round, ChildProcess process) {
    return round == upgradeRound && isOld(process);
  }

  boolean liftsLevelCap(int round) {
    return round - 1 == upgradeRound;
  }

  /** Returns the fault kind of the next {@link #switchBuild}. */
  String getSwitchKind(ChildProcess process) {
    return isOld(process) ? "UPGRADE" : "ROLLBACK";
  }

  /** Selects the other build for the next start of {@code process}. */
  void switchBuild(ChildProcess process, List<String> newBuildOptions) {
    if (isOld(process)) {
      process.setBuild(Build.getCurrent(), newBuildOptions);
    } else {
      process.setBuild(oldBuild, List.of());
    }
  }
}
