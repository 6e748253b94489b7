package dev.dockslip.kafka;

import java.util.Map;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;

/** Reveals, through a client's metrics, the changes of connections that the client hides. */
final class ConnectionCounter {
  private final Metric metric;
  private Object checkedCount;

  private ConnectionCounter(Map<MetricName, ? extends Metric> metrics, String name) {
    metric =
        metrics.values().stream()
            .filter(candidate -> candidate.metricName().name().equals(name))
            .findFirst()
            .orElseThrow(() -> new IllegalStateException("the Kafka client has no metric " + name));
    checkedCount = metric.metricValue();
  }

  /** A connection is counted before the client reads a response from it. */
  static ConnectionCounter ofOpenedConnections(Map<MetricName, ? extends Metric> metrics) {
    return new ConnectionCounter(metrics, "connection-creation-total");
  }

  /** A connection is counted before the client repeats its unanswered requests. */
  static ConnectionCounter ofClosedConnections(Map<MetricName, ? extends Metric> metrics) {
    return new ConnectionCounter(metrics, "connection-close-total");
  }

  /** Returns whether the count has changed since the previous call, or since this was created. */
  boolean pollChange() {
    Object previousCount = checkedCount;
    checkedCount = metric.metricValue();
    return !checkedCount.equals(previousCount);
  }
}
