package dev.dockslip.server.config;

import dev.dockslip.client.PropertiesFile;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.Properties;
import java.util.SortedMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Reads and writes settings as a Java properties file in UTF-8. */
public final class SettingsFile {
  private static final Pattern ESCAPED_COLON_IN_VALUE = Pattern.compile("\\\\:(?=[^=]*$)");

  private SettingsFile() {}

  /** Returns the settings of {@code file}, without surrounding white space. */
  public static SortedMap<String, String> read(Path file) {
    return readWithLineNumbers(file).settings();
  }

  public static PropertiesFile readWithLineNumbers(Path file) {
    try {
      return PropertiesFile.read(file);
    } catch (IllegalArgumentException exception) {
      throw new ConfigurationException(String.valueOf(exception.getMessage()), exception);
    }
  }

  /** Returns the text of a file with {@code settings}, sorted by name. */
  public static String format(Map<String, String> settings) {
    Properties properties = new Properties();
    properties.putAll(settings);
    StringWriter text = new StringWriter();
    try {
      properties.store(text, null);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    // The first line is a time stamp. A colon needs no escape in a value, where addresses have it.
    return text.toString()
        .lines()
        .skip(1)
        .map(line -> ESCAPED_COLON_IN_VALUE.matcher(line).replaceAll(":") + "\n")
        .collect(Collectors.joining());
  }

  /** Replaces {@code file} atomically. */
  public static void write(Path file, Map<String, String> settings) {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    try {
      Files.writeString(
          temporaryFile,
          format(settings),
          StandardOpenOption.CREATE,
          StandardOpenOption.TRUNCATE_EXISTING,
          StandardOpenOption.SYNC);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot write " + file + ": " + exception, exception);
    }
  }
}
