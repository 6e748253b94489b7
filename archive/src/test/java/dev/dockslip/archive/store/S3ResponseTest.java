package dev.dockslip.archive.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store that stalls, or answers with something else than it was asked for. */
class S3ResponseTest {
  private static final InetSocketAddress ADDRESS =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static final String PASSWORD = "password";

  private HttpServer server;
  private ObjectStore store;

  @AfterEach
  void stopServer() {
    if (server != null) {
      server.stop(0);
      store.close();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "<html><body>Sign in</body></html>",
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"
      })
  void invalidListingIsAFailureAndNotAnEmptyDirectory(String body) throws IOException {
    openStore(exchange -> sendResponse(exchange, body));

    assertThatThrownBy(() -> store.listObjects("d/", "", 1)).hasMessageContaining("cannot list");
    assertThatThrownBy(() -> store.listDirectories("d/")).hasMessageContaining("cannot list");
  }

  @Test
  void listingThatIgnoresTheOrderOrItsStartIsAFailure() throws IOException {
    String body =
        "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>d/b</Key></Contents>"
            + "<Contents><Key>d/a</Key></Contents></ListBucketResult>";
    openStore(exchange -> sendResponse(exchange, body));

    assertThatThrownBy(() -> store.listObjects("d/", "", 2)).hasMessageContaining("ascending");
    assertThatThrownBy(() -> store.listObjects("d/", "c", 1)).hasMessageContaining("ascending");
  }

  @Test
  void rangeHasAsciiDigitsInEveryLocale() throws IOException {
    List<String> ranges = new CopyOnWriteArrayList<>();
    openStore(
        exchange -> {
          ranges.add(exchange.getRequestHeaders().getFirst("Range"));
          sendResponse(exchange, "234");
        });
    Locale locale = Locale.getDefault(Locale.Category.FORMAT);
    Locale.setDefault(Locale.Category.FORMAT, Locale.of("fa", "IR"));
    try {
      var _ = store.getRange("a", 2, 3);
    } finally {
      Locale.setDefault(Locale.Category.FORMAT, locale);
    }

    assertThat(ranges).containsExactly("bytes=2-4");
  }

  @Test
  void defaultCredentialChainFindsTheModuleForWebIdentities() {
    assertThatCode(
            () ->
                Class.forName(
                    "software.amazon.awssdk.services.sts.internal.StsWebIdentityCredentialsProviderFactory"))
        .doesNotThrowAnyException();
  }

  /** The store reads no upload, which exceeds the sockets' buffers. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void blockedWriteOverTlsEnds(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("keys.p12");
    HttpsServer tlsServer = HttpsServer.create(ADDRESS, 0);
    tlsServer.setHttpsConfigurator(new HttpsConfigurator(createTlsContext(file)));
    AtomicInteger requestCount = new AtomicInteger();
    System.setProperty("javax.net.ssl.trustStore", file.toString());
    System.setProperty("javax.net.ssl.trustStorePassword", PASSWORD);
    try {
      openStore(tlsServer, "https", Duration.ofSeconds(2), _ -> requestCount.incrementAndGet());
      byte[] contents = new byte[16 << 20];
      // On a busy machine, attempts can time out before their handshakes end.
      while (requestCount.get() == 0) {
        assertThatThrownBy(() -> store.putObject("a", contents)).hasMessageContaining("timeout");
      }
    } finally {
      System.clearProperty("javax.net.ssl.trustStore");
      System.clearProperty("javax.net.ssl.trustStorePassword");
    }
  }

  private static SSLContext createTlsContext(Path file) throws Exception {
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    Process process =
        new ProcessBuilder(
                keytool,
                "-genkeypair",
                "-keyalg",
                "EC",
                "-dname",
                "CN=store",
                "-ext",
                "san=ip:127.0.0.1",
                "-keystore",
                file.toString(),
                "-storepass",
                PASSWORD)
            .start();
    assertThat(process.waitFor()).isZero();
    KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray()), PASSWORD.toCharArray());
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), null, null);
    return context;
  }

  private void openStore(HttpHandler handler) throws IOException {
    openStore(HttpServer.create(ADDRESS, 0), "http", Duration.ofMinutes(1), handler);
  }

  private void openStore(
      HttpServer newServer, String scheme, Duration attemptTimeout, HttpHandler handler) {
    server = newServer;
    server.createContext("/", handler);
    server.start();
    store =
        new S3ObjectStore(
            new S3ObjectStore.Settings(
                "backups",
                "",
                URI.create(scheme + "://127.0.0.1:" + server.getAddress().getPort()),
                "eu-west-1",
                new S3ObjectStore.Credentials("test", "test")),
            attemptTimeout);
  }

  private static void sendResponse(HttpExchange exchange, String body) throws IOException {
    exchange.sendResponseHeaders(200, body.isEmpty() ? -1 : body.length());
    try (OutputStream output = exchange.getResponseBody()) {
      output.write(body.getBytes(UTF_8));
    }
  }
}
