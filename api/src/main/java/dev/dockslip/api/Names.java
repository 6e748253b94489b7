package dev.dockslip.api;

import java.util.regex.Pattern;

/** Validates the names of key types, states, outputs, subscriptions and services. */
final class Names {
  private static final Pattern VALID_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

  private Names() {}

  static void checkName(String kind, String name) {
    if (!VALID_NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          kind + " name '" + name + "' must match " + VALID_NAME.pattern());
    }
  }
}
