package dev.dockslip.kafka;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidPidMappingException;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.InvalidTxnStateException;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TransactionAbortableException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Waits for Kafka's answers, and repeats requests through an outage. */
final class KafkaRequests {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaRequests.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  /** One attempt of an operation. */
  @FunctionalInterface
  interface Attempt<T> {
    T run() throws InterruptedException;
  }

  private KafkaRequests() {}

  /**
   * Runs {@code attempt} until it succeeds or fails permanently.
   *
   * @throws CancellationException if an attempt fails after {@code stopRequest} has completed
   */
  static <T> T retryRequest(String description, Future<?> stopRequest, Attempt<T> attempt)
      throws InterruptedException {
    while (true) {
      try {
        return attempt.run();
      } catch (KafkaException exception) {
        if (!isTransient(exception)) {
          throw exception;
        }
        if (stopRequest.isDone()) {
          throw new CancellationException("stopped while trying to " + description);
        }
        LOGGER.warn("Failed to {}, and will retry: {}", description, exception.toString());
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  static <T> T awaitResult(Future<T> future) throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException exception) {
      throw exception.getCause() instanceof KafkaException cause
          ? cause
          : new KafkaException(exception);
    }
  }

  /** Throws {@link IllegalStateException} if {@code topic} does not exist. */
  static TopicDescription describeTopic(Admin admin, String topic) throws InterruptedException {
    try {
      return requireNonNull(
          awaitResult(admin.describeTopics(List.of(topic)).allTopicNames()).get(topic));
    } catch (UnknownTopicOrPartitionException _) {
      throw new IllegalStateException("topic " + topic + " does not exist");
    }
  }

  static Config readTopicConfig(Admin admin, String topic) throws InterruptedException {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    try {
      return awaitResult(
          requireNonNull(admin.describeConfigs(List.of(resource)).values().get(resource)));
    } catch (AuthorizationException exception) {
      throw new IllegalStateException(
          "the connector needs the DescribeConfigs permission for topic " + topic, exception);
    }
  }

  /**
   * Returns whether a new attempt, with a new producer, can succeed. That includes fencing, since
   * Kafka also fences a producer whose transaction has timed out.
   */
  private static boolean isTransient(@Nullable Throwable failure) {
    return switch (failure) {
      case null -> false;
      case RetriableException _,
          ProducerFencedException _,
          InvalidProducerEpochException _,
          InvalidPidMappingException _,
          InvalidTxnStateException _,
          OutOfOrderSequenceException _,
          TransactionAbortableException _ ->
          true;
      case ConfigException exception -> isResolutionFailure(exception);
      default -> isTransient(failure.getCause());
    };
  }

  /**
   * A client's constructor resolves {@code bootstrap.servers}, and a stopped broker's host name may
   * not resolve. Only the message distinguishes that from an invalid setting.
   */
  private static boolean isResolutionFailure(ConfigException exception) {
    String message = String.valueOf(exception.getMessage());
    return message.startsWith("No resolvable bootstrap urls")
        || message.startsWith("Unknown host in bootstrap.servers");
  }
}
