package dev.dockslip.verification.scenarios;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.Attribute;
import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.FailurePolicy;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.StoredValue;
import dev.dockslip.api.TerminalException;
import dev.dockslip.client.KeyPage;
import dev.dockslip.client.KeyQuery;
import dev.dockslip.client.ListedKey;
import dev.dockslip.client.Outcome;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.JournalRecord;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A search agrees with the keys' state. */
final class AttributeSearchTest extends KeySetScenario {
  private static final KeyType<String> LOADS = new KeyType<>("load", Codec.utf8());
  private static final KeyQuery ALL_LOADS = KeyQuery.of(LOADS);
  private static final Attribute<String> CARRIER = Attribute.ofText("carrier");
  private static final Attribute<Long> WEIGHT = Attribute.ofInteger("weight");
  private static final Attribute<Instant> ARRIVAL = Attribute.ofTime("arrival");

  /** In order. The last one does not fit the main row. */
  private static final List<String> CARRIERS =
      List.of("", "\0", "\1", " and ", "\"", "A", "A\0", "AB", "\\", "é", "é".repeat(250));

  private static final List<Long> WEIGHTS =
      List.of(Long.MIN_VALUE, -256L, -1L, 0L, 9L, 10L, 256L, Long.MAX_VALUE);
  private static final List<Instant> ARRIVALS =
      Stream.of(
              "0001-01-01T00:00:00Z",
              "1969-12-31T23:59:59.5Z",
              "2027-01-01T00:00:00Z",
              "2027-01-01T00:00:00.000000001Z",
              "9999-01-01T00:00:00Z")
          .map(Instant::parse)
          .toList();
  private static final int ABSENT = -1;

  /** The indexes of each key's carrier, weight and arrival. */
  private final Map<String, int[]> model = new TreeMap<>();

  AttributeSearchTest() {
    application.addKeyType(
        LOADS,
        new KeyedHandler<>() {
          @Override
          public void onEvent(Context context, String event) {
            runSteps(context, event);
          }

          @Override
          public List<Attribute<?>> getAttributes() {
            return List.of(CARRIER, WEIGHT, ARRIVAL);
          }
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void queriesAgreeWithAModelThroughFaultsSplitsAndARestore(long seed) {
    random = new SplittableRandom(seed);
    startCluster();
    for (int round = 0; round < 12; round++) {
      scheduleRandomFault();
      awaitResult(
          CompletableFuture.allOf(
              IntStream.range(0, 40)
                  .mapToObj(_ -> changeRandomKey())
                  .toArray(CompletableFuture<?>[]::new)));
      if (round == 6) {
        restoreLatestState();
      }
      for (int index = 0; index < 8; index++) {
        checkRandomQuery();
      }
    }
    assertThat(client.getPlacement().partitions()).hasSizeGreaterThan(partitionCount);
  }

  @Test
  void searchRepeatsNoKeyWhileTheParentStillStoresMovedRows() {
    partitionCount = 1;
    startCluster();
    List<String> keys = createNames("key", 300);
    // The parent deletes their rows before it reaches the index.
    processEvents(createNames("filler", 2000), "create");
    keys.forEach(
        key ->
            awaitResult(
                producer.submit(LOADS, key, "5 %d 2".formatted(random.nextInt(WEIGHTS.size())))));
    startSplit(1L << 62);
    waitUntil("the cutover", () -> client.getPlacement().partitions().size() == 2);

    KeyQuery query = ALL_LOADS.where(WEIGHT, KeyQuery.Comparison.LESS_OR_EQUAL, Long.MAX_VALUE);
    // A page of a partition has 16 rows, so this one ends with the first row that the parent omits.
    int limit = 17;
    List<ListedKey> listed = new ArrayList<>();
    String cursor = null;
    do {
      KeyPage page = readPage(query, cursor, limit);
      listed.addAll(page.keys());
      cursor = page.nextCursor();
    } while (cursor != null);
    assertThat(getNames(listed)).containsExactlyInAnyOrderElementsOf(keys);
  }

  @Test
  void unchangedAttributeAddsNothingToARecord() {
    startCluster();
    awaitResult(producer.submit(LOADS, "key", "5 4 2"));
    awaitResult(producer.submit(LOADS, "key", "5 4 2"));

    assertThat(awaitResult(client.getJournalReader().readJournal(LOADS.name(), "key", 2)).records())
        .map(record -> record.stateChanges().stream().map(JournalRecord.StateChange::name).toList())
        .containsExactly(List.of(), List.of("@arrival", "@carrier", "@weight"));
    ListedKey key =
        readPage(
                ALL_LOADS.where(" arrival>=2027-01-01T01:00+01:00  AND weight =9 ").withState(),
                null,
                10)
            .keys()
            .getFirst();
    assertThat(key.getAttribute(ARRIVAL)).contains(ARRIVALS.get(2));
  }

  @Test
  void errorsNameTheirCause() {
    failurePolicy = new FailurePolicy(1, Duration.ZERO, FailurePolicy.Action.DEAD_LETTER);
    eventHandler = (context, _) -> context.attribute(CARRIER).set("A");
    startCluster();

    assertThat(processEvent("key", "set").error()).contains("attribute 'carrier' is not declared");
    Map.of(
            "driver=A",
            "no attribute 'driver'; it has [arrival, carrier, weight]",
            "weight=1.5",
            "'weight' expects an integer of 64 bits, not 1.5",
            "arrival<2027-01-01",
            "'arrival' expects a time with a zone offset",
            "carrier==A",
            "invalid at 'carrier==A'",
            "carrier='A'",
            "invalid at 'carrier='A''",
            "carrier=A or weight=1",
            "invalid at 'carrier=A or weight=1'",
            "carrier=A and ",
            "invalid at ''",
            "carrier=\"" + "\\\"".repeat(2000),
            "invalid at",
            "carrier=" + "A".repeat(5000),
            "the filter has 5008 bytes")
        .forEach(
            (filter, message) ->
                assertThatThrownBy(() -> countKeys(ALL_LOADS.where(filter)))
                    .hasMessageContaining(message));
  }

  private static void runSteps(Context context, String event) {
    if (event.contains(DELETE)) {
      context.deleteKey();
    }
    String[] steps = event.split(" ", -1);
    setAttribute(context.attribute(CARRIER), CARRIERS, steps[0]);
    setAttribute(context.attribute(WEIGHT), WEIGHTS, steps[1]);
    setAttribute(context.attribute(ARRIVAL), ARRIVALS, steps[2]);
    if (event.contains("call")) {
      context.call("call", TEXTS, "request");
      context.abandonCall("call");
    }
    if (event.contains("fail")) {
      throw new TerminalException("the attributes stay unchanged");
    }
  }

  private static <T> void setAttribute(StoredValue<T> attribute, List<T> values, String step) {
    int index = Integer.parseInt(step);
    if (index == ABSENT) {
      attribute.clear();
      assertThat(attribute.get()).isEmpty();
    } else {
      attribute.set(values.get(index));
      assertThat(attribute.get()).contains(values.get(index));
    }
  }

  private CompletableFuture<Outcome> changeRandomKey() {
    String key = "key" + random.nextInt(80);
    int[] indexes =
        random.nextInt(8) == 0
            ? new int[] {ABSENT, ABSENT, ABSENT}
            : new int[] {
              random.nextInt(ABSENT, CARRIERS.size()),
              random.nextInt(ABSENT, WEIGHTS.size()),
              random.nextInt(ABSENT, ARRIVALS.size())
            };
    String action = List.of("", "", DELETE, "call", "fail", "call fail").get(random.nextInt(6));
    if (!action.contains("fail")) {
      model.put(key, indexes);
    }
    return producer.submit(
        LOADS, key, "%d %d %d %s".formatted(indexes[0], indexes[1], indexes[2], action));
  }

  private void checkRandomQuery() {
    KeyQuery query = ALL_LOADS;
    List<String> expected = new ArrayList<>(model.keySet());
    List<Integer> fields = random.ints(random.nextInt(1, 4), 0, 3).boxed().toList();
    for (int field : fields) {
      KeyQuery.Comparison comparison = KeyQuery.Comparison.values()[random.nextInt(5)];
      int bound = random.nextInt(List.of(CARRIERS, WEIGHTS, ARRIVALS).get(field).size());
      query =
          switch (field) {
            case 0 -> query.where(CARRIER, comparison, CARRIERS.get(bound));
            case 1 -> query.where(WEIGHT, comparison, WEIGHTS.get(bound));
            default -> query.where(ARRIVAL, comparison, ARRIVALS.get(bound));
          };
      expected.removeIf(
          key -> !satisfies(requireNonNull(model.get(key))[field], comparison, bound));
    }
    expected.sort(
        Comparator.<String>comparingInt(key -> requireNonNull(model.get(key))[fields.getFirst()])
            .thenComparingLong(Placement::hashKey));

    assertThat(
            getNames(readListing(random.nextBoolean() ? query : query.withState(), 20, () -> {})))
        .as("%s", query)
        .isEqualTo(expected);
    assertThat(countKeys(query)).as("%s", query).isEqualTo(expected.size());
  }

  private static boolean satisfies(int index, KeyQuery.Comparison comparison, int bound) {
    return index != ABSENT
        && switch (comparison) {
          case EQUAL -> index == bound;
          case LESS -> index < bound;
          case LESS_OR_EQUAL -> index <= bound;
          case GREATER -> index > bound;
          case GREATER_OR_EQUAL -> index >= bound;
        };
  }
}
