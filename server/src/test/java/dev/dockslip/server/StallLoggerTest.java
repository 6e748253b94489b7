package dev.dockslip.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StallLoggerTest {
  private long nowNanos;
  private List<String> stalls = List.of();

  @Test
  void reportsTheCauseOfAStallOnceAMinute() {
    StallLogger logger = createLogger(Runnable::run);
    assertThat(pollReports(logger, /* seconds= */ 10)).isEmpty();

    stalls = List.of("partitions [1]: changes wait for a checkpoint");

    assertThat(pollReports(logger, /* seconds= */ 90))
        .hasSize(2)
        .allSatisfy(report -> assertThat(report).contains("Node 7", stalls.getFirst(), "    at "));
  }

  @Test
  void reportsAnEventLoopThatDoesNotRespondForFiveSeconds() {
    StallLogger logger = createLogger(_ -> {});

    assertThat(pollReports(logger, /* seconds= */ 5)).isEmpty();
    assertThat(pollReports(logger, /* seconds= */ 1))
        .singleElement()
        .asString()
        .contains("its event loop does not respond");
  }

  @Test
  void reportsAPauseOfTheProcessAndDoesNotBlameTheEventLoop() {
    StallLogger logger = createLogger(_ -> {});
    assertThat(pollReports(logger, /* seconds= */ 1)).isEmpty();

    nowNanos += TimeUnit.SECONDS.toNanos(7);

    assertThat(pollReports(logger, /* seconds= */ 3))
        .singleElement()
        .asString()
        .contains("its process did not run for 8 s");
  }

  private StallLogger createLogger(Executor eventLoop) {
    return new StallLogger(/* nodeId= */ 7, eventLoop, () -> stalls, () -> nowNanos);
  }

  private List<String> pollReports(StallLogger logger, int seconds) {
    List<String> reports = new ArrayList<>();
    for (int second = 0; second < seconds; second++) {
      nowNanos += TimeUnit.SECONDS.toNanos(1);
      String report = logger.pollReport();
      if (report != null) {
        reports.add(report);
      }
    }
    return reports;
  }
}
