package dev.dockslip.server.api;

import static dev.dockslip.server.Step.Action.RECORD;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.server.ScriptedCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Events arrive compressed, or in the charset that their request declares. */
class EncodedBodyTest {
  private static final String TEXT = "Köln";
  private static final String EVENT = ApiClient.JSON.writeValueAsString(List.of(RECORD.with(TEXT)));
  private static final String JSON = "application/json";
  private static final String NDJSON = "application/x-ndjson";

  private static ScriptedCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new ScriptedCluster(directory, Map.of());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** All requests have one idempotency key, so any other decoding would be refused as a reuse. */
  @Test
  void everyEncodingOfAnEventIsTheSameEvent() throws IOException {
    byte[] utf8 = EVENT.getBytes(UTF_8);

    submitEvent("one", JSON, "gzip", compressBytes("gzip", utf8)).expectStatus(200);
    submitEvent("one", JSON, "Deflate", compressBytes("deflate", utf8)).expectStatus(200);
    submitEvent("one", JSON + "; charset=ISO-8859-1", "identity", EVENT.getBytes(ISO_8859_1))
        .expectStatus(200);
    submitEvent(
            "one",
            JSON + ";Charset=\"utf-16\"; v=1",
            "x-gzip",
            compressBytes("gzip", EVENT.getBytes(UTF_16)))
        .expectStatus(200);
    submitEvent("one", "application/octet-stream; charset=ISO-8859-1", "identity", utf8)
        .expectStatus(200);

    assertThat(cluster.readHistory("one")).containsExactly(TEXT);
  }

  @Test
  void batchMayConsistOfSeveralGzipMembersInAnotherCharset() throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    for (int position = 1; position <= 2; position++) {
      String line = ApiClient.createLine(position, "batch", RECORD.with(TEXT + position)) + "\n";
      body.writeBytes(compressBytes("gzip", line.getBytes(ISO_8859_1)));
    }

    sendBody("/v1/events?producer=a", NDJSON + "; charset=latin1", "gzip", body.toByteArray())
        .expectStatus(200);

    assertThat(cluster.readHistory("batch")).containsExactly(TEXT + 1, TEXT + 2);
  }

  @Test
  void bodyThatCannotBeDecodedIsRefusedAsAWhole() throws IOException {
    String line = ApiClient.createLine(1, "refused", RECORD.with(TEXT)) + "\n";
    byte[] gzip = compressBytes("gzip", line.getBytes(UTF_8));
    byte[] corrupt = gzip.clone();
    corrupt[gzip.length - 6] ^= 1;
    byte[] partialMember = Arrays.copyOf(gzip, gzip.length + 1);
    partialMember[gzip.length] = gzip[0];
    String path = "/v1/events?producer=b";

    for (byte[] body :
        List.of(
            Arrays.copyOf(gzip, gzip.length - 1), corrupt, partialMember, line.getBytes(UTF_8))) {
      assertThat(sendBody(path, NDJSON, "gzip", body).expectStatus(400).toString())
          .contains("gzip");
    }
    sendBody(path, NDJSON + "; charset=us-ascii", "identity", line.getBytes(UTF_8))
        .expectStatus(400);
    sendBody(path, NDJSON + "; charset=other", "identity", line.getBytes(UTF_8)).expectStatus(415);
    sendBody(path, NDJSON, "br", gzip).expectStatus(415);
    sendBody(path, NDJSON, "gzip, gzip", compressBytes("gzip", gzip)).expectStatus(415);

    assertThat(cluster.readHistory("refused")).isEmpty();
  }

  @Test
  void limitAppliesToTheDecompressedBody() throws IOException {
    byte[] event = compressBytes("gzip", (EVENT + " ".repeat(1 << 20)).getBytes(UTF_8));
    byte[] batch =
        compressBytes("gzip", (" ".repeat(1023) + "\n").repeat(33 << 10).getBytes(UTF_8));

    submitEvent("large", JSON, "gzip", event).expectStatus(413);
    sendBody("/v1/events?producer=c", NDJSON, "gzip", batch).expectStatus(413);

    assertThat(cluster.readHistory("large")).isEmpty();
  }

  private static ApiClient.Answer submitEvent(
      String key, String contentType, String coding, byte[] body) {
    return sendBody("/v1/keys/script/" + key + "/events", contentType, coding, body);
  }

  @Test
  void mediaTypeWithTheJsonSuffixIsJson() {
    byte[] event = "[]".getBytes(UTF_8);

    sendBody("/v1/keys/script/suffix/events", "application/vnd.carrier+json", "identity", event)
        .expectStatus(200);
  }

  private static ApiClient.Answer sendBody(
      String path, String contentType, String coding, byte[] body) {
    return new ApiClient(cluster.nodes.getNode(1).getHttpUrl())
        .sendBytes(
            "POST",
            path,
            body,
            "Content-Type",
            contentType,
            "Content-Encoding",
            coding,
            "Idempotency-Key",
            "1");
  }

  private static byte[] compressBytes(String coding, byte[] bytes) throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output =
        coding.equals("gzip")
            ? new GZIPOutputStream(compressed)
            : new DeflaterOutputStream(compressed)) {
      output.write(bytes);
    }
    return compressed.toByteArray();
  }
}
