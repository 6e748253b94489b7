package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.archive.restore.RestoreTarget;
import dev.dockslip.client.EmitPage;
import dev.dockslip.client.Emitted;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.protocol.Placement;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random histories of events, erasures, splits, power losses, recoveries, and restores to any
 * earlier point of any timeline. Each key's state and emits are compared with a model.
 */
final class ErasureHistoryTest extends ErasureScenario {
  private static final List<String> KEYS = createNames("key", 12);
  private static final int ROUND_COUNT = 12;
  private static final Duration UPLOAD_DURATION = Duration.ofSeconds(15);

  /** A point that can be restored, with the number of erasures in all timelines until then. */
  private record RestorePoint(
      long timelineId, Instant time, Map<String, List<String>> eventsByKey, int erasureCount) {}

  private record EmitId(int partition, long sequence) {}

  private final List<RestorePoint> points = new ArrayList<>();
  private final List<String> erasedKeys = new ArrayList<>();
  private final Map<EmitId, String> eventsByEmitId = new HashMap<>();
  private Map<String, List<String>> eventsByKey = new TreeMap<>();
  private int eventCount;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void keysHaveExactlyTheEventsSinceTheirLastErasure(long seed) throws IOException {
    random = new SplittableRandom(seed);
    setDeadline(Duration.ofDays(30));
    eventHandler = SimulatedScenario::countAndEmit;
    startCluster();
    runFor(UPLOAD_DURATION);
    for (int round = 0; round < ROUND_COUNT; round++) {
      processNewEvents();
      eraseRandomKeys();
      processNewEvents();
      addRestorePoint();
      assertMatchesModel();
      switch (random.nextInt(4)) {
        case 0 -> recoverWithoutLoss();
        case 1 -> restorePoint(points.get(random.nextInt(points.size())));
        default -> {}
      }
    }
    restorePoint(points.get(random.nextInt(points.size())));
  }

  private List<String> drawKeys() {
    return KEYS.stream().filter(_ -> random.nextInt(3) == 0).toList();
  }

  private void processNewEvents() {
    for (String key : drawKeys()) {
      String event = "event " + eventCount++;
      processEvents(List.of(key), event);
      List<String> events = new ArrayList<>(eventsByKey.getOrDefault(key, List.of()));
      events.add(event);
      eventsByKey.put(key, events);
    }
  }

  private void eraseRandomKeys() {
    List<String> keys = drawKeys();
    if (random.nextBoolean()) {
      scheduleRandomFault();
    }
    eraseKeys(keys);
    erasedKeys.addAll(keys);
    keys.forEach(eventsByKey::remove);
  }

  /** The point may be within a split. */
  private void addRestorePoint() throws IOException {
    runFor(UPLOAD_DURATION);
    if (random.nextBoolean()) {
      scheduleRandomFault();
      runFor(Duration.ofMillis(random.nextInt(600)));
    }
    Instant time = getTrueTime();
    runFor(UPLOAD_DURATION);
    points.add(
        new RestorePoint(
            getArchive().findLastTimelineId(),
            time,
            new TreeMap<>(eventsByKey),
            erasedKeys.size()));
  }

  private void recoverWithoutLoss() {
    recoverFromCopies();
    enableCalls();
    producer = openProducer(ProducerSettings.named("main"));
    runFor(UPLOAD_DURATION);
  }

  private void restorePoint(RestorePoint point) throws IOException {
    pollUntil(
        "all nodes are up", () -> cluster.getNodes().stream().allMatch(SimulatedNode::isReady));
    restoreCluster(new RestoreTarget(null, point.timelineId(), point.time()), /* nodeCount= */ 3);
    eventsByKey = new TreeMap<>(point.eventsByKey());
    erasedKeys.subList(point.erasureCount(), erasedKeys.size()).forEach(eventsByKey::remove);
    producer = openProducer(ProducerSettings.named("main"));
    processNewEvents();
    assertMatchesModel();
    enableCalls();
    runFor(UPLOAD_DURATION);
  }

  private void assertMatchesModel() {
    assertThat(listKeys(ALL_ITEMS)).containsExactlyInAnyOrderElementsOf(eventsByKey.keySet());
    eventsByKey.forEach(
        (key, events) -> assertThat(readCount(key)).as(key).isEqualTo(events.size()));
    Map<String, List<String>> emitsByKey = new TreeMap<>();
    // A child has a higher id than its parent, and its keys' later emits.
    for (int partition :
        client.getPlacement().partitions().stream()
            .map(Placement.Partition::id)
            .sorted()
            .toList()) {
      for (Emitted<String> emit : readEmits(partition)) {
        emitsByKey.computeIfAbsent(emit.key(), _ -> new ArrayList<>()).add(emit.value());
        EmitId id = new EmitId(partition, emit.sequence());
        assertThat(eventsByEmitId.computeIfAbsent(id, _ -> emit.value()))
            .as("%s", id)
            .isEqualTo(emit.value());
      }
    }
    assertThat(emitsByKey).isEqualTo(eventsByKey);
  }

  private List<Emitted<String>> readEmits(int partition) {
    List<Emitted<String>> emits = new ArrayList<>();
    for (EmitPage<String> page =
            awaitResult(client.peekEmits(LOG, partition, /* afterSequence= */ 0, Duration.ZERO));
        page.emits().size() + page.erasedCount() > 0;
        page = awaitResult(client.peekNextEmits(LOG, partition, page, Duration.ZERO))) {
      emits.addAll(page.emits());
    }
    return emits;
  }
}
