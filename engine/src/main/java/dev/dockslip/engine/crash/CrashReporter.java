package dev.dockslip.engine.crash;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Crash;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.Response.CrashEvidence;
import dev.dockslip.storage.log.LogStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Stores this node's recent crashes, and repeats them and its trials to its peers, which answer if
 * they have cleared an input. A cluster without crashes sends nothing. Runs on the event loop.
 */
public final class CrashReporter {
  private static final int MIN_FORMAT_VERSION = 5;
  private static final String METADATA_NAME = "crashes";
  private static final int MAX_CRASH_COUNT = 8;

  /** A peer that restarts must get a report before it can win an election. */
  private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Limits large reports to 100 kB/s per peer. */
  private static final long NANOS_PER_REPORT_BYTE = TimeUnit.MICROSECONDS.toNanos(10);

  /** How long an empty report is repeated, in case it is lost. */
  private static final long EMPTY_REPORT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final int nodeId;
  private final CrashSuspects suspects;
  private final LogStore log;
  private final BiConsumer<Integer, byte[]> peerSender;
  private List<Crash> storedCrashes;
  private List<Long> reportedTrialIds = List.of();
  private long nextReportNanos;
  private long reportEndNanos;

  /** Continues with the stored crashes that have not expired at {@code nowMillis}. */
  public CrashReporter(
      int nodeId,
      CrashSuspects suspects,
      LogStore log,
      BiConsumer<Integer, byte[]> peerSender,
      long nowMillis,
      long nowNanos) {
    this.nodeId = nodeId;
    this.suspects = suspects;
    this.log = log;
    this.peerSender = peerSender;
    nextReportNanos = nowNanos;
    reportEndNanos = nowNanos;
    byte[] stored = log.getMetadata(METADATA_NAME);
    storedCrashes =
        stored == null
            ? List.of()
            : ((CrashEvidence) FrameCodec.decode(stored).message()).crashes();
    for (Crash crash :
        storedCrashes.subList(
            Math.max(0, storedCrashes.size() - MAX_CRASH_COUNT + 1), storedCrashes.size())) {
      long ageMillis = Math.abs(nowMillis - crash.restartTime());
      if (crash.nodeId() == nodeId && ageMillis < CrashSuspects.CRASH_LIFETIME.toMillis()) {
        var _ = suspects.mergeCrash(crash, nowNanos - TimeUnit.MILLISECONDS.toNanos(ageMillis));
      }
    }
  }

  public void tick(long nowNanos, Placement placement) {
    suspects.tick(nowNanos);
    List<Long> trialIds = suspects.listTrialIds();
    if (placement.formatVersion() < MIN_FORMAT_VERSION
        || (nowNanos - nextReportNanos < 0 && reportedTrialIds.containsAll(trialIds))) {
      return;
    }
    List<Crash> crashes = suspects.listCrashes(nodeId);
    if (!crashes.equals(storedCrashes)) {
      storedCrashes = crashes;
      log.putMetadata(METADATA_NAME, encodeEvidence(crashes, List.of()));
    }
    if (!crashes.isEmpty() || !trialIds.isEmpty()) {
      reportEndNanos = nowNanos + EMPTY_REPORT_NANOS;
    }
    nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
    reportedTrialIds = trialIds;
    if (nowNanos - reportEndNanos < 0) {
      byte[] report = encodeEvidence(crashes, trialIds);
      nextReportNanos += report.length * NANOS_PER_REPORT_BYTE;
      placement.listGroups().stream()
          .filter(group -> group.replicas().contains(nodeId))
          .flatMap(group -> group.replicas().stream())
          .filter(peerId -> peerId != nodeId)
          .distinct()
          .forEach(peerId -> peerSender.accept(peerId, report));
    }
  }

  public void handleEvidence(int peerId, CrashEvidence evidence, long nowNanos) {
    List<Crash> reducedCrashes = new ArrayList<>();
    for (Crash crash : evidence.crashes()) {
      if (crash.nodeId() == peerId || suspects.isKnown(crash)) {
        Crash merged = suspects.mergeCrash(crash, nowNanos);
        if (crash.nodeId() == peerId && !merged.equals(crash)) {
          reducedCrashes.add(merged);
        }
      }
    }
    // After the crashes, so that a trial does not seem over before its crash is known.
    suspects.setPeerTrials(peerId, evidence.trialIds(), nowNanos);
    if (!reducedCrashes.isEmpty()) {
      peerSender.accept(peerId, encodeEvidence(reducedCrashes, reportedTrialIds));
    }
  }

  private static byte[] encodeEvidence(List<Crash> crashes, List<Long> trialIds) {
    return FrameCodec.encode(
        new Frame(Frame.NOTIFICATION_ID, new CrashEvidence(crashes, trialIds)));
  }
}
