package dev.dockslip.server.config;

import java.nio.file.Path;
import java.util.Map;

/** The file of a configuration, and the environment whose variables override it. */
public record ConfigurationSource(Path file, Map<String, String> environment) {
  /**
   * Reads the file as it is now.
   *
   * @throws ConfigurationException naming the file and the setting
   */
  public ServerConfiguration reloadConfiguration() {
    return ServerConfiguration.load(file, environment);
  }

  /** Omits the environment, which may hold credentials. */
  @Override
  public String toString() {
    return file.toString();
  }
}
