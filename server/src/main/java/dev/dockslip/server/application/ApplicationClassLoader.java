package dev.dockslip.server.application;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.spi.SLF4JServiceProvider;

/** Loads one version of an application and its libraries, below a {@link SharedClassLoader}. */
public final class ApplicationClassLoader extends URLClassLoader {
  static {
    registerAsParallelCapable();
  }

  private static final List<String> LOGGING_RESOURCES =
      List.of(
          "org/slf4j/LoggerFactory.class",
          "META-INF/services/" + SLF4JServiceProvider.class.getName());

  private ApplicationClassLoader(URL[] classPath, boolean isLoggingShared) {
    super(classPath, new SharedClassLoader(isLoggingShared));
  }

  /**
   * Returns a loader for {@code jars}. They log through the server's SLF4J, unless they include
   * SLF4J with a provider: Spring Boot, for one, does not start if its Logback is not in use.
   */
  public static ClassLoader createForJars(ApplicationJars jars) throws IOException {
    URL[] classPath = convertToUrls(jars.files());
    try (URLClassLoader resources = new URLClassLoader(classPath, null)) {
      return new ApplicationClassLoader(
          classPath,
          LOGGING_RESOURCES.stream().anyMatch(path -> resources.findResource(path) == null));
    }
  }

  private static URL[] convertToUrls(List<Path> files) throws IOException {
    URL[] urls = new URL[files.size()];
    for (int index = 0; index < urls.length; index++) {
      urls[index] = files.get(index).toUri().toURL();
    }
    return urls;
  }
}
