package dev.dockslip.engine.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.api.Codec;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.Service;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.engine.history.StoredRecord;
import dev.dockslip.engine.invocation.Effects;
import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.invocation.Trigger;
import dev.dockslip.engine.invocation.VersionPin;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.engine.limit.MemoryBudgets;
import dev.dockslip.engine.limit.MemoryUse;
import dev.dockslip.engine.processor.LeaderFixture;
import dev.dockslip.engine.processor.PartitionProcessor;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.TraceContext;
import dev.dockslip.storage.state.InMemoryStateStore;
import dev.dockslip.storage.state.RowCache;
import dev.dockslip.testsupport.ExpectedFailure;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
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
  void callOfFormat1KeepsItsAgeInAWindow() {
    LeaderFixture fixture = new LeaderFixture();
    long startTime = Duration.ofDays(20_000).minusMinutes(5).toMillis();
    long deadline = startTime + ServicePolicy.DEFAULT.idempotencyWindow().toMillis() / 10 * 9;
    ByteWriter row = new KeyId("item", "key").writeTo(new ByteWriter());
    row.writeString("id").writeString("hold").writeString("payments").writeBytes(new byte[1]);
    TraceContext.writeNullable(null, row.writeBoolean(true).writeVarint(deadline));
    fixture.journal.putBacklog(
        Table.CALL
            .startKey()
            .writeString("payments")
            .writeBoolean(false)
            .writeLong(1)
            .toByteArray(),
        row);
    fixture.journal.getHeader().lastCallSequence = 1;
    PartitionProcessor leader =
        fixture.createLeader(
            Application.builder()
                .addKeyType(new KeyType<>("item", Codec.bytes()), (_, _) -> {})
                .addService(
                    new Service<>("payments", Codec.utf8(), Codec.utf8()),
                    URI.create("http://127.0.0.1/unused"),
                    ServicePolicy.DEFAULT)
                .build());

    for (int second = 0; second < 3; second++) {
      fixture.nowNanos += Duration.ofSeconds(1).toNanos();
      fixture.runUntilIdle(leader);
    }

    assertThat(fixture.metrics.getLeaderSamples().getFirst().status().callAgeMillis())
        .isBetween(300_000L, 310_000L);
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
  @ExpectedFailure(bugs = "N2", message = "mode of a call whose wait has timed out")
  void callWhoseWaitHasTimedOutInFormat3IsLate() {
    // Format 3 sets the flag of callAsync at the timeout, and clears the end of the wait.
    ByteWriter writer = new KeyId("item", "key").writeTo(new ByteWriter());
    writer.writeString("id").writeString("hold").writeString("payments").writeBytes(new byte[1]);
    TraceContext.writeNullable(null, writer.writeBoolean(true).writeVarint(900));
    writer.writeVarint(100).writeVarint(0).writeVarint(0).writeVarint(0).writeString("");
    new CallOrigin("v1", Duration.ofSeconds(1), Duration.ofSeconds(2)).writeTo(writer);

    assertThat(StoredCall.readFrom(new ByteReader(writer.toByteArray())).mode())
        .as("mode of a call whose wait has timed out")
        .isEqualTo(StoredCall.Mode.LATE);
  }

  @Test
  void recordForAReplayHasOnlyTheTriggerOfTheClientProtocol() {
    List<byte[]> records =
        Stream.of(
                new Trigger.AsyncResult(
                    "texts", false, "text", "id", 404, new byte[1], null, false, null),
                new Trigger.AsyncResult(
                    "texts", false, "text", "id", 404, new byte[1], null, true, null),
                new Trigger.AsyncResult(
                    "texts", false, "text", "id", 404, new byte[1], null, true, new byte[2]))
            .map(Invocation::createUnstarted)
            .map(
                invocation ->
                    new StoredRecord(
                            0, invocation, "", new byte[0], List.of(), List.of(), new Effects())
                        .encode())
            .toList();

    assertThat(records).allSatisfy(bytes -> assertThat(bytes).isEqualTo(records.getFirst()));
  }

  @Test
  void pinOfAResultIsAppendedToTheRowOfFormat2() {
    Trigger trigger =
        new Trigger.AsyncResult("payments", false, "hold", "id", 0, new byte[1], null, false, null);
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
