package dev.dockslip.server.security;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static dev.dockslip.server.ScriptedApplication.COUNT;
import static dev.dockslip.server.ScriptedApplication.SCRIPTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.Application;
import dev.dockslip.client.ClientConfiguration;
import dev.dockslip.client.Credentials;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.DockslipException;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.netty.NettyEventLoop;
import dev.dockslip.client.netty.NettyNetwork;
import dev.dockslip.client.netty.TlsContexts;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.FormatVersions;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.Message;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.message.TokenFrame;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.ConnectionListener;
import dev.dockslip.server.DockslipServer;
import dev.dockslip.server.ScriptedApplication;
import dev.dockslip.server.Step;
import dev.dockslip.server.cluster.LoopbackPorts;
import dev.dockslip.server.config.ServerConfiguration;
import dev.dockslip.server.config.SettingsFile;
import dev.dockslip.server.http.Role;
import dev.dockslip.server.security.CertificateAuthority.CertifiedKey;
import dev.dockslip.server.setup.SetupDirectory;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two nodes with the files of {@code dockslip init}. Their third member never starts. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SecuredClusterTest {
  private static final Step[] INCREMENT = {Step.Action.INCREMENT.toStep()};

  private final List<DockslipServer> servers = new ArrayList<>();
  private final NettyEventLoop eventLoop = new NettyEventLoop("test");
  private Path directory;
  private SetupDirectory setup;
  private ServerConfiguration firstNode;

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory;
    setup = new SetupDirectory(directory);
    setup.createCluster(
        new SetupDirectory.Nodes(
            Collections.nCopies(3, LoopbackPorts.HOST),
            LoopbackPorts.reserveRange(9),
            List.of(),
            List.of()),
        directory.resolve("data"),
        Map.of("cluster.partitions", "2", "log.retention", "8MiB", "limits.min-free-disk", "0"));
    firstNode = ServerConfiguration.load(setup.getNodeFile(1));
    Application application =
        new ScriptedApplication()
            .createApplication(
                Map.of(
                    ScriptedApplication.SERVICE_URL_PROPERTY,
                    "http://" + firstNode.listenAddresses().http()));
    for (int nodeId = 1; nodeId <= 2; nodeId++) {
      ServerConfiguration configuration = ServerConfiguration.load(setup.getNodeFile(nodeId));
      DockslipServer.bootstrap(configuration);
      servers.add(DockslipServer.start(configuration, application));
    }
    waitUntil("the nodes are ready", () -> servers.stream().allMatch(DockslipServer::isReady));
  }

  @AfterAll
  void stopCluster() {
    eventLoop.close();
    servers.parallelStream().forEach(DockslipServer::close);
  }

  @Test
  void eachRolePermitsOnlyItsRequests() {
    try (DockslipClient producer = DockslipClient.connect(loadClient("producer"));
        DockslipClient consumer = DockslipClient.connect(loadClient("consumer"));
        DockslipClient admin = DockslipClient.connect(loadClient("admin"))) {
      assertThat(submitIncrement(producer).status()).isEqualTo(Outcome.Status.PROCESSED);
      assertThat(submitIncrement(admin).status()).isEqualTo(Outcome.Status.PROCESSED);
      assertDenied(() -> submitIncrement(consumer), "role produce, which token 'consumer' lacks");

      assertThat(readCount(consumer)).contains(2);
      assertDenied(() -> readCount(producer), "ReadKey requires the role consume");

      assertDenied(
          () -> awaitResult(consumer.getAdmin().pauseKey("script", "paused")), "role admin");
      assertDenied(
          () -> awaitResult(producer.getAdmin().deleteSubscription("notes", "declared")),
          "role admin");
      awaitResult(admin.getAdmin().pauseKey("script", "paused"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GET /health/ready HTTP/1.1\r\nConnection: close\r\n\r\n",
        "GET /health/ready HTTP/1.0\r\n\r\n",
        "malformed\r\n\r\n"
      })
  void httpsEndsWithCloseNotify(String request) throws InterruptedException {
    InetSocketAddress address = NettyNetwork.parseAddress(firstNode.listenAddresses().http());
    SslHandler tls =
        TlsContexts.createForClient(getAuthorityFile())
            .connectContext()
            .newHandler(ByteBufAllocator.DEFAULT, address.getHostString(), address.getPort());
    EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    try {
      new Bootstrap()
          .group(group)
          .channel(NioSocketChannel.class)
          .handler(tls)
          .connect(address)
          .sync()
          .channel()
          .writeAndFlush(Unpooled.copiedBuffer(request, StandardCharsets.UTF_8))
          .sync();

      assertThat(tls.sslCloseFuture()).succeedsWithin(Duration.ofSeconds(30));
    } finally {
      group.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
    }
  }

  @Test
  void statusNamesAMissingRole() {
    try (DockslipClient producer = DockslipClient.connect(loadClient("producer"))) {
      assertDenied(
          () -> awaitResult(producer.getClusterAdmin().getStatus()), "requires the role consume");
    }
  }

  @Test
  void unknownTokenIsRefusedAndNotShown() {
    String token = TokenTable.generateToken();
    ClientConfiguration client =
        loadFirstNode()
            .withSettings(
                settings -> settings.withCredentials(new Credentials(getAuthorityFile(), token)));

    assertThatThrownBy(() -> DockslipClient.connect(client))
        .hasFieldOrPropertyWithValue("reason", DockslipException.Reason.ACCESS_DENIED)
        .hasMessageContaining("the token is unknown")
        .hasMessageNotContaining(token);
    assertThat(client.toString()).doesNotContain(token);
  }

  @Test
  void clientWithoutTlsGetsNoAnswer() {
    byte[] request = FrameCodec.encode(new Frame(1, new Request.GetMetadata()));

    assertThat(
            exchangeFrame(
                    new NettyNetwork(eventLoop), firstNode.getMember().clientAddress(), request)
                .frame)
        .isNull();
  }

  @Test
  void clientVerifiesHostNameAndAuthority() throws IOException {
    String address = firstNode.getMember().clientAddress();
    Path otherAuthority =
        Files.writeString(
            directory.resolve("other.crt"),
            CertificateAuthority.create(UUID.randomUUID()).getRoot().formatCertificate());
    byte[] token = TokenFrame.encode("unknown");

    assertThat(exchangeFrame(createClientNetwork(getAuthorityFile()), address, token).frame)
        .isNotNull();
    assertThat(
            exchangeFrame(
                    createClientNetwork(getAuthorityFile()),
                    address.replace(LoopbackPorts.HOST, "localhost"),
                    token)
                .tlsFailure)
        .contains("localhost");
    assertThat(exchangeFrame(createClientNetwork(otherAuthority), address, token).tlsFailure)
        .contains("PKIX");
  }

  @Test
  void firstFrameMustBeShortToken() {
    NettyNetwork network = createClientNetwork(getAuthorityFile());
    String address = firstNode.getMember().clientAddress();

    assertThat(exchangeFrame(network, address, TokenFrame.encode("x".repeat(600))).frame).isNull();
    assertThat(
            FrameCodec.decode(
                    exchangeFrame(
                            network,
                            address,
                            FrameCodec.encode(new Frame(1, new Request.GetMetadata())))
                        .frame)
                .message())
        .isEqualTo(
            new Response.Failure(ErrorCode.UNAUTHENTICATED, "the first frame holds no token"));
  }

  @Test
  void peerMustBeCertifiedAsTheNodeItNames() throws IOException {
    UUID clusterId = firstNode.placement().clusterId();
    CertificateAuthority authority =
        CertificateAuthority.load(getAuthorityFile(), directory.resolve("authority/ca.key"));

    assertThat(sendHelloAsNode3(createPeerNetwork(authority, new NodeIdentity(clusterId, 3))))
        .isNotNull();
    assertThat(sendHelloAsNode3(createPeerNetwork(authority, new NodeIdentity(clusterId, 4))))
        .isNull();
    assertThat(
            sendHelloAsNode3(createPeerNetwork(authority, new NodeIdentity(UUID.randomUUID(), 3))))
        .isNull();
    assertThat(
            sendHelloAsNode3(
                createPeerNetwork(
                    CertificateAuthority.create(clusterId), new NodeIdentity(clusterId, 3))))
        .isNull();
    assertThat(sendHelloAsNode3(createClientNetwork(getAuthorityFile()))).isNull();
    assertThat(sendHelloAsNode3(new NettyNetwork(eventLoop))).isNull();
  }

  @Test
  void certificateOfAnotherClusterDoesNotReplaceToken() throws IOException {
    CertificateAuthority authority =
        CertificateAuthority.load(getAuthorityFile(), directory.resolve("authority/ca.key"));
    NettyNetwork network = createPeerNetwork(authority, new NodeIdentity(UUID.randomUUID(), 1));
    byte[] request = FrameCodec.encode(new Frame(1, new Request.GetMetadata()));

    assertThat(exchangeFrame(network, firstNode.getMember().clientAddress(), request).frame)
        .isNull();
  }

  @Test
  void httpRequiresBearerTokenWithRole() throws Exception {
    String key = "/v1/keys/script/http";
    try (HttpClient http = createHttpClient()) {
      waitUntil(
          "HTTP is ready", () -> sendHttp(http, "GET", "/health/ready", "").statusCode() == 200);
      assertThat(sendHttp(http, "GET", key, "").headers().firstValue("www-authenticate"))
          .contains("Bearer");
      assertThat(sendHttp(http, "GET", key, "wrong").statusCode()).isEqualTo(401);
      assertThat(sendHttp(http, "POST", key + "/events", getToken("consumer")).statusCode())
          .isEqualTo(403);
      assertThat(sendHttp(http, "POST", key + "/events", getToken("producer")).statusCode())
          .isEqualTo(200);
      assertThat(sendHttp(http, "GET", key, getToken("producer")).statusCode()).isEqualTo(403);
      assertThat(sendHttp(http, "GET", key, getToken("consumer")).body()).contains("\"count\":1");
      assertThat(sendHttp(http, "GET", key, getToken("admin")).statusCode()).isEqualTo(200);

      assertThat(sendHttp(http, "GET", key, getToken("metrics")).statusCode()).isEqualTo(403);
      assertThat(Stream.of("metrics", "consumer", "admin", "producer"))
          .map(name -> sendHttp(http, "GET", "/metrics", getToken(name)).statusCode())
          .containsExactly(200, 200, 200, 403);
    }
  }

  @Test
  void tokensAndCertificatesReloadIndependently() throws Exception {
    Path settingsFile = setup.getNodeFile(1);
    String originalSettings = Files.readString(settingsFile);
    String tokenSettings = SettingsFile.format(setup.createToken("added", Set.of(Role.CONSUME)));
    setup.renewCertificates(directory.resolve("renewed"), List.of());
    Certificate originalCertificate = fetchCertificate();
    try (HttpClient http = createHttpClient()) {
      Files.writeString(settingsFile, originalSettings + tokenSettings);
      installRenewedFile("node.key");
      waitUntil(
          "the token is accepted, and the key without its certificate is reported",
          () -> scrapeMetrics(http, "added").contains("dockslip_security_reload_failed 1"));
      assertThat(fetchCertificate()).isEqualTo(originalCertificate);

      CompletableFuture<Message> refusal = openPingedConnection(getToken("added"));
      CompletableFuture<Message> otherRefusal = openPingedConnection(getToken("consumer"));
      CompletableFuture<?> previewsEnd = openPreviewStream(http, getToken("added"));
      Files.writeString(settingsFile, originalSettings);
      installRenewedFile("node.crt");

      assertThat(awaitResult(refusal))
          .isEqualTo(new Response.Failure(ErrorCode.UNAUTHENTICATED, "token 'added' was revoked"));
      assertThat(sendHttp(http, "GET", "/metrics", getToken("added")).statusCode()).isEqualTo(401);
      emitPreviewsUntilDone(previewsEnd);
      waitUntil(
          "the certificate is reloaded",
          () -> scrapeMetrics(http, "metrics").contains("dockslip_security_reload_failed 0"));
      assertThat(TlsContexts.readCertificates(directory.resolve("renewed/node-1/node.crt")))
          .singleElement()
          .isEqualTo(fetchCertificate());
      assertThat(otherRefusal).isNotDone();
    }
  }

  private void installRenewedFile(String name) throws IOException {
    Files.move(
        Files.copy(
            directory.resolve("renewed/node-1/" + name),
            directory.resolve(name),
            StandardCopyOption.COPY_ATTRIBUTES),
        setup.getNodeFile(1).resolveSibling(name),
        StandardCopyOption.ATOMIC_MOVE);
  }

  /** Returns the certificate that node 1 presents to a new connection. */
  private Certificate fetchCertificate() throws Exception {
    try (HttpClient http = createHttpClient()) {
      return sendHttp(http, "GET", "/openapi.json", "")
          .sslSession()
          .orElseThrow()
          .getPeerCertificates()[0];
    }
  }

  private String scrapeMetrics(HttpClient http, String tokenName) {
    return sendHttp(http, "GET", "/metrics", getToken(tokenName)).body();
  }

  /** Returns the first failure that node 1 sends after it has answered a ping. */
  private CompletableFuture<Message> openPingedConnection(String token) {
    CompletableFuture<Message> pong = new CompletableFuture<>();
    CompletableFuture<Message> failure = new CompletableFuture<>();
    ConnectionListener listener =
        new ConnectionListener() {
          @Override
          public void onFrame(Connection connection, byte[] frame) {
            Message message = FrameCodec.decode(frame).message();
            (message instanceof Response.Failure ? failure : pong).complete(message);
          }

          @Override
          public void onClose(Connection connection) {}
        };
    NettyNetwork network = createClientNetwork(getAuthorityFile());
    eventLoop.execute(
        () -> {
          Connection connection = network.connect(firstNode.getMember().clientAddress(), listener);
          connection.send(TokenFrame.encode(token));
          connection.send(FrameCodec.encode(new Frame(1, new Request.Ping(0))));
        });
    awaitResult(pong);
    return failure;
  }

  /** Returns the end of a stream that node 1 has accepted. */
  private CompletableFuture<?> openPreviewStream(HttpClient http, String token) {
    waitUntil(
        "HTTP is ready", () -> sendHttp(http, "GET", "/health/ready", "").statusCode() == 200);
    HttpRequest request = createRequest("/v1/outputs/notes/previews", token).build();
    HttpResponse<Stream<String>> response =
        awaitResult(http.sendAsync(request, HttpResponse.BodyHandlers.ofLines()));
    assertThat(response.statusCode()).isEqualTo(200);
    return CompletableFuture.runAsync(
        () -> response.body().forEach(_ -> {}), Thread.ofVirtual()::start);
  }

  private void emitPreviewsUntilDone(CompletableFuture<?> previewsEnd) {
    Step[] steps = {Step.Action.PREVIEW.with("secret")};
    try (DockslipClient client = DockslipClient.connect(loadClient("producer"));
        Producer producer = client.openProducer(ProducerSettings.anonymous())) {
      waitUntil(
          "the stream of previews ends",
          () -> {
            awaitResult(producer.submit(SCRIPTS, "previewed", steps));
            return previewsEnd.isDone();
          });
    }
  }

  private HttpClient createHttpClient() throws GeneralSecurityException, IOException {
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null, null);
    authorities.setCertificateEntry(
        "ca", TlsContexts.readCertificates(getAuthorityFile()).getFirst());
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(authorities);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return HttpClient.newBuilder().sslContext(context).build();
  }

  private HttpRequest.Builder createRequest(String path, String token) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("https://" + firstNode.listenAddresses().http() + path));
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    return request;
  }

  private HttpResponse<String> sendHttp(HttpClient http, String method, String path, String token) {
    HttpRequest.Builder request = createRequest(path, token);
    if (method.equals("POST")) {
      request
          .headers("Content-Type", "application/json", "Idempotency-Key", "1")
          .POST(HttpRequest.BodyPublishers.ofByteArray(SCRIPTS.eventCodec().encode(INCREMENT)));
    }
    return awaitResult(http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()));
  }

  /** Sends the first message of the peer protocol, and returns the answer. */
  private byte[] sendHelloAsNode3(NettyNetwork network) {
    UUID clusterId = firstNode.placement().clusterId();
    ByteWriter hello = new ByteWriter().writeByte(0).writeVarint(FormatVersions.MIN);
    hello
        .writeLong(clusterId.getMostSignificantBits())
        .writeLong(clusterId.getLeastSignificantBits());
    hello.writeVarint(3).writeVarint(1).writeLong(1).writeVarint(0);
    return exchangeFrame(network, firstNode.getMember().peerAddress(), hello.toByteArray()).frame;
  }

  /** The first frame that a node sent, or null if it closed the connection without one. */
  private static final class Answer {
    byte[] frame;
    String tlsFailure;
  }

  private Answer exchangeFrame(NettyNetwork network, String address, byte[] request) {
    Answer answer = new Answer();
    CompletableFuture<Answer> result = new CompletableFuture<>();
    ConnectionListener listener =
        new ConnectionListener() {
          @Override
          public void onFrame(Connection connection, byte[] frame) {
            answer.frame = frame;
            connection.close();
          }

          @Override
          public void onClose(Connection connection) {
            answer.tlsFailure = connection.getTlsFailure();
            result.complete(answer);
          }
        };
    eventLoop.execute(() -> network.connect(address, listener).send(request));
    return awaitResult(result);
  }

  private NettyNetwork createPeerNetwork(CertificateAuthority authority, NodeIdentity identity)
      throws IOException {
    CertifiedKey key = authority.issueCertificate(identity, List.of(LoopbackPorts.HOST));
    SslContext context =
        TlsContexts.createConnectBuilder(TlsContexts.readCertificates(getAuthorityFile()))
            .keyManager(key.privateKey(), key.certificate())
            .build();
    return new NettyNetwork(eventLoop, new TlsContexts(context, null, _ -> Connection.UNCERTIFIED));
  }

  private NettyNetwork createClientNetwork(Path authorityFile) {
    return new NettyNetwork(eventLoop, TlsContexts.createForClient(authorityFile));
  }

  private Path getAuthorityFile() {
    return directory.resolve("authority/ca.crt");
  }

  private ClientConfiguration loadClient(String name) {
    return ClientConfiguration.load(setup.getClientFile(name));
  }

  private ClientConfiguration loadFirstNode() {
    return loadClient("admin").withAddresses(List.of(firstNode.getMember().clientAddress()));
  }

  private String getToken(String name) {
    return loadClient(name).settings().credentials().token();
  }

  private static Outcome submitIncrement(DockslipClient client) {
    try (Producer producer =
        client.openProducer(ProducerSettings.named(UUID.randomUUID().toString()))) {
      return awaitResult(producer.submit(SCRIPTS, "counter", INCREMENT));
    }
  }

  private static Optional<Integer> readCount(DockslipClient client) {
    return awaitResult(client.getStateReader().readValue(SCRIPTS, "counter", COUNT));
  }

  private static void assertDenied(ThrowingCallable request, String expectedMessage) {
    assertThatThrownBy(request).hasMessageContainingAll("FORBIDDEN", expectedMessage);
  }
}
