package dev.dockslip.server;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.api.ApplicationProvider;
import dev.dockslip.api.Codec;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.Service;
import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.server.cluster.LocalCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The credentials of a service reach that service, and nothing that a node stores or reports. */
class ServiceCredentialsTest {
  private static final String SECRET = "zq8Secret4xw";
  private static final String REQUEST_MARKER = "requestBodyMarker";
  private static final KeyType<String> ORDERS = new KeyType<>("order", Codec.utf8());
  private static final Service<String, String> PAYMENTS =
      new Service<>("payments", Codec.utf8(), Codec.utf8());
  private static final Service<String, String> TEXTS =
      new Service<>("texts", Codec.utf8(), Codec.utf8());

  @TempDir Path directory;

  private final List<String> receivedHeaders = new CopyOnWriteArrayList<>();

  /**
   * The payments' credential is in a file. The supplier of the texts' credential quotes it in a
   * failure.
   */
  public static final class Provider implements ApplicationProvider {
    @Override
    public Application createApplication(Map<String, String> properties) {
      URI url = URI.create(properties.get("url"));
      Path file = Path.of(properties.get("credential-file"));
      ServicePolicy policy =
          ServicePolicy.DEFAULT
              .withTimeout(Duration.ofMillis(500))
              .withIdempotencyWindow(Duration.ofSeconds(5));
      Supplier<Map<String, String>> failingSupplier =
          () -> {
            throw new IllegalStateException("cannot refresh " + readFile(file));
          };
      return Application.builder()
          .addKeyType(
              ORDERS,
              (context, event) ->
                  context.call("call", context.key().equals("text") ? TEXTS : PAYMENTS, event))
          .addService(
              PAYMENTS,
              new ServiceEndpoint.Http(url, () -> Map.of("Authorization", readFile(file))),
              policy)
          .addService(TEXTS, new ServiceEndpoint.Http(url, failingSupplier), policy)
          .build();
    }
  }

  @Test
  void credentialIsReadForEachAttemptAndNeverStoredOrLogged() throws IOException {
    Path credentialFile = Files.writeString(directory.resolve("credential"), SECRET + "-old");
    try (ServerSocket service = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        LocalCluster cluster =
            LocalCluster.builder(directory.resolve("cluster"))
                .nodeCount(1)
                .partitionCount(1)
                .applicationProvider(Provider.class)
                .applicationProperty("url", "http://127.0.0.1:" + service.getLocalPort())
                .applicationProperty("credential-file", credentialFile.toString())
                .setting("log.retention", "8MiB")
                .setting("limits.min-free-disk", "0")
                .jvmOptions(ScriptedCluster.JVM_OPTIONS)
                .jvmOptions(List.of("-Dorg.slf4j.simpleLogger.defaultLogLevel=debug"))
                .start();
        DockslipClient client = DockslipClient.connect(cluster.getClientAddresses())) {
      Thread.ofVirtual().start(() -> serveRequests(service));
      Producer producer = client.openProducer(ProducerSettings.anonymous());

      var payment = producer.submit(ORDERS, "payment", REQUEST_MARKER);
      waitUntil("the old credential is sent", () -> receivedHeaders.contains(SECRET + "-old"));
      Files.writeString(credentialFile, SECRET + "-new");
      assertThat(awaitResult(payment).status()).isEqualTo(Outcome.Status.PROCESSED);

      Files.writeString(credentialFile, SECRET + "-old");
      var _ = producer.submit(ORDERS, "echoed", "request");
      var _ = producer.submit(ORDERS, "text", "request");
      waitUntil(
          "both calls expire", () -> awaitResult(client.getAdmin().listPausedKeys(9)).size() == 2);
      assertThat(awaitResult(client.getAdmin().listPausedKeys(9)))
          .allSatisfy(
              paused -> assertThat(paused.error()).contains("deadline").doesNotContain(SECRET));
      cluster.getNode(1).stop();
    }

    try (Stream<Path> files = Files.walk(directory.resolve("cluster"))) {
      List<String> contents =
          files.filter(Files::isRegularFile).map(ServiceCredentialsTest::readFile).toList();
      assertThat(List.of(REQUEST_MARKER, "malformed response", "cannot create the headers", SECRET))
          .filteredOn(text -> contents.stream().anyMatch(content -> content.contains(text)))
          .containsExactly(REQUEST_MARKER, "malformed response", "cannot create the headers");
    }
  }

  /** Accepts the new credential, and answers any other by echoing it in place of a status line. */
  private void serveRequests(ServerSocket service) {
    while (!service.isClosed()) {
      try (Socket socket = service.accept()) {
        BufferedReader request =
            new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
        String credential =
            request
                .lines()
                .filter(line -> line.startsWith("Authorization: "))
                .findFirst()
                .orElse(": ")
                .split(": ", -1)[1];
        receivedHeaders.add(credential);
        String response =
            credential.endsWith("-new")
                ? "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 0"
                : "HTTP/1.1 " + credential + " x";
        socket.getOutputStream().write((response + "\r\n\r\n").getBytes(ISO_8859_1));
        request.transferTo(Writer.nullWriter());
      } catch (IOException | UncheckedIOException _) {
        // The node retries a failed attempt, and the end of the test closes the listener.
      }
    }
  }

  private static String readFile(Path file) {
    try {
      return Files.readString(file, ISO_8859_1);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
