package dev.dockslip.engine.split;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.processor.LeaderFixture;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.SplitMessage;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RangeExportTest {
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3);

  /** The keys of this many changed rows take about 10 MiB. */
  private static final int CHANGED_ROW_COUNT = 16_000;

  @ParameterizedTest
  @CsvSource({"1, false", "3, false", "24, true"})
  void concurrentCopiesShareTheMemoryForChangedRows(int splitCount, boolean startsAgain) {
    Placement placement = createPlacement(splitCount);
    SplitHost host =
        new IdleHost() {
          @Override
          public Placement getPlacement() {
            return placement;
          }
        };
    LeaderFixture fixture = new LeaderFixture();
    Placement.Partition child = placement.listChildren(0).getFirst();
    RangeExport export =
        new RangeExport(host, fixture.journal, fixture.rowCache, child, Long.MAX_VALUE);
    SplitMessage.Attempt attempt = export.getProgress().attempt();
    export.handleProgress(
        1,
        new SplitMessage.Progress(
            0, child.id(), 1, attempt, 1, /* isActive= */ false, /* isOnAllVoters= */ true));
    export.advance();

    for (int index = 0; index < CHANGED_ROW_COUNT; index++) {
      KeyId keyId = new KeyId("item", "k".repeat(500) + index);
      fixture.journal.put(Table.KEY_DATA.startKey(keyId).writeByte(1).toByteArray(), new byte[1]);
    }
    export.advance();

    assertThat(export.getProgress().attempt().compareTo(attempt) > 0).isEqualTo(startsAgain);
  }

  /** Each founding partition gives all its hashes but the first to a pending child. */
  private static Placement createPlacement(int splitCount) {
    Placement founding =
        Placement.createUniform(
            new UUID(0, 0),
            NODE_IDS.stream()
                .map(id -> new Placement.Member(id, "peer:" + id, "client:" + id))
                .toList(),
            splitCount,
            NODE_IDS.size());
    return founding.addPartitions(
        IntStream.range(0, splitCount)
            .mapToObj(
                id ->
                    new Placement.Partition(
                            splitCount + id, founding.getGroup(id).firstHash() + 1, NODE_IDS)
                        .withOrigin(new Placement.Origin(id, 0, /* pending= */ true)))
            .toList());
  }
}
