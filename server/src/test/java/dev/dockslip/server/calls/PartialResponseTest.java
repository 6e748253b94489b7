package dev.dockslip.server.calls;

import static dev.dockslip.server.Conditions.awaitResult;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.engine.spi.ResponseReceiver;
import dev.dockslip.protocol.Limits;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The memory that the HTTP transport reserves for a response whose end does not arrive. */
class PartialResponseTest {
  private static final int SENT_BYTES = 50_000;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Transfer-Encoding: chunked\r\n\r\nfffff\r\n",
        "Content-Encoding: gzip\r\nContent-Length: 60000\r\n\r\n",
        "Content-Length: 1000000\r\n\r\n"
      })
  void reservationFollowsTheReceivedBytes(String headers) throws IOException {
    assertThat(measureReservedBytes(headers, /* allowsPartialReservation= */ true))
        .isBetween(SENT_BYTES, 2 * SENT_BYTES + 200);
  }

  @Test
  void fullReservationFollowsTheContentLength() throws IOException {
    assertThat(
            measureReservedBytes(
                "Content-Length: 60000\r\n\r\n", /* allowsPartialReservation= */ false))
        .isBetween(60_000, 60_200);
  }

  /** Each response is malformed after its padding, so reading that far would end the attempt. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\nzz\r\n",
        "Padding: %x%s\r\nContent-Length: zz\r\n\r\n"
      })
  void readingStopsUntilTheReservationIsGranted(String template) throws IOException {
    CompletableFuture<AttemptResult> result = new CompletableFuture<>();
    CompletableFuture<Boolean> request = new CompletableFuture<>();
    CompletableFuture<Boolean> grant = new CompletableFuture<>();
    ResponseReceiver receiver =
        new ResponseReceiver() {
          @Override
          public void accept(AttemptResult attemptResult) {
            result.complete(attemptResult);
          }

          @Override
          public CompletableFuture<?> reserveMemory() {
            request.complete(true);
            return grant;
          }
        };

    serveResponse(
        receiver,
        template.formatted(SENT_BYTES, "x".repeat(SENT_BYTES)),
        _ -> {
          awaitResult(request);
          assertThatThrownBy(() -> result.get(300, TimeUnit.MILLISECONDS))
              .isInstanceOf(TimeoutException.class);
          grant.complete(true);
          assertThat(awaitResult(result)).asString().contains("malformed response");
        });
  }

  private static int measureReservedBytes(String headers, boolean allowsPartialReservation)
      throws IOException {
    CompletableFuture<Integer> reservedBytes = new CompletableFuture<>();
    ResponseReceiver receiver =
        new ResponseReceiver() {
          private int maxBytes = Limits.MAX_PAYLOAD_BYTES;
          private int requestedBytes;

          @Override
          public void accept(AttemptResult result) {
            reservedBytes.complete(Math.min(requestedBytes, maxBytes));
          }

          @Override
          public CompletableFuture<?> reserveMemory() {
            requestedBytes = Limits.MAX_PAYLOAD_BYTES;
            return CompletableFuture.completedFuture(true);
          }

          @Override
          public boolean tryReservePartially(int byteCount) {
            requestedBytes = byteCount;
            return allowsPartialReservation;
          }

          @Override
          public void limitReservation(int byteCount) {
            maxBytes = byteCount;
          }
        };
    serveResponse(
        receiver,
        headers + "x".repeat(SENT_BYTES),
        socket -> {
          socket.shutdownOutput();
          awaitResult(reservedBytes);
        });
    return reservedBytes.resultNow();
  }

  /**
   * Answers an attempt with {@code response} after the status line, and then runs {@code check}.
   */
  private static void serveResponse(
      ResponseReceiver receiver, String response, ThrowingConsumer<Socket> check)
      throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      listener.setSoTimeout(50_000);
      URI uri = URI.create("http://127.0.0.1:" + listener.getLocalPort());
      HttpServiceClient client =
          new HttpServiceClient(
              "docks",
              new ServiceEndpoint.Http(uri, Map::of),
              ServicePolicy.DEFAULT.withTimeout(Duration.ofSeconds(50)));
      client.send("id", new byte[0], null, receiver);
      try (Socket socket = listener.accept()) {
        assertThat(socket.getInputStream().read()).isNotNegative();
        socket.getOutputStream().write(("HTTP/1.1 200 OK\r\n" + response).getBytes(UTF_8));
        check.accept(socket);
      } finally {
        client.close();
      }
    }
  }
}
