package dev.dockslip.server.config;

/** A setting is missing, malformed or in conflict with another or with the stored data. */
public final class ConfigurationException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public ConfigurationException(String message) {
    super(message);
  }

  public ConfigurationException(String message, Throwable cause) {
    super(message, cause);
  }
}
