package dev.dockslip.engine.replication;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;

/**
 * What a {@link SlowNodeDetector} tells one peer.
 *
 * @param isSlow whether the sender should be given no partition
 * @param hasSteppedDown whether it has just stepped down, so that its queued appends are obsolete
 * @param isOverloaded whether its input waits
 * @param isStarved whether it is denied much of its CPU time
 * @param isCommittingResults whether it shuts down, and an election would lose results of calls
 * @param idlePercent the idle time of its CPUs, or 0 if that is unknown
 * @param delayMillis the typical delay of the sender's disk, CPU or links, whichever is longest
 * @param kibibytesPerSecond the most that one of its links has recently carried without a delay
 * @param narrowLinkDelayMillis the delay of its link to the receiver, or 0 unless that is narrow
 * @param checkpointMillis the time that its fastest partition takes for a checkpoint, or 0 if
 *     unknown
 */
record SpeedReport(
    boolean isSlow,
    boolean hasSteppedDown,
    boolean isOverloaded,
    boolean isStarved,
    boolean isCommittingResults,
    int idlePercent,
    long delayMillis,
    long kibibytesPerSecond,
    long narrowLinkDelayMillis,
    long checkpointMillis) {
  static final SpeedReport IDLE = new SpeedReport(false, false, false, false, false, 0, 0, 0, 0, 0);

  private static final int SLOW = 1;
  private static final int STEPPED_DOWN = 2;
  private static final int OVERLOADED = 4;
  private static final int STARVED = 8;

  /** Earlier releases ignore this flag. */
  private static final int COMMITTING_RESULTS = 16;

  private static final int HAS_CHECKPOINT_MILLIS = 32;

  /** Below this version, {@code checkpointMillis} must be 0. */
  static final int CHECKPOINT_MILLIS_FORMAT_VERSION = 5;

  static SpeedReport read(ByteReader reader) {
    int flags = reader.readByte();
    return new SpeedReport(
        (flags & SLOW) != 0,
        (flags & STEPPED_DOWN) != 0,
        (flags & OVERLOADED) != 0,
        (flags & STARVED) != 0,
        (flags & COMMITTING_RESULTS) != 0,
        reader.readByte(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint(),
        (flags & HAS_CHECKPOINT_MILLIS) == 0 ? 0 : reader.readVarint());
  }

  boolean hasCapacity() {
    return !isSlow && !isOverloaded;
  }

  void write(ByteWriter writer) {
    writer
        .writeByte(
            (isSlow ? SLOW : 0)
                | (hasSteppedDown ? STEPPED_DOWN : 0)
                | (isOverloaded ? OVERLOADED : 0)
                | (isStarved ? STARVED : 0)
                | (isCommittingResults ? COMMITTING_RESULTS : 0)
                | (checkpointMillis > 0 ? HAS_CHECKPOINT_MILLIS : 0))
        .writeByte(idlePercent)
        .writeVarint(delayMillis)
        .writeVarint(kibibytesPerSecond)
        .writeVarint(narrowLinkDelayMillis);
    if (checkpointMillis > 0) {
      writer.writeVarint(checkpointMillis);
    }
  }
}
