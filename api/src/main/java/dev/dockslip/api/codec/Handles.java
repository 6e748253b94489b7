package dev.dockslip.api.codec;

import static java.lang.invoke.MethodHandles.foldArguments;
import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.List;
import java.util.function.Supplier;

/** Composes method handles, which the JIT compiler turns into straight-line code. */
final class Handles {
  private Handles() {}

  /** Runs {@code steps} in order. A balanced tree stays within the compiler's inlining depth. */
  static MethodHandle composeSequence(List<MethodHandle> steps, MethodType type) {
    if (steps.size() < 2) {
      return steps.isEmpty() ? MethodHandles.empty(type) : steps.get(0).asType(type);
    }
    int middle = steps.size() / 2;
    return foldArguments(
        composeSequence(steps.subList(middle, steps.size()), type),
        composeSequence(steps.subList(0, middle), type));
  }

  /** Runs {@code tests} in order until one fails, as a balanced tree. */
  static MethodHandle composeConjunction(List<MethodHandle> tests, MethodType type) {
    if (tests.size() < 2) {
      return tests.isEmpty() ? createConstant(true, type) : tests.get(0).asType(type);
    }
    int middle = tests.size() / 2;
    return MethodHandles.guardWithTest(
        composeConjunction(tests.subList(0, middle), type),
        composeConjunction(tests.subList(middle, tests.size()), type),
        createConstant(false, type));
  }

  private static MethodHandle createConstant(boolean result, MethodType type) {
    return MethodHandles.dropArguments(
        MethodHandles.constant(boolean.class, result), 0, type.parameterList());
  }

  /** Returns {@code args -> { value = factory.get(); initializer(value, args); return value; }}. */
  static MethodHandle composeInitialization(Supplier<Object> factory, MethodHandle initializer)
      throws ReflectiveOperationException {
    MethodHandle result =
        MethodHandles.dropArguments(
            MethodHandles.identity(Object.class),
            1,
            initializer.type().dropParameterTypes(0, 1).parameterList());
    return foldArguments(
        foldArguments(result, initializer),
        MethodHandles.lookup()
            .findVirtual(Supplier.class, "get", methodType(Object.class))
            .bindTo(factory));
  }

  /** Returns what the caller of a handle throws for {@code throwable}, or throws an error. */
  static RuntimeException toUnchecked(Throwable throwable) {
    if (throwable instanceof Error error) {
      throw error;
    }
    return throwable instanceof RuntimeException unchecked
        ? unchecked
        : new IllegalStateException(throwable);
  }
}
