package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.Submission;
import dev.dockslip.engine.replication.PartitionStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Several clients send continuous input to nodes whose commits take milliseconds. */
class CommitRoundTest extends LoadScenario {
  private static final int CLIENT_COUNT = 10;

  /** A round for each of the clients' scheduled writes, every 30 ms, and fewer between those. */
  private static final int MAX_ENTRIES_PER_SECOND = 50;

  /** The write schedule's 30 ms, the collection's 15, and two commits of 10. */
  private static final Duration MAX_LATENCY = Duration.ofMillis(65);

  private List<Load> loads = List.of();

  CommitRoundTest() {
    partitionCount = 6;
    eventHandler =
        (context, event) -> {
          if (event.equals("arm")) {
            context.timers().set("deadline", Duration.ofSeconds(1));
          }
        };
  }

  @Test
  void partitionSealsOneEntryPerRound() {
    startLoads();
    long startIndexSum = sumLastIndexes();

    runFor(Duration.ofSeconds(2));

    assertThat(sumLastIndexes() - startIndexSum)
        .isLessThan(2L * MAX_ENTRIES_PER_SECOND * partitionCount);
    assertThat(loads).allSatisfy(load -> assertThat(load.maxLatency).isLessThan(MAX_LATENCY));
  }

  @Test
  void timerFiresWhileRoundsFollowEachOtherAndAfterTheLastOne() {
    startLoads();
    processEvent("during", "arm");
    runFor(Duration.ofMillis(1200));
    assertThat(consumer.getEmitCount()).isEqualTo(1);

    processEvent("after", "arm");
    runFor(Duration.ofMillis(980));
    loads.forEach(load -> load.eventsPerSecond = 0);
    runFor(Duration.ofMillis(220));

    assertThat(consumer.getEmitCount()).isEqualTo(2);
  }

  private void startLoads() {
    startCluster();
    cluster.getNodes().forEach(node -> node.setDiskDelay(TimeUnit.MILLISECONDS.toNanos(2)));
    loads =
        IntStream.range(0, CLIENT_COUNT)
            .mapToObj(index -> new Load("load-" + index, this::createSubmission))
            .toList();
    loads.forEach(load -> load.eventsPerSecond = 1000);
    runFor(Duration.ofSeconds(2));
    loads.forEach(load -> load.maxLatency = Duration.ZERO);
  }

  private Submission createSubmission() {
    return Submission.of(ITEMS, "key" + simulator.getRandom().nextInt(1000), "event");
  }

  private long sumLastIndexes() {
    return findLeader().getStatus().stream().mapToLong(PartitionStatus::lastIndex).sum();
  }
}
