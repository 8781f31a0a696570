package app.dunhollow.db.rig.cluster;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.runtime.DaemonThreads;
import app.dunhollow.db.server.command.ParentWatchdog;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** One {@code dundb} command in its own JVM, which can be signalled and restarted. Thread-safe. */
public final class ChildProcess implements AutoCloseable {
  private static final int START_TIMEOUT_SECONDS = 180;
  private static final int STOP_TIMEOUT_SECONDS = 60;
  private static final int LOG_TAIL_LENGTH = 2_000;

  private final String name;
  private final Path logFile;
  private final ProcessBuilder builder = new ProcessBuilder();
  private final List<String> javaCommand = new ArrayList<>();
  private final List<String> arguments;
  private Build build = Build.getCurrent();
  private List<String> buildOptions = List.of();
  private @Nullable Process process;
  private Duration endedCpuTime = Duration.ZERO;
  private boolean closed;

  ChildProcess(
      String name,
      List<String> commandPrefix,
      List<String> jvmOptions,
      List<String> arguments,
      Map<String, String> environment,
      Path logFile) {
    this.name = name;
    this.logFile = logFile;
    this.arguments = List.copyOf(arguments);
    javaCommand.addAll(commandPrefix);
    javaCommand.addAll(getJavaCommand());
    javaCommand.addAll(jvmOptions);
    builder.redirectError(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    builder.environment().putAll(environment);
  }

  /** Returns the start of the command of a JVM that ends when this one does. */
  static List<String> getJavaCommand() {
    return List.of(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-D" + ParentWatchdog.PROPERTY + "=true");
  }

  public String getName() {
    return name;
  }

  public synchronized Build getBuild() {
    return build;
  }

  /** Makes each later start run {@code newBuild}, with {@code options} after the arguments. */
  public synchronized void setBuild(Build newBuild, List<String> options) {
    build = newBuild;
    buildOptions = List.copyOf(options);
  }

  /** Starts or restarts the server and waits for its {@code ready} line. */
  public void start() {
    boolean ready =
        launch().completeOnTimeout(false, START_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    if (!ready) {
      kill();
      throw createFailure("did not become ready");
    }
  }

  /** Runs a command that is not a server, and requires exit code 0. */
  void runToCompletion() {
    launch().completeOnTimeout(false, START_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    int exitCode = awaitExit(getProcess());
    if (exitCode != 0) {
      throw createFailure("exited with code " + exitCode);
    }
  }

  public synchronized boolean isAlive() {
    return process != null && process.isAlive();
  }

  public long getPid() {
    return getProcess().pid();
  }

  /** Sends SIGKILL and waits for the exit. Has no effect if the process is not running. */
  public synchronized void kill() {
    if (isAlive()) {
      endedCpuTime = getCpuTime();
      getProcess().destroyForcibly().onExit().join();
    }
  }

  /** Sends SIGTERM and returns the exit code. */
  public synchronized int terminate() {
    endedCpuTime = getCpuTime();
    // Process.destroy would also close standard input, which triggers the ParentWatchdog.
    getProcess().toHandle().destroy();
    return awaitExit(getProcess());
  }

  /** Sends SIGSTOP. */
  public void pause() {
    sendSignal("STOP");
  }

  /** Sends SIGCONT. */
  public void resume() {
    sendSignal("CONT");
  }

  /** Returns the user and system CPU time of all runs so far. */
  public synchronized Duration getCpuTime() {
    return isAlive()
        ? endedCpuTime.plus(getProcess().info().totalCpuDuration().orElse(Duration.ZERO))
        : endedCpuTime;
  }

  /** Kills the process and refuses later starts. */
  @Override
  public synchronized void close() {
    closed = true;
    kill();
  }

  /** The result completes with true at the {@code ready} line, or false at the end of output. */
  private synchronized CompletableFuture<Boolean> launch() {
    if (closed || isAlive()) {
      throw new IllegalStateException("Process " + name + " is closed or already running");
    }
    List<String> command = new ArrayList<>(javaCommand);
    if (arguments.contains("host") || arguments.contains("--listen")) {
      // As in the jar's manifest, which -cp ignores. The option slows the start of a JVM.
      command.add("--add-exports=java.base/sun.nio.ch=ALL-UNNAMED");
    }
    command.addAll(build.javaArguments());
    command.addAll(arguments);
    command.addAll(buildOptions);
    try {
      process = builder.command(command).start();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot start process " + name, e);
    }
    BufferedReader output = process.inputReader(StandardCharsets.UTF_8);
    CompletableFuture<Boolean> ready = new CompletableFuture<>();
    DaemonThreads.startThread(name + "-output", () -> copyOutput(output, ready));
    return ready;
  }

  private void copyOutput(BufferedReader output, CompletableFuture<Boolean> ready) {
    try (output;
        Writer log = Files.newBufferedWriter(logFile, StandardOpenOption.APPEND)) {
      for (String line = output.readLine(); line != null; line = output.readLine()) {
        log.append(line).append('\n').flush();
        if (line.startsWith("ready")) {
          ready.complete(true);
        }
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(ChildProcess.class).debug("Output of process {} ended", name, e);
    } finally {
      ready.complete(false);
    }
  }

  private int awaitExit(Process running) {
    try {
      return running.onExit().orTimeout(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS).join().exitValue();
    } catch (CompletionException e) {
      kill();
      throw createFailure("did not exit within " + STOP_TIMEOUT_SECONDS + " s");
    }
  }

  private synchronized void sendSignal(String signal) {
    try {
      ProcessBuilder kill = new ProcessBuilder("sh", "-c", "kill -" + signal + " " + getPid());
      if (!isAlive() || kill.start().onExit().join().exitValue() != 0) {
        throw createFailure("cannot receive SIG" + signal);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized Process getProcess() {
    return requireNonNull(process, "Process has not been started");
  }

  private IllegalStateException createFailure(String problem) {
    try {
      String log = new String(Files.readAllBytes(logFile), StandardCharsets.UTF_8);
      String tail = log.substring(Math.max(0, log.length() - LOG_TAIL_LENGTH));
      return new IllegalStateException(
          "Process " + name + " " + problem + "; its log ends with:\n" + tail);
    } catch (IOException e) {
      return new IllegalStateException("Process " + name + " " + problem, e);
    }
  }
}
