package app.dunhollow.db.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import app.dunhollow.db.Device;
import app.dunhollow.db.cli.server.FleetCommand;
import app.dunhollow.db.cli.server.HostCommand;
import app.dunhollow.db.cli.server.NodeCommand;
import app.dunhollow.db.cli.server.RelayCommand;
import app.dunhollow.db.cli.user.AccountCommand;
import app.dunhollow.db.cli.user.AttachmentCommand;
import app.dunhollow.db.cli.user.CreateCommand;
import app.dunhollow.db.cli.user.ExportCommand;
import app.dunhollow.db.cli.user.ImportCommand;
import app.dunhollow.db.cli.user.InviteCommand;
import app.dunhollow.db.cli.user.JoinCommand;
import app.dunhollow.db.cli.user.MembersCommand;
import app.dunhollow.db.cli.user.MigrateCommand;
import app.dunhollow.db.cli.user.PushTokenCommand;
import app.dunhollow.db.cli.user.RecoveryCommand;
import app.dunhollow.db.cli.user.SqlCommand;
import app.dunhollow.db.cli.user.StatusCommand;
import app.dunhollow.db.cli.user.StorageCommand;
import app.dunhollow.db.cli.user.SyncCommand;
import app.dunhollow.db.server.command.CommandProvider;
import app.dunhollow.db.server.command.ParentWatchdog;
import java.io.PrintWriter;
import java.security.Security;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

/** The {@code dundb} command. Results go to standard output; logs and errors to standard error. */
@Command(
    name = "dundb",
    description = "A peer-replicated SQL database for small groups.",
    scope = ScopeType.INHERIT,
    mixinStandardHelpOptions = true,
    versionProvider = Main.VersionProvider.class,
    usageHelpWidth = 100)
public final class Main {
  private static final List<Class<?>> COMMANDS =
      List.of(
          CreateCommand.class,
          InviteCommand.class,
          JoinCommand.class,
          StatusCommand.class,
          MembersCommand.class,
          AccountCommand.class,
          StorageCommand.class,
          RecoveryCommand.class,
          SqlCommand.class,
          MigrateCommand.class,
          SyncCommand.class,
          PushTokenCommand.class,
          ImportCommand.class,
          ExportCommand.class,
          AttachmentCommand.class,
          NodeCommand.class,
          RelayCommand.class,
          HostCommand.class,
          FleetCommand.class);

  @Spec private @Nullable CommandSpec spec;

  private Main() {}

  public static void main(String[] arguments) {
    // By default, the JVM repeats a failed name lookup from its cache for 10 s.
    Security.setProperty("networkaddress.cache.negative.ttl", "0");
    if (arguments.length > 0 && arguments[0].equals("join")) {
      // The classes of the join load while picocli builds its parser.
      Device.preload();
    }
    ParentWatchdog.installIfRequested();
    // Building the parsers of all commands would slow down the start of each.
    List<Class<?>> selected = selectCommand(COMMANDS, arguments);
    if (selected.isEmpty()) {
      List<Class<?>> all = discoverCommands();
      selected = selectCommand(all, arguments).isEmpty() ? all : selectCommand(all, arguments);
    }
    System.exit(createCommandLine(selected).execute(arguments));
  }

  private static List<Class<?>> selectCommand(List<Class<?>> commands, String[] arguments) {
    return commands.stream()
        .filter(
            command ->
                arguments.length > 0
                    && command.getAnnotation(Command.class).name().equals(arguments[0]))
        .toList();
  }

  /** Returns the built-in commands and those of other jars. It opens every jar, which is slow. */
  private static List<Class<?>> discoverCommands() {
    List<Class<?>> commands = new ArrayList<>(COMMANDS);
    ServiceLoader.load(CommandProvider.class)
        .forEach(provider -> commands.addAll(provider.listCommands()));
    return commands;
  }

  /** Returns the parser of all commands, with the shared output and error conventions. */
  public static CommandLine createCommandLine() {
    return createCommandLine(discoverCommands());
  }

  private static CommandLine createCommandLine(List<Class<?>> commands) {
    Map<String, String> exitCodes = new LinkedHashMap<>();
    for (ExitCode code : ExitCode.values()) {
      exitCodes.put(Integer.toString(code.getValue()), code.getDescription());
    }
    CommandLine commandLine = new CommandLine(new Main());
    commands.forEach(commandLine::addSubcommand);

    commandLine
        .getCommandSpec()
        .usageMessage()
        .exitCodeListHeading("Exit codes:%n")
        .exitCodeList(exitCodes);
    FailureReporter reporter = new FailureReporter();
    return commandLine
        .setOut(new PrintWriter(System.out, true, UTF_8))
        .setErr(new PrintWriter(System.err, true, UTF_8))
        .setExecutionStrategy(Main::executeCommand)
        .setExpandAtFiles(false)
        // An id can start with a hyphen.
        .setAllowOptionsAsOptionParameters(true)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler(reporter)
        .setExecutionExceptionHandler(reporter);
  }

  private static int executeCommand(CommandLine.ParseResult parsed) {
    List<CommandLine> commands = parsed.asCommandLineList();
    CommandLine command = commands.get(commands.size() - 1);
    // The JVM substitutes this character for the bytes of an argument that it cannot decode.
    if (parsed.originalArgs().stream().anyMatch(argument -> argument.contains("\uFFFD"))) {
      throw new CommandLine.ParameterException(
          command,
          "An argument contains U+FFFD, so it was not valid text in the locale's encoding; use a UTF-8 locale, or pass SQL on standard input");
    }
    int exitCode = new CommandLine.RunLast().execute(parsed);
    if (command.getOut().checkError()) {
      throw new CommandLine.ExecutionException(
          command, "The command has run, but its result could not be written to standard output");
    }
    return exitCode;
  }

  @Command(
      name = "completion",
      description = "Print the script for Bash and Zsh: source <(dundb completion)")
  void printCompletionScript() {
    CommandLine root = requireNonNull(spec).commandLine();
    root.getOut().println(AutoComplete.bash(root.getCommandName(), root));
  }

  /** Reads the version from the manifest of the jar. */
  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = Main.class.getPackage().getImplementationVersion();
      return new String[] {"dundb " + Objects.requireNonNullElse(version, "(unpackaged)")};
    }
  }
}
