package app.dunhollow.db.android;

import static org.assertj.core.api.Assertions.assertThat;

import com.android.tools.r8.CompilationMode;
import com.android.tools.r8.D8;
import com.android.tools.r8.D8Command;
import com.android.tools.r8.JdkClassFileProvider;
import com.android.tools.r8.OutputMode;
import com.android.tools.r8.R8;
import com.android.tools.r8.R8Command;
import com.android.tools.r8.origin.Origin;
import com.github.luben.zstd.util.ZstdVersion;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathFactory;
import javax.xml.xpath.XPathNodes;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.w3c.dom.Document;

/** Builds an app from the packaged jar as an Android release build does, and runs it on the JVM. */
class AndroidArtifactTest {
  private static final Path ARTIFACT = Path.of(System.getProperty("android.jar"));
  private static final Path SHRUNK_APP = ARTIFACT.resolveSibling("shrunk-app.jar");
  private static final Path JAVA_HOME = Path.of(System.getProperty("java.home"));
  private static final String MAIN_CLASS = "example.ExampleApp";

  /** The entries that the Android Gradle plugin leaves out by default. */
  private static final String UNPACKAGED_ENTRIES =
      ".*/|.*module-info.class|META-INF/(MANIFEST.MF|LICENSE|LICENSE.txt|maven/.*)";

  @TempDir Path directory;

  @BeforeAll
  static void shrinkApp() throws Exception {
    R8.run(
        R8Command.builder()
            .addProgramFiles(listAppDependencies())
            .addProgramFiles(ARTIFACT.resolveSibling("test-classes/example/ExampleApp.class"))
            .addLibraryResourceProvider(JdkClassFileProvider.fromJdkHome(JAVA_HOME))
            .addProguardConfiguration(
                List.of("-keep class " + MAIN_CLASS + " { void main(...); }"), Origin.unknown())
            .setOutput(SHRUNK_APP, OutputMode.ClassFile)
            .setProguardMapOutputPath(ARTIFACT.resolveSibling("shrunk-app.map"))
            .build());
  }

  @Test
  void shrunkAppJoinsAndWrites() throws Exception {
    assertThat(runApp("sqlite-jdbc", "zstd-jni"))
        .endsWith("WRITABLE\nCONSTRAINT_VIOLATION\nCook\nFeed the cat\n".repeat(2));
  }

  @ParameterizedTest
  @CsvSource({"sqlite-jdbc, zstd-jni", "zstd-jni, sqlitejdbc"})
  void openNamesAMissingNativeLibrary(String presentArtifact, String missingName) throws Exception {
    assertThat(runApp(presentArtifact)).contains("Cannot load the native library " + missingName);
    assertThat(directory.resolve("tcp/phone")).doesNotExist();
  }

  @Test
  void shrunkAppCompilesForAndroid8() throws Exception {
    Path output = ARTIFACT.resolveSibling("shrunk-app-dex.zip");
    D8.run(
        D8Command.builder()
            .addProgramFiles(SHRUNK_APP)
            .addLibraryResourceProvider(JdkClassFileProvider.fromJdkHome(JAVA_HOME))
            .setMode(CompilationMode.RELEASE)
            .setMinApiLevel(26)
            .setOutput(output, OutputMode.DexIndexed)
            .build());

    assertThat(listEntries(output)).contains("classes.dex");
  }

  @Test
  void appGetsEachResourceOnceAndOnlyAndroidLibraries() throws Exception {
    List<String> entries = new ArrayList<>();
    for (Path jar : listAppDependencies()) {
      entries.addAll(listEntries(jar));
    }
    entries.removeIf(name -> name.matches(UNPACKAGED_ENTRIES));
    List<String> expectedLibraries = new ArrayList<>();
    for (String abi : List.of("arm64-v8a", "armeabi-v7a", "x86", "x86_64")) {
      expectedLibraries.add("lib/" + abi + "/libsqlitejdbc.so");
      expectedLibraries.add("lib/" + abi + "/libzstd-jni-" + ZstdVersion.VERSION + ".so");
    }

    assertThat(entries).doesNotHaveDuplicates();
    assertThat(entries)
        .filteredOn(AndroidArtifactTest::isNativeLibrary)
        .containsExactlyInAnyOrderElementsOf(expectedLibraries);
  }

  @Test
  void baselineProfileNamesThePackagedClassesOfAJoin() throws Exception {
    Set<String> packagedRules = new HashSet<>();
    for (Path jar : listAppDependencies()) {
      for (String name : listEntries(jar)) {
        String descriptor = "L" + name.replace(".class", ";");
        packagedRules.addAll(List.of(descriptor, "HSP" + descriptor + "->**(**)**"));
      }
    }

    assertThat(Files.readAllLines(ARTIFACT.resolveSibling("baseline-prof.txt")))
        .contains(
            "Lapp/dunhollow/db/replication/join/Joiner;", "HSPLorg/sqlite/core/NativeDB;->**(**)**")
        .allMatch(packagedRules::contains);
  }

  /** Returns the output of the app, which gets the desktop libraries of {@code nativeArtifacts}. */
  private String runApp(String... nativeArtifacts) throws Exception {
    Path libraries = directory.resolve("libraries");
    for (String artifactId : nativeArtifacts) {
      for (String name : listEntries(findJar(artifactId))) {
        if (isNativeLibrary(name)) {
          Files.createDirectories(libraries.resolve(name).getParent());
          try (InputStream library = ClassLoader.getSystemResourceAsStream(name)) {
            Files.copy(library, libraries.resolve(name));
          }
        }
      }
    }
    Path output = directory.resolve("output.txt");
    Process process =
        new ProcessBuilder(
                JAVA_HOME.resolve("bin/java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-Djava.io.tmpdir=" + directory,
                "--class-path=" + SHRUNK_APP + File.pathSeparator + libraries,
                MAIN_CLASS)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      assertThat(process.waitFor(180, TimeUnit.SECONDS)).as(Files.readString(output)).isTrue();
    } finally {
      process.destroyForcibly();
    }
    return Files.readString(output).replace(System.lineSeparator(), "\n");
  }

  /** Returns the artifact, and the jars that its published POM makes an app depend on. */
  private static List<Path> listAppDependencies() throws Exception {
    Document pom =
        DocumentBuilderFactory.newInstance()
            .newDocumentBuilder()
            .parse(new File("dependency-reduced-pom.xml"));
    String query = "/project/dependencies/*[scope = 'compile' or scope = 'runtime']/artifactId";
    List<Path> jars = new ArrayList<>(List.of(ARTIFACT));
    XPathFactory.newInstance()
        .newXPath()
        .evaluateExpression(query, pom, XPathNodes.class)
        .forEach(artifactId -> jars.add(findJar(artifactId.getTextContent())));
    return jars;
  }

  private static List<String> listEntries(Path jar) throws IOException {
    try (ZipFile zip = new ZipFile(jar.toFile())) {
      return zip.stream().map(ZipEntry::getName).toList();
    }
  }

  private static boolean isNativeLibrary(String entryName) {
    return entryName.matches(".*\\.(so|dylib|dll)");
  }

  private static Path findJar(String artifactId) {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
        .map(Path::of)
        .filter(path -> path.getFileName().toString().matches(artifactId + "-[0-9].*\\.jar"))
        .findFirst()
        .orElseThrow();
  }
}
