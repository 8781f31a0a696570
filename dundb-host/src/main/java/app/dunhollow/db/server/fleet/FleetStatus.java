package app.dunhollow.db.server.fleet;

import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.feature.Feature;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.fleet.FleetHost;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.server.proto.FleetRequest;
import app.dunhollow.db.server.proto.FleetResponse;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What the hosts of a fleet report to its operator.
 *
 * @param missingHosts the unreachable former hosts whose groups may have no other copy
 */
public record FleetStatus(HostList hostList, List<Entry> entries, List<FleetHost> missingHosts) {
  /**
   * One present or former host.
   *
   * @param response null if the host is unreachable
   */
  public record Entry(FleetHost host, boolean listed, @Nullable FleetResponse response) {}

  /** Sends the list of {@code directory} to every present and former host, and awaits them all. */
  public static FleetStatus publishAndQuery(FleetDirectory directory, @Nullable String proxyUri) {
    HostList list = FleetFiles.readHostList(directory.getHostListFile());
    return directory
        .callAsOperator(
            proxyUri, machine -> queryHosts(machine, list, directory.listKnownHosts()).join())
        .reviewFormerHosts(directory);
  }

  /** Records the former sole hosts that are drained, and adds those that are missing. */
  private FleetStatus reviewFormerHosts(FleetDirectory directory) {
    List<FleetHost> missing = new ArrayList<>();
    for (Entry entry : entries) {
      if (!entry.listed() && directory.mayHoldOnlyCopies(entry.host())) {
        if (entry.response() == null) {
          missing.add(entry.host());
        } else if (isSettled(entry)) {
          directory.recordDrained(entry.host());
        }
      }
    }
    return new FleetStatus(hostList, entries, missing);
  }

  /** Sends {@code list} to {@code hosts}, as {@code operator}. */
  public static CompletableFuture<FleetStatus> queryHosts(
      Machine operator, HostList list, Collection<FleetHost> hosts) {
    FleetRequest request =
        FleetRequest.newBuilder()
            .setListVersion(list.getVersion())
            .setHostList(list.toByteString())
            .build();
    List<CompletableFuture<Entry>> entries = new ArrayList<>();
    for (FleetHost host : hosts) {
      boolean listed = list.findHost(host.endpoint().id()) != null;
      entries.add(
          FleetCall.callHost(operator, host.endpoint(), request)
              .handle((response, failure) -> new Entry(host, listed, response)));
    }
    return CompletableFuture.allOf(entries.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            unused ->
                new FleetStatus(
                    list, entries.stream().map(CompletableFuture::join).toList(), List.of()));
  }

  /**
   * Returns the newest list of this operator that a host has instead of {@link #hostList}, or null.
   */
  public @Nullable HostList findConflictingList() {
    return entries.stream()
        .map(Entry::response)
        .filter(response -> response != null && !response.getHostList().isEmpty())
        .map(response -> HostList.parse(response.getHostList()))
        .filter(list -> list.getOperator().equals(hostList.getOperator()))
        .max(Comparator.comparingLong(HostList::getVersion))
        .orElse(null);
  }

  /**
   * Returns the running hosts that do not announce {@code feature}, and the unreachable listed
   * ones.
   */
  List<String> listHostsWithout(Feature feature) {
    return entries.stream()
        .filter(
            entry -> {
              FleetResponse response = entry.response();
              return response == null
                  ? entry.listed()
                  : !new FeatureSet(response.getStatus().getFeatures()).contains(feature);
            })
        .map(entry -> entry.host().stableId())
        .toList();
  }

  /**
   * Returns how many copies are on a host that no longer owns their group. Only such a copy can
   * share its zone with another.
   */
  public long countMisplacedCopies() {
    return entries.stream()
        .map(Entry::response)
        .mapToLong(response -> response == null ? 0 : response.getStatus().getMisplacedGroupCount())
        .sum();
  }

  /** Returns whether every listed host is up to date, and no running host has work left. */
  public boolean isSettled() {
    return missingHosts.isEmpty() && entries.stream().allMatch(this::isSettled);
  }

  private boolean isSettled(Entry entry) {
    FleetResponse response = entry.response();
    return response == null
        ? !entry.listed()
        : response.getListVersion() == hostList.getVersion()
            && response.getHostList().isEmpty()
            && response.getStatus().getPendingRepairCount() == 0
            && (entry.listed() || response.getStatus().getStoredGroupCount() == 0);
  }
}
