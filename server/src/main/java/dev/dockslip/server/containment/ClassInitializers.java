package dev.dockslip.server.containment;

import java.lang.constant.ConstantDescs;
import java.net.URLClassLoader;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A class whose initializer has thrown is unusable until the JVM restarts. */
public final class ClassInitializers {
  private static final ScopedValue<Boolean> IS_LOADING_VERSION = ScopedValue.newInstance();

  private ClassInitializers() {}

  /**
   * Runs {@code loader}, whose failure discards the classes of its application version. Their
   * initializers can therefore be stopped on this thread.
   */
  public static <T> T loadDisposableVersion(Supplier<T> loader) {
    return ScopedValue.where(IS_LOADING_VERSION, true).call(loader::get);
  }

  /**
   * Returns whether {@code frame} of the current thread is an initializer that must not throw. Only
   * the classes of applications have a {@link URLClassLoader}.
   */
  static boolean isProtectedInitializer(StackWalker.StackFrame frame) {
    return frame.getMethodName().equals(ConstantDescs.CLASS_INIT_NAME)
        && !(IS_LOADING_VERSION.isBound()
            && frame.getDeclaringClass().getClassLoader() instanceof URLClassLoader);
  }

  /** Returns whether an interrupt of {@code thread} could make a class initializer throw. */
  public static boolean isInitializingClass(Thread thread) {
    return Stream.of(thread.getStackTrace())
        .anyMatch(frame -> frame.getMethodName().equals(ConstantDescs.CLASS_INIT_NAME));
  }
}
