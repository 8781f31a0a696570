package app.dunhollow.db.cli.user;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.AccountState;
import app.dunhollow.db.AccountStatus;
import app.dunhollow.db.Device;
import app.dunhollow.db.cli.CommandException;
import app.dunhollow.db.cli.DataDirectoryOption;
import app.dunhollow.db.cli.ExitCode;
import app.dunhollow.db.error.NotFoundException;
import app.dunhollow.db.server.command.NetworkOptions;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options and output conventions of the commands that act on one device. */
abstract class DeviceCommand implements Callable<Integer> {
  @Mixin private final DataDirectoryOption dataDirectory = new DataDirectoryOption();
  @Mixin private final NetworkOptions network = new NetworkOptions();
  @Spec private @Nullable CommandSpec spec;

  @Option(names = "--json", description = "Print JSON, as the HTTP API does.")
  private boolean json;

  @Option(
      names = "--replication-timeout",
      paramLabel = "SECONDS",
      description =
          "Without a running node: how long to wait for a change to reach other machines. Default: ${DEFAULT-VALUE}.")
  private int replicationTimeoutSeconds = 3;

  abstract void runCommand(DeviceSession session) throws IOException;

  /** Returns whether the command may create the data directory. */
  boolean createsDevice() {
    return false;
  }

  @Override
  public final Integer call() throws IOException {
    if (!createsDevice() && !Files.exists(dataDirectory.getPath().resolve("format"))) {
      throw new NotFoundException(
          "Data directory "
              + dataDirectory.getPath()
              + " holds no device; start with create, import or join");
    }
    try (DeviceSession session = DeviceSession.open(dataDirectory.getPath(), network)) {
      runCommand(session);
      return 0;
    } finally {
      getOut().flush();
    }
  }

  final boolean isJson() {
    return json;
  }

  final Duration getReplicationTimeout() {
    return Duration.ofSeconds(Math.max(0, replicationTimeoutSeconds));
  }

  final PrintWriter getOut() {
    return requireNonNull(spec).commandLine().getOut();
  }

  final PrintWriter getErr() {
    return requireNonNull(spec).commandLine().getErr();
  }

  final void printResult(JsonNode result, String text) {
    getOut().println(json ? result.toString() : text);
  }

  /** Prints a result with a recovery key, which nothing can show again or replace. */
  final void printRecoveryKey(JsonNode result, String text) {
    printKey(result, text, "recovery");
  }

  /** Prints a result whose field {@code kind + "_key"} is the only copy of a new key. */
  final void printKey(JsonNode result, String text, String kind) {
    printResult(result, text);
    if (getOut().checkError()) {
      throw new CommandException(
          ExitCode.FAILURE,
          "Cannot write to standard output. This is the only copy of the new "
              + kind
              + " key:\n"
              + result.path(kind + "_key").asText());
    }
  }

  /** Keeps an embedded device open until its account has a new group, or says that it has not. */
  final void awaitAccountCoverage(DeviceSession session) {
    Device device = session.getEmbeddedDevice();
    if (device == null || device.getAccount().getStatus().state() == AccountState.NONE) {
      return;
    }
    AccountStatus status = device.getAccount().awaitSynced(getReplicationTimeout());
    if (status.state() == AccountState.ACTIVE && !status.synced()) {
      getErr()
          .println(
              "The account key does not restore this group yet. Run `dundb node` or `dundb sync` to deliver it.");
    }
  }

  /** Keeps an embedded device open until its changes are replicated, or says that they are not. */
  final void awaitReplication(DeviceSession session, String groupId) throws IOException {
    Duration timeout = getReplicationTimeout();
    if (session.getEmbeddedDevice() != null
        && !session.awaitStatus(groupId, "replicated", timeout).path("replicated").asBoolean()) {
      getErr()
          .println(
              "Saved on this device, but not yet replicated. Run `dundb node` or `dundb sync` to deliver it.");
    }
  }
}
