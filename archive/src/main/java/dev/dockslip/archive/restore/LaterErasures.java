package dev.dockslip.archive.restore;

import dev.dockslip.archive.Archive;
import dev.dockslip.archive.ArchiveStream;
import dev.dockslip.archive.ErasureLedger;
import dev.dockslip.archive.restore.PlannedErasures.StreamBounds;
import dev.dockslip.engine.input.ErasedInputs;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.raft.Entry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The erasures of one partition, in any history, that the cut of a restore lacks. */
public final class LaterErasures {
  /**
   * The part of a stream that follows the cut.
   *
   * @param lastIndexesByKey for each erased key, the entry of its last erasure
   */
  private record LostLog(StreamBounds bounds, long cutIndex, Map<KeyId, Long> lastIndexesByKey) {}

  private final RestorePlan plan;
  private final PartitionPlan partition;
  private final List<StreamBounds> streams;
  private final Archive archive;
  private final Executor readExecutor;
  private final CutErasures cutErasures;

  /** The logs of the partition, and of its ancestors in later timelines, which may lack a split. */
  private final Map<StreamBounds, LostLog> ownLogs = new HashMap<>();

  private final Set<KeyId> keyIds = new LinkedHashSet<>();

  private final Map<KeyId, Long> lastErasureTimes = new HashMap<>();

  /** Reads the partition's ledgers from {@code archive}, which has the source of {@code plan}. */
  public LaterErasures(
      RestorePlan plan, PartitionPlan partition, Archive archive, Executor readExecutor)
      throws IOException {
    this(plan, partition, plan.requireErasures().streams(), archive, readExecutor);
  }

  LaterErasures(
      RestorePlan plan,
      PartitionPlan partition,
      List<StreamBounds> streams,
      Archive archive,
      Executor readExecutor)
      throws IOException {
    this.plan = plan;
    this.partition = partition;
    this.streams = streams;
    this.archive = archive;
    this.readExecutor = readExecutor;
    cutErasures = new CutErasures(plan, archive, readExecutor);
    for (StreamBounds bounds : streams) {
      PartitionPlan recorder = findRecorder(bounds);
      if (recorder != null) {
        LostLog log = readLedger(bounds, recorder);
        ownLogs.put(bounds, log);
        keyIds.addAll(log.lastIndexesByKey().keySet());
      }
    }
  }

  public Set<KeyId> getKeys() {
    return Collections.unmodifiableSet(keyIds);
  }

  /** Returns when the last of these erasures of {@code keyId} finished, or 0 if it has none. */
  long getLastErasureTime(KeyId keyId) {
    return lastErasureTimes.getOrDefault(keyId, 0L);
  }

  /**
   * Passes the row key of each of those keys' {@link ErasedInputs} to {@code consumer}, and returns
   * a checksum of the keys and inputs.
   */
  int readInputs(Consumer<byte[]> consumer) throws IOException {
    CRC32C checksum = new CRC32C();
    keyIds.forEach(keyId -> checksum.update(keyId.getRowKey()));
    Consumer<byte[]> rowKeyConsumer = consumer.andThen(checksum::update);
    List<LostLog> logs = keyIds.isEmpty() ? List.of() : listLostLogs();
    for (LostLog log : logs) {
      Map<KeyId, Long> lastIndexesByKey = new HashMap<>(log.lastIndexesByKey());
      // An erasure also covers the whole of each earlier stream.
      logs.stream()
          .filter(other -> isLater(other.bounds(), log.bounds()))
          .flatMap(other -> other.lastIndexesByKey().keySet().stream())
          .forEach(keyId -> lastIndexesByKey.put(keyId, Long.MAX_VALUE));
      lastIndexesByKey.keySet().retainAll(keyIds);
      if (!lastIndexesByKey.isEmpty()) {
        readLog(new LostLog(log.bounds(), log.cutIndex(), lastIndexesByKey), rowKeyConsumer);
      }
    }
    return (int) checksum.getValue();
  }

  private static boolean isLater(StreamBounds first, StreamBounds second) {
    return first.timelineId() > second.timelineId()
        || (first.timelineId() == second.timelineId()
            && first.partition() == second.partition()
            && first.recoveryId() > second.recoveryId());
  }

  /** Includes the partitions that the cut lacks, because a split may have moved a key there. */
  private List<LostLog> listLostLogs() throws IOException {
    List<LostLog> logs = new ArrayList<>();
    for (StreamBounds bounds : streams) {
      LostLog ownLog = ownLogs.get(bounds);
      if (ownLog != null) {
        logs.add(ownLog);
      } else if (plan.partitions().stream()
          .noneMatch(restored -> restored.partition() == bounds.partition())) {
        logs.add(createLog(bounds, /* cutIndex= */ 0, readKeys(bounds, /* cutIndex= */ 0)));
      }
    }
    return logs;
  }

  /** Returns the partition of {@code bounds} if its erasures count for this one, or else null. */
  private @Nullable PartitionPlan findRecorder(StreamBounds bounds) {
    if (bounds.timelineId() == plan.source().id()) {
      return bounds.partition() == partition.partition()
              && bounds.recoveryId() >= partition.recoveryId()
          ? partition
          : null;
    }
    PartitionPlan recorder = partition;
    while (recorder != null && recorder.partition() != bounds.partition()) {
      recorder = findParent(recorder);
    }
    return recorder;
  }

  private @Nullable PartitionPlan findParent(PartitionPlan child) {
    return plan.partitions().stream()
        .filter(parent -> parent.point().summary().getChildren().containsKey(child.partition()))
        .findAny()
        .orElse(null);
  }

  private LostLog readLedger(StreamBounds bounds, PartitionPlan recorder) throws IOException {
    boolean hasCut =
        bounds.timelineId() == plan.source().id() && bounds.recoveryId() == partition.recoveryId();
    long cutIndex = hasCut ? partition.point().entry().index() : 0;
    Map<ErasureLedger.Item, List<KeyId>> keysByItem = readKeys(bounds, cutIndex);
    boolean isImporting =
        findParent(partition) != null
            && !partition.point().summary().getImportProgress().isActive();
    if (!hasCut || isImporting) {
      cutErasures.removeKnownErasures(bounds.openStream(archive), keysByItem, recorder, partition);
    }
    keysByItem.forEach(
        (item, keys) ->
            keys.forEach(
                keyId -> lastErasureTimes.merge(keyId, item.time().toEpochMilli(), Math::max)));
    return createLog(bounds, cutIndex, keysByItem);
  }

  private Map<ErasureLedger.Item, List<KeyId>> readKeys(StreamBounds bounds, long cutIndex)
      throws IOException {
    ArchiveStream stream = bounds.openStream(archive);
    return cutErasures.readKeys(
        stream,
        bounds.lastItemIndex() <= cutIndex
            ? List.of()
            : stream.getErasures().listItems().stream()
                .filter(item -> item.index() > cutIndex && item.index() <= bounds.lastItemIndex())
                .toList());
  }

  private static LostLog createLog(
      StreamBounds bounds, long cutIndex, Map<ErasureLedger.Item, List<KeyId>> keysByItem) {
    Map<KeyId, Long> lastIndexesByKey = new LinkedHashMap<>();
    keysByItem.forEach(
        (item, keys) -> keys.forEach(keyId -> lastIndexesByKey.put(keyId, item.index())));
    return new LostLog(bounds, cutIndex, lastIndexesByKey);
  }

  private void readLog(LostLog log, Consumer<byte[]> consumer) throws IOException {
    long lastIndex =
        Math.min(log.bounds().lastEntryIndex(), Collections.max(log.lastIndexesByKey().values()));
    LostLogReader.readEntries(
        log.bounds().openStream(archive),
        range -> range.lastIndex() > log.cutIndex() && range.previousIndex() < lastIndex,
        readExecutor,
        entry -> {
          if (entry.type() == Entry.Type.COMMAND
              && entry.index() > log.cutIndex()
              && entry.index() <= lastIndex) {
            ErasedInputs.listRowKeys(
                    entry.payload(),
                    keyId -> entry.index() <= log.lastIndexesByKey().getOrDefault(keyId, 0L))
                .forEach(consumer);
          }
        });
  }
}
