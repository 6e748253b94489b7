package dev.dockslip.storage.log;

import static java.util.Objects.requireNonNull;

import dev.dockslip.storage.disk.Disk;
import dev.dockslip.storage.log.LogStore.Condition;
import dev.dockslip.storage.log.Manifest.SegmentReference;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens a log directory: creates, recovers or replaces its log. A crash at any step leaves a
 * directory that opens with the same condition.
 *
 * <p>The directory holds the two manifest files, the segment files and their summaries, the files
 * of {@link DirectoryIdentity} and, after corruption, the files of the damaged log.
 */
final class LogRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogRecovery.class);

  private static final String DAMAGED_PREFIX = "damaged-";

  private final Disk disk;
  private final DirectoryIdentity identity;

  /** The segment files that are open. */
  private final Map<Long, SegmentFile> segmentFiles = new TreeMap<>();

  private ManifestStore manifestStore;

  private LogRecovery(Disk disk) throws IOException {
    this.disk = disk;
    identity = new DirectoryIdentity(disk);
    manifestStore = new ManifestStore(disk);
  }

  static RecoveredLog recoverLog(Disk disk) throws IOException {
    LogRecovery recovery = new LogRecovery(disk);
    try {
      return recovery.resumeLog(recovery.loadManifest());
    } catch (CorruptLogException e) {
      LOGGER.error(
          "The write-ahead log in {} is corrupt: {}. Its files are kept as {}*",
          disk,
          e.getMessage(),
          DAMAGED_PREFIX);
      recovery.quarantineFiles();
      return recovery.resumeLog(recovery.createLog(Condition.CORRUPT));
    }
  }

  private Manifest loadManifest() throws IOException {
    Manifest manifest = manifestStore.load();
    if (manifest != null) {
      return manifest;
    }
    // The first manifest is durable before the first segment file is created.
    if (!SegmentFile.listNumbers(disk).isEmpty()) {
      throw new CorruptLogException("both manifest files are damaged or missing");
    }
    // Damaged files without a log remain from a crash between setting them aside and this step.
    return createLog(listDamagedFiles().isEmpty() ? Condition.EMPTY : Condition.CORRUPT);
  }

  private Manifest createLog(Condition condition) throws IOException {
    identity.createFile();
    Manifest manifest =
        new Manifest(
            0, identity.computeFingerprint(), disk.createNonce(), 0, 0, condition, List.of());
    manifestStore.write(manifest);
    return manifest;
  }

  /** Replays the log of {@code manifest}, syncs it, and seals it with a new manifest. */
  private RecoveredLog resumeLog(Manifest manifest) throws IOException {
    for (long number : SegmentFile.listNumbers(disk)) {
      segmentFiles.put(number, SegmentFile.open(disk, number));
    }
    List<Segment> segments = findSegments(manifest);
    LogContents contents = new LogContents();
    Segment head = segments.getLast();
    // An invalid file may have held the next manifest, whose generation the link then records.
    boolean hasInvalidFile = manifestStore.hasInvalidFile();
    Manifest newestPossible = hasInvalidFile ? manifest.incrementGeneration() : manifest;
    long position;
    Condition condition;
    try (Arena arena = Arena.ofConfined()) {
      LogReplayer replayer = new LogReplayer(manifest, contents, disk, arena);
      // A copy does not vote, so it may end before its seal like any older copy.
      boolean isCopyOfOpenLog =
          identity.isCopyOfOpenLog(manifest) && identity.isCopyOfOpenLog(newestPossible);
      replayer.replaySegments(segments, isCopyOfOpenLog ? 0 : manifest.sealedAddress());
      replayer.verifyEnd(head, hasInvalidFile && !isCopyOfOpenLog);
      position = replayer.getPosition();
      condition = replayer.getCondition();
    }
    // If only the process died, the last batch may be readable without being durable.
    head.file.handle().sync();
    identity.createFile();
    boolean isCopy =
        !identity.matchesManifest(
            head.endAddress > manifest.sealedAddress() ? newestPossible : manifest);

    identity.prepareLink(isCopy);
    if (condition == Condition.INTACT && isCopy) {
      LOGGER.warn("The write-ahead log in {} is a copy", disk);
      condition = Condition.COPIED;
    }
    Manifest newManifest =
        new Manifest(
            newestPossible.generation() + 1,
            identity.computeFingerprint(),
            disk.createNonce(),
            head.endAddress,
            position,
            condition,
            Segment.toReferences(segments));
    manifestStore.write(newManifest);
    // The new link exposes a restore once the rewritten identity file no longer can.
    identity.recordGeneration(newManifest.generation());
    identity.invalidateChangeTimeFingerprint(newManifest);
    segments.forEach(segment -> segmentFiles.remove(segment.file.number()));
    return new RecoveredLog(
        manifestStore, newManifest, contents, segments, List.copyOf(segmentFiles.values()));
  }

  /** Returns the segments of {@code manifest} or, for a new log, a first segment. */
  private List<Segment> findSegments(Manifest manifest) throws IOException {
    if (manifest.segments().isEmpty()) {
      if (!segmentFiles.containsKey(0L)) {
        segmentFiles.put(0L, SegmentFile.open(disk, 0));
      }
      return List.of(new Segment(requireNonNull(segmentFiles.get(0L)), 0));
    }
    List<Segment> segments = new ArrayList<>();
    for (SegmentReference reference : manifest.segments()) {
      SegmentFile file = segmentFiles.get(reference.fileNumber());
      if (file == null) {
        throw new CorruptLogException(
            "file " + SegmentFile.formatName(reference.fileNumber()) + " is missing");
      }
      segments.add(new Segment(file, reference.startAddress()));
    }
    return segments;
  }

  /**
   * Renames the log's files, in place of those of an earlier damaged log. The identity file is
   * deleted in between, so that a repetition after a crash keeps the files already renamed.
   */
  private void quarantineFiles() throws IOException {
    manifestStore.close();
    for (SegmentFile file : segmentFiles.values()) {
      file.handle().close();
      SegmentSummary.deleteFile(disk, file);
    }
    segmentFiles.clear();
    if (disk.listFiles().contains(DirectoryIdentity.FILE_NAME)) {
      for (String name : listDamagedFiles()) {
        disk.deleteFile(name);
      }
      disk.syncDirectory();
      disk.deleteFile(DirectoryIdentity.FILE_NAME);
      disk.syncDirectory();
    }
    List<String> names = new ArrayList<>(ManifestStore.FILE_NAMES);
    SegmentFile.listNumbers(disk).forEach(number -> names.add(SegmentFile.formatName(number)));
    List<String> damagedNames = listDamagedFiles();
    for (String name : names) {
      if (damagedNames.contains(DAMAGED_PREFIX + name)) {
        disk.deleteFile(name);
      } else {
        disk.renameFile(name, DAMAGED_PREFIX + name);
      }
    }
    disk.syncDirectory();
    manifestStore = new ManifestStore(disk);
  }

  private List<String> listDamagedFiles() throws IOException {
    return disk.listFiles().stream().filter(name -> name.startsWith(DAMAGED_PREFIX)).toList();
  }
}
