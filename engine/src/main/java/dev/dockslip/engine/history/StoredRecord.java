package dev.dockslip.engine.history;

import dev.dockslip.engine.input.IdempotencyTable;
import dev.dockslip.engine.input.ProducerRow;
import dev.dockslip.engine.invocation.CallRequest;
import dev.dockslip.engine.invocation.Effects;
import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.invocation.KeyData;
import dev.dockslip.engine.invocation.KeyDataDifference;
import dev.dockslip.engine.invocation.Trigger;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowChange;
import dev.dockslip.engine.message.Outbox;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.protocol.TraceContext;
import dev.dockslip.protocol.message.JournalRecord;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An invocation's record with whole values, together with its emits and messages.
 *
 * @param previousIndex a lower bound on the log index of the key's previous record, or 0
 * @param error empty if the handler succeeded
 * @param inlineData the key's data afterwards, as {@link KeyData#writeTo} encodes it
 * @param previousValues the small ones among the rows of the key's single values, as they were
 *     before
 * @param rowChanges the changes to the rest of the key's data
 */
public record StoredRecord(
    long previousIndex,
    Invocation invocation,
    String error,
    byte[] inlineData,
    List<RowChange> previousValues,
    List<RowChange> rowChanges,
    Effects effects) {
  /** Starts the error of an invocation that an operator ended. */
  public static final String SKIP_PREFIX = "skipped by an operator";

  private static final int VERSION = 2;

  public static StoredRecord decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    int version = reader.readByte();
    if (version != VERSION) {
      throw new MalformedDataException(
          "journal record has format version " + version + "; this release reads " + VERSION);
    }
    return new StoredRecord(
        reader.readVarint(),
        Invocation.readFrom(reader),
        reader.readString(),
        reader.readBytes(),
        reader.readList(RowChange::readFrom),
        reader.readList(RowChange::readFrom),
        readEffects(reader));
  }

  /** Returns the form in which a replay receives this record. */
  public byte[] encode() {
    return invocation
        .withoutLeaderFields()
        .writeTo(new ByteWriter(512).writeByte(VERSION).writeVarint(previousIndex))
        .writeString(error)
        .writeBytes(inlineData)
        .writeList(previousValues, RowChange::writeTo)
        .writeList(rowChanges, RowChange::writeTo)
        .writeList(
            effects.emits,
            (emit, writer) -> writer.writeString(emit.output()).writeBytes(emit.payload()))
        .writeList(
            effects.messages,
            (message, writer) ->
                writer
                    .writeString(message.keyType())
                    .writeString(message.key())
                    .writeBytes(message.payload()))
        .writeList(effects.asyncCalls, CallRequest::writeTo)
        .writeNullableBytes(effects.reply)
        .toByteArray();
  }

  /** Returns whether an operator, and not the handler, decided the outcome. */
  public boolean isSkipped() {
    return error.startsWith(SKIP_PREFIX);
  }

  /** Returns the user's view. {@code previous} is null if there is none, or it is not retained. */
  public JournalRecord describe(KeyId keyId, @Nullable StoredRecord previous) {
    KeyDataDifference difference =
        new KeyDataDifference(
            keyId,
            invocation,
            previous == null ? null : previous.inlineData,
            inlineData,
            previousValues,
            rowChanges);
    List<JournalRecord.Call> calls = new ArrayList<>();
    invocation.calls().forEach(call -> calls.add(describeCall(call.request(), call.result())));
    effects.asyncCalls.forEach(request -> calls.add(describeCall(request, null)));
    return new JournalRecord(
        invocation.id(),
        invocation.time(),
        describeTrigger(invocation),
        invocation.failureCount(),
        invocation.redriven(),
        error,
        previous != null || previousIndex == 0,
        difference.getStateChanges(),
        difference.getTimerChanges(),
        effects.emits.stream()
            .map(emit -> new JournalRecord.OutputValue(emit.output(), emit.payload()))
            .sorted(Comparator.comparing(JournalRecord.OutputValue::output))
            .toList(),
        // The log keeps the order of messages only within the outbox of each target partition.
        effects.messages.stream()
            .map(
                message ->
                    new JournalRecord.KeyMessage(
                        message.keyType(), message.key(), message.payload()))
            .sorted(Comparator.comparing(JournalRecord.KeyMessage::key))
            .toList(),
        calls,
        effects.reply,
        describeTrace(invocation.trigger().traceContext()));
  }

  /** See {@link Response.KeyState#openInvocation}. */
  public static JournalRecord describeOpenInvocation(Invocation invocation) {
    return new JournalRecord(
        invocation.id(),
        invocation.time(),
        describeTrigger(invocation),
        invocation.failureCount(),
        invocation.redriven(),
        /* error= */ "",
        /* previousStateKnown= */ true,
        /* stateChanges= */ List.of(),
        /* timerChanges= */ List.of(),
        /* emits= */ List.of(),
        /* messages= */ List.of(),
        invocation.calls().stream()
            .filter(call -> !call.isOpen())
            .map(call -> describeCall(call.request(), call.result()))
            .toList(),
        /* reply= */ null,
        describeTrace(invocation.trigger().traceContext()));
  }

  static String describeTrace(@Nullable TraceContext context) {
    return context == null ? "" : context.extractTraceId();
  }

  private static JournalRecord.Trigger describeTrigger(Invocation invocation) {
    return switch (invocation.trigger()) {
      case Trigger.Event event when IdempotencyTable.isIdempotent(event) ->
          new JournalRecord.Event(
              JournalRecord.EventSource.SINGLE_EVENT,
              IdempotencyTable.getIdempotencyKey(event),
              0,
              event.payload());
      case Trigger.Event event when ProducerRow.isOutboxId(event.producerId()) ->
          new JournalRecord.Event(
              JournalRecord.EventSource.MESSAGE,
              Integer.toString(
                  Outbox.getPartition(Long.parseLong(ProducerRow.getName(event.producerId())))),
              event.position(),
              event.payload());
      case Trigger.Event event ->
          new JournalRecord.Event(
              JournalRecord.EventSource.PRODUCER,
              ProducerRow.getName(event.producerId()),
              event.position(),
              event.payload());
      case Trigger.Timer timer ->
          new JournalRecord.Timer(
              timer.name(), timer.dueTime(), timer.inputWatermark(), timer.payload());
      case Trigger.AsyncResult result ->
          new JournalRecord.CallResult(
              result.name(), result.callId(), result.refusalStatus(), result.payload());
    };
  }

  private static JournalRecord.Call describeCall(
      CallRequest request, AttemptResult.@Nullable Definite result) {
    return new JournalRecord.Call(
        request.callId(),
        request.name(),
        request.service(),
        request.body(),
        result == null ? 0 : result.refusalStatus(),
        result == null ? null : result.body());
  }

  private static Effects readEffects(ByteReader reader) {
    Effects effects = new Effects();
    effects.emits.addAll(
        reader.readList(
            source -> new Effects.OutputValue(source.readString(), source.readBytes())));
    effects.messages.addAll(
        reader.readList(
            source ->
                new Effects.KeyMessage(
                    source.readString(), source.readString(), source.readBytes())));
    effects.asyncCalls.addAll(reader.readList(CallRequest::readFrom));
    effects.reply = reader.readNullableBytes();
    return effects;
  }
}
