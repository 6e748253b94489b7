package dev.dockslip.server.calls;

import static dev.dockslip.server.Conditions.awaitResult;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.dockslip.api.ResponseClassifier;
import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.api.ServiceResponse;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.engine.spi.AttemptResult.Ambiguous;
import dev.dockslip.engine.spi.AttemptResult.Definite;
import dev.dockslip.engine.spi.AttemptResult.Unusable;
import dev.dockslip.protocol.Limits;
import dev.dockslip.server.Conditions;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import java.util.zip.DeflaterInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Only a complete response, decoded as its headers say, becomes a result. */
class HttpResponseTest {
  private static final String TEXT = "{\"city\": \"München\", \"stops\": [1, 22]}";
  private static final byte[] JSON = TEXT.getBytes(UTF_8);
  private static final String GZIP = "Content-Encoding: gzip";

  private UnaryOperator<ServiceEndpoint.Http> endpointCustomizer = UnaryOperator.identity();

  static Stream<Arguments> listEncodedBodies() throws IOException {
    return Stream.of(
        arguments("Content-Type: application/json", JSON),
        arguments("Content-Encoding: identity", JSON),
        arguments(GZIP, compressWithGzip(JSON)),
        arguments("Content-Encoding: X-Gzip", compressWithGzip(JSON)),
        arguments("Content-Encoding: deflate", compressWithDeflate(JSON)),
        arguments("Content-Encoding: deflate, gzip", compressWithGzip(compressWithDeflate(JSON))),
        arguments("Content-Type: text/plain; charset=ISO-8859-1", TEXT.getBytes(ISO_8859_1)),
        arguments(
            "Content-Type: application/problem+json;v=1;Charset=\"utf-16\"", TEXT.getBytes(UTF_16)),
        arguments("Content-Type: application/x-protobuf; charset=ISO-8859-1", JSON));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listEncodedBodies")
  void decodesTheBodyAsItsHeadersSay(String header, byte[] body) throws IOException {
    assertResponse(receiveFramedResponse(200, header, body), JSON);
    assertResponse(receiveResponse(200, header, body), JSON);
  }

  static Stream<Arguments> listUndecodableBodies() throws IOException {
    byte[] gzip = compressWithGzip(JSON);
    return Stream.of(
        arguments(GZIP, JSON, "coding 'gzip'"),
        arguments(GZIP, Arrays.copyOf(gzip, gzip.length - 1), "coding 'gzip'"),
        arguments(GZIP, compressWithGzip(new byte[Limits.MAX_PAYLOAD_BYTES + 1]), "the limit"),
        arguments("Content-Encoding: br", JSON, "coding 'br'"),
        arguments("Content-Type: text/plain; charset=us-ascii", JSON, "charset 'us-ascii'"),
        arguments("Content-Type: text/plain; charset=other", JSON, "charset 'other'"));
  }

  @ParameterizedTest(name = "{2}")
  @MethodSource("listUndecodableBodies")
  void undecodableBodyIsUnusable(String header, byte[] body, String reason) throws IOException {
    assertThat(receiveFramedResponse(200, header, body))
        .isInstanceOfSatisfying(
            Unusable.class, result -> assertThat(result.reason()).contains(reason));
  }

  static Stream<Arguments> listCloseDelimitedBodies() throws IOException {
    return Stream.of(
        arguments("Content-Type: application/json", JSON),
        arguments("Content-Type: application/json", "\"hold-12\"".getBytes(UTF_8)),
        arguments("Content-Type: application/json", "1234".getBytes(UTF_8)),
        arguments("Content-Type: application/x-ndjson", "{}\n{}\n".getBytes(UTF_8)),
        arguments("Content-Type: text/plain", "hold-12".getBytes(UTF_8)),
        arguments(GZIP, compressWithGzip(JSON)),
        arguments("Content-Encoding: deflate", compressWithDeflate(JSON)));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listCloseDelimitedBodies")
  void everyPrefixOfACloseDelimitedBodyIsUnusable(String header, byte[] body) throws IOException {
    for (int length = 0; length < body.length; length++) {
      assertThat(receiveResponse(length % 2 == 0 ? 200 : 402, header, Arrays.copyOf(body, length)))
          .as("the first %d bytes", length)
          .isInstanceOf(Unusable.class);
    }
  }

  @Test
  void closeDelimitedBodyThatEndsWithinALaterGzipMemberIsUnusable() throws IOException {
    String headers = GZIP + "\r\nContent-Type: text/plain";
    byte[] member = compressWithGzip("hold".getBytes(UTF_8));
    byte[] body = Arrays.copyOf(member, 2 * member.length);
    System.arraycopy(member, 0, body, member.length, member.length);

    assertResponse(receiveResponse(200, headers, body), "holdhold".getBytes(UTF_8));
    for (int length = 1; length < member.length; length++) {
      assertThat(receiveResponse(200, headers, Arrays.copyOf(body, member.length + length)))
          .as("%d bytes of the second member", length)
          .isInstanceOf(Unusable.class);
    }
  }

  @Test
  void gzipMemberWithAnIncompleteHeaderIsUnusableInAnyFraming() throws IOException {
    byte[] member = compressWithGzip(JSON);
    byte[] body = Arrays.copyOf(member, 2 * member.length);
    System.arraycopy(member, 0, body, member.length, member.length);

    for (int length = 1; length < member.length; length++) {
      byte[] prefix = Arrays.copyOf(body, member.length + length);
      assertThat(
              List.of(
                  receiveResponse(200, GZIP, prefix),
                  receiveFramedResponse(200, GZIP, prefix),
                  receiveResponse(200, GZIP + ", gzip", compressWithGzip(prefix))))
          .as("%d bytes of the second member", length)
          .hasOnlyElementsOfType(Unusable.class);
    }
  }

  @Test
  void framedGzipBodyMayHaveTrailingPadding() throws IOException {
    byte[] member = compressWithGzip(JSON);

    assertResponse(
        receiveFramedResponse(200, GZIP, Arrays.copyOf(member, member.length + 2)), JSON);
  }

  @Test
  void acceptsLargeHeaders() throws IOException {
    assertResponse(receiveFramedResponse(200, "Set-Cookie: " + "a".repeat(9_000), JSON), JSON);
  }

  @Test
  void closeDelimitedResponseMayHaveNoBody() throws IOException {
    assertResponse(receiveResponse(200, "Connection: close", new byte[0]), new byte[0]);
    assertResponse(receiveResponse(204, "Content-Type: text/plain", new byte[0]), new byte[0]);
  }

  @Test
  void classifierSeesTheHeadersAndTheDecodedBody() throws IOException {
    ResponseClassifier classifier =
        response ->
            ResponseClassifier.Verdict.valueOf(
                response.findHeader("prefix").orElse("") + response.decodeText());
    endpointCustomizer = endpoint -> endpoint.withClassifier(classifier);
    byte[] body = "SUCCEEDED".getBytes(UTF_8);

    assertResponse(receiveFramedResponse(409, GZIP, compressWithGzip(body)), body);
    assertThat(receiveFramedResponse(200, "Prefix: CALL_", "REFUSED".getBytes(UTF_8)))
        .isInstanceOfSatisfying(
            Definite.class, result -> assertThat(result.refusalStatus()).isEqualTo(200));
    assertThat(receiveFramedResponse(200, "Prefix: secret", body))
        .isEqualTo(
            new Ambiguous(
                "HTTP status 200: the classifier threw java.lang.IllegalArgumentException", 0));
  }

  @Test
  void errorOfAClassifierIsReportedWithoutItsMessage() throws IOException {
    ResponseClassifier classifier =
        _ -> {
          throw new AssertionError("secret");
        };
    endpointCustomizer = endpoint -> endpoint.withClassifier(classifier);

    assertThat(receiveFramedResponse(200, "Content-Type: text/plain", new byte[0]))
        .isEqualTo(
            new Ambiguous("HTTP status 200: the classifier threw java.lang.AssertionError", 0));
  }

  @Test
  void classifierDecidesWhetherACloseDelimitedBodyIsComplete() throws IOException {
    ResponseClassifier classifier =
        new ResponseClassifier() {
          @Override
          public Verdict classify(ServiceResponse response) {
            return Verdict.SUCCEEDED;
          }

          @Override
          public boolean isBodyComplete(ServiceResponse response) {
            return response.decodeText().endsWith("\n");
          }
        };
    endpointCustomizer = endpoint -> endpoint.withClassifier(classifier);
    byte[] body = "sent\n".getBytes(UTF_8);

    assertResponse(receiveResponse(200, "Connection: close", body), body);
    assertThat(receiveResponse(200, "Connection: close", Arrays.copyOf(body, 2)))
        .isInstanceOf(Unusable.class);
  }

  private static void assertResponse(AttemptResult result, byte[] expectedBody) {
    assertThat(result).usingRecursiveComparison().isEqualTo(new Definite(0, expectedBody));
  }

  private AttemptResult receiveFramedResponse(int status, String header, byte[] body)
      throws IOException {
    return receiveResponse(status, header + "\r\nContent-Length: " + body.length, body);
  }

  /** Sends one attempt to a server that writes this response and closes the connection. */
  private AttemptResult receiveResponse(int status, String headers, byte[] body)
      throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      URI uri = URI.create("http://127.0.0.1:" + listener.getLocalPort());
      ServiceEndpoint.Http endpoint =
          endpointCustomizer.apply(new ServiceEndpoint.Http(uri, Map::of));
      HttpServiceClient client =
          new HttpServiceClient(
              "payments", endpoint, ServicePolicy.DEFAULT.withTimeout(Conditions.TIMEOUT));
      CompletableFuture<AttemptResult> result = new CompletableFuture<>();
      client.send("id", new byte[] {'~'}, null, result::complete);
      try (Socket socket = listener.accept()) {
        InputStream input = socket.getInputStream();
        for (int character = input.read(); character != '~'; character = input.read()) {
          assertThat(character).isNotNegative();
        }
        String head = "HTTP/1.1 " + status + " Reason\r\n" + headers + "\r\n\r\n";
        socket.getOutputStream().write(head.getBytes(ISO_8859_1));
        socket.getOutputStream().write(body);
        socket.shutdownOutput();
        return awaitResult(result);
      } finally {
        client.close();
      }
    }
  }

  private static byte[] compressWithGzip(byte[] bytes) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (GZIPOutputStream gzip = new GZIPOutputStream(output)) {
      gzip.write(bytes);
    }
    return output.toByteArray();
  }

  private static byte[] compressWithDeflate(byte[] bytes) throws IOException {
    try (InputStream input = new DeflaterInputStream(new ByteArrayInputStream(bytes))) {
      return input.readAllBytes();
    }
  }
}
