package dev.dockslip.server.application;

import dev.dockslip.server.containment.ApplicationHooks;
import java.net.URL;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The parent of an application's class loader. It has the JDK, and those of the server's classes
 * that the API's contract needs. The server's other libraries are invisible.
 */
final class SharedClassLoader extends ClassLoader {
  static {
    registerAsParallelCapable();
  }

  /** The API, and the Jackson whose annotations, nodes and serializers its codecs accept. */
  private static final Pattern API_PATH =
      Pattern.compile("(dev/dockslip/api|tools/jackson|com/fasterxml/jackson/annotation)/.+");

  /** SLF4J's API, without its providers and bridges. */
  private static final Pattern LOGGING_PATH =
      Pattern.compile("org/slf4j/((event|helpers|spi)/)?[^/]+");

  private static final String HOOKS_PATH = ApplicationHooks.class.getName().replace('.', '/');
  private static final ClassLoader SERVER_LOADER = SharedClassLoader.class.getClassLoader();

  private final boolean isLoggingShared;

  SharedClassLoader(boolean isLoggingShared) {
    super("dockslip-api", getPlatformClassLoader());
    this.isLoggingShared = isLoggingShared;
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    return isShared(name.replace('.', '/')) ? SERVER_LOADER.loadClass(name) : super.findClass(name);
  }

  @Override
  protected @Nullable URL findResource(String path) {
    return isShared(path) ? SERVER_LOADER.getResource(path) : null;
  }

  private boolean isShared(String path) {
    return API_PATH.matcher(path).matches()
        || path.equals(HOOKS_PATH)
        || (isLoggingShared && LOGGING_PATH.matcher(path).matches());
  }
}
