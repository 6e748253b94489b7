package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.ClientSettings;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

/** Reads of large retained replies, with the request timeout of retried HTTP batches. */
class RetainedReplyTest extends SimulatedScenario {
  private static final int EVENT_COUNT = 24;
  private static final Duration COMMIT_LATENCY = Duration.ofMillis(50);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private List<Producer> sources = List.of();
  private int replyCount;

  private void storeLargeReplies() {
    partitionCount = 8;
    nodeSettings = nodeSettings.withMaxBufferBytes(2 << 20);
    storeReplies(100_000);
  }

  private void storeReplies(int replyLength) {
    String reply = "x".repeat(replyLength);
    eventHandler = (context, event) -> context.reply(event.equals("large") ? reply : event);
    startCluster();

    client =
        connectClient(
            new SimulatedClient(cluster, "http"),
            cluster.getClientAddresses(),
            ClientSettings.DEFAULTS.withRequestTimeout(REQUEST_TIMEOUT));
    sources = createNames("source", 30).stream().map(this::submitBatchAndReopen).toList();
    delayResponses();
  }

  @Test
  void consecutiveReadsComplete() {
    storeLargeReplies();
    sources.forEach(source -> awaitResult(readReplies(source)));

    assertThat(replyCount).isEqualTo(sources.size() * EVENT_COUNT);
  }

  @Test
  @ExpectedFailure(
      bugs = "REPLIES-F4",
      type = CompletionException.class,
      message = "ListStoredOutcomes.*did not succeed.*unsent responses")
  void concurrentReadsComplete() {
    storeLargeReplies();
    var reads = sources.stream().map(this::readReplies).toList();
    reads.forEach(this::awaitResult);

    assertThat(replyCount).isEqualTo(sources.size() * EVENT_COUNT);
  }

  @Test
  void concurrentReadsOfSmallRepliesDoNotWaitForEachOther() {
    storeReplies(1_000);

    var reads = sources.stream().map(this::readReplies).toList();
    runFor(COMMIT_LATENCY.multipliedBy(10));

    assertThat(reads).as("finished reads").allMatch(CompletableFuture::isDone);
    assertThat(replyCount).isEqualTo(sources.size() * EVENT_COUNT);
  }

  @Test
  void repliesAboveTheLimitAreListedWithoutTheirBytes() {
    storeLargeReplies();
    List<Outcome> outcomes = new ArrayList<>();

    awaitResult(
        sources
            .getFirst()
            .readRetainedOutcomes(
                1, EVENT_COUNT, () -> 1_000, (outcome, _) -> outcomes.add(outcome)));

    assertThat(outcomes)
        .hasSize(EVENT_COUNT)
        .containsOnly(new Outcome(Outcome.Status.PROCESSED, null, null));
  }

  @Test
  void readsOfAnUnavailablePartitionFailAfterOneTimeout() {
    storeLargeReplies();
    var reads = sources.stream().map(this::readReplies).toList();
    pollUntil("the first reply is read", () -> replyCount > 0);

    cluster.getNodes().forEach(SimulatedNode::kill);
    runFor(REQUEST_TIMEOUT.plusSeconds(1));

    assertThat(reads)
        .allMatch(CompletableFuture::isDone)
        .anyMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void failedReadDoesNotBlockTheOthers() {
    storeLargeReplies();
    var failedRead =
        sources
            .getFirst()
            .readEarlierReplies(
                1,
                EVENT_COUNT,
                (_, _) -> {
                  throw new IllegalStateException("listener failure");
                });

    awaitResult(readReplies(sources.getLast()));

    assertThat(failedRead).isCompletedExceptionally();
    assertThat(replyCount).isEqualTo(EVENT_COUNT);
  }

  private Producer submitBatchAndReopen(String name) {
    ProducerSettings settings = ProducerSettings.named(name).withRetainedReplies();
    Producer source = openProducer(settings);
    for (String key : createNames("key", EVENT_COUNT)) {
      awaitResult(source.trySubmit(Submission.of(ITEMS, key, "large")).orElseThrow());
    }
    awaitResult(source.closeAsync());
    return openProducer(settings);
  }

  private CompletableFuture<Void> readReplies(Producer source) {
    return source.readEarlierReplies(1, EVENT_COUNT, (_, _) -> replyCount++);
  }

  /** Responses cost no virtual time, so pending commits make them occupy memory instead. */
  private void delayResponses() {
    cluster.getNodes().forEach(node -> node.stallDisk(COMMIT_LATENCY.toNanos()));
    for (String key : createNames("key", EVENT_COUNT)) {
      var _ = submitEvent(key, "small");
    }
    simulator.schedule(COMMIT_LATENCY.toNanos(), this::delayResponses);
  }
}
