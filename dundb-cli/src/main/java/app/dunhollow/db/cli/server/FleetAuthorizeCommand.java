package app.dunhollow.db.cli.server;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import app.dunhollow.db.FleetIssuer;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.server.fleet.FleetFiles;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code dundb fleet authorize}: {@link FleetIssuer} for a backend that is not written in Java. */
@Command(name = "authorize", description = "Print the authorization to host one group.")
final class FleetAuthorizeCommand implements Runnable {
  @Spec private @Nullable CommandSpec spec;

  @Option(
      names = "--credential",
      required = true,
      paramLabel = "FILE",
      description = "The fleet's client.json.")
  private @Nullable Path credentialFile;

  @Parameters(index = "0", paramLabel = "GROUP_ID", description = "The group's id.")
  private String groupId = "";

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "BYTES",
      description = "The group's quota (default: the most that the credential grants).")
  private @Nullable Long quotaBytes;

  @Override
  public void run() {
    FleetCredential credential = FleetFiles.readCredential(requireNonNull(credentialFile));
    String authorization =
        new FleetIssuer(credential.encode())
            .authorizeGroup(groupId, requireNonNullElse(quotaBytes, credential.getMaxQuotaBytes()));
    requireNonNull(spec).commandLine().getOut().println(authorization);
  }
}
