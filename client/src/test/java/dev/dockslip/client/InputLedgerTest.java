package dev.dockslip.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.message.Input;
import dev.dockslip.protocol.message.InputResult;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class InputLedgerTest {
  private final InputLedger ledger =
      new InputLedger(
          ProducerSettings.Acknowledgement.PROCESSED,
          InheritedPositions.NONE,
          byteCount -> {},
          refusal -> {});

  @Test
  void queriesRepeatWhileTheirAnswersCompleteInputs() {
    answerBatch(ledger.addBatch(List.of(createInput(1), createInput(2))), 1, 2);
    assertThat(ledger.getBatches()).isEmpty();
    ledger.queryOldestAccepted();

    answerBatch(ledger.getBatches().iterator().next(), 2);
    assertThat(ledger.getBatches()).singleElement().matches(InputBatch::isQuery);

    answerBatch(ledger.getBatches().iterator().next(), 2);
    assertThat(ledger.getBatches()).isEmpty();
  }

  private void answerBatch(InputBatch batch, long... waitingPositions) {
    ledger.completeBatch(
        batch,
        Arrays.stream(waitingPositions)
            .mapToObj(
                position -> new InputResult(position, InputResult.Status.ACCEPTED, new byte[0]))
            .toList());
  }

  private static PendingInput createInput(long position) {
    return new PendingInput(
        new Input(position, "item", "key", new byte[0], null),
        /* queueTimeNanos= */ 0,
        new CompletableFuture<>(),
        new ClosedLoopDetector());
  }
}
