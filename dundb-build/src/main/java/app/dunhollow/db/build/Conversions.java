package app.dunhollow.db.build;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;

/** The conversions of arguments and results that {@code LambdaMetafactory} specifies. */
final class Conversions {
  private static final Map<Type, Type> WRAPPERS =
      Map.of(
          Type.BOOLEAN_TYPE, Type.getType(Boolean.class),
          Type.BYTE_TYPE, Type.getType(Byte.class),
          Type.CHAR_TYPE, Type.getType(Character.class),
          Type.SHORT_TYPE, Type.getType(Short.class),
          Type.INT_TYPE, Type.getType(Integer.class),
          Type.LONG_TYPE, Type.getType(Long.class),
          Type.FLOAT_TYPE, Type.getType(Float.class),
          Type.DOUBLE_TYPE, Type.getType(Double.class));

  private Conversions() {}

  static boolean isPrimitive(Type type) {
    return WRAPPERS.containsKey(type);
  }

  static Type getWrapper(Type primitive) {
    return requireNonNull(WRAPPERS.get(primitive));
  }

  /**
   * Converts the top of the stack from {@code source} to {@code target}.
   *
   * @param instantiated the value's type with the type arguments of the functional interface
   */
  static void convertValue(GeneratorAdapter code, Type source, Type instantiated, Type target) {
    if (target.equals(Type.VOID_TYPE) || source.equals(target)) {
      // A return instruction discards what is left on the stack.
      return;
    }
    if (isPrimitive(source) && isPrimitive(target)) {
      code.cast(source, target);
    } else if (isPrimitive(source)) {
      code.valueOf(source);
    } else if (isPrimitive(target)) {
      Type unboxed = findPrimitive(source, findPrimitive(instantiated, target));
      code.unbox(unboxed);
      code.cast(unboxed, target);
    } else {
      code.checkCast(target);
    }
  }

  /** Returns the primitive that {@code type} wraps, or else {@code fallback}. */
  private static Type findPrimitive(Type type, Type fallback) {
    return WRAPPERS.keySet().stream()
        .filter(primitive -> getWrapper(primitive).equals(type))
        .findAny()
        .orElse(fallback);
  }
}
