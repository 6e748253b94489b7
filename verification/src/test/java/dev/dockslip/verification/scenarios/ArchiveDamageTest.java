package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.Application;
import dev.dockslip.archive.ArchiveStream;
import dev.dockslip.archive.SegmentRange;
import dev.dockslip.archive.restore.ActiveVersions;
import dev.dockslip.archive.restore.RestorePlan;
import dev.dockslip.archive.restore.RestorePlanner;
import dev.dockslip.archive.restore.RestoreTarget;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stray and damaged files stop only what needs them. */
class ArchiveDamageTest extends ArchiveScenario {
  private static final Duration UPLOAD_DURATION = Duration.ofSeconds(3);

  private final NavigableMap<String, byte[]> objects = store.getObjects();

  @BeforeEach
  void startArchivedCluster() {
    startCluster();
    processEvent("key", "first");
    runFor(UPLOAD_DURATION);
  }

  @Test
  void strayFilesInEveryDirectoryStopNothing() throws IOException {
    String root = cluster.getPlacement().clusterId() + "/";
    String timeline = root + "0000000000000000/";
    for (String directory :
        List.of("plans/", "0000000000000000/receipts/", "0000000000000000/deployments/")) {
      objects.put(root + directory + "Thumbs.db", new byte[0]);
    }
    objects.put(timeline + "0/0000000000000000/erasures/Thumbs.db", new byte[0]);
    for (String name : List.copyOf(objects.keySet())) {
      for (int end = name.indexOf('/'); end >= 0; end = name.indexOf('/', end + 1)) {
        for (String stray : List.of(".DS_Store", "Thumbs.db", "@eaDir/file", "notes/file")) {
          objects.put(name.substring(0, end + 1) + stray, new byte[0]);
        }
      }
    }

    restartAllNodes(Duration.ofSeconds(1));
    processEvent("key", "second");
    runFor(UPLOAD_DURATION);

    assertThat(verifyArchive().problems()).isEmpty();
    getArchive().deleteObjects(listExpiredObjects(getTrueTime()));
    restoreCluster(RestoreTarget.LATEST, 3);
    assertThat(readCount("key")).isEqualTo(2);
  }

  @Test
  void copiedObjectStopsNoNodeAndARenamedLastSegmentIsNamed() throws IOException {
    String timeline = getArchive().getTimelineName(0);
    objects.put(timeline + ".bak", objects.get(timeline));
    restartAllNodes(Duration.ofSeconds(1));
    Set<String> earlierNames = Set.copyOf(objects.keySet());
    processEvent("key", "second");
    runFor(UPLOAD_DURATION);
    destroyCluster(3);
    assertThat(verifyArchive().problems()).singleElement().asString().contains(".bak is foreign");

    for (String name : List.copyOf(objects.keySet())) {
      if (name.contains("/log/") && !earlierNames.contains(name)) {
        objects.put(name + ".gz", objects.remove(name));
      }
    }

    assertThatThrownBy(() -> savePlan(RestoreTarget.LATEST)).hasMessageContaining(".gz is foreign");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damageAfterTheTimeDoesNotStopItsRestore(boolean keepsHeader) throws IOException {
    Instant time = getTrueTime();
    runFor(Duration.ofSeconds(15));
    ArchiveStream stream = getArchive().getStream(0, 0, 0);
    Set<SegmentRange> earlierRanges = Set.copyOf(stream.listAllSegments());
    for (int count = 0; count < 12; count++) {
      processEvent("key", "later");
      runFor(Duration.ofSeconds(count % 4 == 0 ? 12 : 2));
    }
    destroyCluster(3);
    RestoreTarget target = new RestoreTarget(null, null, time);
    long expectedIndex = getCutIndex(RestorePlanner.previewPlan(getArchive(), target));

    for (SegmentRange range : stream.listAllSegments()) {
      if (!earlierRanges.contains(range)) {
        String name = stream.getSegmentName(range);
        byte[] intact = objects.get(name);
        objects.put(name, Arrays.copyOf(intact, keepsHeader ? intact.length - 1 : 0));
        RestorePlan plan = RestorePlanner.previewPlan(getArchive(), target);
        plan.verifyObjects(getArchive(), Runnable::run, Runnable::run);
        assertThat(getCutIndex(plan)).as(name).isEqualTo(expectedIndex);
        objects.put(name, intact);
      }
    }
  }

  @Test
  void damageAtTheTimeIsNamedAndNotSkipped() throws IOException {
    processEvent("key", "second");
    runFor(UPLOAD_DURATION);
    ArchiveStream stream = getArchive().getStream(0, 0, 0);
    String name =
        stream.getSegmentName(stream.findSegmentEndingAt(getArchive().findLastEntry(0, 0).index()));
    Instant time = getTrueTime();
    destroyCluster(3);
    objects.put(name, new byte[0]);

    assertThatThrownBy(() -> savePlan(new RestoreTarget(null, null, time)))
        .hasMessageContaining(name + " is truncated");
  }

  @Test
  void verificationNamesADamagedDeployment() throws IOException {
    getArchive().writeActiveVersion(0, 1, "second");
    String name =
        objects.keySet().stream()
            .filter(key -> key.contains("/deployments/"))
            .findAny()
            .orElseThrow();
    objects.put(name, new byte[5]);

    assertThat(verifyArchive().problems()).singleElement().asString().contains(name);
  }

  @Test
  void restoredTimelineHasItsSourcesVersionUntilItsNodesRecordTheirs() throws IOException {
    getArchive().writeActiveVersion(0, 1, "second");
    destroyCluster(3);
    long planId = savePlan(RestoreTarget.LATEST).timelineId();
    assertThat(ActiveVersions.findVersion(getArchive(), planId)).isEqualTo("second");

    long timelineId = restoreCluster(RestoreTarget.LATEST, 3).timelineId();
    runFor(Duration.ofSeconds(15));
    getArchive().deleteObjects(listExpiredObjects(getTrueTime()));

    assertThat(getArchive().listTimelineIds()).containsExactly(timelineId);
    assertThat(ActiveVersions.findVersion(getArchive(), timelineId))
        .isEqualTo(Application.DEFAULT_VERSION);
  }

  private static long getCutIndex(RestorePlan plan) {
    return plan.partitions().getFirst().point().entry().index();
  }
}
