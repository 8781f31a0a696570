package app.dunhollow.db.rig.cluster;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects the processes that run another build. */
public final class BuildOptions {
  private static final int ALL_PERCENT = 100;

  @Option(
      names = "--build",
      paramLabel = "DIR",
      description = "Another checkout, built by its bin/dundb, whose servers and devices are run.")
  @Nullable Path directory;

  @Option(
      names = "--build-hosts",
      paramLabel = "N",
      description = "Only the first N hosts run --build. Default: all.")
  @Nullable Integer hostCount;

  @Option(
      names = "--build-relays",
      paramLabel = "N",
      description = "Only the first N relays run --build. Default: all.")
  @Nullable Integer relayCount;

  @Option(
      names = "--build-device-percent",
      paramLabel = "N",
      description = "Only this share of the device processes runs --build. Default: 100.")
  @Nullable Integer devicePercent;

  /** Returns the build of {@code --build}, or null. Throws if the options are inconsistent. */
  public @Nullable Build findOtherBuild() {
    if (directory == null) {
      if (isMixed()) {
        throw new IllegalArgumentException(
            "--build-hosts, --build-relays and --build-device-percent need --build");
      }
      return null;
    }
    OptionChecks.requireAtLeast("--build-hosts", hostCount == null ? 0 : hostCount, 0);
    OptionChecks.requireAtLeast("--build-relays", relayCount == null ? 0 : relayCount, 0);
    OptionChecks.requireInRange("--build-device-percent", getDevicePercent(), 0, ALL_PERCENT);
    return Build.findInCheckout(directory);
  }

  /** Returns whether an option leaves some processes to this build. */
  public boolean isMixed() {
    return hostCount != null || relayCount != null || devicePercent != null;
  }

  /**
   * Returns the options of this build's devices. As in an app's rollout, they cap the feature level
   * while devices of the other build may join their groups.
   */
  public List<String> getNewDeviceOptions() {
    return directory != null && getDevicePercent() > 0
        ? List.of("--max-feature-level=1")
        : List.of();
  }

  Build selectHostBuild(int index) {
    return selectBuild(hostCount == null || index < hostCount);
  }

  Build selectRelayBuild(int index) {
    return selectBuild(relayCount == null || index < relayCount);
  }

  /** Spreads the other build evenly over the indexes, beginning with 0. */
  Build selectDeviceBuild(int processIndex) {
    return selectBuild(processIndex * getDevicePercent() % ALL_PERCENT < getDevicePercent());
  }

  private int getDevicePercent() {
    return devicePercent == null ? ALL_PERCENT : devicePercent;
  }

  private Build selectBuild(boolean other) {
    Build build = other ? findOtherBuild() : null;
    return build == null ? Build.getCurrent() : build;
  }
}
