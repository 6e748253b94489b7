package dev.dockslip.server.config;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.Properties;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads and writes settings as a Java properties file in UTF-8. */
public final class SettingsFile {
  private SettingsFile() {}

  /** Returns the settings of {@code file}, without surrounding white space. */
  public static SortedMap<String, String> read(Path file) {
    SortedMap<String, String> settings = new TreeMap<>();
    Properties parser =
        new Properties() {
          @Override
          public synchronized @Nullable Object put(Object name, Object value) {
            if (settings.put((String) name, ((String) value).strip()) != null) {
              throw new IllegalArgumentException("setting " + name + " appears twice");
            }
            return null;
          }
        };
    try {
      parser.load(new StringReader(Files.readString(file).replaceFirst("^\uFEFF", "")));
    } catch (IOException exception) {
      throw new ConfigurationException(
          "cannot read " + file + " as UTF-8 text: " + exception, exception);
    } catch (IllegalArgumentException exception) {
      throw new ConfigurationException(file + ": " + exception.getMessage(), exception);
    }
    return settings;
  }

  /** Replaces {@code file} atomically. */
  public static void write(Path file, Map<String, String> settings) {
    Properties properties = new Properties();
    properties.putAll(settings);
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    try {
      StringWriter text = new StringWriter();
      properties.store(text, null);
      Files.writeString(
          temporaryFile,
          text.toString(),
          StandardOpenOption.CREATE,
          StandardOpenOption.TRUNCATE_EXISTING,
          StandardOpenOption.SYNC);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot write " + file + ": " + exception, exception);
    }
  }
}
