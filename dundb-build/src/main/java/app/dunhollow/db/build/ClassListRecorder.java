package app.dunhollow.db.build;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Runs a join with the client's jar, and adds the list of the classes that it loads to that jar.
 */
public final class ClassListRecorder {
  private static final String PACKAGE = "app/dunhollow/db/internal/startup/";
  private static final String CLASS_LIST = PACKAGE + "join-classes.txt";

  private static final String WORKLOAD_CLASS = PACKAGE.replace('/', '.') + "JoinWorkload";
  private static final int TIMEOUT_SECONDS = 60;

  /**
   * Matches a verified class, or one of the JDK outside its own archive. The verifier also loads
   * classes that are never used, which need no verification in turn.
   */
  private static final Pattern LOADED_CLASS =
      Pattern.compile("Start class verification for: ([^/]+)|(\\S+) source: jrt:.*");

  private final Path directory;
  private final String classPath;

  private ClassListRecorder(Path directory, String classPath) {
    this.directory = directory;
    this.classPath = classPath;
  }

  /**
   * The arguments are the jar, the class path of its dependencies, and whether a failed join is
   * only reported, so that a developer can still build the tools to debug it.
   */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path file = Path.of(arguments[0]);
    JarContent jar = JarContent.readFile(file);
    if (jar.hasEntry(CLASS_LIST)) {
      return;
    }
    Path directory = Files.createTempDirectory("dundb-");
    try {
      List<String> names =
          new ClassListRecorder(directory, file + File.pathSeparator + arguments[1]).recordJoin();
      jar.putEntry(CLASS_LIST, String.join("\n", names).getBytes(UTF_8));
      jar.writeFile(file);
    } catch (IOException e) {
      if (!Boolean.parseBoolean(arguments[2])) {
        throw e;
      }
      System.err.println(file + " gets no class list: " + e.getMessage());
    } finally {
      try (Stream<Path> paths = Files.walk(directory)) {
        paths.sorted(Comparator.reverseOrder()).map(Path::toFile).forEach(File::delete);
      }
    }
  }

  private List<String> recordJoin() throws IOException, InterruptedException {
    Process founder = startJava(WORKLOAD_CLASS, "founder");
    try {
      new Thread(() -> endAfterTimeout(founder)).start();
      String invitation = founder.inputReader(UTF_8).readLine();
      Process joiner =
          startJava(
              "-Xlog:class+load,class+init:classes.log:none",
              WORKLOAD_CLASS,
              "joiner",
              "" + invitation);
      endAfterTimeout(joiner);
      if (joiner.waitFor() != 0) {
        throw new IOException(
            WORKLOAD_CLASS + " failed:\n" + Files.readString(directory.resolve("errors.log")));
      }
    } finally {
      founder.destroyForcibly().waitFor();
    }
    return Files.readAllLines(directory.resolve("classes.log")).stream()
        .map(LOADED_CLASS::matcher)
        .filter(Matcher::matches)
        .map(line -> line.group(line.group(1) != null ? 1 : 2))
        .distinct()
        .toList();
  }

  private static void endAfterTimeout(Process process) {
    try {
      process.waitFor(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    process.destroyForcibly();
  }

  private Process startJava(String... arguments) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", classPath));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command)
        .directory(directory.toFile())
        .redirectError(ProcessBuilder.Redirect.appendTo(directory.resolve("errors.log").toFile()))
        .start();
  }
}
