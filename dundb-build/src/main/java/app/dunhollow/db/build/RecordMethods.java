package app.dunhollow.db.build;

import java.util.Arrays;
import java.util.List;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Label;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Generates a record's {@code equals} and {@code hashCode}, with the results of the JDK's. */
final class RecordMethods {
  private static final Type OBJECT = Type.getType(Object.class);
  private static final Type OBJECTS = Type.getObjectType("java/util/Objects");
  private static final int HASH_MULTIPLIER = 31;

  /** The bootstrap arguments are the record, the names of its components, and their getters. */
  private static final int FIRST_GETTER_INDEX = 2;

  private RecordMethods() {}

  /** A {@code toString} stays dynamic, because it rarely runs. */
  static boolean isSupported(InvokeDynamicInsnNode site) {
    return site.bsm.getOwner().equals("java/lang/runtime/ObjectMethods")
        && !site.name.equals("toString");
  }

  /** Returns the replacement of {@code method}, whose body only calls {@code site}. */
  static MethodNode generate(MethodNode method, InvokeDynamicInsnNode site) {
    MethodNode result = new MethodNode(method.access, method.name, method.desc, null, null);
    GeneratorAdapter code = new GeneratorAdapter(result, method.access, method.name, method.desc);
    Type record = (Type) site.bsmArgs[0];
    List<Handle> getters =
        Arrays.stream(site.bsmArgs).skip(FIRST_GETTER_INDEX).map(Handle.class::cast).toList();
    if (site.name.equals("equals")) {
      generateEquals(code, result, record, getters);
    } else {
      generateHashCode(code, record, getters);
    }
    return result;
  }

  private static void generateHashCode(GeneratorAdapter code, Type record, List<Handle> getters) {
    code.push(0);
    for (Handle getter : getters) {
      Type type = Type.getType(getter.getDesc());
      boolean isPrimitive = Conversions.isPrimitive(type);
      code.push(HASH_MULTIPLIER);
      code.math(GeneratorAdapter.MUL, Type.INT_TYPE);
      code.loadThis();
      code.getField(record, getter.getName(), type);
      code.invokeStatic(
          isPrimitive ? Conversions.getWrapper(type) : OBJECTS,
          new Method("hashCode", Type.INT_TYPE, new Type[] {isPrimitive ? type : OBJECT}));
      code.math(GeneratorAdapter.ADD, Type.INT_TYPE);
    }
    code.returnValue();
  }

  private static void generateEquals(
      GeneratorAdapter code, MethodNode method, Type record, List<Handle> getters) {
    Label different = new Label();
    code.loadArg(0);
    code.instanceOf(record);
    code.ifZCmp(GeneratorAdapter.EQ, different);
    for (Handle getter : getters) {
      Type type = Type.getType(getter.getDesc());
      code.loadThis();
      code.getField(record, getter.getName(), type);
      code.loadArg(0);
      code.checkCast(record);
      code.getField(record, getter.getName(), type);
      if (Conversions.isPrimitive(type)) {
        code.invokeStatic(
            Conversions.getWrapper(type),
            new Method("compare", Type.INT_TYPE, new Type[] {type, type}));
        code.ifZCmp(GeneratorAdapter.NE, different);
      } else {
        code.invokeStatic(
            OBJECTS, new Method("equals", Type.BOOLEAN_TYPE, new Type[] {OBJECT, OBJECT}));
        code.ifZCmp(GeneratorAdapter.EQ, different);
      }
    }
    code.push(true);
    code.returnValue();
    code.mark(different);
    method.visitFrame(Opcodes.F_SAME, 0, null, 0, null);
    code.push(false);
    code.returnValue();
  }
}
