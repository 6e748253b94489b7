package dev.dockslip.verification.simulation.checker;

import static java.util.Objects.requireNonNull;

import dev.dockslip.protocol.TraceContext;
import dev.dockslip.verification.simulation.application.Command;
import dev.dockslip.verification.simulation.application.InvocationReport;
import dev.dockslip.verification.simulation.history.Stalls;
import dev.dockslip.verification.simulation.history.SubmittedEvent;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Events and timers run in the order of submit time and due time:
 *
 * <ul>
 *   <li>An event that was submitted after a timer's due time runs after that timer, also during
 *       faults, unless a wrong clock makes the time uncertain.
 *   <li>An event that was accepted before the due time runs first.
 *   <li>So does one that a known producer submitted before it, if the cluster is healthy, the
 *       producer is advancing, and no other sender's input has reached the key first.
 *   <li>No event of a known producer runs after a firing whose watermark exceeds its submit time.
 *   <li>No message runs after a firing whose watermark exceeds its commit.
 * </ul>
 */
final class TimersOrderedWithInputs implements Checker {
  /** Covers the uncertainty between the replicas' clocks, which grows with network latency. */
  private static final long CLOCK_TOLERANCE_NANOS = Duration.ofMillis(200).toNanos();

  /** The documented error of a watermark. */
  private static final long WATERMARK_TOLERANCE_NANOS = Duration.ofMillis(50).toNanos();

  /** The shortest {@code timerGracePeriod} of a run. */
  private static final long MIN_STALL_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * An instance of a producer in one founding partition, which its {@code stalls} identify, or the
   * sender of one event with an idempotency key.
   */
  private record Sender(String producer, @Nullable Stalls stalls) {
    static Sender fromEvent(CompletedRun run, SubmittedEvent event) {
      return new Sender(event.getProducer(), run.getHistory().stalls.get(event));
    }
  }

  /** {@code index} is that of the firing in its key's history. */
  private record Firing(KeyModel.Timer timer, long watermarkNanos, int index) {}

  @Override
  public void check(CompletedRun run, Consumer<String> violations) {
    Map<Command, SubmittedEvent> submissions = new HashMap<>();
    // A submission that was not applied cannot be the copy that ran, so its time does not count.
    run.getHistory().submissions.stream()
        .filter(event -> event.getOutcome() != SubmittedEvent.Outcome.NOT_APPLIED)
        .forEach(event -> submissions.putIfAbsent(event.getCommand(), event));
    for (List<CommittedInvocation> keyHistory : run.getKeyHistories().values()) {
      // Several instances may have submitted an event, and its trace context names the one that
      // ran.
      for (CommittedInvocation invocation : keyHistory) {
        TraceContext context = invocation.traceContext();
        if (context != null && invocation.command().isExternal()) {
          submissions.put(invocation.command(), run.getHistory().getSubmission(context));
        }
      }
      checkKey(run, keyHistory, submissions, violations);
    }
  }

  private static void checkKey(
      CompletedRun run,
      List<CommittedInvocation> keyHistory,
      Map<Command, SubmittedEvent> submissions,
      Consumer<String> violations) {
    KeyModel model = new KeyModel();
    List<Firing> firings = new ArrayList<>();
    // A partition knows a producer at the latest once it has accepted one of its inputs.
    Map<Sender, Long> knownSinceNanos = new HashMap<>();
    int lastInputIndex = -1;
    for (int index = 0; index < keyHistory.size(); index++) {
      CommittedInvocation invocation = keyHistory.get(index);
      KeyModel.Timer fired = model.findFiredTimer(invocation);
      SubmittedEvent event = submissions.get(invocation.command());
      if (fired != null) {
        firings.add(new Firing(fired, getWatermarkNanos(invocation), index));
      } else if (event != null && !invocation.isRedriven()) {
        long knownNanos =
            knownSinceNanos.getOrDefault(Sender.fromEvent(run, event), Long.MAX_VALUE);
        knownSinceNanos.merge(Sender.fromEvent(run, event), event.getAcceptedNanos(), Math::min);
        for (Firing firing : firings) {
          boolean isKnown = knownNanos < firing.timer().getDueNanos();
          boolean followsOtherInput =
              firing.index() < lastInputIndex
                  && keyHistory.subList(firing.index(), index).stream()
                      .anyMatch(other -> isFromOtherSender(run, other, event, submissions));
          if (mustPrecede(run, event, firing, isKnown, followsOtherInput)) {
            violations.accept(
                "%s was submitted at %s and accepted at %s, but ran after %s"
                    .formatted(
                        invocation,
                        Simulator.formatTime(event.getSubmitNanos()),
                        Simulator.formatTime(event.getAcceptedNanos()),
                        firing));
          }
        }
        for (KeyModel.Timer timer : model.getTimers()) {
          if ((!run.hasWrongClocks() || timer.getDueNanos() > run.getHealthySinceNanos())
              && timer.getDueNanos() + CLOCK_TOLERANCE_NANOS < event.getSubmitNanos()) {
            violations.accept(
                "%s was submitted at %s, but ran before %s"
                    .formatted(invocation, Simulator.formatTime(event.getSubmitNanos()), timer));
          }
        }
      } else if (invocation.trigger() == InvocationReport.Trigger.EVENT
          && !invocation.isRedriven()) {
        checkMessage(run, invocation, firings, violations);
      }
      lastInputIndex = fired == null ? index : lastInputIndex;
      model.apply(run, invocation);
    }
  }

  private static void checkMessage(
      CompletedRun run,
      CommittedInvocation message,
      List<Firing> firings,
      Consumer<String> violations) {
    CommittedStep step = run.findStep(message.command().id());
    if (step == null
        || requireNonNull(step.invocation().report()).runNanos()
            < run.getHistory().messagesExpectedNanos) {
      return;
    }
    CommittedInvocation sender = step.invocation();
    SubmittedEvent event = run.findFirstSubmission(sender.command().id());
    long committedNanos =
        event != null
                && event.getOutcome() == SubmittedEvent.Outcome.PROCESSED
                && !sender.isRedriven()
            ? Math.min(event.getOutcomeNanos(), sender.deliveryNanos())
            : sender.deliveryNanos();
    for (Firing firing : firings) {
      if (committedNanos + WATERMARK_TOLERANCE_NANOS < firing.watermarkNanos()) {
        violations.accept(
            "%s had committed by %s, but ran after %s"
                .formatted(message, Simulator.formatTime(committedNanos), firing));
      }
    }
  }

  private static boolean mustPrecede(
      CompletedRun run,
      SubmittedEvent event,
      Firing firing,
      boolean isKnown,
      boolean followsOtherInput) {
    long submitNanos = event.getSubmitNanos();
    long dueNanos = firing.timer().getDueNanos();
    return event.getAcceptedNanos() < dueNanos
        || (isKnown && submitNanos + WATERMARK_TOLERANCE_NANOS < firing.watermarkNanos())
        || (isKnown
            && !followsOtherInput
            && submitNanos > run.getHealthySinceNanos()
            && submitNanos + CLOCK_TOLERANCE_NANOS < dueNanos
            && !mayHaveStalled(run, event, dueNanos));
  }

  /** Returns whether {@code event} or an earlier one of its sender was long unaccepted. */
  private static boolean mayHaveStalled(CompletedRun run, SubmittedEvent event, long dueNanos) {
    return run.getHistory().submissions.stream()
        .anyMatch(
            other ->
                Sender.fromEvent(run, other).equals(Sender.fromEvent(run, event))
                    && other.getPosition() <= event.getPosition()
                    && other.getAcceptedNanos() > dueNanos
                    && event.getAcceptedNanos() - other.getSubmitNanos() >= MIN_STALL_NANOS);
  }

  private static boolean isFromOtherSender(
      CompletedRun run,
      CommittedInvocation invocation,
      SubmittedEvent event,
      Map<Command, SubmittedEvent> submissions) {
    SubmittedEvent other = submissions.get(invocation.command());
    return invocation.trigger() == InvocationReport.Trigger.EVENT
        && (other == null || !Sender.fromEvent(run, other).equals(Sender.fromEvent(run, event)));
  }

  /** A dead letter does not show the watermark of its firing. */
  private static long getWatermarkNanos(CommittedInvocation firing) {
    InvocationReport report = firing.report();
    return report == null
        ? Long.MIN_VALUE
        : Simulator.toSimulationNanos(report.inputWatermarkMillis());
  }
}
