package app.dunhollow.db.cli.server;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.cli.ExitCode;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.fleet.FleetHost;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.server.command.ProxyOption;
import app.dunhollow.db.server.fleet.FleetDirectory;
import app.dunhollow.db.server.fleet.FleetEditor;
import app.dunhollow.db.server.fleet.FleetStatus;
import app.dunhollow.db.server.proto.FleetResponse;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** A command on an existing fleet, which ends by sending the host list to every host. */
abstract class FleetSubcommand implements Callable<Integer> {
  private static final String ROW_FORMAT = "%-10s %-28s %-12s %5s %8s %8s %6s %s%n";

  @Spec private @Nullable CommandSpec spec;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The directory of `fleet init`.")
  private @Nullable Path directory;

  @Mixin private final ProxyOption proxy = new ProxyOption();

  /** Changes the files of {@code fleet}, and describes the next step on {@code output}. */
  abstract void editFleet(FleetDirectory fleet, PrintWriter output) throws IOException;

  int getExitCode(FleetStatus status) {
    return 0;
  }

  @Override
  public final Integer call() throws IOException {
    FleetDirectory fleet = new FleetDirectory(requireNonNull(directory));
    PrintWriter output = requireNonNull(spec).commandLine().getOut();
    editFleet(fleet, output);
    FleetStatus status = queryStatus(fleet);
    output.printf(
        ROW_FORMAT, "HOST", "ADDRESS", "STATE", "LIST", "GROUPS", "PENDING", "LEVEL", "ZONE");
    status.entries().forEach(entry -> printEntry(entry, output));
    output.println(
        "Host list version "
            + status.hostList().getVersion()
            + (status.isSettled() ? ", settled" : ", not settled"));
    if (status.hostList().hasZones() && status.countMisplacedCopies() > 0) {
      output.printf(
          "%d copies have yet to move, and may share a zone with another copy of their group.%n",
          status.countMisplacedCopies());
    }
    for (FleetHost host : status.missingHosts()) {
      output.printf(
          "The former sole host at %s is unreachable, and may still have its groups. Start it or, if it is gone for good, create the file %s.%n",
          host.endpoint().addresses().get(0).uri(), fleet.getDrainedFile(host));
    }
    HostList conflictingList = status.findConflictingList();
    if (conflictingList != null) {
      output.printf(
          "A host has a different list of version %d, so this directory is out of date. Replace its fleet.json by the one in that host's data directory.%n",
          conflictingList.getVersion());
    }
    return getExitCode(status);
  }

  final FleetStatus queryStatus(FleetDirectory fleet) {
    return FleetStatus.publishAndQuery(fleet, proxy.getUri());
  }

  static void printStartCommand(FleetDirectory fleet, Path keyFile, PrintWriter output) {
    output.printf(
        "Start the new host with: dundb host --fleet %s --key %s --data-dir DIR%n",
        fleet.getHostListFile(), keyFile);
  }

  private static void printEntry(FleetStatus.Entry entry, PrintWriter output) {
    String stableId = entry.host().stableId();
    String address = entry.host().endpoint().addresses().get(0).uri();
    String zone = entry.host().zone().isEmpty() ? "-" : entry.host().zone();
    FleetResponse response = entry.response();
    if (response == null) {
      String state = entry.listed() ? "unreachable" : "retired";
      output.printf(ROW_FORMAT, stableId, address, state, "-", "-", "-", "-", zone);
      return;
    }
    long groupCount = response.getStatus().getStoredGroupCount();
    String unlistedState = groupCount == 0 ? "drained" : "draining";
    output.printf(
        ROW_FORMAT,
        stableId,
        address,
        entry.listed() ? "serving" : unlistedState,
        response.getListVersion(),
        groupCount,
        response.getStatus().getPendingRepairCount(),
        new FeatureSet(response.getStatus().getFeatures()).getAllowedLevel(),
        zone);
  }

  /** {@code dundb fleet add}. */
  @Command(name = "add", description = "Add a host, which takes over its share of the groups.")
  static final class Add extends FleetSubcommand {
    @Parameters(paramLabel = "ADDR", description = "The address at which devices reach the host.")
    private String address = "";

    @Option(
        names = "--zone",
        paramLabel = "ZONE",
        description = "The host's zone, in a fleet with zones.")
    private String zone = "";

    @Override
    void editFleet(FleetDirectory fleet, PrintWriter output) throws IOException {
      Path keyFile =
          new FleetEditor(fleet).addHost(Address.parse(address), zone, new SecureRandom());
      printStartCommand(fleet, keyFile, output);
    }
  }

  /** {@code dundb fleet drain}. */
  @Command(name = "drain", description = "Move the groups of a host to the other hosts.")
  static final class Drain extends FleetSubcommand {
    @Parameters(paramLabel = "HOST", description = "The host's stable id, such as host-2.")
    private String stableId = "";

    @Override
    void editFleet(FleetDirectory fleet, PrintWriter output) throws IOException {
      new FleetEditor(fleet).drainHost(stableId);
      output.println("Keep " + stableId + " running until `fleet status` shows it as drained.");
    }
  }

  /** {@code dundb fleet replace}. */
  @Command(name = "replace", description = "Move all groups of a host to one new machine.")
  static final class Replace extends FleetSubcommand {
    @Parameters(index = "0", paramLabel = "HOST", description = "The host's stable id.")
    private String stableId = "";

    @Parameters(index = "1", paramLabel = "ADDR", description = "The new machine's address.")
    private String address = "";

    @Override
    void editFleet(FleetDirectory fleet, PrintWriter output) throws IOException {
      Path keyFile =
          new FleetEditor(fleet).replaceHost(stableId, Address.parse(address), new SecureRandom());
      printStartCommand(fleet, keyFile, output);
    }
  }

  /** {@code dundb fleet set-zones}. */
  @Command(
      name = "set-zones",
      description = "Name the zones of hosts, so that each group has its copies in three zones.")
  static final class SetZones extends FleetSubcommand {
    @Parameters(
        arity = "1..*",
        paramLabel = "HOST=ZONE",
        description = "A host's stable id and its zone. The first call names all hosts.")
    private Map<String, String> zones = new LinkedHashMap<>();

    @Override
    void editFleet(FleetDirectory fleet, PrintWriter output) throws IOException {
      new FleetEditor(fleet).setZones(zones, queryStatus(fleet));
    }
  }

  /** {@code dundb fleet status}. */
  @Command(
      name = "status",
      description =
          "Send the host list to every host and print their state. Exit with 75 until the"
              + " fleet has settled.")
  static final class Status extends FleetSubcommand {
    @Override
    void editFleet(FleetDirectory fleet, PrintWriter output) {}

    @Override
    int getExitCode(FleetStatus status) {
      return status.isSettled() ? 0 : ExitCode.RETRYABLE.getValue();
    }
  }
}
