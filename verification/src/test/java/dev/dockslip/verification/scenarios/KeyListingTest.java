package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.Codec;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.MapState;
import dev.dockslip.api.ValueState;
import dev.dockslip.client.KeyPage;
import dev.dockslip.client.KeyQuery;
import dev.dockslip.client.ListedKey;
import dev.dockslip.engine.NodeSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A listing has each key that exists throughout it exactly once. */
final class KeyListingTest extends KeySetScenario {
  private static final List<String> KEYS = createNames("key", 300);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void cursorSurvivesFaultsSplitsAndARestore(long seed) {
    random = new SplittableRandom(seed);
    startCluster();
    processEvents(KEYS, "create");
    List<String> transientKeys = createNames("transient", 40);
    int[] pageCount = {0};

    List<String> listed =
        getNames(
            readListing(
                ALL_ITEMS,
                12,
                () -> {
                  processEvent(
                      transientKeys.get(random.nextInt(transientKeys.size())),
                      random.nextBoolean() ? DELETE : "create");
                  if (++pageCount[0] == 25) {
                    restoreLatestState();
                  } else if (pageCount[0] % 3 == 0) {
                    scheduleRandomFault();
                  }
                }));

    assertThat(listed).doesNotHaveDuplicates().containsAll(KEYS);
    assertThat(client.getPlacement().partitions()).hasSizeGreaterThan(partitionCount);
    processEvents(transientKeys, DELETE);
    assertThat(listKeys(ALL_ITEMS)).containsExactlyInAnyOrderElementsOf(KEYS);
  }

  @Test
  void countsAndListingsAreCompleteAtEveryStepOfASplit() {
    startCluster();
    processEvents(KEYS, "create");
    startSplit(1L << 61);

    for (int remainingCount = 5;
        remainingCount > 0;
        remainingCount -= client.getPlacement().partitions().size() - partitionCount) {
      CompletableFuture<Long> count = client.getKeyReader().countKeys(ALL_ITEMS);
      assertThat(listKeys(ALL_ITEMS)).containsExactlyInAnyOrderElementsOf(KEYS);
      assertThat(awaitResult(count)).isEqualTo(KEYS.size());
    }
  }

  @Test
  void listsAKeyFromItsFirstInputUntilItsDeletion() {
    KeyType<String> others = new KeyType<>("items", Codec.utf8());
    application.addKeyType(others, (_, _) -> {});
    startCluster();
    assertThat(readPage(ALL_ITEMS, null, 10)).isEqualTo(new KeyPage(List.of(), null));
    awaitResult(producer.submit(others, "stateless", "create"));
    processEvents(List.of("kept", "deleted", "\0", "Zürich"), "create");
    processEvents(List.of("deleted", "never stored"), DELETE);

    assertThat(listKeys(ALL_ITEMS)).containsExactlyInAnyOrder("kept", "\0", "Zürich");
    assertThat(countKeys(ALL_ITEMS)).isEqualTo(3);
    assertThat(listKeys(KeyQuery.of(others))).containsExactly("stateless");
    String cursor = requireNonNull(readPage(ALL_ITEMS, null, 1).nextCursor());
    assertThatThrownBy(() -> readPage(KeyQuery.of(others), cursor, 1))
        .hasMessageContaining("cursor was not issued");
    for (int length = 0; length < cursor.length(); length++) {
      String truncated = cursor.substring(0, length);
      assertThatThrownBy(() -> readPage(ALL_ITEMS, truncated, 1))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("cursor");
    }
  }

  @Test
  void stateOfLargeKeysContinuesAcrossPagesAndFaults() {
    MapState<String> map = MapState.of("entries", String.class);
    ValueState<String> document = ValueState.of("document", String.class);
    eventHandler =
        (context, event) -> {
          countOrDelete(context, event);
          context.state(document).set(context.key().repeat(100));
          context
              .state(map)
              .put(event, context.key().startsWith("large") ? event.repeat(20_000) : event);
          context.timers().set(event, Duration.ofDays(1), Codec.utf8(), event);
        };
    nodeSettings = NodeSettings.DEFAULT;
    startCluster();
    List<String> keys = List.of("large0", "large1", "small0", "small1", "small2");
    List<String> events = createNames("event", 30);
    events.forEach(event -> processEvents(keys, event));

    Map<String, List<ListedKey>> partsByKey = new TreeMap<>();
    for (int slice = 0; slice < 3; slice++) {
      readListing(ALL_ITEMS.withState().withSlice(slice, 3), 2, this::scheduleRandomFault)
          .forEach(
              part -> partsByKey.computeIfAbsent(part.getKey(), _ -> new ArrayList<>()).add(part));
    }

    assertThat(partsByKey.keySet()).containsExactlyElementsOf(keys);
    partsByKey.forEach(
        (key, parts) -> {
          assertThat(parts.size() > 1).as(key).isEqualTo(key.startsWith("large"));
          assertThat(parts)
              .filteredOn(part -> !part.isContinuation())
              .containsExactly(parts.getFirst());
          assertThat(parts.getFirst().getValue(COUNT)).contains(events.size());
          assertThat(parts.getFirst().getValue(document)).contains(key.repeat(100));
          assertThat(parts)
              .flatMap(part -> part.getMapEntries(map).keySet())
              .containsExactlyInAnyOrderElementsOf(events);
          assertThat(parts)
              .flatMap(ListedKey::getTimers)
              .map(timer -> new String(timer.payload(), UTF_8))
              .containsExactlyInAnyOrderElementsOf(events);
        });
  }
}
