package dev.dockslip.server.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.protocol.message.BundleMessage;
import dev.dockslip.server.application.ApplicationJars;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;

/**
 * A zip file with the jars of one application version at their relative paths, so that manifests
 * still find them. Its first entry holds the path of the jar or directory that was deployed.
 */
final class ApplicationBundle {
  private static final String ROOT_ENTRY = "dockslip-bundle-1";
  private static final String JAR_DIRECTORY = "jars";
  private static final int MAX_ROOT_BYTES = 4096;

  private ApplicationBundle() {}

  /** Packs the jar or directory {@code source} into {@code bundle}, and returns its version. */
  static String writeBundle(Path source, Path bundle) throws IOException {
    Path root = source.toAbsolutePath().normalize();
    ApplicationJars jars = ApplicationJars.findJars(root);
    List<Path> files = jars.files().stream().map(Path::normalize).distinct().toList();
    Path base = Files.isDirectory(root) ? root : root.resolve("..").normalize();
    long byteCount = 0;
    for (Path file : files) {
      if (Files.isDirectory(file)) {
        throw new IllegalArgumentException(
            "a manifest's Class-Path names directory " + file + "; only jars can be deployed");
      }
      while (!file.startsWith(base)) {
        base = base.resolve("..").normalize();
      }
      byteCount += Files.size(file);
    }
    checkSize(byteCount);
    try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(bundle))) {
      zip.setLevel(Deflater.NO_COMPRESSION);
      startEntry(zip, ROOT_ENTRY);
      zip.write(Path.of(JAR_DIRECTORY).resolve(base.relativize(root)).toString().getBytes(UTF_8));
      for (Path file : files) {
        startEntry(zip, JAR_DIRECTORY + "/" + base.relativize(file));
        Files.copy(file, zip);
      }
    }
    return jars.computeVersion();
  }

  /**
   * Unpacks {@code bundle} into the empty {@code directory}, and returns the application's path.
   *
   * @throws IllegalArgumentException if it is malformed, or does not hold {@code version}
   */
  static Path extractBundle(Path bundle, Path directory, String version) throws IOException {
    Path root = null;
    long byteCount = 0;
    try (ZipFile zip = new ZipFile(bundle.toFile())) {
      for (ZipEntry entry : zip.stream().toList()) {
        try (InputStream input = zip.getInputStream(entry)) {
          if (entry.getName().equals(ROOT_ENTRY)) {
            root = resolveWithin(directory, new String(input.readNBytes(MAX_ROOT_BYTES), UTF_8));
          } else {
            byteCount = copyFile(input, resolveWithin(directory, entry.getName()), byteCount);
          }
        }
      }
    } catch (ZipException exception) {
      throw new IllegalArgumentException(
          "the bundle is malformed: " + exception.getMessage(), exception);
    }
    if (root == null) {
      throw new IllegalArgumentException("the bundle has no entry " + ROOT_ENTRY);
    }
    String actualVersion = ApplicationJars.findJars(root).computeVersion();
    if (!actualVersion.equals(version)) {
      throw new IllegalArgumentException(
          "the bundle holds version %s instead of %s; its jars changed while they were read, or a manifest's Class-Path is absolute"
              .formatted(actualVersion, version));
    }
    return root;
  }

  static void checkSize(long byteCount) {
    if (byteCount > BundleMessage.MAX_BUNDLE_BYTES) {
      throw new IllegalArgumentException(
          "the jars have at least %d bytes; the limit is %d"
              .formatted(byteCount, BundleMessage.MAX_BUNDLE_BYTES));
    }
  }

  /** A fixed time makes the bundles of equal files equal. */
  private static void startEntry(ZipOutputStream zip, String name) throws IOException {
    ZipEntry entry = new ZipEntry(name);
    entry.setTime(0);
    zip.putNextEntry(entry);
  }

  /** Returns {@code previousBytes} plus the size of the file. */
  private static long copyFile(InputStream input, Path file, long previousBytes)
      throws IOException {
    Files.createDirectories(file.resolve("..").normalize());
    long byteCount = previousBytes;
    try (OutputStream output = Files.newOutputStream(file)) {
      byte[] block;
      do {
        block = input.readNBytes(BundleMessage.MAX_CHUNK_BYTES);
        byteCount += block.length;
        checkSize(byteCount);
        output.write(block);
      } while (block.length > 0);
    }
    return byteCount;
  }

  private static Path resolveWithin(Path directory, String name) {
    Path path = directory.resolve(name).normalize();
    if (!path.startsWith(directory.resolve(JAR_DIRECTORY).normalize())) {
      throw new IllegalArgumentException(
          "the bundle's path '" + name + "' is outside of " + JAR_DIRECTORY);
    }
    return path;
  }
}
