package dev.dockslip.server;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.api.ApplicationProvider;
import dev.dockslip.api.CallOutcomeUnknownException;
import dev.dockslip.api.CallRefusedException;
import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.OAuthClientCredentials;
import dev.dockslip.api.RestRequest;
import dev.dockslip.api.Service;
import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.server.MockProviders.Fault;
import dev.dockslip.server.cluster.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node calls {@link MockProviders} as the manual's example does. */
class RestServiceTest {
  private static final String TEXT = "a&b=c +ü/🚚?";
  private static final String ENVELOPE = "{\"$rest\":\"DELETE\",\"path\":\"/all\"}";
  private static final KeyType<String> OPERATIONS = new KeyType<>("operation", Codec.utf8());
  private static final Service<RestRequest, PaymentIntent> PAYMENTS =
      Service.rest("payments", PaymentIntent.class);
  private static final Service<RestRequest, String> TEXTS = Service.rest("texts");
  private static final Service<RestRequest, String> DOCKS = Service.rest("docks");
  private static final Service<String, String> PLAIN_DOCKS =
      new Service<>("docks", Codec.utf8(), Codec.utf8());

  @TempDir static Path directory;

  private static MockProviders providers;
  private static LocalCluster cluster;
  private static DockslipClient client;
  private static Producer producer;

  record PaymentIntent(String id, String status) {}

  /** The key names an operation, and the reply is its result. */
  public static final class Provider implements ApplicationProvider {
    @Override
    public Application createApplication(Map<String, String> properties) {
      String url = properties.get("url");
      OAuthClientCredentials credentials =
          OAuthClientCredentials.of(
              URI.create(url + "/token"), "client", () -> MockProviders.CLIENT_SECRET);
      ServicePolicy policy = ServicePolicy.DEFAULT.withTimeout(Duration.ofSeconds(50));
      return Application.builder()
          .addKeyType(OPERATIONS, Provider::handleEvent)
          .addService(
              PAYMENTS,
              new ServiceEndpoint.Http(URI.create(url))
                  .withBearerToken(() -> MockProviders.API_KEY)
                  .withRedactedProperties("client_secret"),
              policy)
          .addService(
              TEXTS,
              new ServiceEndpoint.Http(URI.create(url + "/2010-04-01/Accounts/AC1"))
                  .withOAuthClientCredentials(credentials.withCredentialsInBody()),
              policy.withAtMostOnceDelivery())
          .addService(
              DOCKS,
              new ServiceEndpoint.Http(URI.create(url + "/docks/?v=2"))
                  .withOAuthClientCredentials(credentials.withParameter("scope", "docks")),
              policy)
          .build();
    }

    private static void handleEvent(Context context, String argument) {
      try {
        context.reply(runOperation(context, argument));
      } catch (CallRefusedException refusal) {
        context.reply(refusal.getStatus() + " " + refusal.getBody());
      } catch (CallOutcomeUnknownException _) {
        context.reply("unknown");
      }
    }

    private static String runOperation(Context context, String argument) {
      return switch (context.key()) {
        case "pay" -> {
          RestRequest hold =
              RestRequest.post("/v1/payment_intents")
                  .withFormField("payment_method", argument)
                  .withFormField("metadata[note]", TEXT);
          String id = context.call("hold", PAYMENTS, hold).id();
          yield context
              .call("capture", PAYMENTS, RestRequest.post("/v1/payment_intents/{id}/capture", id))
              .status();
        }
        case "find" ->
            context
                .call("find", PAYMENTS, RestRequest.get("/v1/payment_intents/{id}", argument))
                .status();
        case "text" ->
            context.call(
                "text",
                TEXTS,
                RestRequest.post("/Messages.json")
                    .withFormField("To", argument)
                    .withFormField("Body", TEXT));
        case "book" ->
            context.call(
                "book",
                DOCKS,
                RestRequest.put("/{dock}", argument)
                    .withQuery("note", argument)
                    .withHeader("If-Match", "*")
                    .withJson(Map.of("note", argument)));
        default -> context.call("forward", PLAIN_DOCKS, argument);
      };
    }
  }

  @BeforeAll
  static void startCluster() throws IOException {
    providers = new MockProviders();
    cluster =
        LocalCluster.builder(directory)
            .nodeCount(1)
            .partitionCount(1)
            .applicationProvider(Provider.class)
            .applicationProperty("url", providers.getUrl())
            .setting("log.retention", "8MiB")
            .setting("limits.min-free-disk", "0")
            .jvmOptions(ScriptedCluster.JVM_OPTIONS)
            .jvmOptions(List.of("-Dorg.slf4j.simpleLogger.defaultLogLevel=debug"))
            .start();
    client = DockslipClient.connect(cluster.getClientAddresses());
    producer = client.openProducer(ProducerSettings.anonymous());
  }

  @AfterAll
  static void checkThatNoFileHasASecret() throws IOException {
    try (var _ = providers;
        var _ = cluster;
        var _ = client) {
      cluster.getNode(1).stop();
    }
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        assertThat(Files.readString(file, ISO_8859_1).contains(MockProviders.SECRET))
            .as(file.toString())
            .isFalse();
      }
    }
  }

  @BeforeEach
  void clearEffects() {
    providers.effects.clear();
  }

  @Test
  void holdAndCaptureTakeEffectOnceDespiteLostResponses() {
    providers.faults.addAll(List.of(Fault.DROP_RESPONSE, Fault.THROTTLE, Fault.DROP_RESPONSE));

    assertThat(runOperation("pay", "pm_card_visa")).isEqualTo("succeeded");
    assertThat(providers.effects)
        .containsExactly(
            "/v1/payment_intents {payment_method=[pm_card_visa], metadata[note]=[" + TEXT + "]}",
            "/v1/payment_intents/pi_1/capture {}");
  }

  @Test
  void declineAndMissingResourceAreRefusalsEvenAfterALostResponse() {
    providers.faults.add(Fault.DROP_RESPONSE);
    assertThat(runOperation("pay", "pm_card_chargeDeclined"))
        .startsWith("402 ")
        .contains("card_declined", "\"client_secret\":null");

    providers.faults.add(Fault.DROP_RESPONSE);
    assertThat(runOperation("find", "pi_0")).startsWith("404 ").contains("resource_missing");
  }

  @Test
  void textIsRetriedOnlyWhileItCannotHaveBeenSent() {
    providers.acceptsClient = false;
    providers.faults.addAll(List.of(Fault.REVOKE_TOKEN, Fault.THROTTLE));
    CompletableFuture<Outcome> text = producer.submit(OPERATIONS, "text", "+15550100");
    waitUntil(
        "the open call shows the token endpoint's error",
        () ->
            awaitResult(client.getAdmin().listOpenCalls(Duration.ZERO, 9))
                .toString()
                .contains("cannot get an access token: HTTP status 401, invalid_client"));
    providers.acceptsClient = true;

    assertThat(awaitReply(text)).isEqualTo("{\"sid\":\"SM1\"}");
    assertThat(runOperation("text", "no number")).startsWith("400 ").contains("21211");
    providers.faults.add(Fault.DROP_RESPONSE);
    assertThat(runOperation("text", "+15550100")).isEqualTo("unknown");
    assertThat(providers.effects).containsExactly("text [" + TEXT + "]", "text [" + TEXT + "]");
  }

  @Test
  void textInARequestStaysText() {
    String encoded = "a%26b%3Dc%20%2B%C3%BC%2F%F0%9F%9A%9A%3F";

    assertThat(runOperation("book", TEXT))
        .isEqualTo(
            "PUT /docks/%s?v=2&note=%s * application/json {\"note\":\"%s\"}",
            encoded, encoded, TEXT);
    assertThat(runOperation("forward", ENVELOPE))
        .isEqualTo("POST /docks/?v=2 - application/json " + ENVELOPE);
  }

  private static String runOperation(String name, String argument) {
    return awaitReply(producer.submit(OPERATIONS, name, argument));
  }

  private static String awaitReply(CompletableFuture<Outcome> outcome) {
    return awaitResult(outcome).decodeReply(Codec.json(String.class)).orElseThrow();
  }
}
