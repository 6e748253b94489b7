package dev.dockslip.protocol.message;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.util.List;

/**
 * An unplanned end of a node's process.
 *
 * @param restartTime the epoch milliseconds of the next start, which identify the node's crash
 * @param isSelfInflicted whether the process has exited or exhausted its heap, and was not killed
 * @param inputs those that were running and may be the cause, the most recently started first
 */
public record Crash(int nodeId, long restartTime, boolean isSelfInflicted, List<Run> inputs) {
  /**
   * A run of a handler or service function. It consists of hashes, and reveals no key or payload.
   *
   * @param inputId the same in each run of one input, on any node
   * @param contentId the same for a key's inputs with equal payloads, or 0 if that is no evidence
   * @param isTrial whether it was run to find out if it ends the process
   */
  public record Run(long inputId, long contentId, boolean isTrial) {}

  public Crash withInputs(List<Run> newInputs) {
    return new Crash(nodeId, restartTime, isSelfInflicted, newInputs);
  }

  static Crash readFrom(ByteReader reader) {
    return new Crash(
        reader.readVarintAsInt(),
        reader.readLong(),
        reader.readBoolean(),
        reader.readList(run -> new Run(run.readLong(), run.readLong(), run.readBoolean())));
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeVarint(nodeId)
        .writeLong(restartTime)
        .writeBoolean(isSelfInflicted)
        .writeList(
            inputs,
            (run, out) ->
                out.writeLong(run.inputId).writeLong(run.contentId).writeBoolean(run.isTrial));
  }
}
