package dev.dockslip.server.tracing;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.dockslip.api.Application;
import dev.dockslip.api.ApplicationProvider;
import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.Service;
import dev.dockslip.api.TerminalException;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Submission;
import dev.dockslip.engine.spi.ResponseReceiver;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.TraceContext;
import dev.dockslip.protocol.message.JournalRecord;
import dev.dockslip.server.cluster.LocalCluster;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node exports to a mock collector, which is also the service that its handler calls. */
class TracingTest {
  private static final String TRACE_ID = "1234567890abcdef1234567890abcdef";
  private static final String PARENT_ID = "00000000000000aa";
  private static final KeyType<String> ORDERS = new KeyType<>("order", Codec.utf8());
  private static final Service<String, String> PAYMENTS = Service.of("payments", String.class);

  private record ExportedSpan(
      String traceId, String spanId, String parentId, String name, boolean isError) {}

  private final List<ExportedSpan> spans = new CopyOnWriteArrayList<>();
  private final List<String> receivedParents = new CopyOnWriteArrayList<>();

  public static final class Provider implements ApplicationProvider, KeyedHandler<String> {
    @Override
    public Application createApplication(Map<String, String> properties) {
      return Application.builder()
          .addKeyType(ORDERS, this)
          .addService(PAYMENTS, URI.create(properties.get("url")))
          .build();
    }

    @Override
    public void onEvent(Context context, String event) {
      if (event.equals("pay")) {
        context.call("hold", PAYMENTS, event);
        context.send(ORDERS, "other", "fail");
        context.timers().set("timer", Duration.ZERO);
      } else if (event.equals("fail")) {
        throw new TerminalException("refused");
      }
    }

    @Override
    public void onTimer(Context context, FiredTimer timer) {}
  }

  @Test
  void spansLinkTheInputItsAttemptsAndItsMessageAndTheJournalNamesTheirTrace(
      @TempDir Path directory) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/v1/traces", this::collectSpans);
    server.createContext("/payments", this::failFirstAttempt);
    server.start();
    String url = "http://127.0.0.1:" + server.getAddress().getPort();
    List<JournalRecord> records;
    try (LocalCluster cluster =
            LocalCluster.builder(directory)
                .nodeCount(1)
                .partitionCount(1)
                .applicationProvider(Provider.class)
                .applicationProperty("url", url + "/payments")
                .setting("tracing.endpoint", url)
                .setting("tracing.sample-ratio", "1")
                .setting("tracing.header.X-Api-Key", "key")
                .setting("log.retention", "8MiB")
                .setting("limits.min-free-disk", "0")
                .jvmOptions(List.of("-Xmx256m", "-XX:TieredStopAtLevel=1"))
                .start();
        DockslipClient client = DockslipClient.connect(cluster.getClientAddresses())) {
      submitEvent(client, "unsampled", "00");
      submitEvent(client, "pay", "01");
      waitUntil(
          "the timer and the message have spans",
          () -> spans.stream().filter(span -> span.name().startsWith("order")).count() >= 3);
      records =
          awaitResult(client.getJournalReader().readJournal(ORDERS.name(), "key", new byte[0], 9))
              .records();
    } finally {
      server.stop(0);
    }

    ExportedSpan event = findChildren(PARENT_ID, "order event").getFirst();
    List<ExportedSpan> attempts = findChildren(event.spanId(), "call payments");
    ExportedSpan timer = findChildren("", "order timer").getFirst();
    assertThat(attempts).map(ExportedSpan::isError).containsExactly(true, false);
    assertThat(attempts)
        .map(span -> "00-" + TRACE_ID + "-" + span.spanId() + "-01")
        .isEqualTo(receivedParents);
    assertThat(findChildren(event.spanId(), "order event"))
        .map(ExportedSpan::isError)
        .containsExactly(true);
    assertThat(spans).filteredOn(span -> span.traceId().equals(TRACE_ID)).hasSize(4);
    assertThat(records)
        .map(JournalRecord::traceId)
        .containsExactly(timer.traceId(), TRACE_ID, TRACE_ID);
  }

  /** A method that is not forwarded would take its default, which skips a limit of the engine. */
  @Test
  void spanReceiverForwardsEveryMethod() {
    assertThat(
            Stream.of(TracingTransport.SpanReceiver.class.getDeclaredMethods())
                .map(Method::getName))
        .containsAll(
            Stream.of(ResponseReceiver.class.getDeclaredMethods()).map(Method::getName).toList());
  }

  private static void submitEvent(DockslipClient client, String event, String flags) {
    TraceContext context = new TraceContext("00-" + TRACE_ID + "-" + PARENT_ID + "-" + flags, "");
    awaitResult(
        client.submitEvent(
            Submission.of(ORDERS, "key", event).withTraceContext(context), event, Duration.ZERO));
  }

  private List<ExportedSpan> findChildren(String parentId, String name) {
    return spans.stream()
        .filter(span -> span.parentId().equals(parentId) && span.name().equals(name))
        .toList();
  }

  private void failFirstAttempt(HttpExchange exchange) throws IOException {
    try (exchange) {
      receivedParents.add(exchange.getRequestHeaders().getFirst("traceparent"));
      exchange.sendResponseHeaders(receivedParents.size() == 1 ? 503 : 204, -1);
    }
  }

  /** The field numbers are those of opentelemetry-proto's trace.proto. */
  private void collectSpans(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] request = exchange.getRequestBody().readAllBytes();
      if ("key".equals(exchange.getRequestHeaders().getFirst("X-Api-Key"))) {
        readFields(request, 1).stream()
            .flatMap(resource -> readFields(resource, 2).stream())
            .flatMap(scope -> readFields(scope, 2).stream())
            .forEach(
                span ->
                    spans.add(
                        new ExportedSpan(
                            readHex(span, 1),
                            readHex(span, 2),
                            readHex(span, 4),
                            new String(readFields(span, 5).getFirst(), UTF_8),
                            readHex(span, 15).endsWith("1802"))));
      }
      exchange.sendResponseHeaders(200, -1);
    }
  }

  private static String readHex(byte[] message, int fieldNumber) {
    return readFields(message, fieldNumber).stream()
        .findFirst()
        .map(HexFormat.of()::formatHex)
        .orElse("");
  }

  /** Returns the values of a length-delimited field of a Protocol Buffers message. */
  private static List<byte[]> readFields(byte[] message, int fieldNumber) {
    List<byte[]> values = new ArrayList<>();
    for (ByteReader reader = new ByteReader(message); reader.hasRemaining(); ) {
      int tag = reader.readVarintAsInt();
      switch (tag & 7) {
        case 0 -> reader.readVarint();
        case 1 -> reader.readLong();
        case 5 -> Stream.generate(reader::readByte).limit(Integer.BYTES).forEach(_ -> {});
        default -> {
          byte[] value = reader.readBytes();
          if (tag >> 3 == fieldNumber) {
            values.add(value);
          }
        }
      }
    }
    return values;
  }
}
