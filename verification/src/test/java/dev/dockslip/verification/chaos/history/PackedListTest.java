package dev.dockslip.verification.chaos.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.Outcome.Status;
import dev.dockslip.examples.freight.mock.ServiceName;
import dev.dockslip.verification.chaos.application.Event;
import dev.dockslip.verification.chaos.application.Invocation;
import dev.dockslip.verification.chaos.application.Ledger;
import dev.dockslip.verification.chaos.application.Operation;
import dev.dockslip.verification.chaos.application.Receipt;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PackedListTest {
  /** Fills more than two chunks. */
  private static final int ELEMENT_COUNT = 40_000;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void keepsEveryFieldOfInputs() {
    assertRoundTrip(
        HistoryFormats.createInputFormat(),
        () ->
            new History.Input(
                new Event(
                    random.nextInt(),
                    random.nextInt(),
                    chooseValue(Operation.values()),
                    random.nextInt(),
                    random.nextLong(),
                    random.nextBoolean() ? null : chooseValue(ServiceName.values())),
                new History.Source("load-" + random.nextInt(20), random.nextInt(20)),
                random.nextLong()));
  }

  @Test
  void keepsEveryFieldOfAcknowledgements() {
    assertRoundTrip(
        HistoryFormats.ACKNOWLEDGEMENT,
        () ->
            new History.Acknowledgement(
                random.nextInt(),
                chooseValue(Status.values()),
                random.nextLong(),
                random.nextLong(),
                random.nextBoolean() ? null : createLedger()));
  }

  @Test
  void keepsEveryFieldOfDeliveries() {
    assertRoundTrip(
        HistoryFormats.DELIVERY,
        () ->
            new History.Delivery(
                new Receipt(
                    random.nextInt(),
                    new Invocation(
                        chooseValue(Invocation.Trigger.values()),
                        random.nextInt(),
                        random.nextLong(),
                        random.nextLong(),
                        random.nextLong(),
                        random.nextLong()),
                    createLedger()),
                random.nextLong(),
                random.nextLong()));
  }

  @Test
  void storesElementsOutsideHeap() {
    PackedList<Boolean> list =
        new PackedList<>(new PackedList.Format<>(1, (_, _) -> {}, ByteBuffer::isDirect));
    list.add(false);

    assertThat(list.getFirst()).as("whether the element's buffer is direct").isTrue();
  }

  private static <T> void assertRoundTrip(PackedList.Format<T> format, Supplier<T> factory) {
    List<T> expected = Stream.generate(factory).limit(ELEMENT_COUNT).toList();
    PackedList<T> list = new PackedList<>(format);
    list.addAll(expected);
    List<T> snapshot = list.createSnapshot();
    list.add(factory.get());

    assertThat(snapshot).isEqualTo(expected);
  }

  private Ledger createLedger() {
    return new Ledger(random.nextInt(), random.nextLong());
  }

  private <T> T chooseValue(T[] values) {
    return values[random.nextInt(values.length)];
  }
}
