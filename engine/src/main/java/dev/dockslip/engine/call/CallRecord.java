package dev.dockslip.engine.call;

import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.time.Instant;

/**
 * What the archive learns of a committed call before its first attempt. It omits the request. See
 * journal/call-records.md.
 *
 * @param recoveryId that of the leader's term
 * @param term the leader's
 * @param commitIndex that of {@code partition} at {@code recordTime}, which includes the intent
 * @param startTime the time of the partition's header when the intent was written
 * @param recordTime that time when the leader created this record
 */
public record CallRecord(
    KeyId keyId,
    String callId,
    String name,
    String service,
    int partition,
    int recoveryId,
    long term,
    long commitIndex,
    long startTime,
    long recordTime,
    boolean hasArchivedIntent) {
  public static CallRecord readFrom(ByteReader reader) {
    return new CallRecord(
        KeyId.readFrom(reader),
        reader.readString(),
        reader.readString(),
        reader.readString(),
        reader.readVarintAsInt(),
        reader.readVarintAsInt(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readBoolean());
  }

  public ByteWriter writeTo(ByteWriter writer) {
    return keyId
        .writeTo(writer)
        .writeString(callId)
        .writeString(name)
        .writeString(service)
        .writeVarint(partition)
        .writeVarint(recoveryId)
        .writeVarint(term)
        .writeVarint(commitIndex)
        .writeVarint(startTime)
        .writeVarint(recordTime)
        .writeBoolean(hasArchivedIntent);
  }

  String describeCall() {
    return "call '%s' to service '%s' with id %s at %s"
        .formatted(name, service, callId, Instant.ofEpochMilli(startTime));
  }
}
