package app.dunhollow.db.rig.cluster;

import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A build of DunDB whose own commands a {@link ChildProcess} runs.
 *
 * @param javaArguments the arguments with which {@code java} runs the {@code dundb} command
 */
public record Build(List<String> javaArguments) {
  private static final String MAIN_CLASS = "app.dunhollow.db.cli.Main";
  private static final String ARCHIVE_OPTION = "-XX:SharedArchiveFile=";

  /** Returns this process's build, with the class archive that bin/dundb has given it. */
  public static Build getCurrent() {
    return create(
        System.getProperty("java.class.path"),
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
            .filter(option -> option.startsWith(ARCHIVE_OPTION))
            .toList());
  }

  /** Returns the build that bin/dundb has made in another checkout. */
  public static Build findInCheckout(Path directory) {
    Path target = directory.toAbsolutePath().resolve("dundb-cli/target");
    Path jar = target.resolve("lib/dundb-cli.jar");
    if (!Files.isRegularFile(jar)) {
      throw new IllegalArgumentException(
          "--build is " + directory + ", but " + jar + " is missing; run bin/dundb there once");
    }
    return create(jar.toString(), List.of(ARCHIVE_OPTION + target.resolve("launcher.jsa")));
  }

  private static Build create(String classPath, List<String> archiveOptions) {
    List<String> arguments = new ArrayList<>(archiveOptions);
    arguments.addAll(List.of("-cp", classPath, MAIN_CLASS));
    return new Build(List.copyOf(arguments));
  }
}
