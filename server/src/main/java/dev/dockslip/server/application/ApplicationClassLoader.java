package dev.dockslip.server.application;

import dev.dockslip.server.containment.ClassRewriter;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.JarURLConnection;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.URLConnection;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.CodeSigner;
import java.security.CodeSource;
import java.util.Collections;
import java.util.Enumeration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;
import org.slf4j.spi.SLF4JServiceProvider;

/**
 * Loads one version of an application and its libraries, below a {@link SharedClassLoader}, and
 * passes each class through {@link ClassRewriter}.
 */
public final class ApplicationClassLoader extends URLClassLoader {
  static {
    registerAsParallelCapable();
  }

  private static final List<String> LOGGING_RESOURCES =
      List.of(
          "org/slf4j/LoggerFactory.class",
          "META-INF/services/" + SLF4JServiceProvider.class.getName());

  private final Map<Path, OpenJar> jarsByPath = new HashMap<>();

  private ApplicationClassLoader(URL[] classPath, boolean isLoggingShared) {
    super(classPath, new SharedClassLoader(isLoggingShared));
  }

  /**
   * Returns a loader for {@code jars}. They log through the server's SLF4J, unless they include
   * SLF4J with a provider: Spring Boot, for one, does not start if its Logback is not in use.
   */
  public static ApplicationClassLoader createForJars(ApplicationJars jars) throws IOException {
    URL[] classPath = convertToUrls(jars.files());
    ApplicationClassLoader loader;
    try (URLClassLoader resources = new URLClassLoader(classPath, null)) {
      loader =
          new ApplicationClassLoader(
              classPath,
              LOGGING_RESOURCES.stream().anyMatch(path -> resources.findResource(path) == null));
    }
    loader.openAllJars(jars);
    return loader;
  }

  /**
   * Returns a loader for an application on the JVM's class path, with its own copy of each class.
   */
  public static ClassLoader createForClassPath() throws IOException {
    List<Path> entries =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(Path::of)
            .toList();
    return new ApplicationClassLoader(convertToUrls(entries), /* isLoggingShared= */ true);
  }

  /** Removes this loader's JDBC drivers from the JVM's registry. Call it once. */
  public void deregisterDrivers() throws Exception {
    byte[] classFile;
    try (InputStream input =
        Objects.requireNonNull(
            DriverDeregistration.class.getResourceAsStream("DriverDeregistration.class"))) {
      classFile = input.readAllBytes();
    }
    Class<?> copy =
        defineClass(DriverDeregistration.class.getName(), classFile, 0, classFile.length);
    var _ = ((Callable<?>) copy.getConstructor().newInstance()).call();
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    URL resource = super.findResource(name.replace('.', '/') + ".class");
    if (resource == null) {
      throw new ClassNotFoundException(name);
    }
    try {
      return defineRewrittenClass(name, resource.openConnection());
    } catch (IOException | URISyntaxException | IllegalArgumentException exception) {
      throw new ClassNotFoundException(
          name + " in " + resource + ": " + exception.getMessage(), exception);
    }
  }

  @Override
  public @Nullable URL findResource(String name) {
    URL resource = super.findResource(name);
    return resource == null ? null : pinResource(resource);
  }

  @Override
  public Enumeration<URL> findResources(String name) throws IOException {
    return Collections.enumeration(
        Collections.list(super.findResources(name)).stream().map(this::pinResource).toList());
  }

  /**
   * Hides the server's native libraries, which {@code bin/dockslip} puts on the search path. An
   * application's own RocksDB or Netty then unpacks the binary of its version.
   */
  @Override
  protected @Nullable String findLibrary(String name) {
    String serverDirectory = System.getenv("DOCKSLIP_NATIVE_DIRECTORY");
    if (serverDirectory != null
        && Files.exists(Path.of(serverDirectory, System.mapLibraryName(name)))) {
      throw new UnsatisfiedLinkError(
          "the library " + name + " on java.library.path is the server's");
    }
    return null;
  }

  /** Gives the class the code source and package that {@link URLClassLoader} would. */
  private Class<?> defineRewrittenClass(String name, URLConnection connection)
      throws IOException, URISyntaxException {
    if (connection instanceof JarURLConnection location) {
      OpenJar jar = openJar(location);
      JarEntry entry = jar.getEntry(location.getEntryName());
      byte[] classFile = ClassRewriter.rewriteClass(jar.readEntry(entry));
      definePackageIfAbsent(
          name.substring(0, Math.max(0, name.lastIndexOf('.'))), jar, location.getJarFileURL());
      return defineClass(
          name,
          ByteBuffer.wrap(classFile),
          new CodeSource(location.getJarFileURL(), entry.getCodeSigners()));
    }
    int depth = (int) name.chars().filter(letter -> letter == '.').count();
    URL directory = connection.getURL().toURI().resolve("./" + "../".repeat(depth)).toURL();
    return defineClass(
        name,
        ByteBuffer.wrap(readRewrittenClass(connection.getInputStream())),
        new CodeSource(directory, (CodeSigner[]) null));
  }

  private static byte[] readRewrittenClass(InputStream input) throws IOException {
    try (input) {
      return ClassRewriter.rewriteClass(input.readAllBytes());
    }
  }

  /** A file that later takes the path of one of {@code jars} is not part of their version. */
  private void openAllJars(ApplicationJars jars) throws IOException {
    // The superclass opens each jar when a search first reaches it.
    var _ = Collections.list(super.findResources(JarFile.MANIFEST_NAME));
    for (Path file : jars.files()) {
      try {
        if (Files.isRegularFile(file)) {
          openJar(file);
        }
      } catch (ZipException _) {
        // The superclass skips a file that is not a jar.
      }
    }
  }

  private URL pinResource(URL resource) {
    try {
      return resource.openConnection() instanceof JarURLConnection location
              && location.getEntryName() != null
          ? openJar(location).pinResource(resource, location.getEntryName())
          : resource;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private OpenJar openJar(JarURLConnection location) throws IOException {
    // Unlike a URI, this accepts the unescaped characters that a manifest may have.
    String path = location.getJarFileURL().getPath().replace("+", "%2B");
    return openJar(new File(URLDecoder.decode(path, StandardCharsets.UTF_8)).toPath());
  }

  private synchronized OpenJar openJar(Path file) throws IOException {
    Path key = file.toAbsolutePath().normalize();
    OpenJar jar = jarsByPath.get(key);
    if (jar == null) {
      jar = new OpenJar(file);
      jarsByPath.put(key, jar);
    }
    return jar;
  }

  private synchronized void definePackageIfAbsent(String name, OpenJar jar, URL url) {
    Manifest manifest = jar.getManifest();
    if (getDefinedPackage(name) == null && manifest != null) {
      definePackage(name, manifest, url);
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
