package dev.dockslip.server.config;

import dev.dockslip.api.Application;
import dev.dockslip.api.ApplicationProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Enumeration;
import java.util.List;
import java.util.Map;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a node's application comes from.
 *
 * @param jar a jar, or a directory of jars, with the application and those of its dependencies that
 *     the server lacks
 * @param providerClass the {@link ApplicationProvider}; if null, the one that {@code jar} declares
 */
public record ApplicationSource(
    @Nullable Path jar, @Nullable String providerClass, Map<String, String> properties) {
  private static final String PROVIDER_FILE =
      "META-INF/services/" + ApplicationProvider.class.getName();

  /**
   * Creates the application. Its class loader becomes the calling thread's context class loader, so
   * that the threads started afterwards inherit it.
   */
  public Application loadApplication() {
    ClassLoader loader = jar == null ? ApplicationSource.class.getClassLoader() : openJar(jar);
    Thread.currentThread().setContextClassLoader(loader);
    ApplicationProvider provider =
        providerClass != null
            ? instantiateProvider(providerClass, loader)
            : findDeclaredProvider(loader);
    try {
      return provider.createApplication(properties);
    } catch (RuntimeException exception) {
      throw new ConfigurationException(
          "%s failed with the settings application.property.%s: %s"
              .formatted(provider.getClass().getName(), properties.keySet(), exception),
          exception);
    }
  }

  private static ClassLoader openJar(Path jar) {
    if (!Files.exists(jar)) {
      throw new ConfigurationException("setting application.jar = " + jar + ": no such file");
    }
    try {
      return new URLClassLoader(listJars(jar), ApplicationSource.class.getClassLoader()) {
        // Hides the providers that other jars on the server's class path declare.
        @Override
        public Enumeration<URL> getResources(String name) throws IOException {
          return name.equals(PROVIDER_FILE) ? findResources(name) : super.getResources(name);
        }
      };
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static URL[] listJars(Path path) throws IOException {
    List<URL> jars = new ArrayList<>();
    try (Stream<Path> files =
        Files.isDirectory(path)
            ? Files.list(path).filter(file -> file.toString().endsWith(".jar"))
            : Stream.of(path)) {
      for (Path file : files.sorted().toList()) {
        jars.add(file.toUri().toURL());
      }
    }
    return jars.toArray(URL[]::new);
  }

  private static ApplicationProvider instantiateProvider(String className, ClassLoader loader) {
    try {
      return Class.forName(className, true, loader)
          .asSubclass(ApplicationProvider.class)
          .getConstructor()
          .newInstance();
    } catch (ReflectiveOperationException | ClassCastException | LinkageError failure) {
      throw new ConfigurationException(
          "setting application.provider = %s: expected a public ApplicationProvider with a public constructor without parameters: %s"
              .formatted(className, failure),
          failure);
    }
  }

  private ApplicationProvider findDeclaredProvider(ClassLoader loader) {
    if (jar == null) {
      throw new ConfigurationException(
          "setting application.jar or application.provider is missing");
    }
    try {
      var providers = ServiceLoader.load(ApplicationProvider.class, loader).stream().toList();
      if (providers.size() != 1) {
        throw new ConfigurationException(
            "setting application.jar = %s: expected a jar whose %s names one class, but found %d; application.provider can select one"
                .formatted(jar, PROVIDER_FILE, providers.size()));
      }
      return providers.getFirst().get();
    } catch (ServiceConfigurationError | LinkageError failure) {
      throw new ConfigurationException(
          "setting application.jar = " + jar + ": " + failure, failure);
    }
  }
}
