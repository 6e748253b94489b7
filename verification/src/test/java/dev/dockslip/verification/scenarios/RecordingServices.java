package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.api.Application;
import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.engine.spi.ResponseReceiver;
import dev.dockslip.engine.spi.ServiceTransport;
import dev.dockslip.protocol.TraceContext;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Outside services that record every attempt, and answer as a test tells them to. */
final class RecordingServices implements ServiceTransport {
  static final AttemptResult UNAVAILABLE = AttemptResult.classifyHttpResponse(503, new byte[0], 0);

  /** {@code index} counts the attempts of all services, and {@code processId} is the sender's. */
  record Attempt(
      int index,
      String service,
      ServiceEndpoint endpoint,
      String callId,
      String request,
      long nanos,
      int processId) {}

  /** Returns an attempt's answer, or null to drop it. */
  Function<Attempt, @Nullable AttemptResult> responder = RecordingServices::answerWithIndex;

  Duration latency = Duration.ofMillis(5);

  /** Added to {@link #latency} once per earlier attempt, which spreads the answers of a burst. */
  Duration latencyIncrement = Duration.ZERO;

  /** How long a request waits in the transport before it is sent. */
  Duration queueingDelay = Duration.ZERO;

  /** Whether an answer waits for memory, as a large HTTP response does. */
  boolean reservesMemory;

  private final Simulator simulator;
  private final List<Attempt> attempts = new ArrayList<>();

  RecordingServices(Simulator simulator) {
    this.simulator = simulator;
  }

  /** Every answer differs, which reveals a replay that has called again. */
  static AttemptResult answerWithIndex(Attempt attempt) {
    return new AttemptResult.Definite(0, ("answer " + attempt.index()).getBytes(UTF_8));
  }

  @Override
  public void send(
      Application.ServiceBinding service,
      String callId,
      byte[] request,
      @Nullable TraceContext traceContext,
      ResponseReceiver callback) {
    if (queueingDelay.isZero()) {
      receiveRequest(service, callId, request, callback);
      return;
    }
    callback.markQueued();
    simulator.schedule(
        queueingDelay.toNanos(),
        () -> {
          if (callback.tryStartSending()) {
            receiveRequest(service, callId, request, callback);
          }
        });
  }

  private void receiveRequest(
      Application.ServiceBinding service,
      String callId,
      byte[] request,
      ResponseReceiver callback) {
    Attempt attempt =
        new Attempt(
            attempts.size(),
            service.name(),
            service.endpoint(),
            callId,
            new String(request, UTF_8),
            simulator.getNowNanos(),
            simulator.getCurrentProcessId());
    attempts.add(attempt);
    AttemptResult result = responder.apply(attempt);
    if (result != null) {
      simulator.schedule(
          latency.toNanos() + attempt.index() * latencyIncrement.toNanos(),
          () -> deliverResult(callback, result));
    }
  }

  private void deliverResult(ResponseReceiver callback, AttemptResult result) {
    if (reservesMemory) {
      var _ = callback.reserveMemory().thenRun(() -> callback.accept(result));
    } else {
      callback.accept(result);
    }
  }

  List<Attempt> getAttempts() {
    return attempts;
  }

  /** Returns the distinct call ids in order of their first attempt. */
  List<String> getCallIds() {
    return attempts.stream().map(Attempt::callId).distinct().toList();
  }

  /** Returns the distinct requests in order of their first attempt. */
  List<String> getRequests() {
    return attempts.stream().map(Attempt::request).distinct().toList();
  }
}
