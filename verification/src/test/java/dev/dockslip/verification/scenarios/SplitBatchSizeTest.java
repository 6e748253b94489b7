package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.MapState;
import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No entry exceeds its limit, whatever the keys do to their maps while a copy waits. */
final class SplitBatchSizeTest extends SplitScenario {
  private static final MapState<String> ENTRIES = MapState.of("entries", String.class);
  private static final int FULL_ENTRY_BYTES = 4 << 10;
  private static final int MAX_ENTRY_BYTES = 16 << 10;

  /** The entries with which a map is just small enough for a bundle. */
  private static final int BUNDLED_ENTRY_COUNT = 15;

  @BeforeEach
  void limitEntries() {
    EngineLimits limits = EngineLimits.DEFAULT;
    nodeSettings =
        nodeSettings.withLimits(
            new EngineLimits(
                FULL_ENTRY_BYTES,
                MAX_ENTRY_BYTES,
                limits.maxUncommittedEntryCount(),
                limits.maxRoundStepCount(),
                limits.maxDetachedRunCount(),
                /* pageRowCount= */ 16,
                limits.maxBlockBytes(),
                limits.maxDetailBytes(),
                limits.maxCallWindowCount(),
                limits.maxUndeliveredBytesPerKey()));
    eventHandler =
        (context, event) -> {
          switch (event) {
            case "clear" -> context.state(ENTRIES).clear();
            case "delete" -> context.deleteKey();
            case "call" -> context.call("pay", PAYMENTS, event);
            default ->
                createNames(event, BUNDLED_ENTRY_COUNT)
                    .forEach(name -> context.state(ENTRIES).put(name, "v".repeat(90)));
          }
        };
  }

  @ParameterizedTest
  @ValueSource(strings = {"clear", "delete"})
  void mapsThatAreRebuiltWhileTheCopyWaitsArriveWhole(String removal) {
    List<String> keys =
        IntStream.range(0, 30)
            .mapToObj(index -> findKey("key" + index + "-", MIDDLE_HASH, Long.MAX_VALUE))
            .toList();
    SimulatedNode follower = startStalledCopy(keys);
    for (String event : List.of("b", "c", removal, "d")) {
      processEvents(keys, event);
    }
    follower.resume();

    waitUntil("the split has finished", () -> isCutOver(MIDDLE_HASH));
    keys.forEach(key -> assertEntries(key, "d"));
  }

  @Test
  void mapThatIsClearedRepeatedlyWhileTheCopyWaitsArrivesWhole() {
    String key = findKey("k".repeat(200), MIDDLE_HASH, Long.MAX_VALUE);
    SimulatedNode follower = startStalledCopy(List.of(key));
    processEvent(key, "b");
    for (int count = 0; count < 200; count++) {
      awaitProcessed(List.of(submitEvent(key, "clear"), submitEvent(key, "c")));
    }
    follower.resume();

    waitUntil("the split has finished", () -> isCutOver(MIDDLE_HASH));
    assertEntries(key, "c");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 10, 15, 20, 30, 40, 60})
  void randomRebuildsArriveWholeIfTheChildsLeaderFailsDuringTheImport(int failureDelayMillis) {
    List<String> keys = createNames("key", 100);
    SimulatedNode follower = startStalledCopy(keys);
    Map<String, Set<String>> expected = new HashMap<>();
    keys.forEach(key -> expected.put(key, new HashSet<>(createNames("a", BUNDLED_ENTRY_COUNT))));
    for (int round = 0; round < 6; round++) {
      for (String key : keys) {
        String event = simulator.drawElement(List.of("a", "b", "c", "clear", "delete"));
        if (event.length() > 1) {
          expected.get(key).clear();
        } else {
          expected.get(key).addAll(createNames(event, BUNDLED_ENTRY_COUNT));
        }
        var _ = submitEvent(key, event);
      }
      awaitResult(producer.flushAsync());
    }
    SimulatedNode childLeader = cluster.findLeader(CHILD).orElseThrow();
    follower.resume();
    runFor(Duration.ofMillis(failureDelayMillis));
    childLeader.losePower();
    runFor(Duration.ofSeconds(2));
    childLeader.start();

    waitUntil("the split has finished", () -> isCutOver(MIDDLE_HASH));
    expected.forEach((key, names) -> assertThat(readEntryNames(key)).as(key).isEqualTo(names));
  }

  /** Returns the paused follower for which the copy waits, after the child has got the bundles. */
  private SimulatedNode startStalledCopy(List<String> keys) {
    services.latency = Duration.ofSeconds(4);
    startCluster();
    runFor(Duration.ofSeconds(3));
    processEvents(keys, "a");
    var _ = submitEvent(KEPT_KEY, "call");
    startSplit(MIDDLE_HASH);
    runFor(Duration.ofSeconds(2));
    assertThat(isCutOver(MIDDLE_HASH)).as("the cutover has preceded the end of the call").isFalse();
    SimulatedNode follower =
        cluster.getNodes().stream()
            .filter(node -> node.getLeadingTerm(0) == 0 && node.getLeadingTerm(CHILD) == 0)
            .findFirst()
            .orElseThrow();
    follower.pause();
    processEvent(MOVED_KEY, "a");
    runFor(Duration.ofSeconds(1));
    return follower;
  }

  private void assertEntries(String key, String prefix) {
    assertThat(readEntryNames(key))
        .as(key)
        .isEqualTo(Set.copyOf(createNames(prefix, BUNDLED_ENTRY_COUNT)));
  }

  private Set<String> readEntryNames(String key) {
    return awaitResult(client.getStateReader().readMapPage(ITEMS, key, ENTRIES, "", 1_000))
        .entries()
        .keySet();
  }
}
