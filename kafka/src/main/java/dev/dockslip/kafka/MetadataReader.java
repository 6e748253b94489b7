package dev.dockslip.kafka;

import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Asks one chosen broker for a topic's metadata. Kafka's admin client asks any broker, which may be
 * cut off from the controller, and its consumer does not reveal the id with which it has fetched.
 */
class MetadataReader implements AutoCloseable {
  private final BrokerClient client;

  MetadataReader(ConsumerConfig configuration) {
    client = new BrokerClient(configuration);
  }

  /** Throws a retriable exception if {@code broker} does not answer, or lacks {@code topic}. */
  MetadataResponse.TopicMetadata readTopic(Node broker, String topic) {
    var builder = new MetadataRequest.Builder(List.of(topic), /* allowAutoTopicCreation= */ false);
    client.connect(broker);
    var response = (MetadataResponse) client.sendRequest(broker, builder);
    MetadataResponse.TopicMetadata metadata = response.topicMetadata().iterator().next();
    if (metadata.error() != Errors.NONE) {
      throw metadata.error().exception("broker " + broker + " cannot describe topic " + topic);
    }
    return metadata;
  }

  @Override
  public void close() {
    client.close();
  }
}
