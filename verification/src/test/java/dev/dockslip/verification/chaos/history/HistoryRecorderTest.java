package dev.dockslip.verification.chaos.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.verification.chaos.application.Event;
import dev.dockslip.verification.chaos.application.Invocation;
import dev.dockslip.verification.chaos.application.Ledger;
import dev.dockslip.verification.chaos.application.Operation;
import dev.dockslip.verification.chaos.application.Receipt;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HistoryRecorderTest {
  private static final Receipt FIRST_RECEIPT =
      new Receipt(1, new Invocation(Invocation.Trigger.TIMER, 2, 3, 4, 5, 15), new Ledger(6, 7));
  private static final Receipt SECOND_RECEIPT =
      new Receipt(
          8, new Invocation(Invocation.Trigger.EVENT, 9, 10, 11, 12, 16), new Ledger(13, 14));

  private final HistoryRecorder recorder = new HistoryRecorder(0);

  @Test
  void keepsOrderAndDuplicatesOfEachSubscription() {
    recorder.recordSubscribedReceipts("http", List.of(SECOND_RECEIPT, FIRST_RECEIPT));
    recorder.recordSubscribedReceipts("kafka", List.of());
    recorder.recordSubscribedReceipts("http", List.of(FIRST_RECEIPT));

    assertThat(recorder.copyHistory().interfaces().subscriptions())
        .isEqualTo(
            Map.of(
                "http", List.of(SECOND_RECEIPT, FIRST_RECEIPT, FIRST_RECEIPT), "kafka", List.of()));
  }

  @Test
  void retainsNoReceiptObject() {
    recorder.recordSubscribedReceipts("http", List.of(FIRST_RECEIPT));

    assertThat(recorder.copyHistory().interfaces().subscriptions().get("http"))
        .singleElement()
        .isEqualTo(FIRST_RECEIPT)
        .isNotSameAs(FIRST_RECEIPT);
  }

  @Test
  void keepsIdsOfPublishedInputs() {
    recorder.recordPublishedInput(Event.of(70_000, 1, Operation.COUNT, 0));
    recorder.recordPublishedInput(Event.of(3, 1, Operation.COUNT, 0));

    assertThat(recorder.copyHistory().interfaces().publishedInputs()).containsExactly(70_000, 3);
  }
}
