package dev.dockslip.server.cli;

import dev.dockslip.client.ClientConfiguration;
import dev.dockslip.client.ClientSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that lead a command to a running cluster, secured or not. */
public class ClientOptions {
  @Option(
      names = "--client-config",
      paramLabel = "FILE",
      description =
          "A client file from 'dockslip init': addresses, certificate authority and token.")
  @Nullable Path file;

  /**
   * Like {@link #findConfiguration}, but throws {@link IllegalArgumentException} if there is none.
   */
  public ClientConfiguration requireConfiguration(List<String> addresses) {
    return findConfiguration(addresses)
        .orElseThrow(() -> new IllegalArgumentException("expected --addresses or --client-config"));
  }

  /**
   * Returns the configuration, or nothing if there is neither a file nor an address.
   *
   * @param addresses if not empty, they replace those of the file
   */
  public Optional<ClientConfiguration> findConfiguration(List<String> addresses) {
    if (file == null) {
      return addresses.isEmpty()
          ? Optional.empty()
          : Optional.of(new ClientConfiguration(addresses, ClientSettings.DEFAULTS));
    }
    ClientConfiguration configuration = ClientConfiguration.load(file);
    return Optional.of(
        addresses.isEmpty() ? configuration : configuration.withAddresses(addresses));
  }
}
