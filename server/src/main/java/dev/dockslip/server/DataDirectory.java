package dev.dockslip.server;

import dev.dockslip.engine.replication.LogTrust;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Placement;
import dev.dockslip.server.config.ConfigurationException;
import dev.dockslip.server.config.ServerConfiguration;
import dev.dockslip.server.containment.RunningInputs;
import dev.dockslip.storage.disk.FileDisk;
import dev.dockslip.storage.log.LogStore;
import dev.dockslip.storage.log.WriteAheadLog;
import dev.dockslip.storage.state.RocksDbStateStore;
import dev.dockslip.storage.state.StoreDirectory;
import dev.dockslip.storage.state.StoreRepair;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A node's data directory: the write-ahead log in {@code log}, and RocksDB in {@code state}. */
final class DataDirectory {
  private static final String PLACEMENT_METADATA = "server/placement";
  private static final int PLACEMENT_FORMAT_VERSION = 1;
  private static final String MANIFEST_MIRROR_METADATA = "server/manifest-mirror";

  private final ServerConfiguration configuration;
  private final Path path;

  DataDirectory(ServerConfiguration configuration) {
    this.configuration = configuration;
    this.path = configuration.dataDirectory();
  }

  /** Writes the log of a founding member. */
  void bootstrap() throws IOException {
    if (configuration.placement().version() == 0) {
      throw new ConfigurationException(
          "cannot bootstrap node %d: with setting cluster.seeds, it joins a running cluster; start it instead"
              .formatted(configuration.nodeId()));
    }
    if (RestoreMarker.holdsData(path)) {
      throw new ConfigurationException(
          "cannot bootstrap node %d: %s already holds a node's data"
              .formatted(configuration.nodeId(), path));
    }
    updateLog(log -> LogTrust.bootstrap(log, configuration.nodeId(), configuration.placement()));
  }

  /** Marks the log as a copy, whose replicas do not vote. */
  void markRestored() throws IOException {
    updateLog(
        log -> {
          if (log.getCondition() == LogStore.Condition.EMPTY
              || log.getCondition() == LogStore.Condition.CORRUPT) {
            throw new ConfigurationException(
                "cannot mark %s as restored: its log is %s".formatted(path, log.getCondition()));
          }
          LogTrust.markRestored(
              log, configuration.nodeId(), configuration.placement().clusterId(), Instant.now());
          try {
            // The log does not detect every restore.
            prepareCopiedStore(log);
          } catch (IOException exception) {
            throw new UncheckedIOException(exception);
          }
        });
  }

  /** Opens the log, applies {@code update} durably and closes it, all on the calling thread. */
  void updateLog(Consumer<LogStore> update) throws IOException {
    Queue<Runnable> tasks = new ArrayDeque<>();
    try (WriteAheadLog log = openLog(tasks::add, tasks::add, tasks::add, _ -> {})) {
      update.accept(log);
      checkOrRecordPlacement(log);
      log.flush();
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
      if (log.getDurablePosition() < log.getWrittenPosition()) {
        throw new IOException("cannot write the log in " + path);
      }
    }
  }

  /** Opens the log, which also locks the directory against a second process. */
  WriteAheadLog openLog(
      Executor eventLoop,
      Executor syncExecutor,
      Executor backgroundExecutor,
      LongConsumer syncListener)
      throws IOException {
    WriteAheadLog log =
        WriteAheadLog.open(
            FileDisk.open(path.resolve("log"), syncListener),
            configuration.logSettings(),
            eventLoop,
            syncExecutor,
            backgroundExecutor);
    if (log.getCondition() == LogStore.Condition.COPIED) {
      try {
        prepareCopiedStore(log);
      } catch (IOException exception) {
        log.close();
        throw exception;
      }
    }
    return log;
  }

  /** Requires an open log, whose lock covers this file too. */
  RunningInputs openRunningInputs(long nowMillis) throws IOException {
    return RunningInputs.openFile(
        path.resolve("running-inputs"), configuration.nodeId(), nowMillis);
  }

  /** Records in {@code log} that the state store, and so each later backup, has a mirror. */
  void recordManifestMirror(LogStore log) {
    if (log.getMetadata(MANIFEST_MIRROR_METADATA) == null) {
      log.putMetadata(MANIFEST_MIRROR_METADATA, new byte[] {1});
    }
  }

  /** A backup without a mirror, copied over a directory, leaves that of the discarded history. */
  private void prepareCopiedStore(LogStore log) throws IOException {
    if (log.getMetadata(MANIFEST_MIRROR_METADATA) == null) {
      StoreDirectory.deleteManifestMirror(path.resolve("state"));
    }
    StoreDirectory.deleteCorruptionMarker(path.resolve("state"));
  }

  /**
   * Opens the state store. A corrupt one loses its damaged partitions, which replication refills.
   */
  RocksDbStateStore openStateStore() throws IOException {
    return StoreRepair.openOrRepair(
        path.resolve("state"), configuration.stateSettings(), getHashSeed());
  }

  /**
   * Refuses a configuration of another node, or one whose founding settings were edited, which
   * would have no effect. Addresses may change. A log that is new or was lost records the settings.
   */
  void checkOrRecordPlacement(LogStore log) {
    List<String> configured = describePlacement();
    byte[] storedBytes = log.getMetadata(PLACEMENT_METADATA);
    if (storedBytes == null) {
      ByteWriter writer = new ByteWriter().writeByte(PLACEMENT_FORMAT_VERSION);
      configured.forEach(writer::writeString);
      log.putMetadata(PLACEMENT_METADATA, writer.toByteArray());
      return;
    }
    ByteReader reader = new ByteReader(storedBytes);
    int version = reader.readByte();
    if (version != PLACEMENT_FORMAT_VERSION) {
      throw new IllegalStateException(
          "the placement in %s has format version %d; expected %d"
              .formatted(path, version, PLACEMENT_FORMAT_VERSION));
    }
    for (String setting : configured) {
      String storedSetting = reader.hasRemaining() ? reader.readString() : setting;
      if (!storedSetting.equals(setting)) {
        throw new ConfigurationException(
            "the configuration has %s, but %s was created with %s"
                .formatted(setting, path, storedSetting));
      }
    }
  }

  private long getHashSeed() throws IOException {
    return HashSeedFile.readOrCreateSeed(
        path.resolve("hash-seed"), path.resolve("state"), configuration.placement().clusterId());
  }

  private List<String> describePlacement() {
    Placement placement = configuration.placement();
    List<String> settings =
        new ArrayList<>(
            List.of(
                "cluster.id = " + placement.clusterId(), "node.id = " + configuration.nodeId()));
    if (placement.version() > 0) {
      Collections.addAll(
          settings,
          "member ids " + placement.members().stream().map(Placement.Member::id).toList(),
          "cluster.partitions = " + placement.partitions().size(),
          "cluster.replicas = " + placement.partitions().getFirst().replicas().size());
    }
    return settings;
  }
}
