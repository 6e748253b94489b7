package dev.dockslip.examples.freight.mock;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * Decides the outcome of each attempt of one service, and logs it. It remembers every id in its
 * log, also across restarts. Thread-safe.
 */
final class MockService implements AutoCloseable {
  /** An attempt's response may be sent {@code latencyMs} after {@code release} completes. */
  record Outcome(Attempt attempt, int latencyMs, CompletableFuture<?> release) {}

  private record Execution(int sequenceNumber, int bodyHash) {}

  private static final CompletableFuture<?> RELEASED = CompletableFuture.completedFuture(true);

  private final ServiceName name;
  private final AttemptLog log;
  private final SplittableRandom random;
  private final Map<String, Execution> executionsById = new HashMap<>();
  private Behavior behavior = Behavior.HEALTHY;
  private CompletableFuture<Boolean> behaviorReplaced = new CompletableFuture<>();
  private long currentSecond;
  private int currentSecondAttemptCount;

  MockService(ServiceName name, Path logDirectory, SplittableRandom random) throws IOException {
    this.name = name;
    this.random = random;
    log = new AttemptLog(logDirectory, name);
    AttemptLog.forEachAttempt(logDirectory, name, this::rememberExecution);
  }

  /** Replaces the behavior, and releases the held responses. */
  synchronized void setBehavior(Behavior behavior) {
    this.behavior = behavior;
    behaviorReplaced.complete(true);
    behaviorReplaced = new CompletableFuture<>();
  }

  synchronized Outcome handleAttempt(long timeMs, String id, String body) throws IOException {
    Attempt attempt = decideAttempt(timeMs, id, body);
    log.append(attempt);
    rememberExecution(attempt);
    return new Outcome(
        attempt, behavior.latencyMs(), behavior.holdResponses() ? behaviorReplaced : RELEASED);
  }

  /** Writes the attempts so far to the log file. This must precede their responses. */
  synchronized void flushLog() throws IOException {
    log.flush();
  }

  private Attempt decideAttempt(long timeMs, String id, String body) {
    Execution earlier = executionsById.get(id);
    // The sample selects, in this order: 409, 503, 500 after execution, a dropped response.
    double sample = random.nextDouble();
    double conflictLimit = behavior.conflictProbability();
    double errorLimit = conflictLimit + behavior.errorProbability();
    int status;
    if (behavior.down()) {
      status = Attempt.NO_RESPONSE;
    } else if (id.isEmpty()) {
      status = 400;
    } else if (earlier != null && earlier.bodyHash() != body.hashCode()) {
      status = 422;
    } else if (!tryAcquireRate(timeMs)) {
      status = 429;
    } else if (sample < conflictLimit) {
      status = 409;
    } else if (sample < conflictLimit + behavior.errorProbability() / 2) {
      status = 503;
    } else {
      if (sample < errorLimit) {
        status = 500;
      } else {
        status = sample < errorLimit + behavior.dropProbability() ? Attempt.NO_RESPONSE : 200;
      }
      int sequenceNumber = earlier == null ? executionsById.size() + 1 : earlier.sequenceNumber();
      return new Attempt(
          timeMs, name, id, body, earlier == null, status, name.formatResponse(sequenceNumber));
    }
    return new Attempt(timeMs, name, id, body, /* executed= */ false, status, "");
  }

  private boolean tryAcquireRate(long timeMs) {
    if (timeMs / 1000 > currentSecond) {
      currentSecond = timeMs / 1000;
      currentSecondAttemptCount = 0;
    }
    currentSecondAttemptCount++;
    return behavior.maxRatePerSecond() == 0
        || currentSecondAttemptCount <= behavior.maxRatePerSecond();
  }

  private void rememberExecution(Attempt attempt) {
    if (attempt.executed()) {
      executionsById.put(
          attempt.id(), new Execution(executionsById.size() + 1, attempt.body().hashCode()));
    }
  }

  @Override
  public synchronized void close() throws IOException {
    log.close();
  }
}
