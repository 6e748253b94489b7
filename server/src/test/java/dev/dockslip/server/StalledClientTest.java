package dev.dockslip.server;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static dev.dockslip.server.ScriptedApplication.ENTRIES;
import static dev.dockslip.server.ScriptedApplication.SCRIPTS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.dockslip.client.netty.NettyNetwork;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.server.Step.Action;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalNode;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Clients that stall hold several times a node's memory limit of 256 MiB, unless it bounds them.
 */
@Timeout(120)
class StalledClientTest {
  private static final String LARGE_KEY = "large";
  private static final String LARGE_MAP_PATH = "/v1/keys/script/large/maps/entries";
  private static final int ENTRY_COUNT = 4;
  private static final int ENTRY_BYTES = 900_000;
  private static final int CLIENT_COUNT = 44;
  private static final int HEADER_CLIENT_COUNT = 700;
  private static final String SHORT_HEADERS = "a:b\r\n".repeat(5200);
  private static final int READ_COUNT = 6;
  private static final Duration HALF_HTTP_IDLE_TIMEOUT = Duration.ofSeconds(30);

  @AutoClose private static ScriptedCluster cluster;

  @AutoClose private final HttpClient httpClient = HttpClient.newHttpClient();
  private final List<Socket> sockets = new ArrayList<>();
  private LocalNode leader;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new ScriptedCluster(directory, Map.of());
    for (int index = 0; index < ENTRY_COUNT; index++) {
      cluster.runScript(LARGE_KEY, Action.PUT_ENTRY.with("e" + index, "x".repeat(ENTRY_BYTES)));
    }
  }

  @BeforeEach
  void findLeader() {
    cluster.nodes.start();
    leader = cluster.findLeader(LARGE_KEY);
  }

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void servesOthersWhileJavaClientsDoNotRead() throws Exception {
    int partition = cluster.client.getPlacement().findPartition(LARGE_KEY).id();
    var read =
        new Request.ReadMapEntries(partition, SCRIPTS.name(), LARGE_KEY, ENTRIES.name(), "", 100);
    byte[] frame = FrameCodec.encode(new Frame(1, read));
    openSockets(getClientPort());

    sendReads(ByteBuffer.allocate(4 + frame.length).putInt(frame.length).put(frame).array());

    assertOtherClientsAreServed();
  }

  @Test
  void servesOthersWhileJavaClientsDoNotFinishTheirFrames() throws Exception {
    openSockets(getClientPort());

    byte[] partialFrame = ByteBuffer.allocate(12 << 20).putInt(Connection.MAX_FRAME_BYTES).array();
    for (Socket socket : sockets) {
      sendUnlessClosed(socket, partialFrame);
    }

    assertOtherClientsAreServed();
  }

  @Test
  void answersAJavaClientWhoseFrameArrivesSlowly() throws Exception {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), getClientPort())) {
      byte[] ping = FrameCodec.encode(new Frame(1, new Request.Ping(0)));
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      output.writeInt(ping.length);
      output.write(ping);
      output.writeInt(1 << 20);
      DataInputStream input = new DataInputStream(socket.getInputStream());
      Frame expected = new Frame(Frame.NOTIFICATION_ID, new Response.Done());
      List<Frame> frames = new ArrayList<>();

      for (int count = 0; count < 1000 && !frames.contains(expected); count++) {
        output.write(0);
        Thread.sleep(20);
        if (input.available() > 0) {
          frames.add(FrameCodec.decode(input.readNBytes(input.readInt())));
        }
      }

      assertThat(frames).contains(expected);
    }
  }

  @Test
  void servesOthersWhileHttpClientsDoNotRead() throws Exception {
    openSockets(getHttpUri("").getPort());

    sendReads(("GET " + LARGE_MAP_PATH + " HTTP/1.1\r\nHost: localhost\r\n\r\n").getBytes(UTF_8));

    assertOtherClientsAreServed();
  }

  @Test
  void servesOthersWhileHttpClientsDoNotFinishTheirBodies() throws Exception {
    StringBuilder request =
        new StringBuilder(
            """
            POST /v1/events?producer=stalled HTTP/1.1\r
            Host: localhost\r
            Content-Type: application/x-ndjson\r
            Content-Length: 30000000\r
            \r
            """);
    for (int position = 1; position <= 1000; position++) {
      request.append(
          "{\"key_type\":\"mailbox\",\"key\":\"k\",\"position\":%d,\"event\":\"%s\"}\n"
              .formatted(position, "x".repeat(3300)));
    }
    openSockets(getHttpUri("").getPort());

    for (Socket socket : sockets) {
      sendUnlessClosed(socket, request.toString().getBytes(UTF_8));
    }

    assertOtherClientsAreServed();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GET /v1/cluster HTTP/1.1\r\n",
        "POST /none HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n"
      })
  void servesOthersWhileHttpClientsDoNotFinishTheirHeaders(String start) throws Exception {
    sendOnNewSockets(start + SHORT_HEADERS);

    assertOtherClientsAreServed();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/none", "/v1/events?producer=stalled"})
  void servesOthersWhileHttpClientsSendManyHeadersAndNoBody(String path) throws Exception {
    sendOnNewSockets(
        "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/x-ndjson\r\nContent-Length: 9\r\n%s\r\n"
            .formatted(path, SHORT_HEADERS));

    assertOtherClientsAreServed();
  }

  /** The JDK's selector, which systems without epoll use, returns all ready sockets at once. */
  @Test
  void survivesUnfinishedHeadersWithoutEpoll(@TempDir Path directory) throws Exception {
    try (var other =
        new ScriptedCluster(
            LocalCluster.builder(directory)
                .nodeCount(1)
                .jvmOptions(List.of("-Dio.netty.transport.noNative=true")),
            Map.of())) {
      leader = other.findLeader(LARGE_KEY);

      sendOnNewSockets("GET /v1/cluster HTTP/1.1\r\n" + SHORT_HEADERS);

      assertThat(getHttpStatus("/metrics")).isEqualTo(200);
      assertThat(other.runScript(LARGE_KEY, Action.RECORD.with("served"))).contains("served");
      assertThat(leader.getLogFile()).content(UTF_8).doesNotContainPattern("OutOf\\w*MemoryError");
    }
  }

  /** Pauses the node meanwhile, so that it finds all sockets readable at once. */
  private void sendOnNewSockets(String text) throws IOException {
    for (int count = 0; count < HEADER_CLIENT_COUNT; count++) {
      sockets.add(new Socket(InetAddress.getLoopbackAddress(), getHttpUri("").getPort()));
    }
    // The answer on a later connection shows that the node has accepted them.
    assertThat(getHttpStatus("/metrics")).isEqualTo(200);
    leader.pause();
    try {
      for (Socket socket : sockets) {
        sendUnlessClosed(socket, text.getBytes(UTF_8));
      }
    } finally {
      leader.resume();
    }
  }

  /** Large reads may have to be repeated until the stalled clients are disconnected. */
  private void assertOtherClientsAreServed() throws InterruptedException {
    // Lets the node read what the sockets' buffers hold.
    Thread.sleep(1000);
    assertThat(getHttpStatus("/metrics")).isEqualTo(200);
    assertThat(cluster.runScript(LARGE_KEY, Action.RECORD.with("served"))).contains("served");
    assertTimeoutPreemptively(
        HALF_HTTP_IDLE_TIMEOUT,
        () -> waitUntil("a large HTTP read succeeds", () -> getHttpStatus(LARGE_MAP_PATH) == 200));
    assertThat(
            awaitResult(
                    cluster
                        .client
                        .getStateReader()
                        .readMapPage(SCRIPTS, LARGE_KEY, ENTRIES, "", 100))
                .entries())
        .hasSize(ENTRY_COUNT);
    assertThat(leader.getLogFile()).content(UTF_8).doesNotContainPattern("OutOf\\w*MemoryError");
  }

  private void openSockets(int port) throws IOException {
    for (int index = 0; index < CLIENT_COUNT; index++) {
      Socket socket = new Socket();
      sockets.add(socket);
      socket.setReceiveBufferSize(4096);
      socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    }
  }

  /** Paced, because a partition refuses most of a burst of large reads. */
  private void sendReads(byte[] request) throws IOException, InterruptedException {
    for (int index = 0; index < READ_COUNT; index++) {
      for (Socket socket : sockets) {
        sendUnlessClosed(socket, request);
        Thread.sleep(10);
      }
    }
  }

  private static void sendUnlessClosed(Socket socket, byte[] bytes) throws IOException {
    try {
      socket.getOutputStream().write(bytes);
    } catch (SocketException _) {
      // The node has disconnected this client.
    }
  }

  private int getHttpStatus(String path) {
    HttpRequest request = HttpRequest.newBuilder(getHttpUri(path)).build();
    return awaitResult(httpClient.sendAsync(request, HttpResponse.BodyHandlers.discarding()))
        .statusCode();
  }

  private URI getHttpUri(String path) {
    return URI.create(leader.getHttpUrl() + path);
  }

  private int getClientPort() {
    return NettyNetwork.parseAddress(leader.getClientAddress()).getPort();
  }
}
