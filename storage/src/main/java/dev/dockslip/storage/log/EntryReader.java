package dev.dockslip.storage.log;

import dev.dockslip.raft.Entry;
import dev.dockslip.storage.disk.ReadTracker;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads durable entries on the background executor, and verifies them. */
final class EntryReader {
  /** Entries at most this far apart share a read, because a request costs more than its bytes. */
  private static final int MAX_GAP_BYTES = 64 << 10;

  /** The most that one task reads, unless a single entry is longer. */
  private static final int MAX_READ_BYTES = 1 << 20;

  /** Where an entry was stored when it was requested. */
  record Location(int partition, long index, long term, Segment segment, long address, int bytes) {
    long getEndAddress() {
      return address + bytes;
    }
  }

  final ReadTracker readTracker = new ReadTracker();

  private final SegmentChain segments;
  private final IoScheduler scheduler;
  private final int blockBytes;

  EntryReader(SegmentChain segments, IoScheduler scheduler, int blockBytes) {
    this.segments = segments;
    this.scheduler = scheduler;
    this.blockBytes = blockBytes;
  }

  /** Returns the location of the durable entry {@code index} of {@code partition}. */
  Location locateEntry(PartitionIndex partition, long index) {
    EntrySlots slots = partition.slots;
    long address = slots.getAddress(index);
    return new Location(
        partition.partition,
        index,
        slots.getTerm(index),
        segments.findSegment(address),
        address,
        slots.getEncodedBytes(index));
  }

  /** Passes the entries at {@code locations} to {@code callback} later, on the event loop. */
  void readEntries(List<Location> locations, Consumer<List<Entry>> callback) {
    locations.forEach(location -> location.segment().referenceCount++);
    List<Entry> entries = new ArrayList<>(locations.size());
    readRemaining(
        locations,
        entries,
        () -> {
          locations.forEach(location -> segments.releaseReference(location.segment()));
          callback.accept(entries);
        });
  }

  /** Keeps every segment readable until {@link #releaseSegments}, and returns them by address. */
  NavigableMap<Long, Segment> retainSegments() {
    NavigableMap<Long, Segment> segmentsByAddress = new TreeMap<>();
    for (Segment segment : segments.getSegments()) {
      segment.referenceCount++;
      segmentsByAddress.put(segment.startAddress, segment);
    }
    return segmentsByAddress;
  }

  void releaseSegments(Collection<Segment> retained) {
    retained.forEach(segments::releaseReference);
  }

  /** Reads from a retained segment on the calling thread. Returns null if that fails the log. */
  @Nullable Entry readNow(Location location) {
    List<Entry> entries = new ArrayList<>(1);
    scheduler.runReportingFailure(() -> readRun(List.of(location), entries));
    return entries.isEmpty() ? null : entries.getFirst();
  }

  private void readRemaining(List<Location> locations, List<Entry> entries, Runnable completion) {
    if (entries.size() == locations.size()) {
      scheduler.runOnEventLoop(completion);
      return;
    }
    scheduler.runInBackground(
        () -> {
          for (int readBytes = 0;
              readBytes < MAX_READ_BYTES && entries.size() < locations.size(); ) {
            // A short request is charged as a gap, which bounds the requests of one task.
            readBytes += MAX_GAP_BYTES + readRun(findRun(locations, entries.size()), entries);
          }
          readRemaining(locations, entries, completion);
        });
  }

  /** Returns the locations from {@code start} on that one request should read. */
  private static List<Location> findRun(List<Location> locations, int start) {
    Location first = locations.get(start);
    int end = start + 1;
    for (; end < locations.size(); end++) {
      Location next = locations.get(end);
      long gapBytes = next.address() - locations.get(end - 1).getEndAddress();
      if (next.segment().startAddress != first.segment().startAddress
          || gapBytes < 0
          || gapBytes > MAX_GAP_BYTES
          || next.getEndAddress() - first.address() > MAX_READ_BYTES) {
        break;
      }
    }
    return locations.subList(start, end);
  }

  /** Adds the entries of {@code run} to {@code entries}, and returns the bytes read. */
  private int readRun(List<Location> run, List<Entry> entries) throws IOException {
    Segment segment = run.getFirst().segment();
    long startAddress = run.getFirst().address() / blockBytes * blockBytes;
    int byteCount = (int) (run.getLast().getEndAddress() - startAddress);
    ReadTracker.Epoch epoch = readTracker.startRead();
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer buffer = Blocks.allocateBuffer(arena, byteCount, blockBytes);
      segment.file.handle().read(startAddress - segment.startAddress, buffer);
      buffer.clear();
      for (Location location : run) {
        entries.add(decodeEntry(buffer, (int) (location.address() - startAddress), location));
      }
    } catch (IOException failure) {
      try {
        segments.deleteSummary(segment);
      } catch (IOException deletionFailure) {
        failure.addSuppressed(deletionFailure);
      }
      throw failure;
    } finally {
      epoch.finishRead();
    }
    return byteCount;
  }

  private static Entry decodeEntry(ByteBuffer buffer, int start, Location location)
      throws CorruptLogException {
    if (LogRecord.isValid(buffer, start, start + location.bytes())) {
      LogRecord record = LogRecord.decode(buffer, start, location.address());
      if (record.partition == location.partition()
          && record.entry.index() == location.index()
          && record.entry.term() == location.term()) {
        return record.entry;
      }
    }
    throw new CorruptLogException(
        "entry %d of partition %d is damaged, at offset %d of %s"
            .formatted(
                location.index(),
                location.partition(),
                location.address() - location.segment().startAddress,
                location.segment().file.getName()));
  }
}
