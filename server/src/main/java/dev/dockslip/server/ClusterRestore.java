package dev.dockslip.server;

import dev.dockslip.api.Application;
import dev.dockslip.archive.Archive;
import dev.dockslip.archive.ArchiveException;
import dev.dockslip.archive.restore.ActiveVersions;
import dev.dockslip.archive.restore.LaterErasures;
import dev.dockslip.archive.restore.LostCalls;
import dev.dockslip.archive.restore.NodeRestore;
import dev.dockslip.archive.restore.PartitionPlan;
import dev.dockslip.archive.restore.RestorePlan;
import dev.dockslip.archive.restore.RestorePlanner;
import dev.dockslip.archive.restore.RestoreTarget;
import dev.dockslip.archive.store.ObjectStore;
import dev.dockslip.engine.call.CallRecord;
import dev.dockslip.protocol.FormatVersions;
import dev.dockslip.server.application.ApplicationJars;
import dev.dockslip.server.config.ArchiveSettings;
import dev.dockslip.server.config.ConfigurationException;
import dev.dockslip.server.config.ServerConfiguration;
import dev.dockslip.storage.state.StateStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Founds a cluster from an archive: it plans once, and then writes each node's data directory. */
public final class ClusterRestore implements AutoCloseable {
  /** Larger checkpoints make a replay no faster. */
  private static final long MAX_DIRTY_BYTES = 256 << 20;

  private final UUID clusterId;
  private final ArchiveSettings settings;
  private final List<ObjectStore> stores = new ArrayList<>();
  private final Archive destination;
  private boolean acceptsOtherApplication;

  /**
   * Uses the cluster id and the archive of {@code configuration}.
   *
   * @throws ConfigurationException if it has no archive
   */
  public ClusterRestore(ServerConfiguration configuration) {
    ArchiveSettings archive = configuration.archive();
    if (archive == null) {
      throw new ConfigurationException(
          "cannot restore node %d: setting archive.uri is missing"
              .formatted(configuration.nodeId()));
    }
    clusterId = configuration.placement().clusterId();
    settings = archive;
    destination = openArchive(archive.location());
  }

  /**
   * Returns the settings that a cluster must have to be restored from {@code source}.
   *
   * @param clusterId null if the archive has only one cluster
   */
  public static Map<String, String> findClusterSettings(
      ArchiveSettings source, @Nullable String clusterId) throws IOException {
    try (ObjectStore store = source.openStore()) {
      List<UUID> allIds = Archive.listClusterIds(store);
      List<UUID> ids =
          allIds.stream()
              .filter(id -> clusterId == null || id.toString().equalsIgnoreCase(clusterId))
              .toList();
      if (ids.size() != 1) {
        throw new ArchiveException(
            allIds.isEmpty()
                ? "the archive %s is empty".formatted(store)
                : "the archive %s has the clusters %s; choose one with the setting cluster.id"
                    .formatted(store, allIds));
      }
      Archive archive = new Archive(store, ids.getFirst());
      int partitionCount = archive.readTimeline(archive.findLastTimelineId()).partitions().size();
      return Map.of(
          "cluster.id", ids.getFirst().toString(),
          "cluster.partitions", Integer.toString(partitionCount));
    }
  }

  /** Plans a restore, and writes the data directories of all of the cluster's founding nodes. */
  public static RestorePlan restoreAllNodes(
      RestoreTarget target, List<ServerConfiguration> configurations) {
    try (ClusterRestore restore = new ClusterRestore(configurations.getFirst())) {
      RestorePlan plan = restore.createPlan(target, configurations);
      for (ServerConfiguration configuration : configurations) {
        restore.restoreNode(plan, configuration);
      }
      return plan;
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot restore: " + exception.getMessage(), exception);
    }
  }

  /** Returns the plan that {@link #createPlan} would store now. */
  public RestorePlan previewPlan(RestoreTarget target) throws IOException {
    return addErasures(createPlanner(target).createPlan(Instant.now(), new SecureRandom()));
  }

  /**
   * Chooses the cut, and stores it as the plan of a new timeline.
   *
   * @param configurations the nodes that are restored next. Nothing is stored unless they can be
   */
  public RestorePlan createPlan(RestoreTarget target, List<ServerConfiguration> configurations)
      throws IOException {
    for (ServerConfiguration configuration : configurations) {
      checkNode(configuration);
    }
    RestorePlanner planner = createPlanner(target);
    long startNanos = System.nanoTime();
    RestorePlan plan = addErasures(planner.createPlan(Instant.now(), new SecureRandom()));
    checkPlanFits(plan, configurations);
    try (ExecutorService readExecutor = Executors.newCachedThreadPool()) {
      return planner.savePlan(plan, () -> waitForNextUpload(startNanos), readExecutor);
    }
  }

  /** Lets nodes be restored whose application is not the one that the cluster has deployed last. */
  public void acceptOtherApplication() {
    acceptsOtherApplication = true;
  }

  /** Throws unless {@code configurations} have the plan's partitions and its application. */
  public void checkPlanFits(RestorePlan plan, List<ServerConfiguration> configurations)
      throws IOException {
    String activeVersion =
        acceptsOtherApplication
            ? null
            : ActiveVersions.findVersion(openSource(plan), plan.source().id());
    for (ServerConfiguration configuration : configurations) {
      var _ = plan.createPlacement(configuration.placement(), FormatVersions.MAX);
      if (activeVersion != null) {
        checkApplication(configuration, activeVersion);
      }
    }
  }

  /** A deployment leaves the nodes' files unchanged, so those may name a jar of long ago. */
  private static void checkApplication(ServerConfiguration configuration, String activeVersion)
      throws IOException {
    Path jar = configuration.application().jar();
    String version =
        jar == null
            ? Application.DEFAULT_VERSION
            : Files.exists(jar) ? ApplicationJars.findJars(jar).computeVersion() : "missing";
    if (!version.equals(activeVersion)) {
      throw new ConfigurationException(
          "cannot restore node %d: the cluster last deployed application version %s, but the version of application.jar is %s; configure that jar, or run 'restore --accept-other-application'"
              .formatted(configuration.nodeId(), activeVersion, version));
    }
  }

  public RestorePlan loadPlan(long timelineId) throws IOException {
    return RestorePlan.load(destination, timelineId);
  }

  /** Returns the keys that the restored cluster erases again, as TYPE/KEY. */
  public List<String> listErasedKeys(RestorePlan plan) {
    try (ExecutorService readExecutor = Executors.newCachedThreadPool()) {
      Archive source = openSource(plan);
      Set<String> keys = new TreeSet<>();
      for (PartitionPlan partition : plan.partitions()) {
        new LaterErasures(plan, partition, source, readExecutor)
            .getKeys()
            .forEach(keyId -> keys.add(keyId.toString()));
      }
      return List.copyOf(keys);
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot read the erasures: " + exception.getMessage(), exception);
    }
  }

  /** Returns up to {@code maxCount} of the recorded calls that {@code plan} loses, each once. */
  public List<CallRecord> listLostCalls(RestorePlan plan, boolean isStored, long maxCount) {
    Map<String, CallRecord> callsById = new LinkedHashMap<>();
    Consumer<CallRecord> consumer =
        call -> {
          if (callsById.size() < maxCount) {
            callsById.putIfAbsent(call.callId(), call);
          }
        };
    try (ExecutorService readExecutor = Executors.newCachedThreadPool()) {
      if (isStored) {
        for (PartitionPlan partition : plan.partitions()) {
          LostCalls.readCalls(plan, partition, destination, consumer);
        }
      } else {
        LostCalls.findCalls(plan, openSource(plan), readExecutor, consumer);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot read the lost calls: " + exception.getMessage(), exception);
    }
    return List.copyOf(callsById.values());
  }

  /** Reads and checks every object that the restores of all nodes would read. */
  public void verifyPlan(RestorePlan plan, int threadCount) throws IOException {
    try (ExecutorService readExecutor = Executors.newCachedThreadPool();
        ExecutorService partitionExecutor = Executors.newFixedThreadPool(threadCount)) {
      plan.verifyObjects(openSource(plan), partitionExecutor, readExecutor);
    }
  }

  /** Writes the data directory of a founding node. After a failure, the node refuses to start. */
  public void restoreNode(RestorePlan plan, ServerConfiguration configuration) throws IOException {
    checkNode(configuration);
    checkPlanFits(plan, List.of(configuration));
    Archive source = openSource(plan);
    NodeRestore restore =
        new NodeRestore(
            plan,
            source,
            destination,
            configuration.nodeId(),
            configuration.placement(),
            FormatVersions.MAX);
    DataDirectory directory = new DataDirectory(configuration);
    RestoreMarker marker = new RestoreMarker(configuration.dataDirectory());
    marker.startRestore();
    int threadCount = configuration.workerThreadCount();
    long maxDirtyBytes =
        Math.min(
            MAX_DIRTY_BYTES, configuration.nodeSettings().maxDirtyBytes() / (4L * threadCount));
    try (StateStore stateStore = directory.openStateStore();
        ExecutorService readExecutor = Executors.newCachedThreadPool();
        ExecutorService partitionExecutor = Executors.newFixedThreadPool(threadCount)) {
      restore.restoreRows(stateStore, partitionExecutor, readExecutor, maxDirtyBytes);
    }
    directory.updateLog(restore::writeLog);
    marker.finishRestore();
  }

  @Override
  public void close() {
    stores.forEach(ObjectStore::close);
  }

  private void checkNode(ServerConfiguration configuration) {
    if (configuration.placement().version() == 0) {
      throw new ConfigurationException(
          "cannot restore node %d: with setting cluster.seeds, it joins a running cluster; start it instead"
              .formatted(configuration.nodeId()));
    }
    if (!configuration.placement().clusterId().equals(clusterId)) {
      throw new ConfigurationException(
          "cannot restore node %d: it has cluster.id = %s, expected %s"
              .formatted(configuration.nodeId(), configuration.placement().clusterId(), clusterId));
    }
    new RestoreMarker(configuration.dataDirectory()).checkRestorable();
  }

  private RestorePlan addErasures(RestorePlan plan) throws IOException {
    try (ExecutorService readExecutor = Executors.newCachedThreadPool();
        ExecutorService partitionExecutor =
            Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
      return plan.addErasures(openSource(plan), partitionExecutor, readExecutor);
    }
  }

  private RestorePlanner createPlanner(RestoreTarget target) throws IOException {
    String location = target.sourceLocation();
    if (location == null || settings.hasLocation(location)) {
      return new RestorePlanner(
          destination, destination, new RestoreTarget(null, target.timelineId(), target.time()));
    }
    return new RestorePlanner(openArchive(location), destination, target);
  }

  /** The time of the last upload cannot shorten this, because this machine's clock may be fast. */
  private void waitForNextUpload(long startNanos) {
    try {
      Thread.sleep(settings.uploads().getMaxSilence().minusNanos(System.nanoTime() - startNanos));
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while waiting for further uploads", exception);
    }
  }

  private Archive openSource(RestorePlan plan) {
    return plan.sourceLocation().isEmpty() ? destination : openArchive(plan.sourceLocation());
  }

  private Archive openArchive(String location) {
    stores.add(settings.withLocation(location).openStore());
    return new Archive(stores.getLast(), clusterId);
  }
}
