package dev.dockslip.server.application;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.stream.Stream;

/** The class path of one version of an application, in search order. */
public record ApplicationJars(List<Path> files) {
  private static final int VERSION_BYTES = 6;

  /**
   * Returns the jars of a directory by name, or one jar and its manifest's {@code Class-Path}.
   *
   * @throws IllegalArgumentException if a jar is missing, or has a layout that cannot be loaded
   */
  public static ApplicationJars findJars(Path path) throws IOException {
    if (!Files.exists(path)) {
      throw new IllegalArgumentException("no such file or directory");
    }
    return new ApplicationJars(
        Files.isDirectory(path) ? listDirectory(path) : listJarWithLibraries(path));
  }

  /** Returns a hash of the jars, so that no deployment can forget to change the version. */
  public String computeVersion() throws IOException {
    MessageDigest digest;
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
    for (Path file : files) {
      try (InputStream input = new DigestInputStream(Files.newInputStream(file), digest)) {
        input.transferTo(OutputStream.nullOutputStream());
      }
    }
    return HexFormat.of().formatHex(digest.digest(), 0, VERSION_BYTES);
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
