package dev.dockslip.testkit;

import static dev.dockslip.testkit.Applications.KEYS;
import static dev.dockslip.testkit.Applications.NOTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Codec;
import dev.dockslip.api.StoredValue;
import dev.dockslip.api.ValueState;
import dev.dockslip.protocol.message.JournalRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The log holds deltas, and a journal must still show whole values. */
class StateHistoryTest {
  private static final int MIB = 1 << 20;

  @Test
  void everyRecordShowsWholeValuesAcrossPagesSizesAndCrashes() {
    TestRuntime runtime = startRuntime();
    SplittableRandom random = new SplittableRandom(1);
    Map<String, Integer> lengths = new HashMap<>();
    List<String> expected = new ArrayList<>();
    for (int batch = 0; batch < 400; batch++) {
      List<String> events = new ArrayList<>();
      for (int count = random.nextInt(1, 8); count > 0; count--) {
        String name = "value-" + random.nextInt(3);
        Integer length = random.nextInt(8) == 0 ? null : random.nextInt(2049);
        Integer previousLength = lengths.put(name, length);
        events.add(name + " " + length);
        if (!Objects.equals(length, previousLength)) {
          expected.add(describeChange(name, createValue(previousLength), createValue(length)));
        }
      }
      runtime.submitBatch(KEYS, "a", events);
      if (batch % 50 == 0) {
        runtime.crash();
      }
    }

    assertThat(runtime.getJournal(KEYS, "a"))
        .hasSizeGreaterThan(1000)
        .flatMap(JournalRecord::stateChanges)
        .map(change -> describeChange(change.name(), change.previousValue(), change.value()))
        .isEqualTo(expected);
  }

  @Test
  void invocationMayClearMoreThanAnEntryHoldsAndThenEndsTheReadableJournal() {
    TestRuntime runtime = startRuntime();
    List<String> names = IntStream.range(0, 24).mapToObj(index -> "value-" + index).toList();
    names.forEach(name -> runtime.submit(KEYS, "a", name + " " + MIB));

    runtime.submit(KEYS, "a", String.join(" ", names) + " null");
    runtime.crash();
    runtime.submit(KEYS, "a", "value-23 1000");

    assertThat(runtime.getKeyState(KEYS, "a").values())
        .singleElement()
        .satisfies(value -> assertThat(value.value()).isEqualTo(createValue(1000)));
    assertThat(runtime.getJournal(KEYS, "a"))
        .map(JournalRecord::invocationId)
        .containsExactly(25L, 26L);
  }

  @Test
  void timersWithOneDueTimeFireInTheOrderOfTheirLastSetting() {
    TestRuntime runtime =
        TestRuntime.start(
            () ->
                Applications.createApplication(
                    (context, name) -> context.timers().set(name, Duration.ofHours(1))));
    runtime.submitBatch(KEYS, "a", List.of("x", "y", "z", "x"));

    runtime.advanceTime(Duration.ofHours(1));

    assertThat(runtime.getEmits(NOTES)).map(note -> note.charAt(0)).containsExactly('y', 'z', 'x');
  }

  /** An event has the names of values, and then their new length or "null". */
  private static TestRuntime startRuntime() {
    return TestRuntime.start(
        () ->
            Applications.createApplication(
                (context, event) -> {
                  List<String> words = List.of(event.split(" ", -1));
                  for (String name : words.subList(0, words.size() - 1)) {
                    StoredValue<byte[]> value =
                        context.state(new ValueState<>(name, Codec.bytes()));
                    if (words.getLast().equals("null")) {
                      value.clear();
                    } else {
                      value.set(createValue(Integer.valueOf(words.getLast())));
                    }
                  }
                }));
  }

  /** Values of different lengths share most bytes. */
  private static byte[] createValue(Integer length) {
    if (length == null) {
      return null;
    }
    byte[] value = new byte[length];
    new SplittableRandom(1).nextBytes(value);
    for (int offset = 50; offset < length; offset += 100) {
      value[offset] = length.byteValue();
    }
    return value;
  }

  private static String describeChange(String name, byte[] previousValue, byte[] value) {
    return name + " " + Arrays.hashCode(previousValue) + " " + Arrays.hashCode(value);
  }
}
