package dev.dockslip.engine.input;

import dev.dockslip.protocol.message.Request;
import org.jspecify.annotations.Nullable;

/**
 * The latest input query and report of one connection, for all partitions of the node. The report
 * of an idle client holds for each of them, so they share its queries. Thread-safe.
 */
public final class SharedReports {
  private volatile @Nullable Long queryNanos;
  private volatile Request.@Nullable ReportInputs report;

  public void recordQuery(long sendNanos) {
    queryNanos = sendNanos;
  }

  public void recordReport(Request.ReportInputs newReport) {
    report = newReport;
  }

  /** Returns when any partition sent the latest query, or null. */
  public @Nullable Long findQueryNanos() {
    return queryNanos;
  }

  public Request.@Nullable ReportInputs findReport() {
    return report;
  }
}
