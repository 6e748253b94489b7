package dev.dockslip.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.api.CallIdHeader;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.Output;
import dev.dockslip.api.RestRequest;
import dev.dockslip.api.Service;
import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.api.ServicePolicy;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.LocalTime;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestCallTest {
  record Hold(String id, @Nullable String secret) {}

  private static final KeyType<String> KEYS = KeyType.of("cart", String.class);
  private static final Output<Hold> HOLDS = Output.of("holds", Hold.class);
  private static final Service<RestRequest, Hold> PAYMENTS = Service.rest("payments", Hold.class);
  private static final URI PAYMENTS_URI = URI.create("http://payments.invalid/");
  private static final RestRequest KEYED_REQUEST =
      RestRequest.post("/holds").withHeader("idempotency-key", "cart-7");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requestThatSetsTheCallIdHeaderIsNotSent(boolean isAsync) {
    TestRuntime runtime =
        startRuntime(
            new ServiceEndpoint.Http(PAYMENTS_URI),
            (context, _) -> {
              if (isAsync) {
                context.callAsync("hold", PAYMENTS, KEYED_REQUEST);
              } else {
                context.call("hold", PAYMENTS, KEYED_REQUEST);
              }
            });

    runtime.submit(KEYS, "key", "checkout");
    runtime.advanceTime(Duration.ofMinutes(1));

    assertThat(runtime.getKeyState(KEYS, "key").error())
        .contains("header 'Idempotency-Key' carries the call id");
    assertThat(runtime.getCalls(PAYMENTS)).isEmpty();
  }

  @Test
  void refusalOfTheHeaderRepeatsInAReplay() {
    TestRuntime runtime =
        startRuntime(
            new ServiceEndpoint.Http(PAYMENTS_URI),
            (context, _) -> {
              try {
                context.call("hold", PAYMENTS, KEYED_REQUEST);
              } catch (IllegalArgumentException _) {
                context.emit(HOLDS, context.call("hold", PAYMENTS, RestRequest.post("/holds")));
              }
            });

    runtime.submit(KEYS, "key", "checkout");

    assertThat(runtime.getEmits(HOLDS)).containsExactly(new Hold("hold-1", "token"));
  }

  @Test
  void responseOfAFakeIsRedactedAsOnANode() {
    TestRuntime runtime =
        startRuntime(
            new ServiceEndpoint.Http(PAYMENTS_URI, Map::of, new CallIdHeader("Call-Id", false))
                .withRedactedProperties("secret"),
            (context, _) -> context.emit(HOLDS, context.call("hold", PAYMENTS, KEYED_REQUEST)));

    runtime.submit(KEYS, "key", "checkout");

    assertThat(runtime.getEmits(HOLDS)).containsExactly(new Hold("hold-1", null));
  }

  @Test
  void callThatWasJournaledWithAParametersToStringReplays() {
    AtomicBoolean isUpgraded = new AtomicBoolean();
    TestRuntime runtime =
        startRuntime(
            new ServiceEndpoint.Http(PAYMENTS_URI),
            (context, _) -> {
              Object time = isUpgraded.get() ? LocalTime.NOON : LocalTime.NOON.toString();
              RestRequest request = RestRequest.post("/holds").withQuery("time", time);
              context.emit(HOLDS, context.call("hold", PAYMENTS, request));
            });
    runtime.fakeService(
        PAYMENTS,
        (_, _) -> {
          if (!isUpgraded.getAndSet(true)) {
            throw new IOException("no answer");
          }
          return new Hold("hold-1", null);
        });

    runtime.submit(KEYS, "key", "checkout");
    runtime.advanceTime(Duration.ofMinutes(1));

    assertThat(runtime.getEmits(HOLDS)).containsExactly(new Hold("hold-1", null));
    assertThat(runtime.getCalls(PAYMENTS)).hasSize(1);
  }

  private static TestRuntime startRuntime(
      ServiceEndpoint.Http endpoint, KeyedHandler<String> handler) {
    TestRuntime runtime =
        TestRuntime.start(
            () ->
                Application.builder()
                    .addKeyType(KEYS, handler)
                    .addOutput(HOLDS)
                    .addService(PAYMENTS, endpoint, ServicePolicy.DEFAULT)
                    .build());
    runtime.fakeService(PAYMENTS, (_, _) -> new Hold("hold-1", "token"));
    return runtime;
  }
}
