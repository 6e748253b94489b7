package dev.dockslip.server.config;

/**
 * Checks text that the JVM has decoded from the operating system: arguments and environment
 * variables. The JVM replaces the bytes that it cannot decode, which turns one key into another.
 */
public final class PlatformText {
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;

  private PlatformText() {}

  /** Throws a {@link ConfigurationException} if bytes of {@code text} were replaced. */
  public static void checkDecoded(String description, String text) {
    if (text.indexOf(REPLACEMENT_CHARACTER) >= 0) {
      throw new ConfigurationException(
          "%s is not valid %s, or contains U+FFFD; expected UTF-8 text in a UTF-8 locale"
              .formatted(description, System.getProperty("native.encoding")));
    }
  }
}
