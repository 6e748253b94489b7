package dev.dockslip.verification.chaos.run;

import dev.dockslip.client.ClientConfiguration;
import dev.dockslip.client.DockslipException;
import dev.dockslip.client.Outcome.Status;
import dev.dockslip.examples.freight.mock.Behavior;
import dev.dockslip.examples.freight.mock.MockServer;
import dev.dockslip.examples.freight.mock.ServiceName;
import dev.dockslip.protocol.Placement;
import dev.dockslip.verification.chaos.application.ChaosApplication;
import dev.dockslip.verification.chaos.checker.Promise;
import dev.dockslip.verification.chaos.checker.Violations;
import dev.dockslip.verification.chaos.history.HistoryIndex;
import dev.dockslip.verification.chaos.history.HistoryRecorder;
import dev.dockslip.verification.chaos.history.Interval;
import dev.dockslip.verification.chaos.history.RepairHistory;
import dev.dockslip.verification.chaos.history.RepairHistory.Action;
import dev.dockslip.verification.chaos.history.RepairHistory.Answer;
import dev.dockslip.verification.chaos.history.RunClock;
import dev.dockslip.verification.chaos.load.InterfaceClients;
import dev.dockslip.verification.chaos.load.Workload;
import dev.dockslip.verification.chaos.load.operator.OperatorClients;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the mock services, applies a workload to a cluster, and checks the history. */
public final class CheckedRun implements AutoCloseable {
  /** The behavior of a healthy service. Its latency keeps calls in flight when a fault begins. */
  public static final Behavior NORMAL_SERVICE = Behavior.HEALTHY.withLatencyMs(5);

  static final String TIMELINE_FILE = "timeline.csv";

  /** Exceeds the time for an election, during which a load must keep its rate. */
  private static final double SHORT_BACKLOG_SECONDS = 2;

  private static final String PARTIAL_CHECK_FILE = "partial-check.txt";
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckedRun.class);

  private final RunSettings settings;
  private final HistoryRecorder recorder;
  private final Measurements measurements;
  private final Violations violations = new Violations();
  private final InetSocketAddress servicesAddress;
  private final MockServer services;
  private final List<Timeline.Step> steps = new ArrayList<>();
  private Runnable finalMeasurement = () -> {};

  /** Starts the mock services on {@code servicesAddress}. */
  public CheckedRun(
      RunSettings settings, InetSocketAddress servicesAddress, Duration clockTolerance)
      throws IOException {
    this.settings = settings;
    this.servicesAddress = servicesAddress;
    recorder = new HistoryRecorder(TimeUnit.MICROSECONDS.convert(clockTolerance));
    measurements = new Measurements(!settings.isShort());
    services =
        MockServer.start(servicesAddress, getServiceLogDirectory(), settings.seed(), Map.of());
    Arrays.stream(ServiceName.values()).forEach(name -> services.setBehavior(name, NORMAL_SERVICE));
    if (settings.isShort()) {
      // A small shared machine can stall at any time, so no deadline applies.
      recorder.recordFault(Interval.ALL);
    }
    addStandardFigures();
  }

  public RunSettings getSettings() {
    return settings;
  }

  public HistoryRecorder getRecorder() {
    return recorder;
  }

  public Measurements getMeasurements() {
    return measurements;
  }

  public MockServer getServices() {
    return services;
  }

  /** Logs {@code description}, and adds it to the timeline. */
  public void recordStep(String description) {
    LOGGER.info("{}", description);
    steps.add(new Timeline.Step(RunClock.getTimeUs(), description));
  }

  /** Sets what runs once all effects have arrived and the clients are closed. */
  public void setFinalMeasurement(Runnable measurement) {
    finalMeasurement = measurement;
  }

  /**
   * Runs {@code action} while the workload runs on the cluster at {@code clientConfiguration},
   * which must not have processed any event yet. Then waits for all effects, and checks every
   * promise.
   *
   * @param httpUrls the nodes' HTTP listeners, or none for a run without HTTP and Kafka clients
   */
  public Report checkCluster(
      ClientConfiguration clientConfiguration,
      List<URI> httpUrls,
      boolean hasOperators,
      Consumer<Workload> action)
      throws IOException, InterruptedException {
    var workloadSettings =
        new Workload.Settings(
            settings.eventsPerSecond(),
            settings.chooseBySize(200_000, 2000),
            settings.chooseBySize(Duration.ofSeconds(10), Duration.ofSeconds(1)),
            settings.chooseBySize(Double.POSITIVE_INFINITY, SHORT_BACKLOG_SECONDS));
    Violations.Reporter progress = violations.createReporter("PROGRESS");
    List<String> failures = new ArrayList<>();
    boolean isComplete = true;
    Placement placement;
    try (InterfaceClients interfaceClients =
            httpUrls.isEmpty() ? null : createInterfaceClients(clientConfiguration, httpUrls);
        OperatorClients operators = hasOperators ? createOperatorClients() : null;
        Workload workload =
            new Workload(
                clientConfiguration,
                workloadSettings,
                interfaceClients,
                new SplittableRandom(settings.seed()),
                recorder,
                progress)) {
      placement = workload.getClient().getPlacement();
      if (operators != null) {
        operators.startOperators(workload.openClient(), settings.chooseBySize(256, 96), progress);
      }
      runStep(() -> action.accept(workload), "the scenario ended early", failures);
      if (operators != null) {
        isComplete =
            runStep(
                () -> operators.finishRun(workload.getClient()),
                "the repairs are incomplete",
                failures);
      }
      recordStep("Stopping the load, and waiting for its effects");
      isComplete &= runStep(workload::finishRun, "the history is incomplete", failures);
      if (operators != null) {
        operators.recordCallAttempts();
      }
    }
    if (isComplete) {
      runStep(finalMeasurement, "the final measurement is missing", failures);
    }
    if (!failures.isEmpty()) {
      progress.report(String.join("; then ", failures));
    }
    recordStep("Checking the history");
    // The checkers would report each input that is merely unfinished as lost.
    Violations findings = isComplete ? violations : new Violations();
    Map<String, Long> figures = checkHistory(placement, findings);
    if (!isComplete) {
      Files.write(
          settings.directory().resolve(PARTIAL_CHECK_FILE),
          Stream.concat(
                  findings.getExamples().stream(),
                  Stream.of("findings in the incomplete history: " + findings.getCounts()))
              .toList());
    }
    return new Report(violations.getCounts(), violations.getExamples(), figures);
  }

  @Override
  public void close() throws IOException {
    services.close();
  }

  /** Returns whether {@code step} succeeded. Otherwise adds its error to {@code failures}. */
  private boolean runStep(Runnable step, String consequence, List<String> failures) {
    try {
      step.run();
      return true;
    } catch (IllegalStateException | CompletionException | DockslipException exception) {
      recordStep("Failure: " + consequence);
      failures.add(consequence + ": " + exception);
      return false;
    }
  }

  /**
   * Adds the history's violations to {@code findings}, writes the timeline, and returns the
   * figures.
   */
  private Map<String, Long> checkHistory(Placement placement, Violations findings)
      throws IOException {
    recorder.recordCallAttempts(getServiceLogDirectory());
    HistoryIndex index = new HistoryIndex(recorder.copyHistory());
    var timeline = CompletableFuture.supplyAsync(() -> new Timeline(index.getHistory(), steps));
    Statistics statistics = new Statistics(index, placement);
    var figures =
        CompletableFuture.supplyAsync(() -> measurements.computeFigures(statistics, findings));
    Promise.checkAll(index, findings);
    timeline.join().writeCsv(settings.directory().resolve(TIMELINE_FILE));
    Timeline.writeStallsCsv(statistics, settings.directory().resolve("stalls.csv"));
    LOGGER.info("Checked {} inputs", index.getHistory().inputs().size());
    return figures.join();
  }

  private InterfaceClients createInterfaceClients(
      ClientConfiguration clientConfiguration, List<URI> httpUrls)
      throws IOException, InterruptedException {
    for (String load :
        List.of(
            InterfaceClients.SINGLE_EVENT_LOAD,
            InterfaceClients.BATCH_LOAD,
            InterfaceClients.KAFKA_LOAD)) {
      measurements.requirePositive(
          load.replace('-', '_') + "_processed_count",
          statistics -> statistics.countProcessed(load));
    }
    measurements.requirePositive(
        "forbidden_input_count",
        statistics -> statistics.getHistory().interfaces().forbiddenInputs().size());
    measurements.requirePositive(
        "journal_page_count",
        statistics -> statistics.getHistory().interfaces().journalPages().size());
    return new InterfaceClients(
        new InterfaceClients.Settings(
            httpUrls,
            settings.directory().resolve("kafka"),
            settings.chooseBySize(
                List.of("-Xmx1g"), List.of("-Xmx384m", "-XX:TieredStopAtLevel=1")),
            Duration.ofMillis(settings.chooseBySize(20, 200))),
        clientConfiguration.addresses(),
        recorder,
        new SplittableRandom(settings.seed()).split().split(),
        violations.createReporter("INTERFACE_CONTRACT"));
  }

  private OperatorClients createOperatorClients() throws IOException {
    for (Action action : Action.values()) {
      measurements.requirePositive(
          action.name().toLowerCase(Locale.ROOT) + "_count",
          statistics -> countCommands(statistics, Answer.SUCCEEDED, action));
    }
    measurements.addFigure(
        "refused_command_count",
        statistics -> countCommands(statistics, Answer.REFUSED, Action.values()));
    measurements.addFigure(
        "unknown_command_count",
        statistics -> countCommands(statistics, Answer.UNKNOWN, Action.values()));
    return new OperatorClients(
        new InetSocketAddress(
            servicesAddress.getAddress(),
            servicesAddress.getPort() + ChaosApplication.REPAIR_SERVICE_PORT_OFFSET),
        settings.directory().resolve("repair-service"),
        recorder,
        new SplittableRandom(settings.seed()).split().split().split());
  }

  private static long countCommands(Statistics statistics, Answer answer, Action... actions) {
    return Arrays.stream(actions)
        .mapToLong(
            action ->
                RepairHistory.countCommands(
                    statistics.getHistory().repairs().values(), action, answer))
        .sum();
  }

  private void addStandardFigures() {
    measurements.addFigure(
        "acknowledged_count", statistics -> statistics.countAcknowledged(Interval.ALL));
    measurements.addFigure("unknown_count", statistics -> statistics.countOutcomes(Status.UNKNOWN));
    measurements.addFigure(
        "not_applied_count", statistics -> statistics.countOutcomes(Status.NOT_APPLIED));
    measurements.addFigure("emit_count", statistics -> statistics.getHistory().deliveries().size());
    measurements.addFigure("read_count", statistics -> statistics.getHistory().reads().size());
    measurements.addFigure(
        "call_attempt_count", statistics -> statistics.getHistory().callAttempts().size());
    measurements.addFigure("fired_timer_count", Statistics::countFirings);
    measurements.addFigure(
        "max_unavailable_ms", statistics -> statistics.computeMaxUnavailableMs(Interval.ALL));
  }

  private Path getServiceLogDirectory() {
    return settings.directory().resolve("services");
  }
}
