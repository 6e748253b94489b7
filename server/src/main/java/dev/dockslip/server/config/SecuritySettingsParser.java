package dev.dockslip.server.config;

import dev.dockslip.server.security.SecuritySettings;
import dev.dockslip.server.security.TokenTable;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the settings that start with {@code security.}. */
final class SecuritySettingsParser {
  private static final String TOKEN_PREFIX = "security.token.";

  private SecuritySettingsParser() {}

  /** Returns null if there is no such setting. With any, all are required. */
  static @Nullable SecuritySettings parseSettings(
      SettingsReader reader, Function<String, Path> pathParser) {
    if (reader.findNames("security.").isEmpty()) {
      return null;
    }
    return new SecuritySettings(
        reader.readRequired("security.ca-certificate", pathParser),
        reader.readRequired("security.certificate", pathParser),
        reader.readRequired("security.key", pathParser),
        parseTokens(reader));
  }

  private static TokenTable parseTokens(SettingsReader reader) {
    List<TokenTable.Entry> entries =
        reader.findNames(TOKEN_PREFIX).stream()
            .map(name -> name.substring(TOKEN_PREFIX.length()).replaceFirst("\\.[^.]*$", ""))
            .distinct()
            .map(name -> parseToken(reader, name))
            .toList();
    if (entries.isEmpty()) {
      throw new ConfigurationException(
          "settings security.token.NAME.sha256 and security.token.NAME.roles are missing");
    }
    return new TokenTable(entries);
  }

  private static TokenTable.Entry parseToken(SettingsReader reader, String name) {
    String hashSetting = TOKEN_PREFIX + name + ".sha256";
    String hash = reader.readRequired(hashSetting, Function.identity());
    if (!hash.matches("\\p{XDigit}{64}")) {
      // The value is not shown, because it may be the token itself.
      throw new ConfigurationException(
          "setting "
              + hashSetting
              + ": expected the token's SHA-256 hash as 64 hexadecimal digits");
    }
    return new TokenTable.Entry(
        name,
        hash.toLowerCase(Locale.ROOT),
        reader.readRequired(TOKEN_PREFIX + name + ".roles", TokenTable::parseRoles));
  }
}
