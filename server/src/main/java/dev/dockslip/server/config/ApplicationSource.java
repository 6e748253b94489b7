package dev.dockslip.server.config;

import dev.dockslip.api.Application;
import dev.dockslip.api.ApplicationProvider;
import dev.dockslip.server.application.ApplicationBoundary;
import dev.dockslip.server.application.ApplicationClassLoader;
import dev.dockslip.server.application.ApplicationJars;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Driver;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where a node's application comes from.
 *
 * @param jar a jar, or a directory of jars, with the application and its libraries
 * @param otherJars other versions of {@code jar}, for the invocations that are in the middle of
 *     their calls
 * @param providerClass the {@link ApplicationProvider}; if null, the one that {@code jar} declares
 */
public record ApplicationSource(
    @Nullable Path jar,
    List<Path> otherJars,
    @Nullable String providerClass,
    Map<String, String> properties) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ApplicationSource.class);
  private static final String PROVIDER_FILE =
      "META-INF/services/" + ApplicationProvider.class.getName();

  /**
   * Creates the application. Each version has its own class loader, which is the context class
   * loader whenever that version's code runs.
   */
  public Application loadApplication() {
    return loadApplication(ApplicationSource.class.getClassLoader());
  }

  /**
   * Creates the application, with the provider from {@code classPathLoader} if {@code jar} is null.
   */
  public Application loadApplication(ClassLoader classPathLoader) {
    Deque<Application> aliases = new ArrayDeque<>();
    Application application =
        jar == null
            ? createApplication(classPathLoader, null)
            : loadVersion("setting application.jar = " + jar, jar, aliases, _ -> {});
    for (Path other : otherJars) {
      application =
          application.withOtherVersion(
              loadVersion("setting application.other-jars = " + other, other, aliases, _ -> {}));
    }
    // If only a library differs, the other jar is the one that an earlier release has run.
    for (Application alias : aliases.reversed()) {
      application = application.withOtherVersion(alias);
    }
    return application;
  }

  /**
   * Creates the application of a deployed jar or directory, with this source's properties. {@code
   * loaderListener} gets the class loader before any of its code runs.
   */
  public Application loadDeployedJar(Path path, Consumer<ApplicationClassLoader> loaderListener) {
    return loadVersion("the deployed jar", path, new ArrayDeque<>(), loaderListener);
  }

  /** Adds the same code to {@code aliases}, under the versions that earlier releases gave it. */
  private Application loadVersion(
      String origin,
      Path path,
      Deque<Application> aliases,
      Consumer<ApplicationClassLoader> loaderListener) {
    String version;
    List<String> earlierVersions;
    ApplicationClassLoader loader;
    try {
      ApplicationJars jars = ApplicationJars.findJars(path);
      version = jars.computeVersion();
      earlierVersions = ApplicationJars.computeEarlierVersions(path);
      loader = ApplicationClassLoader.createForJars(jars);
      if (!version.equals(ApplicationJars.findJars(path).computeVersion())) {
        throw new IllegalArgumentException("its files changed while the node opened them");
      }
    } catch (IllegalArgumentException exception) {
      throw new ConfigurationException(origin + ": " + exception.getMessage(), exception);
    } catch (IOException exception) {
      throw createFailure(origin, exception);
    }
    LOGGER.info("{} is application version {}", path, version);
    loaderListener.accept(loader);
    Application application = createApplication(loader, origin);
    earlierVersions.forEach(earlier -> aliases.add(application.withVersion(earlier)));
    return application.withVersion(version);
  }

  private Application createApplication(ClassLoader loader, @Nullable String jarOrigin) {
    return new ApplicationBoundary(loader)
        .createApplication(
            () ->
                runProvider(
                    providerClass != null
                        ? instantiateProvider(providerClass, loader)
                        : findDeclaredProvider(loader, jarOrigin),
                    loader));
  }

  private Application runProvider(ApplicationProvider provider, ClassLoader loader) {
    try {
      // DriverManager searches one class loader per JVM. A driver registers when it is loaded.
      ServiceLoader.load(Driver.class, loader).forEach(_ -> {});
      return provider.createApplication(properties);
    } catch (Throwable failure) {
      throw createFailure(
          "%s failed with the properties %s, which come from --property or application.property.NAME"
              .formatted(provider.getClass().getName(), properties.keySet()),
          failure);
    }
  }

  private static ApplicationProvider instantiateProvider(String className, ClassLoader loader) {
    try {
      return Class.forName(className, true, loader)
          .asSubclass(ApplicationProvider.class)
          .getConstructor()
          .newInstance();
    } catch (ReflectiveOperationException | ClassCastException | LinkageError failure) {
      throw createFailure(
          "setting application.provider = %s: expected a public ApplicationProvider with a public constructor without parameters"
              .formatted(className),
          failure);
    }
  }

  private static ApplicationProvider findDeclaredProvider(
      ClassLoader loader, @Nullable String jarOrigin) {
    if (jarOrigin == null) {
      throw new ConfigurationException(
          "setting application.jar or application.provider is missing");
    }
    try {
      var providers = ServiceLoader.load(ApplicationProvider.class, loader).stream().toList();
      if (providers.size() != 1) {
        throw new ConfigurationException(
            "%s: expected a jar whose %s names one class, but found %d; application.provider can select one"
                .formatted(jarOrigin, PROVIDER_FILE, providers.size()));
      }
      return providers.getFirst().get();
    } catch (ServiceConfigurationError | LinkageError failure) {
      throw createFailure(jarOrigin, failure);
    }
  }

  /** Names every cause, since frameworks wrap the one that matters, and where it was thrown. */
  private static ConfigurationException createFailure(String summary, Throwable failure) {
    Set<Throwable> visited = new HashSet<>();
    List<Throwable> causes =
        Stream.iterate(failure, cause -> cause != null && visited.add(cause), Throwable::getCause)
            .toList();
    String description =
        causes.stream().map(Throwable::toString).collect(Collectors.joining("\n  caused by "));
    String location =
        Stream.of(causes.getLast().getStackTrace())
            .filter(frame -> frame.getModuleName() == null)
            .findFirst()
            .map(frame -> "\n  at " + frame)
            .orElse("");
    return new ConfigurationException(summary + ": " + description + location, failure);
  }
}
