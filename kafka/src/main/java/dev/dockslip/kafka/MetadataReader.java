package dev.dockslip.kafka;

import java.io.IOException;
import java.util.List;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientRequest;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.NetworkException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Asks one chosen broker for a topic's metadata. Kafka's admin client asks any broker, which may be
 * cut off from the controller, and its consumer does not reveal the id with which it has fetched.
 * This class therefore uses the network client that underlies both.
 */
class MetadataReader implements AutoCloseable {
  private final Metrics metrics = new Metrics();
  private final NetworkClient network;
  private final int requestTimeoutMillis;

  MetadataReader(ConsumerConfig configuration) {
    requestTimeoutMillis = configuration.getInt(ConsumerConfig.REQUEST_TIMEOUT_MS_CONFIG);
    network =
        ClientUtils.createNetworkClient(
            configuration,
            configuration.getList(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG),
            configuration.getString(ConsumerConfig.CLIENT_ID_CONFIG),
            metrics,
            "topic-id",
            new LogContext(),
            new ApiVersions(),
            Time.SYSTEM,
            /* maxInFlightRequestsPerConnection= */ 1,
            requestTimeoutMillis,
            /* metadata= */ null,
            new ManualMetadataUpdater(),
            new DefaultHostResolver(),
            /* throttleTimeSensor= */ null,
            /* clientTelemetrySender= */ null);
  }

  /** Throws a retriable exception if {@code broker} does not answer, or lacks {@code topic}. */
  MetadataResponse.TopicMetadata readTopic(Node broker, String topic) {
    var builder = new MetadataRequest.Builder(List.of(topic), /* allowAutoTopicCreation= */ false);
    try {
      if (!NetworkClientUtils.awaitReady(network, broker, Time.SYSTEM, requestTimeoutMillis)) {
        throw new NetworkException("broker " + broker + " is not connected");
      }
      ClientRequest request =
          network.newClientRequest(broker.idString(), builder, Time.SYSTEM.milliseconds(), true);
      var response =
          (MetadataResponse)
              NetworkClientUtils.sendAndReceive(network, request, Time.SYSTEM).responseBody();
      MetadataResponse.TopicMetadata metadata = response.topicMetadata().iterator().next();
      if (metadata.error() != Errors.NONE) {
        throw metadata.error().exception("broker " + broker + " cannot describe topic " + topic);
      }
      return metadata;
    } catch (IOException exception) {
      throw new NetworkException("broker " + broker + " did not describe " + topic, exception);
    }
  }

  @Override
  public void close() {
    network.close();
    metrics.close();
  }
}
