package dev.dockslip.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** Reads the files in the server's jar. Paths are relative to this package. */
public final class Resources {
  private Resources() {}

  public static byte[] readBytes(String path) {
    try (InputStream stream = Resources.class.getResourceAsStream(path)) {
      return requireNonNull(stream, path).readAllBytes();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  public static String readText(String path) {
    return new String(readBytes(path), UTF_8);
  }
}
