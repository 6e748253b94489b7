package dev.dockslip.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.client.DockslipClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** A source or sink on a thread of this JVM. */
final class RunningConnector implements AutoCloseable {
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(100);

  private final CompletableFuture<Void> stopRequest = new CompletableFuture<>();
  private final CompletableFuture<Void> termination;

  RunningConnector(Function<CompletableFuture<Void>, Connector> factory) {
    termination = KafkaCommand.startConnector("connector", () -> factory.apply(stopRequest));
  }

  /** Starts a source whose name, like its topic's, is {@code topic}. */
  static RunningConnector startSource(String topic, DockslipClient client, KafkaClients clients) {
    var settings =
        new SourceSettings(topic, topic, "shipment", SourceSettings.Start.EARLIEST, null);
    return new RunningConnector(stop -> new KafkaSource(settings, false, client, clients, stop));
  }

  CompletableFuture<Void> getTermination() {
    return termination;
  }

  /** Asserts that {@code condition} becomes true before the connector ends. */
  void expectWhileRunning(String description, BooleanSupplier condition)
      throws InterruptedException {
    awaitConditionOrTermination(condition);
    termination.getNow(null);
    assertThat(condition.getAsBoolean()).as(description).isTrue();
  }

  /** Asserts that the connector fails, before {@code wrongResult} becomes true. */
  void expectFailure(String messagePattern, BooleanSupplier wrongResult)
      throws InterruptedException {
    awaitConditionOrTermination(wrongResult);
    assertThat(wrongResult.getAsBoolean()).as("the connector has continued").isFalse();
    assertThatThrownBy(() -> termination.getNow(null)).hasMessageFindingMatch(messagePattern);
  }

  private void awaitConditionOrTermination(BooleanSupplier condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
    KafkaFixture.waitUntil(
        () ->
            termination.isDone()
                || System.nanoTime() - deadlineNanos > 0
                || condition.getAsBoolean());
  }

  @Override
  public void close() {
    stopRequest.complete(null);
    termination.exceptionally(_ -> null).join();
  }
}
