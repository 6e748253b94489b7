package dev.dockslip.client;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads the configuration files of clients and nodes: Java properties in UTF-8. */
public final class PropertiesFile {
  private PropertiesFile() {}

  /**
   * Returns the settings of {@code file}, without surrounding white space.
   *
   * @throws IllegalArgumentException if the file is unreadable or repeats a setting
   */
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
      throw new IllegalArgumentException(
          "cannot read " + file + " as UTF-8 text: " + exception, exception);
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(file + ": " + exception.getMessage(), exception);
    }
    return settings;
  }
}
