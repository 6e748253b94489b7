package dev.dockslip.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.Outcome;
import dev.dockslip.client.Submission;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.transport.EventLoop;
import dev.dockslip.server.http.ApiResponse;
import dev.dockslip.server.http.Problem;
import dev.dockslip.server.http.ProblemType;
import dev.dockslip.server.ndjson.EventLineParser.Line;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Delivers batches in virtual time to a model of a partition. {@code DeduplicationTest} checks the
 * modelled rules on the engine.
 */
class IdempotentBatchDeliveryTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final VirtualLoop loop = new VirtualLoop();
  private final Semaphore waitingPermits = new Semaphore(IdempotentBatchDelivery.MAX_WAITING_COUNT);
  private final Map<String, String> payloadsByIdempotencyKey = new HashMap<>();
  private final Map<String, List<String>> appliedEventsByKey = new HashMap<>();
  private Predicate<String> isRefused = _ -> false;
  private Predicate<String> isUnanswered = _ -> false;
  private Duration commitLatency = Duration.ofMillis(5);
  private int uncommittedCount;

  @ParameterizedTest
  @ValueSource(strings = {"stored", "other payload"})
  void lineAfterADuplicateOrConflictDoesNotOvertakeARefusedLine(String storedPayload) {
    payloadsByIdempotencyKey.put("stored", storedPayload);
    isRefused = "first"::equals;
    List<Line> lines = createLines(List.of("first", "stored", "last"), 1);

    Problem problem = Problem.fromFailure(deliverBatch(lines).exceptionNow());

    assertThat(problem.getType()).isEqualTo(ProblemType.OVERLOADED);
    assertThat(problem).hasMessageStartingWith("line 1");
    assertThat(appliedEventsByKey).isEmpty();

    isRefused = _ -> false;
    var _ = deliverBatch(lines);
    assertThat(appliedEventsByKey.get("key-0")).containsExactly("first", "last");
  }

  @Test
  void newLinesApplyInOrderAmongRandomDuplicatesRefusalsAndTimeouts() {
    for (int seed = 0; seed < 50; seed++) {
      Random random = new Random(seed);
      payloadsByIdempotencyKey.clear();
      appliedEventsByKey.clear();
      List<String> events = random.ints(600, 0, 1000).mapToObj(Integer::toString).toList();
      events.stream()
          .filter(_ -> random.nextInt(3) == 0)
          .forEach(event -> payloadsByIdempotencyKey.put(event, event));
      List<String> expected =
          events.stream()
              .distinct()
              .filter(id -> !payloadsByIdempotencyKey.containsKey(id))
              .toList();
      isRefused = _ -> random.nextInt(30) == 0;
      isUnanswered = _ -> random.nextInt(300) == 0;

      for (int attempt = 0; deliverBatch(createLines(events, 1)).isCompletedExceptionally(); ) {
        assertThat(++attempt).as("attempts of seed %d", seed).isLessThan(100);
      }

      assertThat(appliedEventsByKey.get("key-0")).as("seed %d", seed).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 700, 2999})
  void linesAfterAStoredPrefixApplyInOrder(int prefixLength) {
    for (int seed = 0; seed < 10; seed++) {
      Random random = new Random(seed);
      payloadsByIdempotencyKey.clear();
      appliedEventsByKey.clear();
      List<String> expected = new ArrayList<>();
      for (int index = 0; index < 3000; index++) {
        String event = Integer.toString(index);
        if (index < prefixLength || (index > prefixLength && random.nextInt(3) == 0)) {
          payloadsByIdempotencyKey.put(event, event);
        } else {
          expected.add(event);
        }
      }
      isRefused = _ -> random.nextInt(300) == 0;

      assertThat(deliverBatch(createLines(3000, 1))).isCompleted();

      assertThat(appliedEventsByKey.get("key-0")).as("seed %d", seed).isEqualTo(expected);
    }
  }

  @Test
  void refusedLineIsRepeatedUntilTheTimeout() {
    isRefused = _ -> loop.getNanoTime() < TIMEOUT.minusMillis(200).toNanos();

    assertThat(deliverBatch(createLines(List.of("first", "last"), 1))).isCompleted();
    assertThat(appliedEventsByKey.get("key-0")).containsExactly("first", "last");
  }

  @Test
  void keyThatStaysRefusedFailsTheBatchAfterTheTimeoutAndStopsNoOtherKey() {
    isRefused = "0"::equals;

    Problem problem = Problem.fromFailure(deliverBatch(createLines(5000, 2)).exceptionNow());

    assertThat(problem.getType()).isEqualTo(ProblemType.OVERLOADED);
    assertThat(problem.getOutcome()).isEqualTo(Outcome.Status.UNKNOWN);
    assertThat(Duration.ofNanos(loop.getNanoTime())).isBetween(TIMEOUT, TIMEOUT.plusSeconds(1));
    assertThat(appliedEventsByKey).containsOnlyKeys("key-1");
    assertThat(appliedEventsByKey.get("key-1")).hasSize(2500);
  }

  @Test
  void slowPartitionThatTheBatchOverloadsGetsEveryLine() {
    commitLatency = Duration.ofSeconds(4);
    isRefused = _ -> uncommittedCount >= 10;

    assertThat(deliverBatch(createLines(1500, 4))).isCompleted();
    assertThat(appliedEventsByKey.values()).allMatch(events -> events.size() == 375);
  }

  /** The Python and TypeScript clients abandon an attempt after 30 s, and start again at line 1. */
  @Test
  void repeatOfTheLargestBatchOfOneKeyEndsWithinAnAttempt() {
    commitLatency = Duration.ofMillis(24);
    List<Line> lines = createLines(/* lineCount= */ 100_000, /* keyCount= */ 1);
    assertThat(deliverBatch(lines)).isCompleted();
    long startNanos = loop.getNanoTime();

    assertThat(deliverBatch(lines)).isCompleted();

    assertThat(Duration.ofNanos(loop.getNanoTime() - startNanos))
        .as("duration of the repeated batch")
        .isLessThan(Duration.ofSeconds(30));
  }

  @Test
  void recurringTimeoutsFailTheBatchAlthoughOtherLinesSucceed() {
    isUnanswered = event -> Integer.parseInt(event) % 2 == 0;

    Problem problem = Problem.fromFailure(deliverBatch(createLines(50_000, 50_000)).exceptionNow());

    assertThat(problem.getType()).isEqualTo(ProblemType.TIMEOUT);
    assertThat(Duration.ofNanos(loop.getNanoTime())).isLessThan(TIMEOUT.multipliedBy(3));
  }

  @Test
  void batchesOfBlockedKeysShareOneLimitOnWaitingLines() {
    int batchCount = 16;
    List<Line> lines = createLines(/* lineCount= */ 8000, /* keyCount= */ 200);
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    IdempotentBatchDelivery.Submitter submitter =
        (_, _, _, _, onAcceptance) -> {
          outcomes.add(new CompletableFuture<>());
          loop.execute(onAcceptance);
          return outcomes.getLast();
        };
    for (int count = 0; count < batchCount; count++) {
      var _ =
          new IdempotentBatchDelivery(
                  submitter, loop, waitingPermits, lines, /* awaitsProcessing= */ true, _ -> true)
              .start();
    }
    loop.runAllTasks();

    assertThat(outcomes.size())
        .isEqualTo(batchCount * 1024 + IdempotentBatchDelivery.MAX_WAITING_COUNT);

    for (int index = 0; index < outcomes.size(); index++) {
      outcomes.get(index).complete(new Outcome(Outcome.Status.PROCESSED, null, null));
      loop.runAllTasks();
    }
    assertThat(outcomes.size()).isEqualTo(batchCount * lines.size());
    assertThat(waitingPermits.availablePermits())
        .isEqualTo(IdempotentBatchDelivery.MAX_WAITING_COUNT);
  }

  @Test
  void acceptedLinesOfBlockedKeysDoNotHoldBackOtherKeys() {
    List<Line> lines = createLines(/* lineCount= */ 2000, /* keyCount= */ 2000);
    List<Integer> submittedIndexes = new ArrayList<>();
    IdempotentBatchDelivery.Submitter submitter =
        (index, _, _, _, onAcceptance) -> {
          submittedIndexes.add(index);
          loop.execute(onAcceptance);
          return new CompletableFuture<>();
        };

    var response =
        new IdempotentBatchDelivery(
                submitter, loop, waitingPermits, lines, /* awaitsProcessing= */ true, _ -> true)
            .start();
    loop.runAllTasks();

    assertThat(response).isNotDone();
    assertThat(submittedIndexes).hasSameSizeAs(lines).doesNotHaveDuplicates();
  }

  private static List<Line> createLines(int lineCount, int keyCount) {
    return createLines(
        IntStream.range(0, lineCount).mapToObj(Integer::toString).toList(), keyCount);
  }

  /** Each event is its own idempotency key and payload. */
  private static List<Line> createLines(List<String> events, int keyCount) {
    List<Line> lines = new ArrayList<>();
    for (String event : events) {
      String key = "key-" + lines.size() % keyCount;
      lines.add(
          new Line(
              lines.size() + 1, Submission.ofBytes("item", key, event.getBytes(UTF_8)), event));
    }
    return lines;
  }

  private CompletableFuture<ApiResponse> deliverBatch(List<Line> lines) {
    CompletableFuture<ApiResponse> response =
        new IdempotentBatchDelivery(
                (index, idempotencyKey, previousKeys, _, _) ->
                    submitEvent(lines.get(index).submission(), idempotencyKey, previousKeys),
                loop,
                waitingPermits,
                lines,
                /* awaitsProcessing= */ true,
                _ -> true)
            .start();
    loop.runAllTasks();
    assertThat(response).isDone();
    return response;
  }

  private CompletableFuture<Outcome> submitEvent(
      Submission event, String idempotencyKey, List<String> previousKeys) {
    assertThat(previousKeys.size()).isLessThanOrEqualTo(Limits.MAX_PREDECESSOR_COUNT);
    CompletableFuture<Outcome> answer = new CompletableFuture<>();
    if (isUnanswered.test(idempotencyKey)) {
      loop.schedule(
          Duration.ofSeconds(5).toNanos(),
          () -> answer.complete(new Outcome(Outcome.Status.UNKNOWN, null, "no answer")));
      return answer;
    }
    String payload = new String(event.payload(), UTF_8);
    String storedPayload = payloadsByIdempotencyKey.get(idempotencyKey);
    if (isRefused.test(idempotencyKey)) {
      return CompletableFuture.failedFuture(new Problem(ProblemType.OVERLOADED, "refused"));
    }
    if (storedPayload == null) {
      if (!payloadsByIdempotencyKey.keySet().containsAll(previousKeys)) {
        return CompletableFuture.failedFuture(
            new Problem(ProblemType.PREDECESSOR_MISSING, "missing"));
      }
      payloadsByIdempotencyKey.put(idempotencyKey, payload);
      appliedEventsByKey.computeIfAbsent(event.key(), _ -> new ArrayList<>()).add(payload);
    } else if (!storedPayload.equals(payload)) {
      return CompletableFuture.failedFuture(new Problem(ProblemType.CONFLICT, "conflict"));
    }
    uncommittedCount++;
    loop.schedule(
        commitLatency.toNanos(),
        () -> {
          uncommittedCount--;
          answer.complete(new Outcome(Outcome.Status.PROCESSED, null, null));
        });
    return answer;
  }

  private static final class VirtualLoop implements EventLoop {
    private record Task(long timeNanos, long sequence, Runnable action) {}

    private final PriorityQueue<Task> tasks =
        new PriorityQueue<>(
            Comparator.comparingLong(Task::timeNanos).thenComparingLong(Task::sequence));
    private long nowNanos;
    private long taskCount;

    @Override
    public void execute(Runnable task) {
      schedule(0, task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      tasks.add(new Task(nowNanos + delayNanos, taskCount++, task));
    }

    @Override
    public long getNanoTime() {
      return nowNanos;
    }

    void runAllTasks() {
      while (!tasks.isEmpty()) {
        Task task = tasks.remove();
        nowNanos = task.timeNanos();
        task.action().run();
      }
    }
  }
}
