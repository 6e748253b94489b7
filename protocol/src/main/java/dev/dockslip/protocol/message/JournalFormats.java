package dev.dockslip.protocol.message;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.protocol.message.JournalRecord.Call;
import dev.dockslip.protocol.message.JournalRecord.KeyMessage;
import dev.dockslip.protocol.message.JournalRecord.OutputValue;
import dev.dockslip.protocol.message.JournalRecord.StateChange;
import dev.dockslip.protocol.message.JournalRecord.TimerChange;
import java.util.List;

/** The encoding of the requests and responses that read journals. */
final class JournalFormats {
  private static final int EVENT_TAG = 0;
  private static final int TIMER_TAG = 1;
  private static final int CALL_RESULT_TAG = 2;

  static final List<MessageFormat<?>> ALL =
      List.of(
          new MessageFormat<>(
              40,
              Request.ReadJournal.class,
              (request, writer) ->
                  RequestFormats.writeKey(request, writer)
                      .writeBytes(request.pageToken())
                      .writeInt(request.limit())
                      .writeBoolean(request.forReplay()),
              reader ->
                  new Request.ReadJournal(
                      reader.readVarintAsInt(),
                      reader.readString(),
                      reader.readString(),
                      reader.readBytes(),
                      reader.readInt(),
                      reader.readBoolean())),
          new MessageFormat<>(
              41,
              Request.ListRecentKeys.class,
              (request, writer) ->
                  writer.writeVarint(request.partition()).writeInt(request.limit()),
              reader -> new Request.ListRecentKeys(reader.readVarintAsInt(), reader.readInt())),
          new MessageFormat<>(
              170,
              Response.JournalPage.class,
              (page, writer) ->
                  writer
                      .writeList(page.records(), JournalFormats::writeRecord)
                      .writeBytes(page.nextPageToken())
                      .writeBoolean(page.truncated()),
              reader ->
                  new Response.JournalPage(
                      reader.readList(JournalFormats::readRecord),
                      reader.readBytes(),
                      reader.readBoolean())),
          new MessageFormat<>(
              171,
              Response.ReplayPage.class,
              (page, writer) ->
                  writer
                      .writeVarint(page.firstInvocationTime())
                      .writeList(page.records(), (record, target) -> target.writeBytes(record))
                      .writeBytes(page.nextPageToken()),
              reader ->
                  new Response.ReplayPage(
                      reader.readVarint(),
                      reader.readList(ByteReader::readBytes),
                      reader.readBytes())),
          new MessageFormat<>(
              172,
              Response.Keys.class,
              (response, writer) ->
                  writer.writeList(
                      response.keys(),
                      (key, target) -> target.writeString(key.keyType()).writeString(key.key())),
              reader ->
                  new Response.Keys(
                      reader.readList(
                          source ->
                              new Response.KeyName(source.readString(), source.readString())))));

  private JournalFormats() {}

  static void writeRecord(JournalRecord record, ByteWriter writer) {
    writeTrigger(
        record.trigger(),
        writer.writeVarint(record.invocationId()).writeVarint(record.timeMillis()));
    writer
        .writeVarint(record.failedRunCount())
        .writeBoolean(record.redriven())
        .writeString(record.error())
        .writeBoolean(record.previousStateKnown())
        .writeList(record.stateChanges(), JournalFormats::writeStateChange)
        .writeList(record.timerChanges(), JournalFormats::writeTimerChange)
        .writeList(
            record.emits(),
            (emit, target) -> target.writeString(emit.output()).writeBytes(emit.payload()))
        .writeList(record.messages(), JournalFormats::writeMessage)
        .writeList(record.calls(), JournalFormats::writeCall)
        .writeNullableBytes(record.reply())
        .writeString(record.traceId());
  }

  static JournalRecord readRecord(ByteReader reader) {
    return new JournalRecord(
        reader.readVarint(),
        reader.readVarint(),
        readTrigger(reader),
        reader.readVarintAsInt(),
        reader.readBoolean(),
        reader.readString(),
        reader.readBoolean(),
        reader.readList(JournalFormats::readStateChange),
        reader.readList(JournalFormats::readTimerChange),
        reader.readList(source -> new OutputValue(source.readString(), source.readBytes())),
        reader.readList(JournalFormats::readMessage),
        reader.readList(JournalFormats::readCall),
        reader.readNullableBytes(),
        reader.readString());
  }

  private static void writeTrigger(JournalRecord.Trigger trigger, ByteWriter writer) {
    if (trigger instanceof JournalRecord.Event event) {
      writer
          .writeByte(EVENT_TAG)
          .writeEnum(event.source())
          .writeString(event.sourceId())
          .writeVarint(event.position());
    } else if (trigger instanceof JournalRecord.Timer timer) {
      writer
          .writeByte(TIMER_TAG)
          .writeString(timer.name())
          .writeVarint(timer.dueTimeMillis())
          .writeVarint(timer.inputWatermarkMillis());
    } else if (trigger instanceof JournalRecord.CallResult result) {
      writer
          .writeByte(CALL_RESULT_TAG)
          .writeString(result.name())
          .writeString(result.callId())
          .writeVarint(result.refusalStatus());
    }
    writer.writeBytes(trigger.payload());
  }

  private static JournalRecord.Trigger readTrigger(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case EVENT_TAG ->
          new JournalRecord.Event(
              reader.readEnum(JournalRecord.EventSource.values()),
              reader.readString(),
              reader.readVarint(),
              reader.readBytes());
      case TIMER_TAG ->
          new JournalRecord.Timer(
              reader.readString(), reader.readVarint(), reader.readVarint(), reader.readBytes());
      case CALL_RESULT_TAG ->
          new JournalRecord.CallResult(
              reader.readString(),
              reader.readString(),
              reader.readVarintAsSignedInt(),
              reader.readBytes());
      default -> throw new MalformedDataException("unknown trigger tag " + tag);
    };
  }

  private static void writeStateChange(StateChange change, ByteWriter writer) {
    writer
        .writeEnum(change.operation())
        .writeString(change.name())
        .writeString(change.entryKey())
        .writeNullableBytes(change.previousValue())
        .writeNullableBytes(change.value());
  }

  private static StateChange readStateChange(ByteReader reader) {
    return new StateChange(
        reader.readEnum(JournalRecord.StateOperation.values()),
        reader.readString(),
        reader.readString(),
        reader.readNullableBytes(),
        reader.readNullableBytes());
  }

  private static void writeTimerChange(TimerChange change, ByteWriter writer) {
    writer
        .writeString(change.name())
        .writeBoolean(change.cancelled())
        .writeVarint(change.dueTimeMillis())
        .writeBytes(change.payload());
  }

  private static TimerChange readTimerChange(ByteReader reader) {
    return new TimerChange(
        reader.readString(), reader.readBoolean(), reader.readVarint(), reader.readBytes());
  }

  private static void writeMessage(KeyMessage message, ByteWriter writer) {
    writer.writeString(message.keyType()).writeString(message.key()).writeBytes(message.payload());
  }

  private static KeyMessage readMessage(ByteReader reader) {
    return new KeyMessage(reader.readString(), reader.readString(), reader.readBytes());
  }

  private static void writeCall(Call call, ByteWriter writer) {
    writer
        .writeString(call.callId())
        .writeString(call.name())
        .writeString(call.service())
        .writeBytes(call.request())
        .writeVarint(call.refusalStatus())
        .writeNullableBytes(call.result());
  }

  private static Call readCall(ByteReader reader) {
    return new Call(
        reader.readString(),
        reader.readString(),
        reader.readString(),
        reader.readBytes(),
        reader.readVarintAsSignedInt(),
        reader.readNullableBytes());
  }
}
