package app.dunhollow.db.rig.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlantedFaultsTest {
  @Test
  void eachPatchStillMatchesItsSourceFile() throws IOException {
    List<Path> patches;
    try (Stream<Path> files = Files.list(Path.of("planted-faults"))) {
      patches = files.toList();
    }

    assertThat(patches).hasSize(16);
    for (Path patch : patches) {
      List<String> lines =
          Files.readAllLines(patch).stream().dropWhile(line -> !line.startsWith("+++ b/")).toList();
      Path source = Path.of("..", lines.get(0).substring("+++ b/".length()));
      List<String> originalLines =
          lines.stream()
              .skip(2)
              .filter(line -> !line.startsWith("+"))
              .map(line -> line.substring(1))
              .toList();
      assertThat(Files.readAllLines(source)).as("%s", patch).containsSequence(originalLines);
    }
  }
}
