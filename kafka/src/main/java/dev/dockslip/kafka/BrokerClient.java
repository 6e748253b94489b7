package dev.dockslip.kafka;

import java.io.IOException;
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
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * The network client that underlies Kafka's consumer and admin client. Unlike them, it lets the
 * caller choose the broker, and neither reconnects nor repeats a request. Its failures are
 * retriable.
 */
final class BrokerClient implements AutoCloseable {
  private final Metrics metrics = new Metrics();
  private final NetworkClient network;
  private final int requestTimeoutMillis;

  BrokerClient(ConsumerConfig configuration) {
    requestTimeoutMillis = configuration.getInt(ConsumerConfig.REQUEST_TIMEOUT_MS_CONFIG);
    network =
        ClientUtils.createNetworkClient(
            configuration,
            configuration.getList(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG),
            configuration.getString(ConsumerConfig.CLIENT_ID_CONFIG),
            metrics,
            "broker-client",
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

  /** Opens a connection to {@code broker}, unless one is open. */
  void connect(Node broker) {
    try {
      if (!NetworkClientUtils.awaitReady(network, broker, Time.SYSTEM, requestTimeoutMillis)) {
        throw new NetworkException("broker " + broker + " is not connected");
      }
    } catch (IOException exception) {
      throw new NetworkException("cannot connect to broker " + broker, exception);
    }
  }

  /** Uses the connection that {@link #connect} has opened, and fails if that has closed. */
  AbstractResponse sendRequest(Node broker, AbstractRequest.Builder<?> builder) {
    Time.SYSTEM.sleep(network.throttleDelayMs(broker, Time.SYSTEM.milliseconds()));
    if (!NetworkClientUtils.isReady(network, broker, Time.SYSTEM.milliseconds())) {
      throw new NetworkException("the connection to broker " + broker + " is closed");
    }
    ClientRequest request =
        network.newClientRequest(broker.idString(), builder, Time.SYSTEM.milliseconds(), true);
    try {
      return NetworkClientUtils.sendAndReceive(network, request, Time.SYSTEM).responseBody();
    } catch (IOException exception) {
      throw new NetworkException(
          "broker " + broker + " did not answer " + builder.apiKey().name, exception);
    }
  }

  @Override
  public void close() {
    network.close();
    metrics.close();
  }
}
