package dev.dockslip.server.config;

import dev.dockslip.api.Application;
import dev.dockslip.api.ApplicationProvider;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Enumeration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where a node's application comes from.
 *
 * @param jar a jar, or a directory of jars, with the application and those of its dependencies that
 *     the server lacks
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
  private static final int VERSION_BYTES = 6;
  private static final String PROVIDER_FILE =
      "META-INF/services/" + ApplicationProvider.class.getName();

  /**
   * Creates the application. Its class loader becomes the calling thread's context class loader, so
   * that the threads started afterwards inherit it.
   */
  public Application loadApplication() {
    List<Application> others =
        otherJars.stream().map(other -> loadVersion("application.other-jars", other)).toList();
    Application application =
        jar == null
            ? createApplication(ApplicationSource.class.getClassLoader(), null)
            : loadVersion("application.jar", jar);
    for (Application other : others) {
      application = application.withOtherVersion(other);
    }
    return application;
  }

  private Application loadVersion(String settingName, Path path) {
    String setting = settingName + " = " + path;
    if (!Files.exists(path)) {
      throw new ConfigurationException("setting " + setting + ": no such file");
    }
    try {
      URL[] jars = listJars(path);
      String version = computeVersion(jars);
      LOGGER.info("{} is application version {}", path, version);
      return createApplication(createClassLoader(jars), setting).withVersion(version);
    } catch (IOException exception) {
      throw new ConfigurationException("setting " + setting + ": " + exception, exception);
    }
  }

  /** Returns a hash, so that no deployment can forget to change the version. */
  private static String computeVersion(URL[] jars) throws IOException {
    MessageDigest digest;
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
    for (URL jar : jars) {
      try (InputStream input = new DigestInputStream(jar.openStream(), digest)) {
        input.transferTo(OutputStream.nullOutputStream());
      }
    }
    return HexFormat.of().formatHex(digest.digest(), 0, VERSION_BYTES);
  }

  private Application createApplication(ClassLoader loader, @Nullable String jarSetting) {
    Thread.currentThread().setContextClassLoader(loader);
    ApplicationProvider provider =
        providerClass != null
            ? instantiateProvider(providerClass, loader)
            : findDeclaredProvider(loader, jarSetting);
    try {
      return provider.createApplication(properties);
    } catch (RuntimeException exception) {
      throw new ConfigurationException(
          "%s failed with the properties %s, which come from --property or application.property.NAME: %s"
              .formatted(provider.getClass().getName(), properties.keySet(), exception),
          exception);
    }
  }

  private static ClassLoader createClassLoader(URL[] jars) {
    return new URLClassLoader(jars, ApplicationSource.class.getClassLoader()) {
      // Hides the providers that other jars on the server's class path declare.
      @Override
      public Enumeration<URL> getResources(String name) throws IOException {
        return name.equals(PROVIDER_FILE) ? findResources(name) : super.getResources(name);
      }
    };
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

  private static ApplicationProvider findDeclaredProvider(
      ClassLoader loader, @Nullable String jarSetting) {
    if (jarSetting == null) {
      throw new ConfigurationException(
          "setting application.jar or application.provider is missing");
    }
    try {
      var providers = ServiceLoader.load(ApplicationProvider.class, loader).stream().toList();
      if (providers.size() != 1) {
        throw new ConfigurationException(
            "setting %s: expected a jar whose %s names one class, but found %d; application.provider can select one"
                .formatted(jarSetting, PROVIDER_FILE, providers.size()));
      }
      return providers.getFirst().get();
    } catch (ServiceConfigurationError | LinkageError failure) {
      throw new ConfigurationException("setting " + jarSetting + ": " + failure, failure);
    }
  }
}
