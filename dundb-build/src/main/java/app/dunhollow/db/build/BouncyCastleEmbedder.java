package app.dunhollow.db.build;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.zip.ZipFile;
import org.bouncycastle.LICENSE;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.Remapper;

/**
 * Copies the classes of Bouncy Castle that a jar can reach into that jar, under another package.
 * The JVM would otherwise verify the signature and the manifest of the whole library at each start.
 */
final class BouncyCastleEmbedder extends Remapper {
  private static final String ORIGINAL_PACKAGE = "org/bouncycastle/";
  private static final String EMBEDDED_PACKAGE = "app/dunhollow/bouncycastle/";

  private final Set<String> usedClasses = new HashSet<>();
  private final Queue<String> missingClasses = new ArrayDeque<>();

  private BouncyCastleEmbedder() {
    super(Opcodes.ASM9);
  }

  static void embedUsedClasses(JarContent jar) throws IOException {
    BouncyCastleEmbedder embedder = new BouncyCastleEmbedder();
    jar.getClasses().forEach((name, content) -> embedder.putRelocated(jar, name, content));
    if (embedder.usedClasses.isEmpty()) {
      return;
    }
    String location = LICENSE.class.getProtectionDomain().getCodeSource().getLocation().toString();
    try (ZipFile library = new ZipFile(new File(URI.create(location)))) {
      while (!embedder.missingClasses.isEmpty()) {
        String name = embedder.missingClasses.remove();
        embedder.putRelocated(
            jar, name, JarContent.readEntry(library, name + JarContent.CLASS_SUFFIX));
      }
      jar.putEntry(
          EMBEDDED_PACKAGE + "LICENSE.md", JarContent.readEntry(library, "META-INF/LICENSE.md"));
    }
  }

  @Override
  public String map(String internalName) {
    if (!internalName.startsWith(ORIGINAL_PACKAGE)) {
      return internalName;
    }
    if (usedClasses.add(internalName)) {
      missingClasses.add(internalName);
    }
    return EMBEDDED_PACKAGE + internalName.substring(ORIGINAL_PACKAGE.length());
  }

  private void putRelocated(JarContent jar, String name, byte[] content) {
    ClassWriter writer = new ClassWriter(0);
    new ClassReader(content).accept(new ClassRemapper(writer, this), 0);
    jar.putClasses(Map.of(map(name), writer.toByteArray()));
  }
}
