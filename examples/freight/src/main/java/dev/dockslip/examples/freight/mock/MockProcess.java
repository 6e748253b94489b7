package dev.dockslip.examples.freight.mock;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * {@link MockServices} in a child process that has this process's class path and CPU affinity, and
 * ends when this process does.
 */
public final class MockProcess implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

  private final Process process;
  private final URI uri;

  private MockProcess(Process process, URI uri) {
    this.process = process;
    this.uri = uri;
  }

  /**
   * Starts the services on a free loopback port. The parameters are those of {@link MockServer}.
   */
  public static MockProcess start(
      Path logDirectory, long seed, Map<ServiceName, Behavior> behaviors) throws IOException {
    return start(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), logDirectory, seed, behaviors);
  }

  /** Starts the services on any {@code address}. They authenticate nobody. */
  public static MockProcess start(
      InetSocketAddress address, Path logDirectory, long seed, Map<ServiceName, Behavior> behaviors)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                // A small young generation keeps pauses short, and is reused without page faults.
                "-Xmn32m",
                "--sun-misc-unsafe-memory-access=allow",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Child.class.getName(),
                "--host=" + address.getAddress().getHostAddress(),
                "--port=" + address.getPort(),
                "--log-directory=" + logDirectory,
                "--seed=" + seed));
    behaviors.forEach(
        (service, behavior) ->
            command.add(
                "--behavior="
                    + service
                    + "="
                    + new String(Behavior.CODEC.encode(behavior), UTF_8)));
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    String line = process.inputReader(UTF_8).readLine();
    if (line == null || !line.startsWith(MockServices.READY_PREFIX)) {
      process.destroyForcibly();
      throw new IOException("the mock services did not start; their first line was: " + line);
    }
    return new MockProcess(process, URI.create(line.substring(MockServices.READY_PREFIX.length())));
  }

  /** Returns the base URL, which is the application's {@code services.url}. */
  public URI getUri() {
    return uri;
  }

  /** Replaces the behavior of {@code service}, and releases its held responses. */
  public void setBehavior(ServiceName service, Behavior behavior)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(
                uri.resolve("/" + service.getPathSegment() + MockHttpHandler.BEHAVIOR_SUFFIX))
            .timeout(REQUEST_TIMEOUT)
            .PUT(HttpRequest.BodyPublishers.ofByteArray(Behavior.CODEC.encode(behavior)))
            .build();
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
      if (response.statusCode() != 200) {
        throw new IOException(
            request + " returned " + response.statusCode() + ": " + response.body());
      }
    }
  }

  /** Kills the process. Its logs are complete, because it writes them before it answers. */
  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  /** The child's entry point. Its standard input ends when the parent does, even by SIGKILL. */
  static final class Child {
    private Child() {}

    public static void main(String[] arguments) throws IOException {
      MockServices.main(arguments);
      System.in.readAllBytes();
      System.exit(0);
    }
  }
}
