package app.dunhollow.db.rig.report;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a benchmark or fault test. Implemented by records, whose components become JSON.
 */
public interface Report {
  int MAX_PRINTED_FAILURES = 20;

  List<String> formatLines();

  /** Describes each failed check. */
  List<String> failures();

  /**
   * Prints the report as text and then as one line of JSON, which is also written to {@code
   * result.json} in {@code outputDirectory}.
   *
   * @return the exit code: 0 if no check failed, else 1
   */
  default int publishTo(@Nullable Path outputDirectory) throws IOException {
    formatLines().forEach(System.out::println);
    failures().stream()
        .limit(MAX_PRINTED_FAILURES)
        .forEach(failure -> System.out.println("FAILED: " + failure));
    System.out.println("failed checks: " + failures().size());
    String json =
        new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .writeValueAsString(this);
    System.out.println(json);
    if (outputDirectory != null) {
      Files.writeString(outputDirectory.resolve("result.json"), json + "\n");
    }
    return failures().isEmpty() ? 0 : 1;
  }
}
