package dev.dockslip.benchmarks.overload;

import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalNode;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;

/**
 * The nodes' own counts. Unlike acknowledgements, they tell a processed event from an accepted one.
 *
 * @param eventsPerSecond the committed invocations of events, since the previous reading
 * @param backlogBytes the inboxes, emits, messages and open calls of all partitions
 */
record NodeCounters(double eventsPerSecond, long backlogBytes) {
  /** Reads each node's metrics, and times each node by itself, since a busy one answers late. */
  static final class Reader implements AutoCloseable {
    private final HttpClient httpClient =
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final LocalCluster cluster;
    private final long[] lastCounts;
    private final long[] lastNanos;

    Reader(LocalCluster cluster) {
      this.cluster = cluster;
      lastCounts = new long[cluster.getNodes().size()];
      lastNanos = new long[lastCounts.length];
    }

    NodeCounters readCounters() throws IOException, InterruptedException {
      double eventsPerSecond = 0;
      long backlogBytes = 0;
      for (int index = 0; index < lastCounts.length; index++) {
        String metrics = fetchMetrics(cluster.getNodes().get(index));
        long nowNanos = System.nanoTime();
        long count = sumMetric(metrics, "dockslip_invocations_total{kind=\"event\"");
        eventsPerSecond += (count - lastCounts[index]) * 1e9 / (nowNanos - lastNanos[index]);
        lastCounts[index] = count;
        lastNanos[index] = nowNanos;
        backlogBytes += sumMetric(metrics, "dockslip_backlog_bytes");
      }
      return new NodeCounters(eventsPerSecond, backlogBytes);
    }

    @Override
    public void close() {
      httpClient.close();
    }

    private String fetchMetrics(LocalNode node) throws IOException, InterruptedException {
      HttpResponse<String> response =
          httpClient.send(
              HttpRequest.newBuilder(node.getHttpUrl().resolve("/metrics")).build(),
              HttpResponse.BodyHandlers.ofString());
      if (response.statusCode() != 200) {
        throw new IOException(
            "node %d answered /metrics with status %d: %s"
                .formatted(node.getId(), response.statusCode(), response.body()));
      }
      return response.body();
    }

    private static long sumMetric(String metrics, String prefix) {
      return metrics
          .lines()
          .filter(line -> line.startsWith(prefix))
          .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
          .sum();
    }
  }
}
