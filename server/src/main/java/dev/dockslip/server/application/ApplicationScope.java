package dev.dockslip.server.application;

import org.jspecify.annotations.Nullable;

/** One call of application code, during which its loader is the thread's context class loader. */
final class ApplicationScope implements AutoCloseable {
  private final @Nullable ClassLoader outerLoader = Thread.currentThread().getContextClassLoader();

  private ApplicationScope() {}

  static ApplicationScope open(ClassLoader loader) {
    ApplicationScope scope = new ApplicationScope();
    Thread.currentThread().setContextClassLoader(loader);
    return scope;
  }

  @Override
  public void close() {
    Thread.currentThread().setContextClassLoader(outerLoader);
  }
}
