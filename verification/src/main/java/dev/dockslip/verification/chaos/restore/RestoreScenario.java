package dev.dockslip.verification.chaos.restore;

import static java.util.Objects.requireNonNull;

import dev.dockslip.archive.restore.RestorePlan;
import dev.dockslip.archive.restore.RestoreTarget;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.DockslipException;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.server.ClusterRestore;
import dev.dockslip.server.cluster.JavaCommand;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalClusterBuilder;
import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.verification.chaos.checker.Violations;
import dev.dockslip.verification.chaos.fault.DataDirectories;
import dev.dockslip.verification.chaos.load.Progress;
import dev.dockslip.verification.chaos.run.Report;
import dev.dockslip.verification.chaos.run.RunSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Destroys three nodes and their disks under load, and restores onto another number of nodes. The
 * other scenarios' checkers do not apply, because they require every acknowledged event to remain.
 */
public final class RestoreScenario {
  private static final Logger LOGGER = LoggerFactory.getLogger(RestoreScenario.class);
  private static final long MAX_LOST_MS = 5000;

  /** A load that keeps its rate through a failover. */
  private static final int MAX_PENDING_SECONDS = 2;

  private final RunSettings settings;
  private final int basePort;
  private final int keyCount;
  private final RandomGenerator random;
  private final Violations violations = new Violations();
  private final Map<String, Long> figures = new LinkedHashMap<>();
  private final CallRecorder services;
  private @Nullable RestorePlan plan;

  private RestoreScenario(RunSettings settings, int basePort, CallRecorder services) {
    this.settings = settings;
    this.basePort = basePort;
    this.services = services;
    keyCount = settings.chooseBySize(100_000, 1000);
    random = new SplittableRandom(settings.seed());
  }

  /**
   * Runs the scenario with the nodes from {@code basePort} on, and the services on another port.
   */
  public static Report runScenario(RunSettings settings, int basePort, int servicesPort)
      throws IOException {
    try (CallRecorder services = new CallRecorder(servicesPort)) {
      RestoreScenario scenario = new RestoreScenario(settings, basePort, services);
      try {
        scenario.runSteps();
      } catch (IllegalStateException
          | UncheckedIOException
          | CompletionException
          | DockslipException failure) {
        scenario.violations.createReporter("PROGRESS").report("the scenario ended early", failure);
      }
      return new Report(
          scenario.violations.getCounts(), scenario.violations.getExamples(), scenario.figures);
    }
  }

  private void runSteps() {
    SourceLoad load;
    long destructionTime;
    try (LocalCluster cluster =
        configureCluster(settings.directory().resolve("destroyed")).start()) {
      load =
          new SourceLoad(
              DockslipClient.connect(cluster.getClientAddresses()),
              keyCount,
              settings.eventsPerSecond(),
              (long) MAX_PENDING_SECONDS * settings.eventsPerSecond());
      try (load) {
        runLoad(cluster, load);
        LOGGER.info("Destroying all nodes and their disks");
        destructionTime = System.currentTimeMillis();
        cluster.getNodes().forEach(LocalNode::kill);
      }
      cluster.getNodes().forEach(node -> DataDirectories.deleteDirectory(node.getDataDirectory()));
    }
    figures.put("acknowledged_count", load.getAcknowledgedCount());
    try (LocalCluster cluster = restoreCluster()) {
      long textAttemptCount = services.getTextAttemptCount();
      cluster.start();
      figures.put("max_unavailable_ms", System.currentTimeMillis() - destructionTime);
      try (DockslipClient client = DockslipClient.connect(cluster.getClientAddresses())) {
        resumeKeysOfLostCalls(client);
        checkLoss(load, awaitConsistentTallies(client, load), destructionTime);
        resendAndCheck(client, load);
        checkTexts(client, textAttemptCount);
      }
    }
    figures.put(
        "call_attempt_count", services.getHoldAttemptCount() + services.getTextAttemptCount());
  }

  /** A node is replaced on the way, so that other leaders continue its uploads. */
  private void runLoad(LocalCluster cluster, SourceLoad load) {
    awaitLoad(load, settings.chooseBySize(10.0, 2.0));
    LocalNode node = cluster.getNode(1 + random.nextInt(cluster.getNodes().size()));
    LOGGER.info("Killing node {}", node.getId());
    node.kill();
    awaitLoad(load, settings.chooseBySize(4.0, 1.0));
    cluster.start();
    // The barrier shows that every partition has a backup.
    long attemptCount = services.getHoldAttemptCount();
    Progress.awaitCompletion(
        () -> services.getHoldAttemptCount() > attemptCount ? 0 : 1, () -> "a hold is sent");
    awaitLoad(load, settings.chooseBySize(15.0, 2.0) + random.nextDouble());
  }

  private void awaitLoad(SourceLoad load, double seconds) {
    long endCount = load.getAcknowledgedCount() + (long) (seconds * settings.eventsPerSecond());
    Progress.awaitCompletion(
        () -> Math.max(0, endCount - load.getAcknowledgedCount()),
        () -> "the load is acknowledged");
  }

  private LocalCluster restoreCluster() {
    int nodeCount = settings.chooseBySize(5, 2);
    LOGGER.info("Restoring onto {} nodes", nodeCount);
    return configureCluster(settings.directory())
        .nodeCount(nodeCount)
        .founder(
            configurations ->
                plan = ClusterRestore.restoreAllNodes(RestoreTarget.LATEST, configurations))
        .create();
  }

  private LocalClusterBuilder configureCluster(Path directory) {
    return LocalCluster.builder(directory)
        .basePort(basePort)
        .partitionCount(settings.chooseBySize(12, 6))
        .jvmOptions(
            settings.chooseBySize(
                JavaCommand.readNodeOptions(), List.of("-Xmx512m", "-XX:TieredStopAtLevel=1")))
        .applicationProvider(TallyApplication.class)
        .applicationProperty(TallyApplication.SERVICES_URL_PROPERTY, services.getUri().toString())
        .applicationProperty(TallyApplication.KEY_COUNT_PROPERTY, Integer.toString(keyCount))
        .setting("cluster.id", new UUID(settings.seed(), 1).toString())
        .setting("log.retention", settings.chooseBySize("256MiB", "8MiB"))
        .setting("archive.uri", settings.directory().resolve("archive").toString())
        .setting("archive.upload-interval", settings.chooseBySize("1s", "250ms"));
  }

  /** Texts have no archived intents, so the restore pauses the keys of those that it has lost. */
  private void resumeKeysOfLostCalls(DockslipClient client) {
    List<Response.FailedInvocation> pauses =
        client.getAdmin().listPausedKeys(keyCount).join().stream()
            .filter(pause -> pause.error().startsWith(KeyRow.LOST_CALL_PREFIX))
            .toList();
    figures.put("paused_key_count", (long) pauses.size());
    pauses.stream()
        .map(pause -> client.getAdmin().retryKey(pause.keyType(), pause.key()))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /**
   * Waits for the messages and timers that are pending. A wrong state ends the wait by its timeout.
   */
  private Tallies awaitConsistentTallies(DockslipClient client, SourceLoad load) {
    List<Tallies> reads = new ArrayList<>();
    try {
      Progress.awaitCompletion(
          () -> {
            reads.clear();
            reads.add(Tallies.readAll(client, keyCount));
            figures.merge("read_count", (long) keyCount, Long::sum);
            return reads.getFirst().listInconsistencies(load.getLastPosition()).size();
          },
          () -> "the keys are consistent");
    } catch (IllegalStateException timeout) {
      Violations.Reporter reporter = violations.createReporter("CONSISTENT_PREFIX");
      reads.forEach(
          tallies -> tallies.listInconsistencies(load.getLastPosition()).forEach(reporter::report));
      throw timeout;
    }
    return reads.getFirst();
  }

  private void checkLoss(SourceLoad load, Tallies restored, long destructionTime) {
    long[] lostTimes =
        LongStream.rangeClosed(1, load.getLastPosition())
            .filter(position -> !restored.hasEvent(position))
            .map(load::getAcknowledgementTime)
            .filter(time -> time != 0)
            .toArray();
    long firstLostTime = Arrays.stream(lostTimes).reduce(destructionTime, Math::min);
    long reportedTime = requireNonNull(plan).getCompleteTime().toEpochMilli();
    figures.put("lost_acknowledged_count", (long) lostTimes.length);
    figures.put("lost_ms", destructionTime - firstLostTime);
    figures.put("reported_lost_ms", destructionTime - reportedTime);
    if (lostTimes.length > 0 && firstLostTime < reportedTime) {
      violations
          .createReporter("LOST_INTERVAL")
          .report(
              "an event was acknowledged before the reported interval",
              firstLostTime,
              reportedTime);
    }
    if (!settings.isShort() && destructionTime - reportedTime > MAX_LOST_MS) {
      violations
          .createReporter("reported_lost_ms")
          .report("exceeds " + MAX_LOST_MS, destructionTime - reportedTime);
    }
  }

  private void resendAndCheck(DockslipClient client, SourceLoad load) {
    LOGGER.info("Resending the source");
    figures.put("resent_count", load.getLastPosition() - load.resendEvents(client));
    Tallies tallies = awaitConsistentTallies(client, load);
    figures.put("fired_timer_count", tallies.countTimers());
    if (tallies.countEvents() != load.getLastPosition()) {
      violations
          .createReporter("INPUT_EXACTLY_ONCE")
          .report(
              "the applied and the sent events differ in number",
              tallies.countEvents(),
              load.getLastPosition());
    }
    long[] holds =
        LongStream.rangeClosed(1, load.getLastPosition())
            .filter(
                position ->
                    TallyApplication.getEffect(position)
                        == TallyApplication.Effect.MESSAGE_WITH_HOLD)
            .toArray();
    Progress.awaitCompletion(
        () ->
            Arrays.stream(holds)
                .filter(position -> services.getHoldIds(position).isEmpty())
                .count(),
        () -> "every hold is sent without enable-calls");
    // A second id would be among the calls that are still open.
    Progress.awaitCompletion(() -> countOpenHolds(client), () -> "every hold has its result");
    figures.put("hold_count", (long) holds.length);
    for (long position : holds) {
      if (services.getHoldIds(position).size() > 1) {
        violations
            .createReporter("ONE_ID_PER_HOLD")
            .report("a hold has several ids", position, services.getHoldIds(position));
      }
    }
  }

  private static long countOpenHolds(DockslipClient client) {
    return client.getAdmin().listOpenCalls(Duration.ZERO, Integer.MAX_VALUE).join().stream()
        .filter(call -> call.service().equals(TallyApplication.HOLDS.name()))
        .count();
  }

  private void checkTexts(DockslipClient client, long attemptCountAtRestore) {
    if (services.getTextAttemptCount() > attemptCountAtRestore) {
      violations.createReporter("CALLS_SUSPENDED").report("a text was sent before enable-calls");
    }
    client.getAdmin().getLossReport().thenCompose(client.getAdmin()::enableCalls).join();
    Progress.awaitCompletion(
        () -> client.getAdmin().listOpenCalls(Duration.ZERO, Integer.MAX_VALUE).join().size(),
        () -> "every text is sent");
  }
}
