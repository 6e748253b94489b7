package dev.dockslip.archive.restore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.engine.archive.PartitionSummary;
import dev.dockslip.engine.split.ImportProgress;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class CutRulesTest {
  private static final int PARENT = 0;
  private static final int SENDER = 1;
  private static final int CHILD = 2;

  @Test
  void childLeavesTheCutOnceThePlannerHasMovedItsParentBeforeTheCutover() {
    Map<Integer, PartitionSummary> summaries = new TreeMap<>();
    summaries.put(PARENT, createSummary(/* receiverIds= */ List.of(), List.of(CHILD)));
    summaries.put(SENDER, createSummary(List.of(PARENT, CHILD), /* childIds= */ List.of()));
    summaries.put(CHILD, new PartitionSummary());
    CutRules rules = new CutRules(summaries);
    assertThat(rules.findViolation(SENDER)).isNull();

    summaries.put(PARENT, new PartitionSummary());

    assertThat(rules.findViolation(SENDER))
        .isEqualTo("partition 1 sends messages to partition 2, which has not been split off");
  }

  /** Returns a summary with an outbox to {@link #PARENT}, whose one message is unacknowledged. */
  private static PartitionSummary createSummary(List<Integer> receiverIds, List<Integer> childIds) {
    int time = 0;
    int recoveryId = 0;
    int outboxCount = 1;
    int lastSequence = 1;
    int acknowledgedSequence = 0;
    int receivedOutboxCount = 0;
    long firstHash = 1;
    ByteWriter writer =
        new ByteWriter()
            .writeVarint(time)
            .writeVarint(recoveryId)
            .writeBoolean(false)
            .writeBoolean(false)
            .writeVarint(outboxCount)
            .writeVarint(PARENT)
            .writeVarint(lastSequence)
            .writeList(
                receiverIds,
                (id, target) -> target.writeVarint(id).writeVarint(acknowledgedSequence))
            .writeVarint(receivedOutboxCount)
            .writeList(
                childIds,
                (id, target) ->
                    ImportProgress.NONE
                        .writeTo(target.writeVarint(id).writeLong(firstHash))
                        .writeVarint(receivedOutboxCount));
    return PartitionSummary.readFrom(
        new ByteReader(ImportProgress.NONE.writeTo(writer).toByteArray()));
  }
}
