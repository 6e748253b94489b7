package dev.dockslip.verification.simulation.checker;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.ServicePolicy;
import dev.dockslip.verification.simulation.application.Command;
import dev.dockslip.verification.simulation.application.InvocationReport;
import dev.dockslip.verification.simulation.application.InvocationReport.Trigger;
import dev.dockslip.verification.simulation.application.KeyId;
import dev.dockslip.verification.simulation.application.ScriptGenerator;
import dev.dockslip.verification.simulation.application.Step;
import dev.dockslip.verification.simulation.history.History;
import dev.dockslip.verification.simulation.history.Stalls;
import dev.dockslip.verification.simulation.history.SubmittedEvent;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the bounds of exemptions that random runs rarely reach, on scripted histories. */
final class CheckerExemptionTest {
  private static final KeyId KEY = new KeyId("pausing", "k0");

  private final History history = new History();

  /** A generator may omit any kind of step but reads. */
  private final ScriptGenerator scripts =
      IntStream.range(0, 100)
          .mapToObj(
              seed ->
                  new ScriptGenerator(
                      new SplittableRandom(seed), List.of(KEY), /* hasLargeSteps= */ false))
          .filter(generator -> findCommand(generator, Step.Kind.SET_UNIQUE_TIMER).isPresent())
          .filter(generator -> findCommand(generator, Step.Kind.CALL).isPresent())
          .findFirst()
          .orElseThrow();

  @ParameterizedTest
  @CsvSource({"0, 0", "4, 0", "6, 1"})
  void timerWaitsForAnEarlierEventOnlyUntilItsProducerHasStalled(
      int stallSeconds, int violationCount) {
    long dueMillis = 2000 - TimeUnit.NANOSECONDS.toMillis(Simulator.toSimulationNanos(0));
    commitEvent(
        findCommand(scripts, Step.Kind.SET_UNIQUE_TIMER).orElseThrow(),
        0,
        Long.toString(dueMillis));
    Command command = findCommand(scripts, Step.Kind.READ_VALUE).orElseThrow();
    var event = new SubmittedEvent("producer", 1, KEY, command, SECONDS.toNanos(1));
    Stalls stalls = new Stalls();
    stalls.recordRefusal(SECONDS.toNanos(20 - stallSeconds));
    stalls.recordRefusal(SECONDS.toNanos(20));
    history.submissions.add(event);
    history.stalls.put(event, stalls);
    commitEvent(command, 20, InvocationReport.ABSENT);

    assertThat(findViolations(new TimersTimely())).hasSize(violationCount);
  }

  @ParameterizedTest
  @CsvSource({"9, 1", "11, 0"})
  void onlyARetryThatOverlapsTheInvocationExplainsItsChangeOfVersion(
      int retryEndSeconds, int violationCount) {
    addDivergence(addRefusedAttempt(/* isTerminal= */ true, 10), "call-id", retryEndSeconds);

    assertThat(findViolations(new FailuresHaveCause())).hasSize(violationCount);
  }

  @ParameterizedTest
  @CsvSource({
    "true, 10, true, unsent-id, 0",
    "false, 10, true, call-id, 1",
    "true, 13, true, call-id, 1",
    "true, 10, false, call-id, 1"
  })
  void onlyAnEarlierTerminalRefusalOfTheInvocationExplainsItsChangeOfVersion(
      boolean isTerminal,
      int attemptSeconds,
      boolean isOwnCall,
      String divergentCallId,
      int violationCount) {
    Command caller = addRefusedAttempt(isTerminal, attemptSeconds);
    Command paused = isOwnCall ? caller : findCommand(scripts, Step.Kind.READ_VALUE).orElseThrow();
    addDivergence(paused, divergentCallId, /* retryEndSeconds= */ 11);

    assertThat(findViolations(new FailuresHaveCause())).hasSize(violationCount);
  }

  /** Returns the command whose script has made the attempt. */
  private Command addRefusedAttempt(boolean isTerminal, int seconds) {
    for (int index = 0; index < 100_000; index++) {
      Command command = new Command("producer:" + index, 0);
      var script = scripts.getScript(command.id());
      var attempt =
          new History.CallAttempt(
              "payments", "call-id", command.getStepId(0) + " ", SECONDS.toNanos(seconds));
      if (attempt.isRefused()
          && script.steps().size() == 1
          && script.hasStep(Step.Kind.CALL)
          && script.steps().getFirst().failsAtRefusal() == isTerminal) {
        history.callAttempts.add(attempt);
        return command;
      }
    }
    throw new AssertionError("no script has a refused call with isTerminal " + isTerminal);
  }

  /** The invocation starts at second 10, and pauses at second 12. */
  private void addDivergence(Command command, String callId, int retryEndSeconds) {
    var retry = new History.OperatorCommand(KEY, "RETRY", 0, 0);
    history.operatorCommands.add(retry);
    history.commandEndNanos.put(retry, SECONDS.toNanos(retryEndSeconds));
    long invocationId = commitEvent(command, 10, InvocationReport.ABSENT);
    history.pauses.add(
        new History.Pause(
            KEY,
            invocationId,
            callId + ": v1 made the call and version v2 differs",
            SECONDS.toNanos(12)));
  }

  private static Optional<Command> findCommand(ScriptGenerator scripts, Step.Kind onlyStep) {
    return IntStream.range(0, 10_000)
        .mapToObj(index -> new Command("producer:" + index, 0))
        .filter(
            command ->
                scripts.getScript(command.id()).steps().stream()
                    .map(Step::kind)
                    .toList()
                    .equals(List.of(onlyStep)))
        .findFirst();
  }

  private long commitEvent(Command command, int seconds, String result) {
    long id = history.reports.size() + 1L;
    long nanos = SECONDS.toNanos(seconds);
    history.handlerStarts.add(
        new History.HandlerStart(KEY, id, Trigger.EVENT, command, 1, nanos, nanos, 1));
    var report =
        new InvocationReport(Trigger.EVENT, "", 0, command, id, 0, "", nanos, List.of(result));
    history.reports.add(new History.Delivery<>(KEY, id, report, nanos));
    return id;
  }

  private List<String> findViolations(Checker checker) {
    List<String> violations = new ArrayList<>();
    checker.check(
        new CompletedRun(
            history,
            scripts,
            ServicePolicy.DEFAULT,
            /* hasWrongClocks= */ false,
            0,
            Long.MAX_VALUE),
        violations::add);
    return violations;
  }
}
