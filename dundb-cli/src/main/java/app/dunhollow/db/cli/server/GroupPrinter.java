package app.dunhollow.db.cli.server;

import app.dunhollow.db.server.fleet.GroupAdministration;
import app.dunhollow.db.server.fleet.GroupListing;
import app.dunhollow.db.server.fleet.GroupReport;
import app.dunhollow.db.server.fleet.GroupSettings;
import app.dunhollow.db.server.proto.GroupUsage;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Prints the results of {@code dundb fleet group} as tables, or as JSON. */
record GroupPrinter(PrintWriter output, boolean json) {
  private static final String GROUP_FORMAT = "%-43s %-7s %13s %13s %-20s %6s%n";
  private static final String COPY_FORMAT = "%-10s %13s %s%n";

  void printPage(GroupListing.Page page, @Nullable String nextCursor) {
    if (json) {
      ObjectNode document = JsonNodeFactory.instance.objectNode();
      ArrayNode groups = document.putArray("groups");
      page.groups().forEach(report -> groups.add(encodeGroup(report)));
      printDocument(document.put("next_cursor", nextCursor), page.problems());
      return;
    }
    printTable(page.groups());
    if (nextCursor != null) {
      output.println("For the next page, add: --after " + nextCursor);
    }
  }

  void printGroup(GroupAdministration.Result result) {
    GroupReport report = result.report();
    if (json) {
      printDocument(encodeGroup(report), result.problems());
      return;
    }
    printTable(List.of(report));
    if (!report.copies().isEmpty()) {
      output.println();
      output.printf(COPY_FORMAT, "HOST", "BYTES", "LAST ACTIVITY");
      report
          .copies()
          .forEach(
              (host, usage) ->
                  output.printf(COPY_FORMAT, host, usage.getStoredBytes(), formatActivity(usage)));
    }
  }

  private void printDocument(ObjectNode document, List<String> warnings) {
    warnings.forEach(document.putArray("warnings")::add);
    output.println(document);
  }

  private void printTable(List<GroupReport> reports) {
    output.printf(GROUP_FORMAT, "GROUP", "STATE", "BYTES", "QUOTA", "LAST ACTIVITY", "COPIES");
    for (GroupReport report : reports) {
      GroupUsage usage = report.getUsage();
      output.printf(
          GROUP_FORMAT,
          report.groupId(),
          formatState(report.getSettings()),
          usage.getStoredBytes(),
          report.getSettings().getQuotaBytes(usage),
          report.copies().isEmpty() ? "-" : formatActivity(usage),
          report.copies().size());
    }
  }

  private static ObjectNode encodeGroup(GroupReport report) {
    GroupUsage usage = report.getUsage();
    GroupSettings settings = report.getSettings();
    ObjectNode group =
        JsonNodeFactory.instance
            .objectNode()
            .put("group_id", report.groupId().toString())
            .put("state", formatState(settings))
            .put("stored_bytes", usage.getStoredBytes())
            .put("quota_bytes", settings.getQuotaBytes(usage))
            .put("quota_set_by_operator", settings.orderedQuotaBytes() > 0)
            .put("last_activity_at", report.copies().isEmpty() ? null : formatActivity(usage));
    ArrayNode copies = group.putArray("copies");
    report
        .copies()
        .forEach(
            (host, copy) ->
                copies
                    .addObject()
                    .put("host", host)
                    .put("stored_bytes", copy.getStoredBytes())
                    .put("last_activity_at", formatActivity(copy)));
    return group;
  }

  private static String formatState(GroupSettings settings) {
    return switch (settings.access()) {
      case GROUP_ACCESS_BLOCKED -> "blocked";
      case GROUP_ACCESS_DELETED -> "deleted";
      case GROUP_ACCESS_ALLOWED, UNRECOGNIZED -> "active";
    };
  }

  private static String formatActivity(GroupUsage usage) {
    return Instant.ofEpochSecond(usage.getLastActivitySeconds()).toString();
  }
}
