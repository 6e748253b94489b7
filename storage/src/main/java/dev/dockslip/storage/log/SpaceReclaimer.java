package dev.dockslip.storage.log;

import static java.util.Objects.requireNonNull;

import dev.dockslip.storage.log.EntryReader.Location;
import dev.dockslip.storage.log.LogRecord.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the log near its retention, by recycling the oldest segments.
 *
 * <ol>
 *   <li>When a segment is half the retention or the replay limit behind the head, the partitions
 *       with unreleased entries in it are asked for a checkpoint. If many would be, {@link
 *       CheckpointSpacing} asks some of them earlier.
 *   <li>When it is the whole retention behind, it has expired. Entries that are still unreleased
 *       are copied to the head, provided that at most half of the log is live: otherwise copying
 *       would gain too little, and the log grows instead.
 *   <li>The bases and metadata that depend on it are written again. Once they are durable, the
 *       segment is removed from the manifest, and after that its file is reused.
 * </ol>
 *
 * The log therefore levels off at the retention or at twice its live bytes, whichever is larger.
 * The retention is shorter than the configured one if the entries are too many for their index.
 */
final class SpaceReclaimer {
  private final LogContents contents;
  private final SegmentChain segments;
  private final LogWriter writer;
  private final EntryReader reader;
  private final IoScheduler scheduler;
  private final WriteAheadLog.Settings settings;
  private LogStore.@Nullable Listener listener;

  /** Whether a step is scheduled, or waits for the disk. */
  private boolean isBusy;

  /** The address up to which segments have caused their checkpoint requests. */
  private long requestedAddress;

  /** Likewise for the second request, which an expired segment causes. */
  private long repeatedAddress;

  /** The complete segments that start before this address expire, whatever the retention. */
  private long purgeAddress;

  /** The start address of the head at the latest {@link #requestEarlyCheckpoints}. */
  private long spacedHeadAddress = -1;

  private long retentionBytes;

  /** The start address of the head when {@link #retentionBytes} was computed. */
  private long retentionHeadAddress = -1;

  SpaceReclaimer(
      LogContents contents,
      SegmentChain segments,
      LogWriter writer,
      EntryReader reader,
      IoScheduler scheduler,
      WriteAheadLog.Settings settings) {
    this.contents = contents;
    this.segments = segments;
    this.writer = writer;
    this.reader = reader;
    this.scheduler = scheduler;
    this.settings = settings;
    retentionBytes = settings.retentionBytes();
  }

  void setListener(LogStore.Listener listener) {
    this.listener = listener;
  }

  /** Reacts to the growth of the log. */
  void onBatchDurable() {
    if (!isBusy && retentionHeadAddress != segments.getHead().startAddress) {
      updateRetention();
    }
    long ageBytes = Math.min(retentionBytes / 2, settings.replayBytes());
    while (listener != null && isOlderThan(findSegmentFrom(requestedAddress), ageBytes)) {
      Segment segment = findSegmentFrom(requestedAddress);
      requestedAddress = segment.endAddress;
      requestCheckpoints(segment);
    }
    if (listener != null && spacedHeadAddress != segments.getHead().startAddress) {
      spacedHeadAddress = segments.getHead().startAddress;
      requestEarlyCheckpoints(ageBytes);
    }
    scheduleStep();
  }

  /** Schedules a step if a segment has expired. It runs as its own task on the event loop. */
  void scheduleStep() {
    if (!isBusy && listener != null && isExpired(segments.getOldest())) {
      isBusy = true;
      scheduler.runOnEventLoop(this::runStep);
    }
  }

  /**
   * Expires the segments before {@code address}, and asks for the checkpoints that release them.
   */
  void purgeBefore(long address) {
    purgeAddress = Math.max(purgeAddress, address);
    segments.getSegments().stream()
        .filter(segment -> segment.startAddress < address)
        .toList()
        .forEach(this::requestCheckpoints);
    scheduleStep();
  }

  private boolean isExpired(Segment segment) {
    return isOlderThan(segment, segment.startAddress < purgeAddress ? 0 : retentionBytes);
  }

  private void finishStep() {
    isBusy = false;
    updateRetention();
    scheduleStep();
  }

  /** Must not run while a step is scheduled, which relies on an expired segment. */
  private void updateRetention() {
    retentionHeadAddress = segments.getHead().startAddress;
    double headroomRatio =
        (double) settings.indexBytes() / Math.max(1, contents.estimateIndexBytes());
    retentionBytes =
        Math.clamp(
            (long) (headroomRatio * Math.max(segments.getUsedBytes(), settings.segmentBytes())),
            2L * settings.segmentBytes(),
            settings.retentionBytes());
  }

  private Segment findSegmentFrom(long address) {
    return segments.findSegment(Math.max(address, segments.getOldest().startAddress));
  }

  /**
   * Returns whether {@code segment} is complete and starts over {@code ageBytes} before the end.
   */
  private boolean isOlderThan(Segment segment, long ageBytes) {
    Segment head = segments.getHead();
    return segment.startAddress < head.startAddress
        && head.endAddress - segment.startAddress > ageBytes;
  }

  private void runStep() {
    List<Segment> expired = segments.getSegments().stream().takeWhile(this::isExpired).toList();
    List<Segment> released = expired.stream().takeWhile(this::isReleased).toList();
    boolean isMostlyGarbage = segments.getUsedBytes() > 2 * contents.getLiveBytes();
    boolean isPurged = expired.getFirst().startAddress < purgeAddress;
    if (!released.isEmpty() && (isMostlyGarbage || isPurged || hasReleasedEntries(released))) {
      retireSegments(released);
    } else if (isMostlyGarbage && isOlderThan(expired.getFirst(), retentionBytes)) {
      relocateEntries(expired);
    } else {
      isBusy = false;
    }
    // The first request may have come before the partition was open, or could commit.
    Segment oldest = expired.getFirst();
    if (released.isEmpty() && repeatedAddress < oldest.endAddress) {
      repeatedAddress = oldest.endAddress;
      requestCheckpoints(oldest);
    }
  }

  private boolean isReleased(Segment segment) {
    return getPartitionsIn(segment).stream()
        .allMatch(log -> log.findHighestIndexIn(segment) <= log.getReleasedIndex());
  }

  /**
   * Returns whether retiring {@code released} discards an entry. If it does not, it might only move
   * metadata that exceeds the retention by itself, without end.
   */
  private boolean hasReleasedEntries(List<Segment> released) {
    return released.stream().anyMatch(segment -> !segment.indexRanges.isEmpty());
  }

  private List<PartitionIndex> getPartitionsIn(Segment segment) {
    return segment.indexRanges.keySet().stream().map(contents::getPartition).toList();
  }

  private void requestCheckpoints(Segment segment) {
    for (PartitionIndex log : getPartitionsIn(segment)) {
      requestCheckpoint(log, log.findHighestIndexIn(segment));
    }
  }

  private void requestEarlyCheckpoints(long ageBytes) {
    List<CheckpointSpacing.Deadline> deadlines = new ArrayList<>();
    for (PartitionIndex log : contents.getPartitions()) {
      long index = log.getReleasedIndex() + 1;
      if (log.requestedIndex < index
          && log.slots.containsEntry(index)
          && log.slots.getAddress(index) != LogRecord.NO_ADDRESS) {
        Segment segment = segments.findSegment(log.slots.getAddress(index));
        deadlines.add(new CheckpointSpacing.Deadline(log, segment.startAddress + ageBytes));
      }
    }
    for (PartitionIndex log :
        CheckpointSpacing.selectDuePartitions(deadlines, segments.getHead().endAddress, ageBytes)) {
      requestCheckpoint(log, log.getReleasedIndex() + 1);
    }
  }

  private void requestCheckpoint(PartitionIndex log, long index) {
    if (index > log.getReleasedIndex() && !scheduler.isStopped()) {
      log.requestedIndex = index;
      requireNonNull(listener).onCheckpointNeeded(log.partition, index);
    }
  }

  /** Recycles {@code released}: the oldest segments, which hold no unreleased entry. */
  private void retireSegments(List<Segment> released) {
    long endAddress = released.getLast().endAddress;
    for (PartitionIndex log : contents.getPartitions()) {
      long baseIndex = log.getBaseIndex();
      for (Segment segment : released) {
        baseIndex = Math.max(baseIndex, log.findHighestIndexIn(segment));
      }
      if (baseIndex > log.getBaseIndex() || isStoredBefore(log.getBaseRecord(), endAddress)) {
        writeBase(log, baseIndex);
      }
    }
    for (Map.Entry<String, LogRecord> metadata : contents.metadataRecords.entrySet()) {
      if (isStoredBefore(metadata.getValue(), endAddress)) {
        LogRecord copy = new LogRecord(Kind.METADATA, 0, metadata.getValue().entry);
        metadata.setValue(copy);
        writer.addRecord(copy);
      }
    }
    // The wait also covers queued writes that replaced something in these segments.
    writer.flushAndRun(
        () -> {
          released.forEach(segments::removeSegment);
          writer.writeManifestAndRun(
              () -> {
                released.forEach(segments::releaseReference);
                finishStep();
              });
        });
  }

  private static boolean isStoredBefore(@Nullable LogRecord record, long address) {
    return record != null && record.address != LogRecord.NO_ADDRESS && record.address < address;
  }

  private void writeBase(PartitionIndex log, long index) {
    LogRecord record = LogRecord.createMarker(Kind.BASE, log.partition, index, log.getTerm(index));
    log.setBase(record);
    writer.addRecord(record);
  }

  /** Copies up to about one segment of the unreleased entries in {@code expired} to the head. */
  private void relocateEntries(List<Segment> expired) {
    List<Location> locations = locateUnreleasedEntries(expired);
    reader.readEntries(
        locations,
        entries -> {
          Map<Location, LogRecord> copies = new LinkedHashMap<>();
          for (int i = 0; i < locations.size(); i++) {
            Location location = locations.get(i);
            if (isCurrent(location)) {
              LogRecord copy = new LogRecord(Kind.RELOCATE, location.partition(), entries.get(i));
              copies.put(location, copy);
              writer.addRecord(copy);
            }
          }
          writer.flushAndRun(
              () -> {
                copies.forEach(this::moveEntry);
                finishStep();
              });
        });
  }

  private List<Location> locateUnreleasedEntries(List<Segment> expired) {
    List<Location> locations = new ArrayList<>();
    long byteCount = 0;
    for (Segment segment : expired) {
      for (PartitionIndex log : getPartitionsIn(segment)) {
        long lowestIndex = requireNonNull(segment.indexRanges.get(log.partition)).lowestIndex;
        long highestIndex = log.findHighestIndexIn(segment);
        long index = Math.max(lowestIndex, log.getReleasedIndex() + 1);
        for (; index <= highestIndex && byteCount < settings.segmentBytes(); index++) {
          if (segment.containsAddress(log.slots.getAddress(index))) {
            locations.add(reader.locateEntry(log, index));
            byteCount += log.slots.getEncodedBytes(index);
          }
        }
      }
    }
    locations.sort(Comparator.comparingLong(Location::address));
    return locations;
  }

  private boolean isCurrent(Location location) {
    EntrySlots slots = contents.getPartition(location.partition()).slots;
    return slots.containsEntry(location.index())
        && slots.getAddress(location.index()) == location.address();
  }

  private void moveEntry(Location source, LogRecord copy) {
    if (isCurrent(source)) {
      contents.getPartition(source.partition()).slots.setAddress(source.index(), copy.address);
      segments.findSegment(copy.address).includeEntry(source.partition(), source.index());
    }
  }
}
