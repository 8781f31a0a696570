package app.dunhollow.db.server.host;

import app.dunhollow.db.server.proto.GroupAccess;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.function.Supplier;

/** The gauges of a host's groups and of their repair. */
record MaintenanceMeters(Maintenance maintenance) implements MeterBinder {
  @Override
  public void bindTo(MeterRegistry registry) {
    MaintenanceContext context = maintenance.context;
    addGauge(registry, "stored.groups", "Groups on disk", context.storage()::getGroupCount);
    addGauge(
        registry,
        "stored.bytes",
        "Bytes of the stored groups that count against their quotas",
        () -> maintenance.usageScanner.getTotals().storedBytes());
    addGauge(
        registry,
        "groups.near.quota",
        "Stored groups that have used 90% of their quota",
        () -> maintenance.usageScanner.getTotals().nearQuotaGroupCount());
    addGauge(
        registry,
        "groups.blocked",
        "Groups of the fleet that the operator has blocked",
        () -> context.policy().getOrders().listGroups(GroupAccess.GROUP_ACCESS_BLOCKED).size());
    context.policy().getQuotaRefusals().bindTo(registry);
    addGauge(registry, "loaded.groups", "Groups in memory", context.groups()::getLoadedGroupCount);
    addGauge(
        registry,
        "groups.pending.repair",
        "Groups to fetch, hand over or rebuild",
        maintenance::getPendingRepairCount);
    addGauge(
        registry,
        "groups.under.replicated",
        "Stored groups with an unreachable owner",
        maintenance.index::countUnderReplicatedGroups);
    addGauge(
        registry,
        "groups.corrupt",
        "Groups with a corrupt record",
        maintenance.scrubber::getCorruptGroupCount);
    addGauge(
        registry,
        "host.list.version",
        "Version of the host list in use",
        () -> context.policy().getHostList().getVersion());
  }

  private static void addGauge(
      MeterRegistry registry, String name, String description, Supplier<Number> value) {
    Gauge.builder("dundb." + name, value).description(description).register(registry);
  }
}
