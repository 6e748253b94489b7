package dev.dockslip.engine.split;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.KeyedHandler;
import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.invocation.Trigger;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.engine.processor.LeaderFixture;
import dev.dockslip.engine.processor.PartitionProcessor;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.InputResult;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Splits of rows that lack fields of format 4. */
final class EarlierFormatSplitTest {
  private static final KeyId KEY_ID = new KeyId("item", "key");
  private static final String PRODUCER = "source";
  private static final String PRODUCER_ID = "c" + PRODUCER;
  private static final KeyedHandler<byte[]> HANDLER = (_, _) -> {};

  private final LeaderFixture fixture = new LeaderFixture();
  private final Journal journal = fixture.journal;
  private final PartitionProcessor leader = fixture.createLeader(HANDLER);

  @Test
  void movedInboxItemsThatTheMainRowOmitsLeaveTheBacklog() {
    fixture.handleRequest(
        leader, new Request.ControlKey(0, "item", "key", Request.KeyAction.PAUSE, 0, 1, 0));
    for (int index = 0; index < 5; index++) {
      fixture.submitEvent(leader, "key", "event" + index, new byte[100]);
      fixture.runUntilIdle(leader);
    }
    // Format 1 has stored most of the items.
    KeyRow row = RowOwners.decodeMainRow(KEY_ID.getRowKey(), journal.get(KEY_ID.getRowKey()));
    assertThat(journal.getHeader().backlogBytes).isEqualTo(row.inboxBytes).isPositive();
    row.inboxBytes /= 5;
    journal.patch(KEY_ID.getRowKey(), row.stored, row.encodeWithStoredData(), Integer.MAX_VALUE);

    MovedRows movedRows =
        new MovedRows(journal, fixture.rowCache, /* lastOwnHash= */ 0, /* pageRowCount= */ 2);
    while (!movedRows.deletePage()) {
      assertThat(journal.getHeader().backlogBytes).isNotNegative();
    }

    assertThat(journal.getHeader().backlogBytes).isZero();
  }

  @Test
  void outcomeWithoutAHashIsListedAsWaitingOnlyWhereItsInputWaits() {
    putOutcomeWithoutHash(1, InputResult.Status.ACCEPTED);
    journal.put(
        Table.INBOX.startKey(KEY_ID).writeLong(0).toByteArray(),
        createInvocation(1).writeRowTo(new ByteWriter().writeVarint(1_000)));
    putOutcomeWithoutHash(2, InputResult.Status.ACCEPTED);
    putOutcomeWithoutHash(3, InputResult.Status.ACCEPTED);
    journal.put(
        Table.OPEN_INVOCATION.startKey(KEY_ID).toByteArray(),
        createInvocation(3).writeRowTo(new ByteWriter()));
    putOutcomeWithoutHash(4, InputResult.Status.FAILED);
    fixture.finishRound(leader);
    fixture.placementEditor =
        placement ->
            placement.addPartitions(
                List.of(
                    new Placement.Partition(1, Long.MAX_VALUE, List.of(1))
                        .withOrigin(new Placement.Origin(0, 0, false))));
    PartitionProcessor parent = fixture.createSuccessor(HANDLER);

    Response response = listOutcomes(parent);
    if (response instanceof Response.Failure failure) {
      assertThat(failure.code()).isEqualTo(ErrorCode.OVERLOADED);
      response = listOutcomes(parent);
    }

    assertThat(((Response.StoredOutcomes) response).results())
        .extracting(InputResult::position)
        .containsExactly(1L, 3L, 4L);
  }

  private Response listOutcomes(PartitionProcessor parent) {
    fixture.handleRequest(
        parent, new Request.ListStoredOutcomes(0, PRODUCER, 1, 10, true, 100, new byte[0]));
    fixture.runUntilIdle(parent);
    return fixture.responses.getLast();
  }

  private static Invocation createInvocation(long position) {
    return Invocation.createUnstarted(new Trigger.Event(PRODUCER_ID, position, new byte[0], null));
  }

  private void putOutcomeWithoutHash(long position, InputResult.Status status) {
    journal.put(
        Table.INPUT_RESULT.startKey().writeString(PRODUCER_ID).writeLong(position).toByteArray(),
        new ByteWriter().writeEnum(status).writeBytes(new byte[0]));
  }
}
