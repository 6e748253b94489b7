package dev.dockslip.server.calls;

import static java.lang.invoke.MethodType.methodType;
import static java.util.Objects.requireNonNull;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Creates virtual threads with a given scheduler, for which JDK 25 has only a package-private
 * constructor. {@code --add-opens} is unsuitable: it would also open {@code java.lang} to Jackson,
 * and so change how nodes encode values.
 */
final class VirtualThreadSchedulers {
  private record Internals(MethodHandle builderConstructor, Executor defaultScheduler) {}

  private static final @Nullable Internals INTERNALS = findInternals();

  private VirtualThreadSchedulers() {}

  /** Returns a builder that uses {@code scheduler} or, if the JVM denies that, its default one. */
  static Thread.Builder createBuilder(Executor scheduler) {
    if (INTERNALS == null) {
      return Thread.ofVirtual();
    }
    try {
      return (Thread.Builder) INTERNALS.builderConstructor().invoke(scheduler);
    } catch (RuntimeException | Error failure) {
      throw failure;
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot create a builder of virtual threads", failure);
    }
  }

  /** Passes on a {@code continuation} that a scheduler of {@link #createBuilder} has received. */
  static void executeOnDefaultScheduler(Runnable continuation) {
    requireNonNull(INTERNALS).defaultScheduler().execute(continuation);
  }

  private static @Nullable Internals findInternals() {
    try {
      MethodHandles.Lookup lookup = readTrustedLookup();
      return new Internals(
          lookup.findConstructor(
              Class.forName("java.lang.ThreadBuilders$VirtualThreadBuilder"),
              methodType(void.class, Executor.class)),
          (Executor)
              lookup
                  .findStatic(
                      Class.forName("java.lang.VirtualThread"),
                      "defaultScheduler",
                      methodType(Executor.class))
                  .invoke());
    } catch (Throwable failure) {
      LoggerFactory.getLogger(VirtualThreadSchedulers.class)
          .warn(
              "Service functions share the JVM's carrier threads, and their memory and CPU time are not limited; run JDK 25 with --sun-misc-unsafe-memory-access=allow",
              failure);
      return null;
    }
  }

  private static MethodHandles.Lookup readTrustedLookup() throws ReflectiveOperationException {
    Class<?> unsafeType = Class.forName("sun.misc.Unsafe");
    Field instanceField = unsafeType.getDeclaredField("theUnsafe");
    instanceField.setAccessible(true);
    Object unsafe = instanceField.get(null);
    Field lookupField = MethodHandles.Lookup.class.getDeclaredField("IMPL_LOOKUP");
    Object base = unsafeType.getMethod("staticFieldBase", Field.class).invoke(unsafe, lookupField);
    Object offset =
        unsafeType.getMethod("staticFieldOffset", Field.class).invoke(unsafe, lookupField);
    return (MethodHandles.Lookup)
        unsafeType.getMethod("getObject", Object.class, long.class).invoke(unsafe, base, offset);
  }
}
