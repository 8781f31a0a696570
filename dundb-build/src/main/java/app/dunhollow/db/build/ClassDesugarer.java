package app.dunhollow.db.build;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Replaces the {@code invokedynamic} instructions of lambdas, method references, and the {@code
 * equals} and {@code hashCode} of records by ordinary calls. The JVM would otherwise generate
 * classes for each of them at its first execution. Signatures, records and nests stay as they are.
 */
final class ClassDesugarer {
  /**
   * One class can implement all of these, because their default methods do not collide and no code
   * selects between them by {@code instanceof}, as streams do between Consumer and IntConsumer.
   */
  private static final Set<String> COMBINABLE_INTERFACES =
      Set.of(
          "java/lang/Runnable",
          "java/util/Comparator",
          "java/util/function/BiConsumer",
          "java/util/function/BiFunction",
          "java/util/function/BinaryOperator",
          "java/util/function/BiPredicate",
          "java/util/function/BooleanSupplier",
          "java/util/function/Consumer",
          "java/util/function/Function",
          "java/util/function/IntFunction",
          "java/util/function/LongSupplier",
          "java/util/function/Predicate",
          "java/util/function/Supplier",
          "java/util/function/ToIntFunction",
          "java/util/function/ToLongFunction",
          "java/util/function/UnaryOperator");

  private final Map<String, ClassNode> classes = new TreeMap<>();
  private final Set<ClassNode> changedClasses = new LinkedHashSet<>();

  /** The key is the name of a nest host and, unless it is combinable, of an interface. */
  private final Map<List<String>, LambdaClass> lambdaClasses = new LinkedHashMap<>();

  private ClassDesugarer() {}

  /** Returns the changed and the new class files, by internal name. Nests must be complete. */
  static Map<String, byte[]> desugarClasses(Map<String, byte[]> classFiles) {
    ClassDesugarer desugarer = new ClassDesugarer();
    classFiles.forEach(
        (name, content) -> {
          ClassNode node = new ClassNode();
          new ClassReader(content).accept(node, 0);
          desugarer.classes.put(name, node);
        });
    desugarer.classes.values().forEach(desugarer::desugarClass);
    return desugarer.writeClasses();
  }

  private void desugarClass(ClassNode owner) {
    for (MethodNode method : List.copyOf(owner.methods)) {
      for (AbstractInsnNode instruction : method.instructions.toArray()) {
        if (!(instruction instanceof InvokeDynamicInsnNode site)) {
          continue;
        }
        if (LambdaClass.isLambda(site)) {
          method.instructions.set(site, selectLambdaClass(owner, site).addLambda(site));
          changedClasses.add(owner);
        } else if (RecordMethods.isSupported(site)) {
          owner.methods.set(owner.methods.indexOf(method), RecordMethods.generate(method, site));
          changedClasses.add(owner);
        }
      }
    }
  }

  private LambdaClass selectLambdaClass(ClassNode owner, InvokeDynamicInsnNode site) {
    ClassNode host =
        owner.nestHostClass == null ? owner : requireNonNull(classes.get(owner.nestHostClass));
    String interfaceName = Type.getReturnType(site.desc).getInternalName();
    return lambdaClasses.computeIfAbsent(
        List.of(host.name, COMBINABLE_INTERFACES.contains(interfaceName) ? "" : interfaceName),
        key -> addNestMember(host));
  }

  private LambdaClass addNestMember(ClassNode host) {
    if (host.nestMembers == null) {
      host.nestMembers = new ArrayList<>();
    }
    String name = host.name + "$$Lambdas" + host.nestMembers.size();
    host.nestMembers.add(name);
    changedClasses.add(host);
    return new LambdaClass(name, host);
  }

  private Map<String, byte[]> writeClasses() {
    Map<String, byte[]> classFiles = new TreeMap<>();
    for (ClassNode node : changedClasses) {
      ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
      node.accept(writer);
      classFiles.put(node.name, writer.toByteArray());
    }
    lambdaClasses.values().forEach(type -> classFiles.put(type.getName(), type.generateClass()));
    return classFiles;
  }
}
