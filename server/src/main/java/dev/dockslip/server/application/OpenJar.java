package dev.dockslip.server.application;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** A jar as it was when it was opened, whatever has happened to its path since. Thread-safe. */
final class OpenJar {
  private final Path path;
  private final List<?> identity;
  private final JarFile file;
  private final @Nullable Manifest manifest;

  OpenJar(Path path) throws IOException {
    this.path = path;
    identity = readIdentity();
    file = new JarFile(path.toFile());
    manifest = file.getManifest();
  }

  @Nullable Manifest getManifest() {
    return manifest;
  }

  JarEntry getEntry(String name) throws IOException {
    JarEntry entry = file.getJarEntry(name);
    if (entry == null) {
      throw createChangeFailure(name);
    }
    return entry;
  }

  /** Throws if the open file has been overwritten, which no open handle survives. */
  byte[] readEntry(JarEntry entry) throws IOException {
    byte[] bytes;
    try (InputStream input = file.getInputStream(entry)) {
      bytes = input.readAllBytes();
    } catch (IOException exception) {
      throw isUnchanged() ? exception : createChangeFailure(entry.getName());
    }
    CRC32 checksum = new CRC32();
    checksum.update(bytes);
    if (checksum.getValue() != entry.getCrc() && !isUnchanged()) {
      throw createChangeFailure(entry.getName());
    }
    return bytes;
  }

  /** Returns {@code url}, or an equivalent one that reads this jar if the path now has another. */
  URL pinResource(URL url, String entryName) throws IOException {
    if (isUnchanged()) {
      return url;
    }
    return URL.of(
        URI.create(url.toString()),
        new URLStreamHandler() {
          @Override
          protected URLConnection openConnection(URL target) {
            return new URLConnection(target) {
              @Override
              public void connect() {}

              @Override
              public InputStream getInputStream() throws IOException {
                return new ByteArrayInputStream(readEntry(getEntry(entryName)));
              }
            };
          }
        });
  }

  private boolean isUnchanged() {
    try {
      return identity.equals(readIdentity());
    } catch (IOException _) {
      return false;
    }
  }

  private List<?> readIdentity() throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
    return Arrays.asList(attributes.fileKey(), attributes.size(), attributes.lastModifiedTime());
  }

  private IOException createChangeFailure(String entryName) {
    return new IOException(
        "%s has been overwritten since the node started, so its %s is not of this version; restart the node"
            .formatted(path, entryName));
  }
}
