package app.dunhollow.db.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.domain.properties.HasModifiers;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The allowed dependencies between modules, and the boundary of the public API. */
class ArchitectureTest {
  private static final String ROOT = "app.dunhollow.db";
  private static final Set<String> PUBLIC_PACKAGES = Set.of(ROOT, ROOT + ".error");
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages(ROOT);

  @Test
  void modulesDependOnlyOnLowerLayers() {
    var architecture =
        layeredArchitecture()
            .consideringOnlyDependenciesInLayers()
            .ensureAllClassesAreContainedInArchitecture()
            .layer("core")
            .definedBy(toPatterns("core", "error"))
            .layer("client")
            .definedBy(ROOT, ROOT + ".internal..");
    for (String module : List.of("replication", "tables", "transport", "server", "rig", "cli")) {
      architecture = architecture.layer(module).definedBy(toPatterns(module));
    }
    for (String module : List.of("core", "replication", "tables", "transport")) {
      architecture = architecture.whereLayer(module).mayOnlyAccessLayers("core");
    }
    architecture
        .whereLayer("server")
        .mayOnlyBeAccessedByLayers("rig", "cli")
        .whereLayer("rig")
        .mayNotBeAccessedByAnyLayer()
        .whereLayer("cli")
        .mayNotBeAccessedByAnyLayer()
        .check(CLASSES);
  }

  @Test
  void replicationDoesNoInputOrOutputOfItsOwn() {
    forbidDependencies(
        toPatterns("replication"),
        "io.netty..",
        "java.sql..",
        "java.nio.file..",
        "java.nio.channels..");
  }

  @Test
  void packagesOfReplicationHaveNoCycle() {
    slices()
        .matching(ROOT + ".(**)")
        .should()
        .beFreeOfCycles()
        .check(CLASSES.that(JavaClass.Predicates.resideInAnyPackage(toPatterns("replication"))));
  }

  @Test
  void onlyTheTunnelsOfTheTransportUseNetty() {
    noClasses()
        .that()
        .resideInAnyPackage(toPatterns("transport"))
        .and()
        .resideOutsideOfPackages(toPatterns("transport.tunnel"))
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.netty..")
        .check(CLASSES);
  }

  @Test
  void hostsAndRelaysHaveNoTableCode() {
    forbidDependencies(toPatterns("server.host", "server.relay"), toPatterns("tables"));
  }

  @Test
  void httpApiAndUserCommandsAreLayersOverTheJavaApi() {
    forbidDependencies(
        toPatterns("server.node", "cli.user"),
        toPatterns(
            "core.crypto",
            "core.id",
            "core.net",
            "core.state",
            "core.storage",
            "replication",
            "tables",
            "transport"));
  }

  @Test
  void serverAndCommandsUseNoInternalClassOfTheClient() {
    forbidDependencies(toPatterns("server", "cli"), toPatterns("internal"));
  }

  @Test
  void publicApiExposesNoInternalOrThirdPartyType() {
    List<JavaClass> publicTypes =
        CLASSES.stream()
            .filter(type -> PUBLIC_PACKAGES.contains(type.getPackageName()) && isVisible(type))
            .toList();

    assertThat(publicTypes)
        .isNotEmpty()
        .allSatisfy(
            type ->
                assertThat(findExposedTypes(type))
                    .map(exposed -> exposed.getBaseComponentType().getPackageName())
                    .allMatch(
                        name -> PUBLIC_PACKAGES.contains(name) || name.matches("|javax?\\..*")));
  }

  private static Set<JavaClass> findExposedTypes(JavaClass type) {
    Set<JavaClass> exposed = new HashSet<>(type.getAllRawSuperclasses());
    type.getInterfaces().forEach(supertype -> exposed.addAll(supertype.getAllInvolvedRawTypes()));
    type.getMembers().stream()
        .filter(ArchitectureTest::isVisible)
        .forEach(member -> exposed.addAll(member.getAllInvolvedRawTypes()));
    return exposed;
  }

  private static boolean isVisible(HasModifiers element) {
    return !Collections.disjoint(
        element.getModifiers(), Set.of(JavaModifier.PUBLIC, JavaModifier.PROTECTED));
  }

  private static void forbidDependencies(String[] sources, String... targets) {
    noClasses()
        .that()
        .resideInAnyPackage(sources)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(targets)
        .check(CLASSES);
  }

  private static String[] toPatterns(String... subpackages) {
    return Arrays.stream(subpackages).map(name -> ROOT + "." + name + "..").toArray(String[]::new);
  }
}
