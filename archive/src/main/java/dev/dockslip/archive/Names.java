package dev.dockslip.archive;

import dev.dockslip.archive.store.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Numbers in the names of objects. They have a fixed width, so that names sort like them. */
final class Names {
  private static final Pattern NUMBER = Pattern.compile("[0-9a-f]{16}");

  private Names() {}

  static String formatNumber(long value) {
    return HexFormat.of().toHexDigits(value);
  }

  static String formatNumbers(long... values) {
    return Arrays.stream(values).mapToObj(Names::formatNumber).collect(Collectors.joining("-"));
  }

  static boolean isNumber(String name) {
    return NUMBER.matcher(name).matches();
  }

  /**
   * Lists the first {@code limit} objects after {@code startAfter} whose names have {@code count}
   * numbers. Other files, such as {@code .DS_Store} or an operator's copy, are skipped.
   */
  static List<String> listObjects(
      ObjectStore store, String directory, int count, String startAfter, int limit)
      throws IOException {
    List<String> names = new ArrayList<>();
    for (String last = startAfter; ; ) {
      int pageSize = limit - names.size();
      List<String> page = store.listObjects(directory, last, pageSize);
      page.stream().filter(name -> hasNumbers(name, count)).forEach(names::add);
      if (page.size() < pageSize || names.size() == limit) {
        return names;
      }
      last = page.getLast();
    }
  }

  /** Lists all objects whose names have {@code count} numbers. */
  static List<String> listObjects(ObjectStore store, String directory, int count)
      throws IOException {
    return listObjects(store, directory, count, "", Integer.MAX_VALUE);
  }

  /** Lists the subdirectories whose names have {@code count} numbers. */
  static List<String> listDirectories(ObjectStore store, String directory, int count)
      throws IOException {
    return store.listDirectories(directory).stream()
        .filter(name -> hasNumbers(name, count))
        .toList();
  }

  /** Returns whether {@code name} is that of a node's object, with a suffix such as {@code .gz}. */
  static boolean isRenamed(String name) {
    return NUMBER.matcher(name).lookingAt() && !hasNumbers(name, name.split("-", -1).length);
  }

  static ArchiveException createForeignNameException(String name) {
    return ArchiveException.forObject(name, "is foreign: no node writes such a name");
  }

  static long parseNumber(String directory, String name) throws ArchiveException {
    return parseNumbers(directory, name, 1)[0];
  }

  /** Parses a {@code name} that consists of {@code count} numbers, which hyphens separate. */
  static long[] parseNumbers(String directory, String name, int count) throws ArchiveException {
    if (!hasNumbers(name, count)) {
      throw createForeignNameException(directory + name);
    }
    return Arrays.stream(name.split("-", -1)).mapToLong(HexFormat::fromHexDigitsToLong).toArray();
  }

  private static boolean hasNumbers(String name, int count) {
    String[] parts = name.split("-", -1);
    return parts.length == count && Arrays.stream(parts).allMatch(Names::isNumber);
  }
}
