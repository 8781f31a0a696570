package app.dunhollow.db.cli.server;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.cli.ExitCode;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.server.command.ProxyOption;
import app.dunhollow.db.server.fleet.FleetDirectory;
import app.dunhollow.db.server.fleet.GroupAdministration;
import app.dunhollow.db.server.fleet.GroupListing;
import app.dunhollow.db.server.proto.GroupAccess;
import app.dunhollow.db.server.proto.GroupSort;
import app.dunhollow.db.server.proto.ListPosition;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code dundb fleet group}: a thin layer over {@link GroupAdministration}. */
@Command(
    name = "group",
    description = "List, inspect, limit, block or delete the stored groups.",
    subcommands = {
      FleetGroupCommand.ListGroups.class,
      FleetGroupCommand.Show.class,
      FleetGroupCommand.SetQuota.class,
      FleetGroupCommand.Block.class,
      FleetGroupCommand.Unblock.class,
      FleetGroupCommand.Delete.class,
    })
final class FleetGroupCommand {
  /** The options of every subcommand. */
  abstract static class Subcommand implements Callable<Integer> {
    @Spec private @Nullable CommandSpec spec;

    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "The directory of `fleet init`.")
    private @Nullable Path directory;

    @Option(names = "--json", description = "Print JSON.")
    private boolean json;

    @Mixin private final ProxyOption proxy = new ProxyOption();

    final <T> T callFleet(Function<GroupAdministration, T> action) {
      return GroupAdministration.callFleet(
          new FleetDirectory(requireNonNull(directory)), proxy.getUri(), action);
    }

    final GroupPrinter createPrinter() {
      return new GroupPrinter(requireNonNull(spec).commandLine().getOut(), json);
    }

    final void printWarnings(List<String> warnings) {
      warnings.forEach(requireNonNull(spec).commandLine().getErr()::println);
    }
  }

  /** {@code dundb fleet group list}. */
  @Command(name = "list", description = "Print one page of the stored groups.")
  static final class ListGroups extends Subcommand {
    @Option(
        names = "--sort",
        paramLabel = "ORDER",
        description = "largest (the default), idlest, or fullest relative to the quota.")
    private String sortName = "largest";

    @Option(
        names = "--limit",
        paramLabel = "COUNT",
        description = "The size of the page, up to 10000 (default: 100).")
    private int pageSize = 100;

    @Option(
        names = "--after",
        paramLabel = "CURSOR",
        description = "Continue after the page that printed this cursor.")
    private @Nullable String cursor;

    @Override
    public Integer call() {
      GroupSort sort =
          switch (sortName) {
            case "largest" -> GroupSort.GROUP_SORT_LARGEST;
            case "idlest" -> GroupSort.GROUP_SORT_IDLEST;
            case "fullest" -> GroupSort.GROUP_SORT_FULLEST;
            default ->
                throw new InvalidRequestException(
                    "--sort is \"" + sortName + "\", expected largest, idlest or fullest");
          };
      ListPosition after = cursor == null ? null : parseCursor(cursor);
      GroupListing.Page page = callFleet(fleet -> fleet.listGroups(sort, pageSize, after));
      ListPosition next = page.next();
      createPrinter()
          .printPage(
              page, next == null ? null : sortName + "." + Bytes.encodeText(next.toByteString()));
      printWarnings(page.problems());
      return 0;
    }

    private ListPosition parseCursor(String text) {
      String message = "--after is \"" + text + "\", expected a cursor of --sort " + sortName;
      if (!text.startsWith(sortName + ".")) {
        throw new InvalidRequestException(message);
      }
      try {
        ListPosition position =
            ListPosition.parseFrom(Bytes.decodeText(text.substring(sortName.length() + 1)));
        Bytes.checkLength("Group id", position.getGroupId(), GroupId.LENGTH);
        return position;
      } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
        throw new InvalidRequestException(message, e);
      }
    }
  }

  /** A subcommand for one group, which ends by printing it. */
  abstract static class SingleGroupCommand extends Subcommand {
    @Parameters(
        index = "0",
        paramLabel = "GROUP_ID",
        description = "The group's id. Put -- before one that starts with a hyphen.")
    private String groupIdText = "";

    abstract GroupAdministration.Result sendRequest(GroupAdministration fleet, GroupId groupId);

    @Override
    public final Integer call() {
      GroupId groupId = parseGroupId();
      GroupAdministration.Result result = callFleet(fleet -> sendRequest(fleet, groupId));
      createPrinter().printGroup(result);
      printWarnings(result.problems());
      if (result.complete()) {
        return 0;
      }
      printWarnings(
          List.of(
              "The order is stored, but too few hosts have it or an owner ignores it. Repeat the"
                  + " command when those hosts are back or upgraded."));
      return ExitCode.RETRYABLE.getValue();
    }

    private GroupId parseGroupId() {
      try {
        return GroupId.parse(groupIdText);
      } catch (IllegalArgumentException e) {
        throw new InvalidRequestException(
            "Invalid group id \"" + groupIdText + "\": " + e.getMessage(), e);
      }
    }
  }

  /** {@code dundb fleet group show}. */
  @Command(name = "show", description = "Print a group's state, and its copy on each host.")
  static final class Show extends SingleGroupCommand {
    @Override
    GroupAdministration.Result sendRequest(GroupAdministration fleet, GroupId groupId) {
      return fleet.showGroup(groupId);
    }
  }

  /** {@code dundb fleet group set-quota}. */
  @Command(name = "set-quota", description = "Override the quota of a group's authorization.")
  static final class SetQuota extends SingleGroupCommand {
    @Parameters(
        index = "1",
        paramLabel = "BYTES",
        description = "The new quota, or `default` for that of the authorization.")
    private String quota = "";

    @Override
    GroupAdministration.Result sendRequest(GroupAdministration fleet, GroupId groupId) {
      // 0 would read as "store nothing", so only the word resets the quota.
      if (!quota.matches("default|[1-9][0-9]{0,17}")) {
        throw new InvalidRequestException(
            "BYTES is \""
                + quota
                + "\", expected a positive number of up to 18 digits, or default");
      }
      return fleet.setQuota(groupId, quota.equals("default") ? 0 : Long.parseLong(quota));
    }
  }

  /** {@code dundb fleet group block}. */
  @Command(name = "block", description = "Refuse a group's devices, and keep its data.")
  static final class Block extends SingleGroupCommand {
    @Override
    GroupAdministration.Result sendRequest(GroupAdministration fleet, GroupId groupId) {
      return fleet.setAccess(groupId, GroupAccess.GROUP_ACCESS_BLOCKED);
    }
  }

  /** {@code dundb fleet group unblock}. */
  @Command(name = "unblock", description = "Serve a blocked group's devices again.")
  static final class Unblock extends SingleGroupCommand {
    @Override
    GroupAdministration.Result sendRequest(GroupAdministration fleet, GroupId groupId) {
      return fleet.setAccess(groupId, GroupAccess.GROUP_ACCESS_ALLOWED);
    }
  }

  /** {@code dundb fleet group delete}. */
  @Command(
      name = "delete",
      description =
          "Erase a group from all hosts, and refuse it for good. Devices keep their data.")
  static final class Delete extends SingleGroupCommand {
    @Override
    GroupAdministration.Result sendRequest(GroupAdministration fleet, GroupId groupId) {
      return fleet.setAccess(groupId, GroupAccess.GROUP_ACCESS_DELETED);
    }
  }
}
