package dev.dockslip.client;

import dev.dockslip.client.netty.NettyNetwork;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.function.UnaryOperator;

/**
 * Where a cluster is, and how to connect to it. {@code dockslip init} writes such files:
 *
 * <pre>
 * addresses = db-a:7400, db-b:7400
 * ca-certificate = ca.crt
 * token = dockslip_...
 * </pre>
 */
public record ClientConfiguration(List<String> addresses, ClientSettings settings) {
  public ClientConfiguration {
    addresses = List.copyOf(addresses);
    addresses.forEach(NettyNetwork::parseAddress);
  }

  /**
   * Reads {@code file}. A relative {@code ca-certificate} starts at the file's directory.
   *
   * @throws IllegalArgumentException naming the file and the setting, but never the token
   */
  public static ClientConfiguration load(Path file) {
    PropertiesFile properties = PropertiesFile.read(file);
    try {
      return parse(properties, file);
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(file + ": " + exception.getMessage(), exception);
    }
  }

  public ClientConfiguration withAddresses(List<String> newAddresses) {
    return new ClientConfiguration(newAddresses, settings);
  }

  public ClientConfiguration withSettings(UnaryOperator<ClientSettings> change) {
    return new ClientConfiguration(addresses, change.apply(settings));
  }

  private static ClientConfiguration parse(PropertiesFile properties, Path file) {
    SortedMap<String, String> values = properties.settings();
    String addresses = values.remove("addresses");
    String caCertificate = values.remove("ca-certificate");
    String token = values.remove("token");
    if (!values.isEmpty()) {
      // The unknown name is not shown, because it may be a token on a line of its own.
      throw new IllegalArgumentException(
          "line "
              + properties.lineNumbers().get(values.firstKey())
              + ": unknown setting; expected only addresses, ca-certificate and token");
    }
    if (addresses == null) {
      throw new IllegalArgumentException("setting addresses is missing");
    }
    ClientSettings settings = ClientSettings.DEFAULTS;
    if (caCertificate != null && token != null) {
      settings =
          settings.withCredentials(new Credentials(file.resolveSibling(caCertificate), token));
    } else if (caCertificate != null || token != null) {
      throw new IllegalArgumentException("settings ca-certificate and token require each other");
    }
    return new ClientConfiguration(List.of(addresses.split("\\s*,\\s*", -1)), settings);
  }
}
