package app.dunhollow.db.rig.bench;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.rig.cluster.Build;
import app.dunhollow.db.rig.cluster.Testbed;
import app.dunhollow.db.rig.network.EmulatedMachine;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Installs a build as its users do, and returns the commands that start it. */
final class StartLauncher {
  /** How a joiner's process starts. */
  enum Kind {
    /** {@link StartProbe} with the client's jars and no JVM option. */
    APP,
    /** {@code dundb join} from the distribution, with its class archive if it has one. */
    CLI,
    /** The same before that archive exists. */
    CLI_FIRST;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /** The jars that Maven gives an app that depends on dundb-client, in that order. */
  private static final List<String> CLIENT_JARS =
      List.of(
          "dundb-client",
          "dundb-replication",
          "dundb-core",
          "protobuf-javalite",
          "bcprov",
          "dundb-tables",
          "sqlite-jdbc",
          "zstd-jni",
          "dundb-transport",
          "netty",
          "jmdns",
          "noise-java",
          "jspecify",
          "slf4j-api");

  private final Path directory;
  private final Class<?> probe;
  private final Path launcher;
  private final String appClassPath;

  /**
   * Copies the jars and the launcher of {@code build} to the new {@code directory}. {@code probe}
   * is the app.
   */
  StartLauncher(Build build, Path directory, Class<?> probe)
      throws IOException, InterruptedException {
    this.directory = directory;
    this.probe = probe;
    Path jar = Path.of(build.javaArguments().get(build.javaArguments().indexOf("-cp") + 1));
    Path library = jar.toAbsolutePath().resolveSibling("");
    Path script = library.resolve("../../../bin/dundb").normalize();
    if (!Files.isRegularFile(jar) || !Files.isRegularFile(script)) {
      throw new IllegalArgumentException(
          "This benchmark must be started by a checkout's bin/dundb");
    }
    launcher = copyFile(script, directory.resolve("bin"));
    List<Path> jars = new ArrayList<>();
    try (Stream<Path> files = Files.list(library)) {
      for (Path file : files.sorted().toList()) {
        jars.add(copyFile(file, directory.resolve("lib")));
      }
    }
    List<String> classPath = new ArrayList<>(List.of(copyProbe().toString()));
    for (String name : CLIENT_JARS) {
      jars.stream()
          .filter(file -> file.getFileName().toString().startsWith(name))
          .forEach(file -> classPath.add(file.toString()));
    }
    appClassPath = String.join(File.pathSeparator, classPath);
    // A release without a class archive refuses the option.
    new ProcessBuilder(getCliCommand(Kind.CLI, "--build-class-archive")).start().waitFor();
  }

  /** Returns the programs that run a command as {@code machine}, on {@code coreCount} cores. */
  static List<String> getPrefix(Testbed testbed, EmulatedMachine machine, int coreCount) {
    List<String> prefix =
        new ArrayList<>(testbed.getNetwork().placeProcess(machine).commandPrefix());
    String cores =
        IntStream.range(0, coreCount)
            .mapToObj(index -> Integer.toString(CpuAffinity.selectCore(index)))
            .collect(Collectors.joining(","));
    prefix.addAll(List.of("taskset", "-c", cores));
    return prefix;
  }

  List<String> getAppCommand(List<String> jvmOptions, String... arguments) {
    List<String> command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/java"));
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", appClassPath, probe.getName()));
    command.addAll(List.of(arguments));
    return command;
  }

  List<String> getCliCommand(Kind kind, String... arguments) {
    // The launcher cannot create a cache below a regular file.
    Path cache = kind == Kind.CLI ? directory.resolve("cache") : launcher;
    List<String> command =
        new ArrayList<>(List.of("env", "DUNDB_CACHE_DIR=" + cache, launcher.toString()));
    command.addAll(List.of(arguments));
    return command;
  }

  private Path copyProbe() throws IOException {
    String name = probe.getName().replace('.', '/') + ".class";
    Path file = directory.resolve("probe").resolve(name);
    Files.createDirectories(file.resolveSibling(""));
    try (InputStream content = requireNonNull(probe.getResourceAsStream("/" + name))) {
      Files.copy(content, file);
    }
    return directory.resolve("probe");
  }

  private static Path copyFile(Path file, Path targetDirectory) throws IOException {
    Path target = Files.createDirectories(targetDirectory).resolve(file.getFileName());
    return Files.copy(file, target, StandardCopyOption.COPY_ATTRIBUTES);
  }
}
