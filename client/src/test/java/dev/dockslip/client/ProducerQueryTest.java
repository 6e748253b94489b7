package dev.dockslip.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.message.InputResult;
import dev.dockslip.protocol.message.Response;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProducerQueryTest extends ProducerFixture {
  private static final int BLOCKED_INPUT_COUNT = 5000;

  @ParameterizedTest
  @ValueSource(ints = {1, BLOCKED_INPUT_COUNT})
  void inputsOfBlockedKeysDoNotHideALostNotification(int blockedKeyCount) {
    Producer producer = openProducer(SETTINGS);
    List<String> keys = findKeys(blockedKeyCount + 1);
    for (int index = 0; index < BLOCKED_INPUT_COUNT; index++) {
      var unused = producer.submit(ScriptedCluster.KEY_TYPE, keys.get(index % blockedKeyCount), "");
    }
    var outcome = producer.submit(ScriptedCluster.KEY_TYPE, keys.get(blockedKeyCount), "");
    answerBatches(/* processedPosition= */ 0);

    cluster.advanceMillis(10_100);
    int queriedCount = answerBatches(/* processedPosition= */ BLOCKED_INPUT_COUNT + 1);

    assertThat(getStatus(outcome)).isEqualTo(Outcome.Status.PROCESSED);
    assertThat(queriedCount)
        .isLessThan(blockedKeyCount == 1 ? BLOCKED_INPUT_COUNT : 2 * BLOCKED_INPUT_COUNT);
  }

  private List<String> findKeys(int count) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "key-" + index)
        .filter(key -> client.getPlacement().findPartition(key).id() == 0)
        .limit(count)
        .toList();
  }

  /** Answers until no batch follows, and returns their input count. All other inputs wait. */
  private int answerBatches(long processedPosition) {
    int inputCount = 0;
    for (var batches = takeBatches(); !batches.isEmpty(); batches = takeBatches()) {
      for (var batch : batches) {
        inputCount += batch.request().inputs().size();
        batch.respond(
            new Response.Produced(
                batch.request().inputs().stream()
                    .filter(input -> input.position() != processedPosition)
                    .map(input -> createResult(input.position(), InputResult.Status.ACCEPTED, ""))
                    .toList()));
      }
    }
    return inputCount;
  }
}
