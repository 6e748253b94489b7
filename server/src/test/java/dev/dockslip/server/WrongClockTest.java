package dev.dockslip.server;

import static dev.dockslip.server.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.archive.ArchiveException;
import dev.dockslip.archive.restore.RestoreTarget;
import dev.dockslip.server.api.ApiClient;
import dev.dockslip.server.cluster.LoopbackPorts;
import dev.dockslip.server.config.ServerConfiguration;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An embedded node whose wall clock differs from that of this machine. */
class WrongClockTest {
  private static final Pattern ERASURE_LAG =
      Pattern.compile("(?m)^dockslip_erasure_lag_seconds (.*)$");

  private final int basePort = LoopbackPorts.reserveRange(3);
  private final Map<String, String> settings =
      new HashMap<>(
          Map.of(
              "node.id", "1",
              "node.data-directory", "node",
              "cluster.id", "0b6f3f0e-8c1d-4c57-9d0a-2f4f5a6b7c8d",
              "cluster.partitions", "1",
              "member.1.client-address", "127.0.0.1:" + basePort,
              "member.1.peer-address", "127.0.0.1:" + (basePort + 1),
              "listen.http", "127.0.0.1:" + (basePort + 2),
              "log.retention", "8MiB",
              "limits.min-free-disk", "16MiB"));

  @TempDir Path directory;

  private volatile Duration clockOffset = Duration.ZERO;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgesContinueAfterAFastClockIsCorrected(boolean restarts) throws IOException {
    settings.put("erasure.deadline", "1s");
    clockOffset = Duration.ofHours(1);
    DockslipServer.bootstrap(parseSettings());
    try (DockslipServer _ = startServer()) {
      waitForPurge();
      if (!restarts) {
        clockOffset = Duration.ZERO;
        waitForPurge();
        return;
      }
    }
    clockOffset = Duration.ZERO;
    try (DockslipServer _ = startServer()) {
      waitForPurge();
    }
  }

  /** The node's clock is slow, so that of the restoring machine is fast in comparison. */
  @Test
  void restoreWatchesTheOldClusterWhateverTheTimeOfItsLastUpload() throws IOException {
    Files.createDirectory(directory.resolve("archive"));
    settings.putAll(Map.of("archive.uri", "archive", "archive.upload-interval", "100ms"));
    clockOffset = Duration.ofHours(-1);
    DockslipServer.bootstrap(parseSettings());
    try (ClusterRestore restore = new ClusterRestore(parseSettings())) {
      try (DockslipServer _ = startServer()) {
        waitUntil("the archive has a backup", () -> hasBackup(restore));
      }
      long startNanos = System.nanoTime();

      var _ = restore.createPlan(RestoreTarget.LATEST, List.of());

      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThanOrEqualTo(parseSettings().archive().uploads().getMaxSilence());
    }
  }

  private static boolean hasBackup(ClusterRestore restore) {
    try {
      var _ = restore.previewPlan(RestoreTarget.LATEST);
      return true;
    } catch (ArchiveException _) {
      return false;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Waits until the node reports that nothing deleted before now is left. */
  private void waitForPurge() {
    long startNanos = System.nanoTime();
    ApiClient api = new ApiClient(URI.create("http://" + settings.get("listen.http")));
    waitUntil(
        "the node has purged",
        () -> {
          double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
          Matcher lag = ERASURE_LAG.matcher(api.get("/metrics").text());
          assertThat(lag.find()).isTrue();
          double lagSeconds = Double.parseDouble(lag.group(1));
          assertThat(lagSeconds).isNotNegative();
          return lagSeconds < elapsedSeconds - 0.1;
        });
  }

  private ServerConfiguration parseSettings() {
    return ServerConfiguration.parse(settings, directory);
  }

  private DockslipServer startServer() throws IOException {
    Application application =
        new ScriptedApplication()
            .createApplication(
                Map.of(ScriptedApplication.SERVICE_URL_PROPERTY, "http://127.0.0.1/unused"));
    return DockslipServer.start(
        parseSettings(), application, () -> Instant.now().plus(clockOffset));
  }
}
