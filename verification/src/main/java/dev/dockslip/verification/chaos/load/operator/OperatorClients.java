package dev.dockslip.verification.chaos.load.operator;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.examples.freight.mock.AttemptLog;
import dev.dockslip.examples.freight.mock.Behavior;
import dev.dockslip.examples.freight.mock.MockServer;
import dev.dockslip.examples.freight.mock.ServiceName;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.chaos.application.ChaosApplication;
import dev.dockslip.verification.chaos.application.RepairHandler;
import dev.dockslip.verification.chaos.application.RepairRequest;
import dev.dockslip.verification.chaos.checker.Violations;
import dev.dockslip.verification.chaos.history.HistoryRecorder;
import dev.dockslip.verification.chaos.history.RepairHistory;
import dev.dockslip.verification.chaos.history.RepairHistory.Action;
import dev.dockslip.verification.chaos.history.RepairHistory.Answer;
import dev.dockslip.verification.chaos.history.RepairHistory.CallAttempt;
import dev.dockslip.verification.chaos.history.RunClock;
import dev.dockslip.verification.chaos.load.RepeatedTask;
import dev.dockslip.verification.chaos.load.Workload;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** The operators of a run, and a mock service for their keys that fails periodically. */
public final class OperatorClients implements AutoCloseable {
  private static final ServiceName SERVICE_NAME = ChaosApplication.REPAIR_SERVICE_NAME;
  private static final Behavior HEALTHY_SERVICE = Behavior.HEALTHY.withLatencyMs(20);
  private static final Behavior FAILING_SERVICE = HEALTHY_SERVICE.withFaults(0, 0.5, 0.5);
  private static final Duration SERVICE_UPTIME = Duration.ofSeconds(5);
  private static final Duration SERVICE_DOWNTIME =
      RepairHandler.SERVICE_POLICY.idempotencyWindow().plusMillis(500);

  private final HistoryRecorder recorder;
  private final Path logDirectory;
  private final SplittableRandom random;
  private final MockServer service;
  private final List<RepairHistory> histories = new ArrayList<>();
  private final List<KeyOperator> operators = new ArrayList<>();
  private final List<RepeatedTask> operatorTasks = new ArrayList<>();
  private @Nullable RepeatedTask serviceTask;
  private volatile boolean hasOutages = true;

  /** Starts the service on {@code serviceAddress}. It logs to {@code logDirectory}. */
  public OperatorClients(
      InetSocketAddress serviceAddress,
      Path logDirectory,
      HistoryRecorder recorder,
      SplittableRandom random)
      throws IOException {
    this.recorder = recorder;
    this.logDirectory = logDirectory;
    this.random = random;
    service = MockServer.start(serviceAddress, logDirectory, random.nextLong(), Map.of());
  }

  /** Starts one operator for each of {@code keyCount} keys. */
  public void startOperators(
      DockslipClient client, int keyCount, Violations.Reporter failureReporter) {
    Producer producer =
        client.openProducer(
            ProducerSettings.named("repairs")
                .withAcknowledgement(ProducerSettings.Acknowledgement.ACCEPTED));
    serviceTask =
        new RepeatedTask("service-outages", Duration.ZERO, this::cycleService, failureReporter);
    for (int index = 0; index < keyCount; index++) {
      String key = Integer.toString(index);
      histories.add(recorder.getRepairHistory(key));
      var operator = new KeyOperator(client, producer, key, histories.getLast(), random.split());
      operators.add(operator);
      operatorTasks.add(
          new RepeatedTask("operator-" + key, Duration.ZERO, operator::runRound, failureReporter));
    }
  }

  /**
   * Submits no further events, repairs each key until its work is done, and records its state.
   *
   * @throws IllegalStateException if a key does not finish
   */
  public void finishRun(DockslipClient client) {
    hasOutages = false;
    operators.forEach(KeyOperator::disableDelays);
    // A short run can end before every command has had a target.
    RunClock.waitUntil(this::hasEveryActionSucceeded, Workload.PROGRESS_TIMEOUT);
    RepeatedTask.finishAll(operatorTasks);
    finishOperators();
    List<Response.FailedInvocation> deadLetters =
        client.getAdmin().listDeadLetters(Integer.MAX_VALUE).join();
    operators.forEach(operator -> operator.recordFinalState(deadLetters));
  }

  /** Records every request in the service's log. */
  public void recordCallAttempts() throws IOException {
    AttemptLog.forEachAttempt(
        logDirectory,
        SERVICE_NAME,
        attempt -> {
          RepairRequest request = attempt.decodeRequest(RepairHandler.SERVICE);
          recorder
              .getRepairHistory(request.key())
              .callAttempts()
              .add(
                  new CallAttempt(
                      attempt.id(), request, attempt.response(), attempt.timeMs() * 1000));
        });
  }

  @Override
  public void close() throws IOException {
    operatorTasks.forEach(RepeatedTask::close);
    if (serviceTask != null) {
      serviceTask.close();
    }
    service.close();
  }

  private boolean hasEveryActionSucceeded() {
    return Arrays.stream(Action.values())
        .allMatch(action -> RepairHistory.countCommands(histories, action, Answer.SUCCEEDED) > 0);
  }

  private void finishOperators() {
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    try {
      List<Future<KeyOperator>> results = new ArrayList<>();
      for (KeyOperator operator : operators) {
        results.add(
            threads.submit(
                () -> {
                  operator.finishWork();
                  return operator;
                }));
      }
      for (Future<KeyOperator> result : results) {
        result.get(Workload.PROGRESS_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      }
    } catch (ExecutionException | InterruptedException | TimeoutException exception) {
      throw new IllegalStateException("a repaired key did not finish: " + exception, exception);
    } finally {
      threads.shutdownNow();
    }
  }

  private void cycleService() throws InterruptedException {
    if (hasOutages || !hasEveryActionSucceeded()) {
      service.setBehavior(SERVICE_NAME, FAILING_SERVICE);
    }
    Thread.sleep(SERVICE_DOWNTIME);
    service.setBehavior(SERVICE_NAME, HEALTHY_SERVICE);
    Thread.sleep(SERVICE_UPTIME);
  }
}
