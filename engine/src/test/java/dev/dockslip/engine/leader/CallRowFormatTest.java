package dev.dockslip.engine.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.engine.call.CallOrigin;
import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.invocation.Trigger;
import dev.dockslip.engine.invocation.VersionPin;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.engine.limit.MemoryBudgets;
import dev.dockslip.engine.limit.MemoryUse;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.TraceContext;
import dev.dockslip.storage.state.InMemoryStateStore;
import dev.dockslip.storage.state.RowCache;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The optional trailing fields of the rows of calls and invocations. */
class CallRowFormatTest {
  @Test
  void findsTheCallsOfFormat1InEveryQueue() {
    Journal journal =
        new Journal(
            new RowCache(new InMemoryStateStore().openPartition(0)),
            0,
            EngineLimits.DEFAULT,
            new MemoryBudgets(1 << 30).openAccount(MemoryUse.UNCOMMITTED_ENTRIES));
    KeyId keyId = new KeyId("item", "key");
    for (String service : List.of("payments", "rates")) {
      ByteWriter row = keyId.writeTo(new ByteWriter());
      row.writeString(service + "-id")
          .writeString("hold")
          .writeString(service)
          .writeBytes(new byte[1]);
      TraceContext.writeNullable(null, row.writeBoolean(true).writeVarint(900));
      journal.putBacklog(
          Table.CALL.startKey().writeString(service).writeBoolean(false).writeLong(1).toByteArray(),
          row);
    }
    CallTable table = new CallTable(journal, /* attemptRows= */ null);

    assertThat(table.listRowKeys(keyId, 10)).hasSize(2);
    assertThat(table.listRowKeys(keyId, 1)).hasSize(1);
    assertThat(table.listRowKeys(new KeyId("item", "other"), 10)).isEmpty();
    assertThat(table.get(table.findRowKey(keyId, "rates-id")).request().service())
        .isEqualTo("rates");
  }

  @Test
  void originIsAppendedToTheRowOfFormat2() {
    ByteWriter writer = new KeyId("item", "key").writeTo(new ByteWriter());
    writer.writeString("id").writeString("hold").writeString("payments").writeBytes(new byte[1]);
    TraceContext.writeNullable(null, writer.writeBoolean(true).writeVarint(900));
    writer.writeVarint(100).writeVarint(0).writeVarint(0).writeVarint(3).writeString("503");
    byte[] oldRow = writer.toByteArray();
    CallOrigin origin = new CallOrigin("v1", Duration.ofSeconds(1), Duration.ofSeconds(2));

    StoredCall call = StoredCall.readFrom(new ByteReader(oldRow));
    byte[] newRow = call.withOrigin(origin).writeTo(new ByteWriter()).toByteArray();

    assertThat(call.origin()).isEqualTo(CallOrigin.UNKNOWN);
    assertThat(call.attempts()).isEqualTo(new StoredCall.Attempts(3, "503"));
    assertThat(newRow).startsWith(oldRow);
    assertThat(StoredCall.readFrom(new ByteReader(newRow)).origin()).isEqualTo(origin);
  }

  @Test
  void pinOfAResultIsAppendedToTheRowOfFormat2() {
    Trigger trigger = new Trigger.AsyncResult("hold", "id", 0, new byte[1], null);
    ByteWriter writer = new ByteWriter().writeVarint(0).writeVarint(0).writeVarint(0);
    trigger.writeTo(writer);
    byte[] oldRow = writer.writeVarint(0).writeVarint(0).writeBoolean(false).toByteArray();
    VersionPin pin = new VersionPin("v1", /* isReleased= */ false);

    Invocation invocation = Invocation.readRowFrom(new ByteReader(oldRow));
    byte[] newRow =
        Invocation.createUnstarted(trigger, pin).writeRowTo(new ByteWriter()).toByteArray();

    assertThat(invocation.pin()).isEqualTo(VersionPin.NONE);
    assertThat(invocation.writeRowTo(new ByteWriter()).toByteArray()).isEqualTo(oldRow);
    assertThat(newRow).startsWith(oldRow);
    assertThat(Invocation.readRowFrom(new ByteReader(newRow)).pin()).isEqualTo(pin);
  }
}
