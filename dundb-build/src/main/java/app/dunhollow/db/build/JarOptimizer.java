package app.dunhollow.db.build;

import java.io.IOException;
import java.nio.file.Path;

/**
 * Rewrites a module's jar in place, so that a new JVM runs it sooner. See journal/process-start.md
 * for the gain of each step.
 */
public final class JarOptimizer {
  /** Marks a rewritten jar. Replacing it again would make Maven recompile its dependents. */
  private static final String MARKER = "META-INF/dundb-optimized/";

  private JarOptimizer() {}

  /** The only argument is the path of the jar. */
  public static void main(String[] arguments) throws IOException {
    Path file = Path.of(arguments[0]);
    JarContent jar = JarContent.readFile(file);
    if (!jar.hasEntry(MARKER)) {
      jar.putClasses(ClassDesugarer.desugarClasses(jar.getClasses()));
      BouncyCastleEmbedder.embedUsedClasses(jar);
      jar.putEntry(MARKER, new byte[0]);
      jar.writeFile(file);
    }
  }
}
