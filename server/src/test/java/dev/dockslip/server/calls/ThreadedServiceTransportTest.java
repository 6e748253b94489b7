package dev.dockslip.server.calls;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.dockslip.api.Application;
import dev.dockslip.api.CallIdHeader;
import dev.dockslip.api.CallRefusedException;
import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.engine.spi.AttemptResult.Ambiguous;
import dev.dockslip.engine.spi.AttemptResult.Definite;
import dev.dockslip.engine.spi.AttemptResult.NotProcessed;
import dev.dockslip.engine.spi.AttemptResult.Refused;
import dev.dockslip.engine.spi.ResponseReceiver;
import dev.dockslip.protocol.Limits;
import io.netty.util.internal.PlatformDependent;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Base64;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ThreadedServiceTransportTest {
  private static final InetSocketAddress ANY_LOOPBACK_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static final ServicePolicy LONG_TIMEOUT =
      ServicePolicy.DEFAULT.withTimeout(Duration.ofSeconds(50));
  private static final ServicePolicy SHORT_TIMEOUT =
      ServicePolicy.DEFAULT.withTimeout(Duration.ofMillis(500));

  /** The tests' resolver returns 127.0.0.2 and then 127.0.0.1 for this host. */
  private static final String TWO_ADDRESS_URL = "http://two-addresses.invalid:";

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final Queue<HttpExchange> exchanges = new ConcurrentLinkedQueue<>();
  private Application.ServiceBinding service;
  private ThreadedServiceTransport transport;

  @AfterEach
  void closeResources() throws Exception {
    while (!resources.isEmpty()) {
      resources.pop().close();
    }
  }

  @Test
  void delayedRequestIsWrittenOnlyWithANewRatePermit() throws IOException {
    URI uri = startServer(ThreadedServiceTransportTest::echoRequest);
    CompletableFuture<Map<String, String>> slowHeaders = new CompletableFuture<>();
    bindService(
        new ServiceEndpoint.Http(
            uri, () -> slowHeaders.completeOnTimeout(Map.of(), 200, TimeUnit.MILLISECONDS).join()),
        LONG_TIMEOUT);
    CompletableFuture<Integer> requestCountAtRenewal = new CompletableFuture<>();
    CompletableFuture<AttemptResult> result = new CompletableFuture<>();

    transport.send(
        service,
        "id",
        new byte[1],
        null,
        new ResponseReceiver() {
          @Override
          public void accept(AttemptResult attemptResult) {
            result.complete(attemptResult);
          }

          @Override
          public boolean hasRateLimit() {
            return true;
          }

          @Override
          public CompletableFuture<?> renewRatePermit() {
            return requestCountAtRenewal.completeAsync(
                exchanges::size, CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS));
          }
        });

    assertThat(result.join()).isInstanceOf(AttemptResult.Definite.class);
    assertThat(requestCountAtRenewal).isCompletedWithValue(0);
  }

  @Test
  void retryIsWrittenIfPermitsAreFurtherApartThanTheTimeout() throws IOException {
    URI uri = startServer(ThreadedServiceTransportTest::echoRequest);
    bindService(
        new ServiceEndpoint.Http(
            uri,
            () ->
                new CompletableFuture<Map<String, String>>()
                    .completeOnTimeout(Map.of(), 100, TimeUnit.MILLISECONDS)
                    .join()),
        ServicePolicy.DEFAULT.withTimeout(Duration.ofSeconds(2)));

    // On a loaded machine, a retry can be delayed for longer than its predecessors.
    for (int index = 0; index < 20 && exchanges.isEmpty(); index++) {
      CompletableFuture<AttemptResult> result = new CompletableFuture<>();
      transport.send(
          service,
          "id",
          new byte[1],
          null,
          new ResponseReceiver() {
            @Override
            public void accept(AttemptResult attemptResult) {
              result.complete(attemptResult);
            }

            @Override
            public boolean hasRateLimit() {
              return true;
            }

            @Override
            public CompletableFuture<?> renewRatePermit() {
              return new CompletableFuture<>();
            }
          });
      var _ = result.join();
    }

    assertThat(exchanges).isNotEmpty();
  }

  @Test
  void postsRequestWithCallIdAndFreshHeadersOnOneConnection() throws IOException {
    AtomicInteger tokenCount = new AtomicInteger();
    URI uri =
        startServer(ThreadedServiceTransportTest::echoRequest).resolve("/holds?unit=%E2%82%AC");
    bindService(
        new ServiceEndpoint.Http(
            uri,
            () ->
                Map.of(
                    "Authorization",
                    "token-" + tokenCount.incrementAndGet(),
                    "idempotency-key",
                    "wrong")),
        LONG_TIMEOUT);

    assertThat(readBody(sendAttempt("id-1", "first"))).isEqualTo("first");
    assertThat(readBody(sendAttempt("id-2", "second"))).isEqualTo("second");

    assertThat(exchanges)
        .map(
            exchange ->
                "%s %s %s %s"
                    .formatted(
                        exchange.getRequestMethod(),
                        exchange.getRequestURI(),
                        exchange.getRequestHeaders().get("Idempotency-Key"),
                        exchange.getRequestHeaders().get("Authorization")))
        .containsExactly(
            "POST /holds?unit=%E2%82%AC [\"id-1\"] [token-1]",
            "POST /holds?unit=%E2%82%AC [\"id-2\"] [token-2]");
    assertThat(exchanges.stream().map(HttpExchange::getRemoteAddress).distinct()).hasSize(1);
  }

  @Test
  void sendsTheHeadersThatFirewallsAndTheUriRequire() throws IOException {
    int port = startServer(ThreadedServiceTransportTest::echoRequest).getPort();
    bindHttpService(URI.create("http://user:p%40ss+@127.0.0.1:" + port), LONG_TIMEOUT);

    assertThat(readBody(sendAttempt("id", "first"))).isEqualTo("first");

    Headers headers = exchanges.element().getRequestHeaders();
    assertThat(headers.get("User-Agent")).containsExactly("Dockslip");
    assertThat(headers.get("Accept-Encoding")).containsExactly("identity");
    assertThat(headers.get("Host")).containsExactly("127.0.0.1:" + port);
    assertThat(headers.get("Authorization"))
        .containsExactly(
            "Basic " + Base64.getEncoder().encodeToString("user:p@ss+".getBytes(UTF_8)));
  }

  @Test
  void reachesAHostWithAnUnderscoreThroughTheProxyOfTheJvm() throws IOException {
    setProxy("http", startServer(ThreadedServiceTransportTest::echoRequest).getPort());
    bindHttpService(URI.create("http://payment_api.invalid:8080/holds?a=1"), LONG_TIMEOUT);

    assertThat(readBody(sendAttempt("id", "first"))).isEqualTo("first");

    assertThat(exchanges.element().getRequestURI())
        .hasToString("http://payment_api.invalid:8080/holds?a=1");
  }

  @Test
  void tunnelsTlsThroughTheProxyOfTheJvm(@TempDir Path directory) throws Exception {
    SSLContext context = createSelfSignedContext(directory, "dns:payments.invalid");
    SSLContext defaultContext = SSLContext.getDefault();
    SSLContext.setDefault(context);
    resources.push(() -> SSLContext.setDefault(defaultContext));
    ServerSocket proxy = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
    resources.push(proxy);
    setProxy("https", proxy.getLocalPort());
    bindHttpService(URI.create("https://payments.invalid/holds"), LONG_TIMEOUT);

    CompletableFuture<AttemptResult> denied = startAttempt("id", "");
    try (Socket socket = proxy.accept()) {
      assertThat(exchangeHeads(socket, "HTTP/1.1 403 Forbidden"))
          .startsWith("CONNECT payments.invalid:443 ");
      assertThat(readUnsentReason(awaitResult(denied))).contains("status 403");
    }
    CompletableFuture<AttemptResult> attempt = startAttempt("id", "");
    try (Socket socket = proxy.accept()) {
      exchangeHeads(socket, "HTTP/1.1 200 Connection established");
      Socket tunnel = context.getSocketFactory().createSocket(socket, null, true);
      assertThat(exchangeHeads(tunnel, "HTTP/1.1 204 No Content")).startsWith("POST /holds ");
      assertThat(readBody(awaitResult(attempt))).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void connectionThatMayBeStaleIsNotReused(boolean isAtMostOnce) throws IOException {
    ServerSocket listener =
        bindRawService(isAtMostOnce ? LONG_TIMEOUT.withAtMostOnceDelivery() : LONG_TIMEOUT);
    CompletableFuture<AttemptResult> attempt = startAttempt("id", "");

    try (Socket socket = listener.accept()) {
      exchangeHeads(
          socket, "HTTP/1.1 204 No Content\r\nKeep-Alive: timeout=" + (isAtMostOnce ? 600 : 0));
      assertThat(readBody(awaitResult(attempt))).isEmpty();
      var _ = startAttempt("next", "");

      assertThat(socket.getInputStream().read()).isNegative();
    }
  }

  @Test
  void throttlingIsRecognizedWithoutAUsableBody() throws IOException {
    ServerSocket listener = bindRawService(LONG_TIMEOUT);

    assertThat(answerRaw(listener, "HTTP/1.0 429 Too Many Requests\r\n\r\nslow down"))
        .isInstanceOf(NotProcessed.class);
    assertThat(answerRaw(listener, "HTTP/1.0 502 Bad Gateway\r\n\r\nno upstream"))
        .isInstanceOf(Ambiguous.class);
  }

  @Test
  void sendsTheCallIdInTheHeaderThatTheServiceExpects() throws IOException {
    URI uri = startServer(ThreadedServiceTransportTest::echoRequest);
    bindService(
        new ServiceEndpoint.Http(uri, Map::of, new CallIdHeader("Request-Id", false)),
        LONG_TIMEOUT);

    assertThat(readBody(sendAttempt("id-1", "first"))).isEqualTo("first");

    assertThat(exchanges.element().getRequestHeaders().get("Request-Id")).containsExactly("id-1");
    assertThat(exchanges.element().getRequestHeaders().get("Idempotency-Key")).isNull();
  }

  @Test
  void matchesConcurrentResponsesToTheirAttempts() throws IOException {
    bindHttpService(startServer(ThreadedServiceTransportTest::echoRequest), LONG_TIMEOUT);

    for (int round = 0; round < 5; round++) {
      List<CompletableFuture<AttemptResult>> attempts =
          IntStream.range(0, 40)
              .mapToObj(index -> startAttempt("id-" + index, "body-" + index))
              .toList();
      for (int index = 0; index < attempts.size(); index++) {
        assertThat(readBody(awaitResult(attempts.get(index)))).isEqualTo("body-" + index);
      }
    }
    assertThat(exchanges).hasSize(200);
  }

  @Test
  void tellsRefusalFromThrottlingAndReadsRetryAfter() throws IOException {
    bindHttpService(
        startServer(
            exchange -> {
              String[] fields =
                  new String(exchange.getRequestBody().readAllBytes(), UTF_8).split(";", -1);
              exchange.getResponseHeaders().set("Retry-After", fields[1]);
              respond(exchange, Integer.parseInt(fields[0]), "reason".getBytes(UTF_8));
            }),
        LONG_TIMEOUT);
    String inOneHour =
        DateTimeFormatter.RFC_1123_DATE_TIME.format(
            Instant.now().plusSeconds(3600).atOffset(ZoneOffset.UTC));

    assertThat(((Refused) sendAttempt("id", "402;0")).status()).isEqualTo(402);
    assertThat(sendAttempt("id", "429;7")).isEqualTo(new NotProcessed("HTTP status 429", 7000));
    assertThat(sendAttempt("id", "503;soon")).isEqualTo(new Ambiguous("HTTP status 503", 0));
    assertThat(((Ambiguous) sendAttempt("id", "503;" + inOneHour)).retryAfterMillis())
        .isBetween(3_000_000L, 3_600_000L);
  }

  @Test
  void oversizedResponseIsUnusable() throws IOException {
    bindHttpService(
        startServer(
            exchange ->
                respond(
                    exchange,
                    200,
                    new byte
                        [Integer.parseInt(
                            new String(exchange.getRequestBody().readAllBytes(), UTF_8))])),
        LONG_TIMEOUT);

    assertThat(sendAttempt("id", "1048577"))
        .isEqualTo(
            new AttemptResult.Unusable(
                "HTTP status 200: the response exceeds the limit of 1048576 bytes", 0));
    assertThat(((Definite) sendAttempt("id", "1048576")).body()).hasSize(Limits.MAX_PAYLOAD_BYTES);
  }

  @Test
  void droppedResponseIsAmbiguousAndNotRepeated() throws IOException {
    bindHttpService(startServer(HttpExchange::close), LONG_TIMEOUT);

    assertThat(sendAttempt("id", "")).isInstanceOf(Ambiguous.class);
    assertThat(exchanges).hasSize(1);
  }

  @Test
  void skipsInterimResponseAndRejectsTruncatedOrMalformedOnes() throws IOException {
    ServerSocket listener = bindRawService(LONG_TIMEOUT);

    assertThat(
            readBody(
                answerRaw(
                    listener,
                    "HTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 4\r\n\r\ndone")))
        .isEqualTo("done");
    assertThat(answerRaw(listener, "HTTP/1.1 200 OK\r\nContent-Length: 10\r\n\r\nhalf"))
        .isInstanceOf(Ambiguous.class);
    assertThat(
            answerRaw(
                listener, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n4\r\nhalf\r\n"))
        .isInstanceOf(Ambiguous.class);
    assertThat(readReason(answerRaw(listener, "not http at all\r\n\r\n")))
        .startsWith("malformed response");
  }

  @Test
  void timeoutClosesConnection() throws IOException {
    ServerSocket listener = bindRawService(SHORT_TIMEOUT);

    assertThat(readReason(sendAttempt("id", "body"))).isEqualTo("no response within 500 ms");

    try (Socket socket = listener.accept()) {
      socket.setSoTimeout(50_000);
      var _ = socket.getInputStream().readAllBytes(); // Throws unless the transport has closed it.
    }
  }

  @Test
  void sendsNothingAfterHeaderSupplierHasUsedUpTimeout() throws IOException {
    URI uri = startServer(ThreadedServiceTransportTest::echoRequest);
    bindService(
        new ServiceEndpoint.Http(
            uri,
            () -> {
              long endNanos = System.nanoTime() + SHORT_TIMEOUT.timeout().toNanos();
              while (endNanos - System.nanoTime() > 0) {
                LockSupport.parkNanos(endNanos - System.nanoTime());
              }
              return Map.of();
            }),
        SHORT_TIMEOUT);

    assertThat(readUnsentReason(sendAttempt("id", "")))
        .matches("not sent within the timeout of 500 ms|cannot connect: .*Timeout.*");
    assertThat(exchanges).isEmpty();
  }

  @Test
  void errorFromAHeaderSupplierLeavesTheCallUnsent() throws IOException {
    URI uri = startServer(ThreadedServiceTransportTest::echoRequest);
    bindService(
        new ServiceEndpoint.Http(
            uri,
            () -> {
              throw new NoClassDefFoundError("secret");
            }),
        LONG_TIMEOUT);

    assertThat(readUnsentReason(sendAttempt("id", "")))
        .isEqualTo("cannot create the headers: java.lang.NoClassDefFoundError");
    assertThat(exchanges).isEmpty();
  }

  @Test
  void checkedExceptionFromAHeaderSupplierLeavesTheCallUnsent() throws IOException {
    AtomicBoolean isFirstAttempt = new AtomicBoolean(true);
    bindService(
        new ServiceEndpoint.Http(
            startServer(ThreadedServiceTransportTest::echoRequest),
            () -> {
              if (isFirstAttempt.getAndSet(false)) {
                PlatformDependent.throwException(new IOException("secret"));
              }
              return Map.of();
            }),
        LONG_TIMEOUT);

    var firstResult = startAttempt("first", "");
    // One thread starts a service's attempts in order, so the first has failed by this response.
    assertThat(sendAttempt("second", "")).isInstanceOf(Definite.class);

    assertThat(firstResult).as("result of the first attempt").isDone();
    assertThat(readUnsentReason(firstResult.join()))
        .isEqualTo("cannot create the headers: java.io.IOException");
  }

  @Test
  void headerWithLineBreakIsNotSent() throws IOException {
    URI uri = startServer(ThreadedServiceTransportTest::echoRequest);
    bindService(
        new ServiceEndpoint.Http(uri, () -> Map.of("Authorization", "secret\r\nOther: 1")),
        LONG_TIMEOUT);

    assertThat(readUnsentReason(sendAttempt("id", "")))
        .startsWith("cannot create the headers")
        .doesNotContain("secret");
    assertThat(exchanges).isEmpty();
  }

  @Test
  void refusedConnectionHasNoEffect() throws IOException {
    bindRawService(LONG_TIMEOUT).close();

    assertThat(readUnsentReason(sendAttempt("id", ""))).startsWith("cannot connect");
  }

  @Test
  void httpsVerifiesCertificateAndHostName(@TempDir Path directory) throws Exception {
    SSLContext context = createSelfSignedContext(directory, "ip:127.0.0.1");
    HttpsServer server = HttpsServer.create(ANY_LOOPBACK_PORT, 0);
    server.setHttpsConfigurator(new HttpsConfigurator(context));
    int port = startServer(server, ThreadedServiceTransportTest::echoRequest).getPort();
    bindHttpService(URI.create("https://127.0.0.1:" + port), LONG_TIMEOUT);
    assertThat(readUnsentReason(sendAttempt("id", "untrusted"))).contains("SSLHandshakeException");

    SSLContext defaultContext = SSLContext.getDefault();
    resources.push(() -> SSLContext.setDefault(defaultContext));
    SSLContext.setDefault(context);
    assertThat(readBody(sendAttempt("id", "trusted"))).isEqualTo("trusted");

    bindHttpService(URI.create("https://localhost:" + port), LONG_TIMEOUT);
    assertThat(readUnsentReason(sendAttempt("id", "other name")))
        .contains("No name matching localhost");
    assertThat(exchanges).hasSize(1);
  }

  @Test
  void functionRunsOnVirtualThread() {
    bindService(
        new ServiceEndpoint.Local(
            (callId, _) -> (callId + Thread.currentThread().isVirtual()).getBytes(UTF_8)),
        LONG_TIMEOUT);

    assertThat(readBody(sendAttempt("virtual=", ""))).isEqualTo("virtual=true");
  }

  @Test
  void timeoutClosesTheSocketOnWhichAFunctionBlocks() throws IOException {
    ServerSocket listener = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
    resources.push(listener);
    Socket client = new Socket(listener.getInetAddress(), listener.getLocalPort());
    resources.push(client);
    bindService(
        new ServiceEndpoint.Local((_, _) -> client.getInputStream().readNBytes(1)), SHORT_TIMEOUT);

    try (Socket socket = listener.accept()) {
      socket.setSoTimeout(30_000);
      startAttemptUntilRun("id");

      assertThat(socket.getInputStream().read()).as("end of the stream").isNegative();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void computingFunctionsWaitForCoresAndDelayNoOtherService(boolean blocksFirst) {
    int coreCount = Runtime.getRuntime().availableProcessors();
    int attemptCount = coreCount + 32;
    AtomicInteger startCount = new AtomicInteger();
    CompletableFuture<Void> response = new CompletableFuture<>();
    AtomicInteger computingCount = new AtomicInteger();
    AtomicBoolean isReleased = new AtomicBoolean();
    resources.push(() -> isReleased.set(true));
    bindService(
        new ServiceEndpoint.Local(
            (_, request) -> {
              if (!blocksFirst || startCount.incrementAndGet() == attemptCount) {
                response.complete(null);
              }
              response.join();
              computingCount.incrementAndGet();
              while (!isReleased.get()) {
                Thread.onSpinWait();
              }
              return request;
            }),
        ServicePolicy.DEFAULT.withTimeout(Duration.ofMinutes(5)));
    List<CompletableFuture<AttemptResult>> attempts =
        IntStream.range(0, attemptCount)
            .mapToObj(index -> startAttempt("id-" + index, ""))
            .toList();
    waitUntil(
        "more functions compute than there are cores", () -> computingCount.get() > coreCount);
    service =
        new Application.ServiceBinding(
            "texts", new ServiceEndpoint.Local((_, request) -> request), LONG_TIMEOUT);

    assertThat(readBody(sendAttempt("text", "sent"))).isEqualTo("sent");
    assertThat(computingCount.get()).as("computing functions").isLessThan(coreCount + 8);
    isReleased.set(true);
    attempts.forEach(attempt -> assertThat(awaitResult(attempt)).isInstanceOf(Definite.class));
  }

  @Test
  void functionsThatWaitForAMonitorDelayNoOthers() {
    int attemptCount = Runtime.getRuntime().availableProcessors() + 32;
    Object monitor = new Object();
    AtomicInteger startCount = new AtomicInteger();
    bindService(
        new ServiceEndpoint.Local(
            (_, request) -> {
              startCount.incrementAndGet();
              synchronized (monitor) {
                return request;
              }
            }),
        LONG_TIMEOUT);

    synchronized (monitor) {
      for (int index = 0; index < attemptCount; index++) {
        var _ = startAttempt("id-" + index, "");
      }
      waitUntil("all functions have started", () -> startCount.get() == attemptCount);
    }
  }

  @Test
  void virtualThreadOfAFunctionOutlivesItsAttempt() {
    CompletableFuture<String> input = new CompletableFuture<>();
    CompletableFuture<String> output = new CompletableFuture<>();
    bindService(
        new ServiceEndpoint.Local(
            (_, request) -> {
              Thread.startVirtualThread(() -> output.complete(input.join()));
              return request;
            }),
        LONG_TIMEOUT);

    assertThat(sendAttempt("id", "")).isInstanceOf(Definite.class);
    input.complete("later");

    assertThat(awaitResult(output)).isEqualTo("later");
  }

  @Test
  void functionIsInterruptedAfterTimeout() {
    bindService(
        new ServiceEndpoint.Local(
            (_, request) -> {
              new CountDownLatch(1).await();
              return request;
            }),
        SHORT_TIMEOUT);

    assertThat(readReason(sendAttempt("id", ""))).contains("InterruptedException");
  }

  @Test
  void functionStartsWhileOthersComputeOnAllCores() throws InterruptedException {
    int attemptCount = Runtime.getRuntime().availableProcessors() + 1;
    CountDownLatch starts = new CountDownLatch(attemptCount);
    bindService(
        new ServiceEndpoint.Local(
            (_, request) -> {
              starts.countDown();
              while (starts.getCount() > 0 && !Thread.currentThread().isInterrupted()) {
                Thread.onSpinWait();
              }
              return request;
            }),
        LONG_TIMEOUT);

    for (int index = 0; index < attemptCount; index++) {
      var _ = startAttempt("id-" + index, "");
    }

    assertThat(starts.await(30, TimeUnit.SECONDS)).as("all functions have started").isTrue();
  }

  /** The resource guard attributes the heap's growth to a function by this counter. */
  @Test
  void allocationsOfAFunctionAreCountedOnItsCarrierAlone() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    int byteCount = 32 << 20;
    bindService(
        new ServiceEndpoint.Local(
            (_, request) -> {
              long carrierId =
                  Stream.of(threads.getThreadInfo(threads.getAllThreadIds()))
                      .filter(
                          info ->
                              info != null
                                  && info.getThreadName().equals(Thread.currentThread().getName()))
                      .mapToLong(ThreadInfo::getThreadId)
                      .max()
                      .orElseThrow();
              long startBytes = threads.getThreadAllocatedBytes(carrierId);
              Thread.sleep(1);
              byte[] array = Arrays.copyOf(request, byteCount);
              Thread.sleep(1);
              long allocatedBytes = threads.getThreadAllocatedBytes(carrierId) - startBytes;
              return Long.toString(allocatedBytes / array.length).getBytes(UTF_8);
            }),
        LONG_TIMEOUT);

    assertThat(readBody(sendAttempt("id", ""))).as("allocated arrays").isEqualTo("1");
  }

  @Test
  void refusalIsAmbiguousWhileAnEarlierAttemptOfTheFunctionRuns() {
    CompletableFuture<Void> firstStart = new CompletableFuture<>();
    CompletableFuture<byte[]> firstResponse = new CompletableFuture<>();
    bindService(
        new ServiceEndpoint.Local(
            (_, _) -> {
              if (firstStart.complete(null)) {
                return firstResponse.join();
              }
              throw new CallRefusedException(422, "in progress");
            }),
        LONG_TIMEOUT);
    CompletableFuture<AttemptResult> firstAttempt = startAttempt("id", "");
    awaitResult(firstStart);

    assertThat(sendAttempt("id", "")).isInstanceOf(Ambiguous.class);
    firstResponse.complete(new byte[0]);
    awaitResult(firstAttempt);
    assertThat(sendAttempt("id", "")).isInstanceOf(Refused.class);
  }

  @Test
  void attemptGoesToTheSecondAddressIfTheFirstRefuses() throws IOException {
    int port = startServer(ThreadedServiceTransportTest::echoRequest).getPort();
    bindHttpService(URI.create(TWO_ADDRESS_URL + port), LONG_TIMEOUT);

    assertThat(readBody(sendAttempt("id", "body"))).isEqualTo("body");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @EnabledOnOs(value = OS.LINUX, disabledReason = "binds a second loopback address")
  void retriesLeaveAnAddressThatAcceptsButFails(boolean isResponding) throws IOException {
    int port = startServer(ThreadedServiceTransportTest::echoRequest).getPort();
    startServer(
        HttpServer.create(new InetSocketAddress("127.0.0.2", port), 0),
        isResponding ? exchange -> respond(exchange, 503, new byte[0]) : _ -> {});
    bindHttpService(URI.create(TWO_ADDRESS_URL + port), SHORT_TIMEOUT);

    waitUntil("an attempt succeeds", () -> sendAttempt("id", "") instanceof Definite);
  }

  @ParameterizedTest
  @ValueSource(strings = {"body", "header", "gzip"})
  void largeResponseWaitsForItsReservation(String kind) throws IOException {
    MemoryGate gate = startLargeResponse(kind);
    // A later response on the same thread shows that the first has had its turn.
    assertThat(readBody(sendAttempt("small", "text"))).isEqualTo("text");
    assertThat(gate.result).isNotDone();

    gate.reservation.complete(true);

    assertThat(readBody(awaitResult(gate.result))).hasSize(kind.equals("header") ? 0 : 100_000);
    assertThat(readBody(sendAttempt("small", "text"))).isEqualTo("text");
  }

  @ParameterizedTest
  @ValueSource(strings = {"body", "gzip"})
  void cancelledReservationEndsTheAttempt(String kind) throws IOException {
    MemoryGate gate = startLargeResponse(kind);

    gate.reservation.cancel(false);

    assertThat(readReason(awaitResult(gate.result))).contains("abandoned");
  }

  @Test
  void blockedFunctionResumesOnceThereIsMemoryForItsResponse() {
    MemoryGate gate = new MemoryGate();
    gate.hasMemory = true;
    bindService(
        new ServiceEndpoint.Local(
            (_, request) -> {
              gate.hasMemory = false;
              while (!gate.request.isDone()) {
                Thread.sleep(1);
              }
              return String.valueOf(gate.hasMemory).getBytes(UTF_8);
            }),
        LONG_TIMEOUT);
    transport.send(service, "id", new byte[0], null, gate);
    awaitResult(gate.request);

    gate.hasMemory = true;

    assertThat(readBody(awaitResult(gate.result))).as("had memory").isEqualTo("true");
  }

  /** Returns once the transport has asked for memory. */
  private MemoryGate startLargeResponse(String kind) throws IOException {
    String text = "x".repeat(100_000);
    HttpHandler handler =
        exchange -> {
          if (exchange.getRequestHeaders().getFirst("Idempotency-Key").contains("small")) {
            echoRequest(exchange);
          } else if (kind.equals("header")) {
            exchange.getResponseHeaders().set("Padding", text);
            respond(exchange, 200, new byte[0]);
          } else if (kind.equals("gzip")) {
            exchange.getResponseHeaders().set("Content-Encoding", "gzip");
            exchange.getResponseHeaders().set("Connection", "close");
            exchange.sendResponseHeaders(200, 0);
            try (GZIPOutputStream output = new GZIPOutputStream(exchange.getResponseBody())) {
              output.write(text.getBytes(UTF_8));
            }
          } else {
            respond(exchange, 200, text.getBytes(UTF_8));
          }
        };
    bindHttpService(startServer(handler), LONG_TIMEOUT);
    MemoryGate gate = new MemoryGate();
    transport.send(service, "large", new byte[0], null, gate);
    awaitResult(gate.request);
    return gate;
  }

  /** A receiver that has no memory until the test provides it. */
  private static final class MemoryGate implements ResponseReceiver {
    final CompletableFuture<Boolean> request = new CompletableFuture<>();
    final CompletableFuture<Boolean> reservation = new CompletableFuture<>();
    final CompletableFuture<AttemptResult> result = new CompletableFuture<>();
    volatile boolean hasMemory;

    @Override
    public void accept(AttemptResult attemptResult) {
      result.complete(attemptResult);
    }

    @Override
    public CompletableFuture<?> reserveMemory() {
      request.complete(true);
      return reservation;
    }

    @Override
    public boolean hasMemory() {
      boolean isAvailable = hasMemory;
      if (!isAvailable) {
        request.complete(true);
      }
      return isAvailable;
    }
  }

  private URI startServer(HttpHandler handler) throws IOException {
    return startServer(HttpServer.create(ANY_LOOPBACK_PORT, 100), handler);
  }

  private URI startServer(HttpServer server, HttpHandler handler) {
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext(
        "/",
        exchange -> {
          exchanges.add(exchange);
          handler.handle(exchange);
        });
    server.start();
    resources.push(() -> server.stop(0));
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  private static void echoRequest(HttpExchange exchange) throws IOException {
    respond(exchange, 200, exchange.getRequestBody().readAllBytes());
  }

  private static void respond(HttpExchange exchange, int status, byte[] body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body);
    }
  }

  private ServerSocket bindRawService(ServicePolicy policy) throws IOException {
    ServerSocket listener = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
    resources.push(listener);
    bindHttpService(URI.create("http://127.0.0.1:" + listener.getLocalPort()), policy);
    return listener;
  }

  private void setProxy(String scheme, int port) {
    System.setProperty(scheme + ".proxyHost", "127.0.0.1");
    System.setProperty(scheme + ".proxyPort", Integer.toString(port));
    resources.push(() -> System.clearProperty(scheme + ".proxyHost"));
    resources.push(() -> System.clearProperty(scheme + ".proxyPort"));
  }

  /** Returns the head of a request without a body, after answering it with {@code responseHead}. */
  private static String exchangeHeads(Socket socket, String responseHead) throws IOException {
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      int character = socket.getInputStream().read();
      assertThat(character).isNotNegative();
      head.append((char) character);
    }
    socket.getOutputStream().write((responseHead + "\r\n\r\n").getBytes(UTF_8));
    return head.toString();
  }

  /** Reads one request, writes {@code response} and closes the connection. */
  private AttemptResult answerRaw(ServerSocket listener, String response) throws IOException {
    CompletableFuture<AttemptResult> attempt = startAttempt("id", "~");
    try (Socket socket = listener.accept()) {
      InputStream input = socket.getInputStream();
      for (int character = input.read(); character != '~'; character = input.read()) {
        assertThat(character).isNotNegative();
      }
      socket.getOutputStream().write(response.getBytes(UTF_8));
    }
    return awaitResult(attempt);
  }

  private void bindHttpService(URI uri, ServicePolicy policy) {
    bindService(new ServiceEndpoint.Http(uri, Map::of), policy);
  }

  private void bindService(ServiceEndpoint endpoint, ServicePolicy policy) {
    service = new Application.ServiceBinding("payments", endpoint, policy);
    transport = new ThreadedServiceTransport(List.of(service));
    resources.push(transport);
  }

  private CompletableFuture<AttemptResult> startAttempt(String callId, String body) {
    CompletableFuture<AttemptResult> result = new CompletableFuture<>();
    transport.send(service, callId, body.getBytes(UTF_8), null, result::complete);
    return result;
  }

  /** On a loaded machine, an attempt with a short timeout may not start. */
  private void startAttemptUntilRun(String callId) {
    var _ =
        startAttempt(callId, "")
            .thenAccept(
                result -> {
                  if (result instanceof NotProcessed) {
                    startAttemptUntilRun(callId);
                  }
                });
  }

  private AttemptResult sendAttempt(String callId, String body) {
    return awaitResult(startAttempt(callId, body));
  }

  private static String readBody(AttemptResult result) {
    assertThat(result).isInstanceOf(Definite.class);
    return new String(((Definite) result).body(), UTF_8);
  }

  private static String readReason(AttemptResult result) {
    return ((Ambiguous) result).reason();
  }

  private static String readUnsentReason(AttemptResult result) {
    return ((NotProcessed) result).reason();
  }

  private static SSLContext createSelfSignedContext(Path directory, String subjectName)
      throws Exception {
    String password = "password";
    Path file = directory.resolve("keys.p12");
    Process keytool =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-keyalg",
                "EC",
                "-dname",
                "CN=test",
                "-ext",
                "san=" + subjectName,
                "-storepass",
                password,
                "-keystore",
                file.toString())
            .start();
    assertThat(keytool.waitFor()).isZero();
    KeyStore store = KeyStore.getInstance(file.toFile(), password.toCharArray());
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(store, password.toCharArray());
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return context;
  }
}
