package dev.dockslip.server.cli;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static dev.dockslip.server.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.Application;
import dev.dockslip.archive.Archive;
import dev.dockslip.archive.ArchiveStream;
import dev.dockslip.archive.CallRecordStore;
import dev.dockslip.archive.Timeline;
import dev.dockslip.archive.store.ObjectStore;
import dev.dockslip.client.Admin;
import dev.dockslip.engine.call.CallRecord;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Placement;
import dev.dockslip.server.DockslipServer;
import dev.dockslip.server.ScriptedApplication;
import dev.dockslip.server.ScriptedCluster;
import dev.dockslip.server.Step;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalClusterBuilder;
import dev.dockslip.server.config.ServerConfiguration;
import dev.dockslip.testsupport.SeaweedServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The documented procedure, with node processes and an S3-compatible store. */
@Tag("program:weed")
class RestoreCommandTest {
  private static final List<String> KEYS = List.of("a", "b", "c", "d", "e", "f");
  private static final String ARCHIVE_URI = "s3://backups/fleet";
  private static final String CALLING_KEY = "calling-key";
  private static final String LOST_CALL_ID = "3e2e8035-9267-83c1-95cc-6a91c6bd4761";

  @TempDir Path directory;

  private final Map<String, String> settings = new TreeMap<>();

  @Test
  void destroyedClusterIsRestoredOntoTwoNodes() throws IOException, InterruptedException {
    try (SeaweedServer server = new SeaweedServer(directory.resolve("store"))) {
      settings.putAll(server.getNodeSettings("fleet"));
      settings.put("archive.upload-interval", "200ms");
      Instant timeBeforeCall = runAndDestroyCluster();
      settings.putAll(RestoreCommand.findClusterSettings(ARCHIVE_URI, settings));
      assertInitTakesTheClusterFromTheArchive();
      // This writes the configuration files, and leaves the data directories empty.
      LocalClusterBuilder builder =
          LocalCluster.builder(Files.createDirectory(directory.resolve("new")))
              .nodeCount(2)
              .founder(_ -> {});
      settings.forEach(builder::setting);
      builder.applicationProvider(ScriptedApplication.class).create().close();

      runCommand("restore", "--config", getFile(1), "--time", "2020-01-01 00:00:00z")
          .expectError("the archive starts at");
      assertThat(runCommand("restore", "--config", getFile(1), "--dry-run").expectSuccess())
          .contains("Lost interval: from ");
      assertThat(
              runCommand("restore", "--config", getFile(1), "--dry-run", "--time", timeBeforeCall)
                  .expectSuccess())
          .contains("These calls are lost", CALLING_KEY);
      recordUnarchivedCall(KEYS.getFirst());
      JsonNode report = runCommand("restore", "--config", getFile(1), "--json").expectJson();
      assertThat(report.get("lost_calls").findValuesAsString("key"))
          .containsExactly(KEYS.getFirst());
      String plan = report.get("plan").asString();
      runCommand("restore", "--config", getFile(1), "--plan", plan).expectError("already holds");
      assertDamagedObjectLeavesNodeStopped(plan);
      runCommand("restore", "--config", getFile(2), "--plan", plan).expectSuccess();

      try (ScriptedCluster cluster = new ScriptedCluster(directory.resolve("new"), settings)) {
        assertThat(cluster.waitUntilPaused(KEYS.getFirst()).error()).contains(LOST_CALL_ID);
        Path dataDirectory = directory.resolve("new");
        assertThat(
                runCommand("key", "retry-all", "--data-directory", dataDirectory).expectSuccess())
            .contains("0 of 0");
        assertThat(
                runCommand("key", "retry-all", "--lost-calls", "--data-directory", dataDirectory)
                    .expectSuccess())
            .contains("1 of 1");
        for (String key : KEYS) {
          cluster.runScript(key, Step.Action.INCREMENT.toStep());
          assertThat(
                  awaitResult(
                      cluster
                          .client
                          .getStateReader()
                          .readValue(ScriptedApplication.SCRIPTS, key, ScriptedApplication.COUNT)))
              .contains(2);
        }
        assertThat(Timeline.formatId(cluster.client.getPlacement().timelineId())).isEqualTo(plan);
      }
    }
  }

  /** Returns an archived time before the call of {@link #CALLING_KEY}. */
  private Instant runAndDestroyCluster() throws IOException {
    try (ScriptedCluster cluster = new ScriptedCluster(directory.resolve("old"), settings)) {
      KEYS.forEach(key -> cluster.runScript(key, Step.Action.INCREMENT.toStep()));
      waitUntilArchived(cluster);
      Instant timeBeforeCall = Instant.now();
      waitUntilArchived(cluster);
      cluster.runScript(CALLING_KEY, Step.Action.CALL.with("hold"));
      waitUntilArchived(cluster);
      waitUntil("the call has a record", this::hasCallRecord);
      assertThat(runCommand("status", "--data-directory", directory.resolve("old")).expectSuccess())
          .contains("Archive lag: ")
          .doesNotContain("NO BACKUP");
      return timeBeforeCall;
    }
  }

  private void waitUntilArchived(ScriptedCluster cluster) {
    Instant time = Instant.now();
    for (Placement.Partition partition : cluster.client.getPlacement().partitions()) {
      waitUntil(
          "partition " + partition.id() + " is archived",
          () -> isArchived(cluster.admin, partition.id(), time));
    }
  }

  private boolean hasCallRecord() {
    ServerConfiguration node =
        LocalCluster.findConfiguration(directory.resolve("old")).orElseThrow();
    try (ObjectStore store = node.archive().openStore()) {
      Archive archive = new Archive(store, node.placement().clusterId());
      return !archive.getCallRecords().listItems(0, 0).isEmpty();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Stores what a call after the last upload leaves, without a race against that upload. */
  private void recordUnarchivedCall(String key) throws IOException {
    ServerConfiguration node = ServerConfiguration.load(getFile(1));
    long time = Instant.now().toEpochMilli();
    CallRecord call =
        new CallRecord(
            new KeyId(ScriptedApplication.SCRIPTS.name(), key),
            LOST_CALL_ID,
            "hold",
            "payments",
            /* partition= */ 0,
            /* recoveryId= */ 0,
            /* term= */ 1,
            /* commitIndex= */ Long.MAX_VALUE,
            time,
            time,
            /* hasArchivedIntent= */ false);
    try (ObjectStore store = node.archive().openStore()) {
      CallRecordStore records = new Archive(store, node.placement().clusterId()).getCallRecords();
      records.writeRecords(
          records
              .createItem(/* timelineId= */ 0, node.nodeId(), time + 1, /* randomId= */ 0)
              .name(),
          call.writeTo(new ByteWriter()));
    }
  }

  private boolean isArchived(Admin admin, int partition, Instant time) {
    // Reading the status commits an entry, so the partition is not idle.
    var _ = awaitResult(admin.getPartitionStatus(partition));
    ServerConfiguration node =
        LocalCluster.findConfiguration(directory.resolve("old")).orElseThrow();
    try (ObjectStore store = node.archive().openStore()) {
      ArchiveStream stream =
          new Archive(store, node.placement().clusterId()).findLastStream(0, partition);
      return stream != null
          && stream.readLastSegment().header().completeTimeMillis() > time.toEpochMilli();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void assertInitTakesTheClusterFromTheArchive() {
    List<Object> arguments =
        new ArrayList<>(
            List.of(
                "init",
                "127.0.0.1",
                "--directory",
                directory.resolve("setup"),
                "--archive",
                ARCHIVE_URI,
                "--restore-from",
                ARCHIVE_URI));
    settings.keySet().stream()
        .filter(name -> name.startsWith("archive.s3."))
        .forEach(name -> arguments.add("--setting=" + name + "=" + settings.get(name)));
    assertThat(runCommand(arguments.toArray()).expectSuccess())
        .contains("dockslip restore --config");
    Placement placement =
        ServerConfiguration.load(directory.resolve("setup/node-1/node.properties")).placement();
    assertThat(placement.clusterId()).hasToString(settings.get("cluster.id"));
    assertThat(placement.partitions()).hasSize(3);
  }

  private void assertDamagedObjectLeavesNodeStopped(String plan) throws IOException {
    ServerConfiguration node = ServerConfiguration.load(getFile(2));
    try (ObjectStore store = node.archive().openStore()) {
      ArchiveStream stream = new Archive(store, node.placement().clusterId()).findLastStream(0, 1);
      String name = stream.getSegmentName(stream.findSegment(Long.MAX_VALUE));
      byte[] intact = store.getObject(name);
      store.putObject(name, Arrays.copyOf(intact, intact.length - 1));
      runCommand("restore", "--config", getFile(2), "--plan", plan)
          .expectError(name + " is truncated");
      runCommand("restore", "--config", getFile(2), "--plan", plan, "--dry-run")
          .expectError(name + " is truncated");
      store.putObject(name, intact);
    }
    Application application =
        new ScriptedApplication()
            .createApplication(
                Map.of(ScriptedApplication.SERVICE_URL_PROPERTY, "http://127.0.0.1/unused"));
    assertThatThrownBy(() -> DockslipServer.start(node, application))
        .hasMessageContaining("incomplete restore");
  }

  private Path getFile(int nodeId) {
    return directory.resolve("new/node-" + nodeId + ".properties");
  }
}
