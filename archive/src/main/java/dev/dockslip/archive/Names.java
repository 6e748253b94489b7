package dev.dockslip.archive;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** Numbers in the names of objects. They have a fixed width, so that names sort like them. */
final class Names {
  private static final Pattern NUMBER = Pattern.compile("[0-9a-f]{16}");

  private Names() {}

  static String formatNumber(long value) {
    return HexFormat.of().toHexDigits(value);
  }

  static boolean isNumber(String name) {
    return NUMBER.matcher(name).matches();
  }

  static long parseNumber(String directory, String name) throws ArchiveException {
    return parseNumbers(directory, name, 1)[0];
  }

  /** Parses a {@code name} that consists of {@code count} numbers, which hyphens separate. */
  static long[] parseNumbers(String directory, String name, int count) throws ArchiveException {
    String[] parts = name.split("-", -1);
    if (parts.length != count || !Arrays.stream(parts).allMatch(Names::isNumber)) {
      throw ArchiveException.forObject(directory + name, "is foreign: no node writes such a name");
    }
    return Arrays.stream(parts).mapToLong(HexFormat::fromHexDigitsToLong).toArray();
  }
}
