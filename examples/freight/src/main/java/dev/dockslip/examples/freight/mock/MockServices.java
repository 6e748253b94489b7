package dev.dockslip.examples.freight.mock;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a {@link MockServer} until the process is terminated. */
@Command(name = "mock-services", description = "Serves mock text, payment and dock services.")
public final class MockServices implements Callable<Integer> {
  /** Precedes the base URL in the line that is printed once the services listen. */
  static final String READY_PREFIX = "mock services listening on ";

  @Option(
      names = "--host",
      description =
          "The host name or IPv4 address to listen on (default: loopback). The services authenticate nobody.")
  private InetAddress host = InetAddress.getLoopbackAddress();

  @Option(names = "--port", required = true, description = "The port; 0 selects a free one.")
  private int port;

  @Option(
      names = "--log-directory",
      required = true,
      description = "Receives one log of attempts per service.")
  private Path logDirectory = Path.of("");

  @Option(names = "--seed", description = "The seed of random faults (default: ${DEFAULT-VALUE}).")
  private long seed = 1;

  @Option(
      names = "--behavior",
      paramLabel = "SERVICE=JSON",
      description = "An initial behavior, such as payments={\"latency_ms\":20}.")
  private Map<ServiceName, Behavior> behaviors = new EnumMap<>(ServiceName.class);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Prints this help.")
  boolean printsHelp;

  public static void main(String[] arguments) {
    int exitStatus =
        new CommandLine(new MockServices())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .registerConverter(Behavior.class, json -> Behavior.CODEC.decode(json.getBytes(UTF_8)))
            .execute(arguments);
    if (exitStatus != 0) {
      System.exit(exitStatus);
    }
  }

  /** Returns once the services listen; their threads keep the process alive. */
  @Override
  public Integer call() {
    try {
      System.out.println(
          READY_PREFIX
              + MockServer.start(new InetSocketAddress(host, port), logDirectory, seed, behaviors)
                  .getUri());
      return 0;
    } catch (IOException exception) {
      System.err.println("cannot start the mock services: " + exception);
      return 1;
    }
  }
}
