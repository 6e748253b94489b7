package dev.dockslip.verification.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.api.Application;
import dev.dockslip.api.Codec;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.engine.spi.ResponseReceiver;
import dev.dockslip.engine.spi.ServiceTransport;
import dev.dockslip.protocol.TraceContext;
import dev.dockslip.verification.simulation.application.ScriptedApplication;
import dev.dockslip.verification.simulation.history.History;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The outside services. They record every attempt. Whether a call is refused depends only on the
 * call, but each answer names its attempt, which reveals a replay that got a second answer. While a
 * service processes a slow attempt, it refuses the duplicates, and those refusals are no answers.
 */
public final class SimulatedServices implements ServiceTransport {
  /** The longest time for which a service processes an attempt. */
  public static final Duration MAX_PROCESSING_TIME = Duration.ofSeconds(5);

  private static final int REFUSAL_STATUS = 422;

  private enum Misbehavior {
    SLOW,
    THROTTLING,
    FAILING,
    DROPPING_RESPONSES
  }

  private record Outage(String service, Misbehavior misbehavior, double probability) {}

  private final Simulator simulator;
  private final History history;
  private final double maxLatencyMillis;
  private final List<Outage> outages = new ArrayList<>();
  private final Set<String> seenCallIds = new HashSet<>();
  private final Set<String> inProgressCallIds = new HashSet<>();

  public SimulatedServices(Simulator simulator, History history, double maxLatencyMillis) {
    this.simulator = simulator;
    this.history = history;
    this.maxLatencyMillis = maxLatencyMillis;
  }

  /** Makes a service misbehave, and returns the action that ends the outage. */
  Runnable startOutage() {
    Outage outage =
        new Outage(
            simulator.drawElement(ScriptedApplication.SERVICE_NAMES),
            simulator.drawElement(List.of(Misbehavior.values())),
            simulator.drawChance(0.5) ? 1 : 0.5);
    outages.add(outage);
    return () -> outages.remove(outage);
  }

  @Override
  public void send(
      Application.ServiceBinding service,
      String callId,
      byte[] request,
      @Nullable TraceContext traceContext,
      ResponseReceiver callback) {
    var attempt =
        new History.CallAttempt(
            service.name(),
            callId,
            Codec.json(String.class).decode(request),
            simulator.getNowNanos());
    history.callAttempts.add(attempt);
    simulator.trace("services", attempt::toString);
    simulator.incrementCounter(seenCallIds.add(callId) ? "call.first_attempts" : "call.repeats");
    if (inProgressCallIds.contains(callId)) {
      refuseDuplicate(callback);
      return;
    }
    Misbehavior misbehavior = drawMisbehavior(service.name());
    if (misbehavior == Misbehavior.FAILING || misbehavior == Misbehavior.DROPPING_RESPONSES) {
      history.failedAttempts.add(attempt);
    }
    AttemptResult result =
        switch (misbehavior) {
          case THROTTLING -> {
            history.throttledAttempts.add(attempt);
            yield AttemptResult.classifyHttpResponse(429, new byte[0], 300);
          }
          case FAILING ->
              AttemptResult.classifyHttpResponse(
                  simulator.drawElement(List.of(409, 500, 503)), new byte[0], 0);
          case DROPPING_RESPONSES -> null;
          case SLOW -> answerCall(attempt);
          case null -> answerCall(attempt);
        };
    long latencyNanos =
        misbehavior == Misbehavior.SLOW
            ? simulator.drawNanos(100, (double) MAX_PROCESSING_TIME.toMillis())
            : simulator.drawNanos(0.1, maxLatencyMillis);
    if (misbehavior == Misbehavior.SLOW) {
      inProgressCallIds.add(callId);
      simulator.schedule(latencyNanos, () -> inProgressCallIds.remove(callId));
    }
    if (result != null) {
      simulator.schedule(latencyNanos, () -> callback.accept(result));
    }
  }

  private void refuseDuplicate(Consumer<AttemptResult> callback) {
    simulator.incrementCounter("call.duplicates_in_progress");
    AttemptResult refusal =
        AttemptResult.classifyHttpResponse(REFUSAL_STATUS, "in progress".getBytes(UTF_8), 0);
    simulator.schedule(simulator.drawNanos(0.1, maxLatencyMillis), () -> callback.accept(refusal));
  }

  private @Nullable Misbehavior drawMisbehavior(String service) {
    for (Outage outage : outages) {
      if (outage.service().equals(service) && simulator.drawChance(outage.probability())) {
        return outage.misbehavior();
      }
    }
    return null;
  }

  private AttemptResult answerCall(History.CallAttempt attempt) {
    String body = "answer " + history.callAttempts.size();
    history.callAnswers.add(new History.CallAnswer(attempt.callId(), body));
    return AttemptResult.classifyHttpResponse(
        attempt.isRefused() ? REFUSAL_STATUS : 200, body.getBytes(UTF_8), 0);
  }
}
