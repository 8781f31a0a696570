package app.dunhollow.db.build;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SUPER;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Label;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * One generated class for several lambdas of a nest. An instance holds the index of its lambda and
 * the captured values, in final fields, and each interface method switches on that index.
 */
final class LambdaClass {
  private static final Type OBJECT = Type.getType(Object.class);
  private static final int INDEX_FIELD = 0;

  /** {@code fieldIndexes} has the field of each captured value. */
  private record Lambda(int index, InvokeDynamicInsnNode site, List<Integer> fieldIndexes) {
    Method getInterfaceMethod() {
      return new Method(site.name, ((Type) site.bsmArgs[0]).getDescriptor());
    }

    Method getFactory() {
      return new Method("create" + index, site.desc);
    }
  }

  private final Type type;
  private final ClassNode host;
  private final List<Lambda> lambdas = new ArrayList<>();
  private final List<Type> fieldTypes = new ArrayList<>(List.of(Type.INT_TYPE));
  private final ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_FRAMES);

  LambdaClass(String name, ClassNode host) {
    type = Type.getObjectType(name);
    this.host = host;
  }

  /** Serializable lambdas and those with bridges use {@code altMetafactory}, and stay dynamic. */
  static boolean isLambda(InvokeDynamicInsnNode site) {
    return site.bsm.getOwner().equals("java/lang/invoke/LambdaMetafactory")
        && site.bsm.getName().equals("metafactory");
  }

  String getName() {
    return type.getInternalName();
  }

  /** Returns the call that replaces {@code site}. */
  MethodInsnNode addLambda(InvokeDynamicInsnNode site) {
    List<Integer> fieldIndexes = new ArrayList<>();
    for (Type captured : Type.getArgumentTypes(site.desc)) {
      fieldIndexes.add(
          allocateField(Conversions.isPrimitive(captured) ? captured : OBJECT, fieldIndexes));
    }
    Lambda lambda = new Lambda(lambdas.size(), site, fieldIndexes);
    lambdas.add(lambda);
    return new MethodInsnNode(
        Opcodes.INVOKESTATIC, getName(), lambda.getFactory().getName(), site.desc);
  }

  byte[] generateClass() {
    String[] interfaces =
        lambdas.stream()
            .map(lambda -> Type.getReturnType(lambda.site().desc).getInternalName())
            .distinct()
            .toArray(String[]::new);
    int access = ACC_FINAL | ACC_SUPER | ACC_SYNTHETIC;
    writer.visit(host.version, access, getName(), null, OBJECT.getInternalName(), interfaces);
    writer.visitNestHost(host.name);
    generateConstructor();
    lambdas.forEach(this::generateFactory);
    Map<Method, List<Lambda>> lambdasByMethod =
        lambdas.stream()
            .collect(groupingBy(Lambda::getInterfaceMethod, LinkedHashMap::new, toList()));
    lambdasByMethod.forEach(this::generateInterfaceMethod);
    return writer.toByteArray();
  }

  private int allocateField(Type fieldType, List<Integer> usedIndexes) {
    for (int index = INDEX_FIELD + 1; index < fieldTypes.size(); index++) {
      if (fieldTypes.get(index).equals(fieldType) && !usedIndexes.contains(index)) {
        return index;
      }
    }
    fieldTypes.add(fieldType);
    return fieldTypes.size() - 1;
  }

  private Method getConstructor() {
    return new Method("<init>", Type.VOID_TYPE, fieldTypes.toArray(Type[]::new));
  }

  private void generateConstructor() {
    GeneratorAdapter code = new GeneratorAdapter(ACC_PRIVATE, getConstructor(), null, null, writer);
    code.loadThis();
    code.invokeConstructor(OBJECT, new Method("<init>", "()V"));
    for (int index = 0; index < fieldTypes.size(); index++) {
      Type fieldType = fieldTypes.get(index);
      writer.visitField(
          ACC_PRIVATE | ACC_FINAL, "field" + index, fieldType.getDescriptor(), null, null);
      code.loadThis();
      code.loadArg(index);
      code.putField(type, "field" + index, fieldType);
    }
    code.returnValue();
    code.endMethod();
  }

  /** A lambda without captured values is cached. Its fields are final, so a race is harmless. */
  private void generateFactory(Lambda lambda) {
    GeneratorAdapter code =
        new GeneratorAdapter(ACC_STATIC, lambda.getFactory(), null, null, writer);
    if (lambda.fieldIndexes().isEmpty()) {
      String cache = "instance" + lambda.index();
      writer.visitField(ACC_PRIVATE | ACC_STATIC, cache, type.getDescriptor(), null, null);
      Label cached = new Label();
      code.getStatic(type, cache, type);
      code.dup();
      code.ifNonNull(cached);
      code.pop();
      generateAllocation(code, lambda);
      code.dup();
      code.putStatic(type, cache, type);
      code.mark(cached);
    } else {
      generateAllocation(code, lambda);
    }
    code.returnValue();
    code.endMethod();
  }

  private void generateAllocation(GeneratorAdapter code, Lambda lambda) {
    code.newInstance(type);
    code.dup();
    code.push(lambda.index());
    for (int index = INDEX_FIELD + 1; index < fieldTypes.size(); index++) {
      if (lambda.fieldIndexes().contains(index)) {
        code.loadArg(lambda.fieldIndexes().indexOf(index));
      } else if (fieldTypes.get(index).equals(OBJECT)) {
        code.visitInsn(Opcodes.ACONST_NULL);
      } else {
        code.push(0);
        code.cast(Type.INT_TYPE, fieldTypes.get(index));
      }
    }
    code.invokeConstructor(type, getConstructor());
  }

  private void generateInterfaceMethod(Method method, List<Lambda> cases) {
    GeneratorAdapter code = new GeneratorAdapter(ACC_PUBLIC, method, null, null, writer);
    Label[] labels = cases.stream().map(lambda -> new Label()).toArray(Label[]::new);
    int lastIndex = cases.size() - 1;
    if (lastIndex > 0) {
      loadField(code, INDEX_FIELD);
      code.visitLookupSwitchInsn(
          labels[lastIndex],
          IntStream.range(0, lastIndex).map(index -> cases.get(index).index()).toArray(),
          Arrays.copyOf(labels, lastIndex));
    }
    for (int index = 0; index <= lastIndex; index++) {
      code.mark(labels[index]);
      generateCall(code, cases.get(index));
    }
    code.endMethod();
  }

  private void generateCall(GeneratorAdapter code, Lambda lambda) {
    Handle target = (Handle) lambda.site().bsmArgs[1];
    Type instantiated = (Type) lambda.site().bsmArgs[2];
    Type owner = Type.getObjectType(target.getOwner());
    boolean isConstructor = target.getTag() == Opcodes.H_NEWINVOKESPECIAL;
    List<Type> parameters = new ArrayList<>(List.of(Type.getArgumentTypes(target.getDesc())));
    if (isConstructor) {
      code.newInstance(owner);
      code.dup();
    } else if (target.getTag() != Opcodes.H_INVOKESTATIC) {
      parameters.add(0, owner);
    }
    int capturedCount = lambda.fieldIndexes().size();
    Type[] capturedTypes = Type.getArgumentTypes(lambda.site().desc);
    for (int index = 0; index < parameters.size(); index++) {
      if (index < capturedCount) {
        Type fieldType = loadField(code, lambda.fieldIndexes().get(index));
        Conversions.convertValue(code, fieldType, capturedTypes[index], parameters.get(index));
      } else {
        int argumentIndex = index - capturedCount;
        code.loadArg(argumentIndex);
        Conversions.convertValue(
            code,
            code.getArgumentTypes()[argumentIndex],
            instantiated.getArgumentTypes()[argumentIndex],
            parameters.get(index));
      }
    }
    code.visitMethodInsn(
        getOpcode(target),
        target.getOwner(),
        target.getName(),
        target.getDesc(),
        target.isInterface());
    Conversions.convertValue(
        code,
        isConstructor ? owner : Type.getReturnType(target.getDesc()),
        instantiated.getReturnType(),
        code.getReturnType());
    code.returnValue();
  }

  private Type loadField(GeneratorAdapter code, int index) {
    code.loadThis();
    code.getField(type, "field" + index, fieldTypes.get(index));
    return fieldTypes.get(index);
  }

  /** A nestmate calls a private method like any other one. */
  private static int getOpcode(Handle target) {
    return switch (target.getTag()) {
      case Opcodes.H_INVOKESTATIC -> Opcodes.INVOKESTATIC;
      case Opcodes.H_NEWINVOKESPECIAL -> Opcodes.INVOKESPECIAL;
      default -> target.isInterface() ? Opcodes.INVOKEINTERFACE : Opcodes.INVOKEVIRTUAL;
    };
  }
}
