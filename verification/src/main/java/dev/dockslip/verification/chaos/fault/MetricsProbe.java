package dev.dockslip.verification.chaos.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.server.cluster.LocalNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.util.regex.Pattern;

/** Reads single values from the Prometheus endpoint of a node. */
public final class MetricsProbe {
  private MetricsProbe() {}

  /** Returns for how much longer a slow {@code node} must be fit before it takes partitions. */
  public static long readSlowHoldMillis(LocalNode node) {
    return (long) Math.ceil(1000 * readValue(node, "dockslip_slow_hold_seconds"));
  }

  /** Returns the value of the first series whose name and labels match {@code seriesPattern}. */
  static double readValue(LocalNode node, String seriesPattern) {
    try (InputStream body =
        node.getHttpUrl()
            .resolve("/metrics")
            .toURL()
            .openConnection(Proxy.NO_PROXY)
            .getInputStream()) {
      return Pattern.compile("(?m)^" + seriesPattern + " (\\S+)$")
          .matcher(new String(body.readAllBytes(), UTF_8))
          .results()
          .mapToDouble(match -> Double.parseDouble(match.group(1)))
          .findFirst()
          .orElseThrow();
    } catch (IOException exception) {
      throw new IllegalStateException("cannot read the metrics of node " + node.getId(), exception);
    }
  }
}
