package dev.dockslip.server.application;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.FileSystemNotFoundException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import java.util.zip.ZipException;

/** The class path of one version of an application. Manifests can change its search order. */
public record ApplicationJars(List<Path> files) {
  private static final int VERSION_BYTES = 6;

  /**
   * Returns the jars of a directory by name, or one jar and its manifest's {@code Class-Path}. What
   * the manifests of those jars name follows, as far as it exists.
   *
   * @throws IllegalArgumentException if a jar is missing, or has a layout that cannot be loaded
   */
  public static ApplicationJars findJars(Path path) throws IOException {
    if (!Files.exists(path)) {
      throw new IllegalArgumentException("no such file or directory");
    }
    return new ApplicationJars(addIndirectLibraries(listDirectJars(path)));
  }

  /** Returns the versions of {@code path} in data formats 1 and 2, which hashed fewer libraries. */
  public static List<String> computeEarlierVersions(Path path) throws IOException {
    List<Path> directJars = listDirectJars(path);
    return List.of(
        new ApplicationJars(Files.isDirectory(path) ? directJars : List.of(path)).computeVersion(),
        new ApplicationJars(directJars).computeVersion());
  }

  private static List<Path> listDirectJars(Path path) throws IOException {
    return Files.isDirectory(path) ? listDirectory(path) : listJarWithLibraries(path);
  }

  /** Returns a hash of the jars, so that no deployment can forget to change the version. */
  public String computeVersion() throws IOException {
    MessageDigest digest;
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
    for (Path entry : files) {
      for (Path file : Files.isDirectory(entry) ? listClassFiles(entry) : List.of(entry)) {
        try (InputStream input = new DigestInputStream(Files.newInputStream(file), digest)) {
          input.transferTo(OutputStream.nullOutputStream());
        }
      }
    }
    return HexFormat.of().formatHex(digest.digest(), 0, VERSION_BYTES);
  }

  /** A class loader follows every manifest, and ignores the references that lead nowhere. */
  private static List<Path> addIndirectLibraries(List<Path> jars) throws IOException {
    List<Path> entries = new ArrayList<>(jars);
    Set<Path> realPaths = new HashSet<>();
    for (Path jar : jars) {
      realPaths.add(jar.toRealPath());
    }
    for (int index = 0; index < entries.size(); index++) {
      for (Path library : listExistingLibraries(entries.get(index))) {
        if (realPaths.add(library.toRealPath())) {
          entries.add(library);
        }
      }
    }
    return List.copyOf(entries);
  }

  private static List<Path> listExistingLibraries(Path entry) throws IOException {
    if (Files.isDirectory(entry)) {
      return List.of();
    }
    List<Path> libraries = new ArrayList<>();
    try (JarFile jar = new JarFile(entry.toFile())) {
      for (String reference : readClassPath(jar)) {
        try {
          URI uri = entry.toUri().resolve(reference);
          Path library = Path.of(uri);
          if (uri.getPath().endsWith("/")
              ? Files.isDirectory(library)
              : Files.isRegularFile(library)) {
            libraries.add(library);
          }
        } catch (IllegalArgumentException | FileSystemNotFoundException _) {
          // The reference names no local file.
        }
      }
    } catch (ZipException _) {
      // A class loader skips a file that is not a jar.
    }
    return libraries;
  }

  /** The other files of a directory may be settings, which differ between nodes. */
  private static List<Path> listClassFiles(Path directory) throws IOException {
    List<Path> classFiles = new ArrayList<>();
    Files.walkFileTree(
        directory,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            if (file.toString().endsWith(".class")) {
              classFiles.add(file);
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure) {
            return FileVisitResult.CONTINUE; // No class can be loaded from there either.
          }
        });
    return classFiles.stream().sorted().toList();
  }

  private static List<Path> listDirectory(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      List<Path> jars = entries.filter(file -> file.toString().endsWith(".jar")).sorted().toList();
      if (jars.isEmpty()) {
        throw new IllegalArgumentException("the directory has no .jar file");
      }
      return jars;
    }
  }

  private static List<Path> listJarWithLibraries(Path file) throws IOException {
    List<Path> jars = new ArrayList<>(List.of(file));
    try (JarFile jar = new JarFile(file.toFile())) {
      if (jar.getEntry("BOOT-INF/classes/") != null) {
        throw new IllegalArgumentException(
            "this is a Spring Boot executable jar, whose classes only its launcher can load; build it without the repackage goal");
      }
      for (String reference : readClassPath(jar)) {
        Path library = Path.of(file.toUri().resolve(reference));
        if (!Files.isRegularFile(library)) {
          throw new IllegalArgumentException(
              "its manifest's Class-Path names %s, but %s is not a file; copy the libraries with the jar"
                  .formatted(reference, library));
        }
        jars.add(library);
      }
    }
    return List.copyOf(jars);
  }

  private static List<String> readClassPath(JarFile jar) throws IOException {
    return Optional.ofNullable(jar.getManifest())
        .map(manifest -> manifest.getMainAttributes().getValue(Attributes.Name.CLASS_PATH))
        .filter(classPath -> !classPath.isBlank())
        .map(classPath -> List.of(classPath.strip().split("\\s+")))
        .orElse(List.of());
  }
}
