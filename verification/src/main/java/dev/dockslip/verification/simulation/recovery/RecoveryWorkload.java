package dev.dockslip.verification.simulation.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.api.Application;
import dev.dockslip.api.CallResult;
import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.Service;
import dev.dockslip.api.ValueState;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Submission;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.engine.spi.ServiceTransport;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Events that each append to their key's state, send a message and make a call. */
final class RecoveryWorkload {
  static final String MESSAGE_PREFIX = "the message of ";
  static final List<String> KEYS = List.of("a", "b", "c", "d", "e", "f", "g", "h");

  private static final KeyType<String> ACCOUNTS = new KeyType<>("account", Codec.utf8());
  private static final ValueState<String> INPUTS = ValueState.of("inputs", String.class);
  private static final Service<String, String> PAYMENTS =
      new Service<>("payments", Codec.utf8(), Codec.utf8());
  private static final Duration EVENT_INTERVAL = Duration.ofMillis(50);
  private static final Duration MAX_WAIT = Duration.ofSeconds(10);

  private final Simulator simulator;
  private final RecoveryHistory history;
  private final Map<String, Integer> partitionsByEvent = new HashMap<>();

  RecoveryWorkload(Simulator simulator, RecoveryHistory history) {
    this.simulator = simulator;
    this.history = history;
  }

  static Application createApplication() {
    return Application.builder()
        .addKeyType(ACCOUNTS, new Handler())
        .addService(PAYMENTS, URI.create("http://127.0.0.1/simulated"))
        .build();
  }

  /** Reads the events and messages that {@code key} has applied. */
  static CompletableFuture<List<String>> readInputs(DockslipClient client, String key) {
    return client
        .getStateReader()
        .readValue(ACCOUNTS, key, INPUTS)
        .thenApply(inputs -> inputs.orElse("").lines().toList());
  }

  ServiceTransport createServices() {
    return (_, callId, request, _, callback) -> {
      String event = new String(request, UTF_8);
      history.recordCall(event, Objects.requireNonNull(partitionsByEvent.get(event)), callId);
      simulator.schedule(
          simulator.drawNanos(1, 100),
          () -> callback.accept(new AttemptResult.Definite(0, request)));
    };
  }

  /** Schedules submissions over the next {@code duration}. One that fails is not repeated. */
  void scheduleEvents(DockslipClient client, Duration duration) {
    for (long index = 0; index < duration.dividedBy(EVENT_INTERVAL); index++) {
      simulator.schedule(index * EVENT_INTERVAL.toNanos(), () -> submitEvent(client));
    }
  }

  private void submitEvent(DockslipClient client) {
    String event = "event-" + partitionsByEvent.size();
    String key = simulator.drawElement(KEYS);
    int partition = client.getPlacement().findPartition(key).id();
    partitionsByEvent.put(event, partition);
    var _ =
        client
            .submitEvent(Submission.of(ACCOUNTS, key, event), event, MAX_WAIT)
            .thenAccept(
                outcome ->
                    outcome
                        .decodeReply(Codec.utf8())
                        .ifPresent(
                            invocationId ->
                                history.recordAcknowledgement(
                                    event, key, Long.parseLong(invocationId))));
  }

  private static final class Handler implements KeyedHandler<String> {
    @Override
    public void onEvent(Context context, String input) {
      context.state(INPUTS).set(context.state(INPUTS).orElse("") + input + "\n");
      if (!input.startsWith(MESSAGE_PREFIX)) {
        context.send(
            ACCOUNTS,
            KEYS.get(Math.floorMod(input.hashCode(), KEYS.size())),
            MESSAGE_PREFIX + input);
        context.callAsync("payment", PAYMENTS, input);
        context.reply(Codec.utf8(), Long.toString(context.invocationId()));
      }
    }

    @Override
    public void onCallResult(Context context, CallResult result) {}
  }
}
