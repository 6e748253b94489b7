package dev.dockslip.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * A configuration file of a client or node: Java properties in UTF-8.
 *
 * @param settings the values by name, without surrounding white space
 * @param lineNumbers the first line of each setting, from 1
 */
public record PropertiesFile(
    SortedMap<String, String> settings, SortedMap<String, Integer> lineNumbers) {
  private static final String NO_BREAK_SPACE = "\u00A0";
  private static final Pattern COMMENT_LINE = Pattern.compile("^\\s*[#!]");
  private static final Pattern TRAILING_COMMENT = Pattern.compile("\\s#");

  /**
   * Reads {@code file}.
   *
   * @throws IllegalArgumentException naming the file, and the line that is malformed or repeats a
   *     setting
   */
  public static PropertiesFile read(Path file) {
    PropertiesFile result = new PropertiesFile(new TreeMap<>(), new TreeMap<>());
    int lineNumber = 1;
    try {
      List<String> lines =
          new String(Files.readAllBytes(file), UTF_8).replaceFirst("^\uFEFF", "").lines().toList();
      while (lineNumber <= lines.size()) {
        int lastLineNumber = findLastLineNumber(lines, lineNumber);
        result.addSetting(
            String.join("\n", lines.subList(lineNumber - 1, lastLineNumber)), lineNumber);
        lineNumber = lastLineNumber + 1;
      }
    } catch (IOException exception) {
      throw new IllegalArgumentException("cannot read " + file + ": " + exception, exception);
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          file + ": line " + lineNumber + ": " + exception.getMessage(), exception);
    }
    return result;
  }

  private static int findLastLineNumber(List<String> lines, int firstLineNumber) {
    int lineNumber = firstLineNumber;
    if (!COMMENT_LINE.matcher(lines.get(lineNumber - 1)).find()) {
      while (lineNumber < lines.size() && isContinued(lines.get(lineNumber - 1))) {
        lineNumber++;
      }
    }
    return lineNumber;
  }

  private static boolean isContinued(String line) {
    return line.replace("\\\\", "").endsWith("\\");
  }

  private void addSetting(String text, int lineNumber) throws IOException {
    if (COMMENT_LINE.matcher(text).find()) {
      return;
    }
    // Malformed bytes have become U+FFFD, and UTF-16 has a zero byte in each ASCII character.
    if (text.contains("\uFFFD") || text.contains("\0")) {
      throw new IllegalArgumentException("the text is not UTF-8");
    }
    if (TRAILING_COMMENT.matcher(text).find()) {
      throw new IllegalArgumentException(
          "a comment needs a line of its own; write \\# for that character in a value");
    }
    Properties parsed = new Properties();
    parsed.load(new StringReader(text));
    for (String name : parsed.stringPropertyNames()) {
      String value = parsed.getProperty(name).strip();
      if (name.contains(NO_BREAK_SPACE)
          || value.startsWith(NO_BREAK_SPACE)
          || value.endsWith(NO_BREAK_SPACE)) {
        throw new IllegalArgumentException(
            "a no-break space (U+00A0) is next to the name or value");
      }
      Integer earlierLineNumber = lineNumbers.put(name, lineNumber);
      if (earlierLineNumber != null) {
        throw new IllegalArgumentException(
            "setting " + name + " appears twice, first on line " + earlierLineNumber);
      }
      settings.put(name, value);
    }
  }
}
