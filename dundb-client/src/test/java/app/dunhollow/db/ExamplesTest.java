package app.dunhollow.db;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compiles and runs the programs of the tutorial and of the examples directory. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ExamplesTest {
  private static final Path REPOSITORY = Path.of("..").toAbsolutePath();

  @TempDir Path directory;
  private final List<Process> processes = new ArrayList<>();

  @AfterEach
  void stopProcesses() throws InterruptedException {
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void tutorialPrintsItsDocumentedOutput() throws Exception {
    String page = Files.readString(REPOSITORY.resolve("docs/tutorial.md"));
    Path source =
        Files.writeString(directory.resolve("Tutorial.java"), findBlocks(page, "java").get(0));

    Process process = startProgram(source.toString());

    assertThat(process.getInputStream()).hasContent(findBlocks(page, "text").get(0));
    assertThat(process.waitFor()).isZero();
  }

  @Test
  void twoChoresAppsShareTheirList() throws Exception {
    String source =
        REPOSITORY.resolve("examples/chores/src/main/java/example/Chores.java").toString();
    Process alice = startProgram(source, "alice", "127.0.0.1:0");
    sendLine(alice, "add Cook");
    sendLine(alice, "invite");
    Process bob = startProgram(source, "bob", "127.0.0.1:0", readUntil(alice, "Invitation: "));
    assertThat(readUntil(bob, "To do: ")).isEqualTo("Cook");

    sendLine(bob, "add Sweep");

    assertThat(readUntil(alice, "To do: Cook, ")).isEqualTo("Sweep");
    sendLine(bob, "find \"coo");
    assertThat(readUntil(bob, "Found: ")).isEqualTo("Cook");
    Files.writeString(directory.resolve("soup.jpg"), "pixels");
    sendLine(alice, "photo soup.jpg Cook");
    assertThat(readUntil(alice, "Attached ")).isEqualTo("soup.jpg");
    sendLine(alice, "add Wash");
    readUntil(bob, "To do: Cook, Sweep, Wash");
    sendLine(bob, "save copy.jpg Cook");
    assertThat(readUntil(bob, "Saved ")).isEqualTo("6 bytes");
    assertThat(directory.resolve("copy.jpg")).hasContent("pixels");
    sendLine(alice, "done Wash");
    readUntil(alice, "To do: Cook, Sweep, Wash");
    readUntil(alice, "To do: Cook, Sweep");
    sendLine(bob, "done Cook");
    assertThat(readUntil(alice, "To do: ")).isEqualTo("Sweep");

    sendLine(bob, "link");
    Process tablet = startProgram(source, "tablet", "127.0.0.1:0", readUntil(bob, "Link code: "));
    assertThat(readUntil(tablet, "To do: ")).isEqualTo("Sweep");
  }

  @ParameterizedTest
  @ValueSource(strings = {"README.md", "docs/joining.md", "docs/syncing.md"})
  void codeBlocksCompile(String path) throws IOException {
    List<String> blocks = findBlocks(Files.readString(REPOSITORY.resolve(path)), "java");
    String text =
        """
        import app.dunhollow.db.*;
        import java.nio.file.Path;
        import java.time.Duration;
        import java.util.List;
        abstract class Blocks {
          abstract void show(Object value);
          void run(Device device, Group group, String invitation, String memberId) {{ %s }}
        }
        """
            .formatted(String.join("} {", blocks));
    Path source = Files.writeString(directory.resolve("Blocks.java"), text);
    ByteArrayOutputStream errors = new ByteArrayOutputStream();

    int exitCode =
        ToolProvider.getSystemJavaCompiler()
            .run(null, null, errors, "-proc:none", source.toString());

    assertThat(exitCode).as(errors.toString(StandardCharsets.UTF_8)).isZero();
  }

  private Process startProgram(String... arguments) throws IOException {
    Process process = JavaProcesses.startProcess(directory, arguments);
    processes.add(process);
    return process;
  }

  private static void sendLine(Process process, String line) throws IOException {
    process.outputWriter().append(line).append('\n').flush();
  }

  /** Returns the rest of the next output line that starts with {@code prefix}. */
  private static String readUntil(Process process, String prefix) {
    BufferedReader output = process.inputReader();
    return output
        .lines()
        .filter(line -> line.startsWith(prefix))
        .findFirst()
        .orElseThrow()
        .substring(prefix.length());
  }

  private static List<String> findBlocks(String page, String language) {
    Matcher matcher =
        Pattern.compile("```" + language + "\n(.*?)```", Pattern.DOTALL).matcher(page);
    List<String> blocks = matcher.results().map(block -> block.group(1)).toList();
    assertThat(blocks).isNotEmpty();
    return blocks;
  }
}
