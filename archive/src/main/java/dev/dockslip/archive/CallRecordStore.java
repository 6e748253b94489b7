package dev.dockslip.archive;

import dev.dockslip.engine.call.CallRecord;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The objects that consist of {@link CallRecord}s. Thread-safe; methods block.
 *
 * <pre>
 * TIMELINE/calls/NODE/END_TIME-RANDOM  a node's records, which it replaces as they grow
 * plans/TIMELINE-PARTITION-NUMBER      those that the restore into that timeline has lost
 * </pre>
 */
public final class CallRecordStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(CallRecordStore.class);

  /** How long a node adds records to one object. */
  public static final Duration OBJECT_WINDOW = Duration.ofSeconds(10);

  /** A node's object. The {@link CallRecord#recordTime} of each record precedes {@code endTime}. */
  public record Item(String name, long timelineId, long endTime) {}

  /** An object of a plan. */
  public record Chunk(String name, long timelineId) {}

  private final Archive archive;
  private final String planDirectory;

  CallRecordStore(Archive archive, String planDirectory) {
    this.archive = archive;
    this.planDirectory = planDirectory;
  }

  public Item createItem(long timelineId, int nodeId, long endTime, long randomId) {
    return new Item(
        getDirectory(timelineId)
            + Names.formatNumber(nodeId)
            + "/"
            + Names.formatNumbers(endTime, randomId),
        timelineId,
        endTime);
  }

  public String getChunkName(long timelineId, int partition, int number) {
    return planDirectory + Names.formatNumbers(timelineId, partition, number);
  }

  /** Lists the items from {@code minTimelineId} on whose end is at least {@code minEndTime}. */
  public List<Item> listItems(long minTimelineId, long minEndTime) throws IOException {
    List<Item> items = new ArrayList<>();
    for (long timelineId : archive.listTimelineIds()) {
      if (timelineId < minTimelineId) {
        continue;
      }
      String directory = getDirectory(timelineId);
      for (String node : Names.listDirectories(archive.getStore(), directory, 1)) {
        items.addAll(listItems(timelineId, (int) Names.parseNumber(directory, node), minEndTime));
      }
    }
    return items;
  }

  /** Lists those of one timeline and node, the oldest first. */
  public List<Item> listItems(long timelineId, int nodeId, long minEndTime) throws IOException {
    List<Item> items = new ArrayList<>();
    String directory = getDirectory(timelineId) + Names.formatNumber(nodeId) + "/";
    String startAfter = Names.formatNumber(Math.max(0, minEndTime));
    for (String name :
        Names.listObjects(archive.getStore(), directory, 2, startAfter, Integer.MAX_VALUE)) {
      items.add(new Item(directory + name, timelineId, Names.parseNumbers(directory, name, 2)[0]));
    }
    return items;
  }

  public List<Chunk> listChunks() throws IOException {
    List<Chunk> chunks = new ArrayList<>();
    for (String name : Names.listObjects(archive.getStore(), planDirectory, 3)) {
      chunks.add(new Chunk(planDirectory + name, Names.parseNumbers(planDirectory, name, 3)[0]));
    }
    return chunks;
  }

  /** Creates or replaces the object {@code name}, with the consecutive encoded {@code records}. */
  public void writeRecords(String name, ByteWriter records) throws IOException {
    var _ = archive.writeBody(name, records);
  }

  public List<CallRecord> readRecords(String name) throws IOException {
    List<CallRecord> records = new ArrayList<>();
    for (ByteReader reader = archive.readBody(name); reader.hasRemaining(); ) {
      records.add(CallRecord.readFrom(reader));
    }
    return records;
  }

  /** Like {@link #readRecords}. A damaged object is logged, since it must stop no recovery. */
  public List<CallRecord> readIntactRecords(String name) throws IOException {
    try {
      return readRecords(name);
    } catch (ArchiveException damage) {
      LOGGER.warn("The calls of this object pause no key: {}", damage.getMessage());
      return List.of();
    }
  }

  private String getDirectory(long timelineId) {
    return archive.getDirectory() + Names.formatNumber(timelineId) + "/calls/";
  }
}
