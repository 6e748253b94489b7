package dev.dockslip.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.server.api.ApiClient;
import dev.dockslip.server.cluster.LocalNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The files of real nodes lose an erased key's bytes, and keep all else. */
class ErasedBytesTest {
  /** Has no repeated sequence, so each compressor stores its first occurrence literally. */
  private static final String MARKER = "q7Zx9Kw2Vb4Nj6Hg";

  private static final String KEPT_MARKER = "R3tY5uI8oP1aS0dF";

  @Test
  void noFileHasTheMarkerOnceEveryNodeReportsItsPurge(@TempDir Path directory) throws IOException {
    try (ScriptedCluster cluster =
        new ScriptedCluster(directory, Map.of("erasure.deadline", "2s"))) {
      String key = "key-" + MARKER;
      for (String marker : List.of(MARKER, KEPT_MARKER)) {
        cluster.runScript(
            "key-" + marker,
            Step.Action.RECORD.with(marker.repeat(50)),
            Step.Action.PUT_ENTRY.with(marker, marker.repeat(200)),
            Step.Action.SET_TIMER.with(marker, "PT100H"),
            Step.Action.SET_CARRIER.with(marker),
            Step.Action.EMIT.with(marker));
      }
      cluster
          .submitScript(
              key,
              Step.Action.FAIL_TERMINALLY_UNTIL_FILE_EXISTS.with(cluster.getSignalFile(MARKER)))
          .join();
      awaitPurges(cluster, Instant.now());
      cluster.nodes.getNode(3).kill();
      assertThat(findFiles(List.of(cluster.nodes.getNode(3))))
          .anyMatch(file -> file.endsWith(".rows"))
          .anyMatch(file -> file.endsWith(".sst"));

      new ApiClient(cluster.nodes.getNode(1).getHttpUrl())
          .post("/v1/keys/script/" + key + "/erase", "")
          .expectStatus(200);
      cluster.nodes.start();
      awaitPurges(cluster, Instant.now());

      cluster.nodes.getNodes().forEach(LocalNode::kill);
      assertThat(findFiles(cluster.nodes.getNodes())).isEmpty();
      cluster.nodes.start();
      assertThat(cluster.readHistory("key-" + KEPT_MARKER)).containsExactly(KEPT_MARKER.repeat(50));
      assertThat(cluster.readHistory(key)).isEmpty();
    }
  }

  /** Waits until each node reports that nothing deleted before {@code time} is left. */
  private static void awaitPurges(ScriptedCluster cluster, Instant time) {
    for (LocalNode node : cluster.nodes.getNodes()) {
      ApiClient api = new ApiClient(node.getHttpUrl());
      for (Instant purged = readPurgedTime(api);
          !purged.isAfter(time);
          purged = readPurgedTime(api)) {
        // A cycle needs about 100 fsyncs, so each one has a timeout of its own.
        Instant previous = purged;
        Conditions.waitUntil(
            "node " + node.getId() + " has purged again",
            () -> readPurgedTime(api).isAfter(previous.plusMillis(100)));
      }
    }
  }

  /** Returns a lower bound on the time before which the node has purged everything. */
  private static Instant readPurgedTime(ApiClient api) {
    Instant requestTime = Instant.now();
    Matcher lag =
        Pattern.compile("(?m)^dockslip_erasure_lag_seconds (.*)$")
            .matcher(api.get("/metrics").text());
    return lag.find()
        ? requestTime.minusMillis((long) Math.ceil(1000 * Double.parseDouble(lag.group(1))))
        : Instant.EPOCH;
  }

  private static List<String> findFiles(List<LocalNode> stoppedNodes) throws IOException {
    List<String> found = new ArrayList<>();
    for (LocalNode node : stoppedNodes) {
      try (Stream<Path> files = Files.walk(node.getDataDirectory())) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          String text = Files.readString(file, StandardCharsets.ISO_8859_1);
          if (text.contains(MARKER)
              || text.toLowerCase(Locale.ROOT)
                  .contains(HexFormat.of().formatHex(MARKER.getBytes(UTF_8)))) {
            found.add(file.toString());
          }
        }
      }
    }
    return found;
  }
}
