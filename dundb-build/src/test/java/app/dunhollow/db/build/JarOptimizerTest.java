package app.dunhollow.db.build;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.Callable;
import org.bouncycastle.util.encoders.Hex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JarOptimizerTest {
  @TempDir Path directory;

  @Test
  void desugaredCodeHasTheResultsOfTheOriginal() throws Exception {
    Path jar = createOptimizedJar(DesugaringSample.class);

    assertThat(callInIsolation(jar, DesugaringSample.class))
        .isEqualTo(new DesugaringSample().call());
    assertThat(new String(Files.readAllBytes(jar), ISO_8859_1))
        .contains("DesugaringSample$$Lambdas")
        .doesNotContain("LambdaMetafactory");
  }

  @Test
  void jarRunsWithoutBouncyCastleAndHasItsLicense() throws Exception {
    Path jar = createOptimizedJar(HexSample.class);

    assertThat(callInIsolation(jar, HexSample.class)).isEqualTo("01ff");
    assertThat(JarContent.readFile(jar).hasEntry("app/dunhollow/bouncycastle/LICENSE.md")).isTrue();
  }

  @Test
  void secondRunLeavesTheFileAlone() throws Exception {
    Path jar = createOptimizedJar(DesugaringSample.class);
    Files.setLastModifiedTime(jar, FileTime.fromMillis(0));

    JarOptimizer.main(new String[] {jar.toString()});

    assertThat(Files.getLastModifiedTime(jar).toMillis()).isZero();
  }

  private Path createOptimizedJar(Class<?> type) throws Exception {
    JarContent content = new JarContent();
    for (Class<?> member : type.getNestMembers()) {
      String name = member.getName().replace('.', '/') + JarContent.CLASS_SUFFIX;
      try (InputStream input = type.getResourceAsStream("/" + name)) {
        content.putEntry(name, input.readAllBytes());
      }
    }
    Path jar = directory.resolve("sample.jar");
    content.writeFile(jar);
    JarOptimizer.main(new String[] {jar.toString()});
    return jar;
  }

  private static Object callInIsolation(Path jar, Class<?> type) throws Exception {
    try (URLClassLoader loader =
        new URLClassLoader(new URL[] {jar.toUri().toURL()}, ClassLoader.getPlatformClassLoader())) {
      return ((Callable<?>) loader.loadClass(type.getName()).getConstructor().newInstance()).call();
    }
  }

  /** Uses a class of Bouncy Castle, which uses others. */
  public static final class HexSample implements Callable<String> {
    @Override
    public String call() {
      return Hex.toHexString(new byte[] {1, -1});
    }
  }
}
