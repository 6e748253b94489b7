package dev.dockslip.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.server.http.Role;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The tokens that a node accepts. It holds only their SHA-256 hashes; a token has 256 random bits,
 * so a salt or a slow hash would add nothing.
 */
public record TokenTable(List<Entry> entries) {
  private static final String TOKEN_PREFIX = "dockslip_";
  private static final int TOKEN_BYTES = 32;

  /**
   * One token.
   *
   * @param sha256 in lower-case hexadecimal
   */
  public record Entry(String name, String sha256, Set<Role> roles) {
    /** Returns whether the token may do what requires {@code role}. */
    public boolean hasRole(Role role) {
      return role == Role.PUBLIC
          || roles.contains(role)
          || roles.contains(Role.ADMIN)
          || (role == Role.METRICS && roles.contains(Role.CONSUME));
    }

    /** Explains the refusal of {@code operation}. */
    public String describeMissingRole(String operation, Role role) {
      return "%s requires the role %s, which token '%s' lacks"
          .formatted(operation, formatRoles(Set.of(role)), name);
    }
  }

  public static String generateToken() {
    byte[] bytes = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(bytes);
    return TOKEN_PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  public static String hashToken(String token) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(token.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
  }

  /** Parses a list such as {@code produce, consume}. */
  public static Set<Role> parseRoles(String text) {
    Set<Role> roles = EnumSet.noneOf(Role.class);
    for (String name : text.split(",", -1)) {
      roles.add(
          switch (name.strip().toLowerCase(Locale.ROOT)) {
            case "produce" -> Role.PRODUCE;
            case "consume" -> Role.CONSUME;
            case "metrics" -> Role.METRICS;
            case "admin" -> Role.ADMIN;
            default ->
                throw new IllegalArgumentException(
                    "expected a list of produce, consume, metrics and admin");
          });
    }
    return roles;
  }

  public static String formatRoles(Set<Role> roles) {
    return roles.stream()
        .sorted()
        .map(role -> role.name().toLowerCase(Locale.ROOT))
        .collect(Collectors.joining(","));
  }

  /** Returns the entry of {@code token}, in a time that does not depend on what matches. */
  public @Nullable Entry findEntry(String token) {
    return findEntryByHash(hashToken(token));
  }

  @Nullable Entry findEntryByHash(String sha256) {
    byte[] hash = sha256.getBytes(UTF_8);
    Entry match = null;
    for (Entry entry : entries) {
      if (MessageDigest.isEqual(hash, entry.sha256().getBytes(UTF_8))) {
        match = entry;
      }
    }
    return match;
  }
}
