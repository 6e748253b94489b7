package dev.dockslip.experiments;

import dev.dockslip.api.Codec;
import dev.dockslip.benchmarks.fleet.application.FleetApplication;
import dev.dockslip.benchmarks.fleet.application.FleetEvent;
import dev.dockslip.protocol.message.Input;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Alternates between whole events in {@link LeaderBenchmark} and a loop that only decodes them.
 * The share of that loop, against the decoding's share in a profile of the leader, shows what a
 * stage loses by sharing the processor's caches and predictors (journal/plain-properties.md).
 */
public final class StageBenchmark {
  private static final int TURN_COUNT = 3000;
  private static final int EVENTS_PER_TURN = 500;

  public static void main(String[] arguments) {
    LeaderBenchmark leader = new LeaderBenchmark(100_000);
    LeaderBenchmark source = new LeaderBenchmark(100_000);
    Codec<FleetEvent> codec = FleetApplication.SHIPMENTS.eventCodec();
    double[] shares = new double[TURN_COUNT];
    FleetEvent[] events = new FleetEvent[EVENTS_PER_TURN];
    for (int turn = 0; turn < TURN_COUNT; turn++) {
      long leaderNanos = leader.runBatches(5)[0];
      List<Input> inputs =
          Stream.generate(source::createRequest)
              .flatMap(request -> request.inputs().stream())
              .limit(EVENTS_PER_TURN)
              .toList();
      long startNanos = System.nanoTime();
      for (int index = 0; index < EVENTS_PER_TURN; index++) {
        events[index] = codec.decode(inputs.get(index).payload());
      }
      shares[turn] = 100.0 * (System.nanoTime() - startNanos) / EVENTS_PER_TURN / leaderNanos;
    }
    Arrays.sort(shares, TURN_COUNT / 2, TURN_COUNT);
    System.out.printf("The loop takes %.1f%% of a whole event%n", shares[3 * TURN_COUNT / 4]);
  }
}
