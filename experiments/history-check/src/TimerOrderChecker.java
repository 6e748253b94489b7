package history;

import static history.TestApplication.*;

import dev.dockslip.client.Outcome;
import history.FaultRun.*;
import java.time.Instant;
import java.util.*;
import java.util.regex.*;

/** Finds the documented cause of each late timer and of each input that a timer overtook. One without a cause is a violation. */
final class TimerOrderChecker {
  /** The manual allows 50 ms. The rest covers the uncertainty of the cluster's clock. */
  private static final long WATERMARK_TOLERANCE_MILLIS = 100, DEADLINE_MILLIS = 5000;
  private static final Pattern SILENCE = Pattern.compile("(\\d{4}-[\\d-]+T[\\d:.]+Z).*client (\\S+) (is silent|answers again|is forgotten)");
  private final FaultRun run;
  private final Checker checker;
  /** Start and end, in epoch milliseconds, of each time in which a leader considered a client silent. */
  private final List<long[]> silenceIntervals = new ArrayList<>();
  /** The inputs that have failed or timed out, and so may have no receipt. */
  private final Map<Integer, List<Input>> failedInputsByKey = new HashMap<>();

  TimerOrderChecker(FaultRun run, Checker checker) throws Exception {
    this.run = run;
    this.checker = checker;
    run.inputs.values().stream().filter(input -> input.operation == Operation.FAIL || input.status == Outcome.Status.UNKNOWN || input.status == Outcome.Status.NOT_APPLIED)
        .forEach(input -> failedInputsByKey.computeIfAbsent(input.key, key -> new ArrayList<>()).add(input));
    for (int nodeId : run.cluster.nodeIds) {
      Map<String, long[]> intervalsByClient = new HashMap<>();
      for (Matcher matcher = SILENCE.matcher(run.cluster.readLog(nodeId)); matcher.find(); ) {
        long epochMillis = Instant.parse(matcher.group(1)).toEpochMilli();
        if (matcher.group(3).equals("is silent")) {
          silenceIntervals.add(new long[] {epochMillis, epochMillis});
          intervalsByClient.put(matcher.group(2), silenceIntervals.getLast());
        } else if (intervalsByClient.containsKey(matcher.group(2))) {
          intervalsByClient.get(matcher.group(2))[1] = epochMillis;
        }
      }
    }
    run.counts.put("silent clients", silenceIntervals.size());
  }

  void checkKey(int key, List<Receipt> receipts) {
    List<Integer> firingIndexes = new ArrayList<>();
    long watermark = 0;
    for (int index = 0; index < receipts.size(); index++) {
      long[] values = receipts.get(index).values();
      Input input = run.inputs.get(values[1]);
      if (getOperation(values) == Operation.TIMER_FIRED) {
        firingIndexes.add(index);
        watermark = Math.max(watermark, values[8]);
        if (!FaultRun.isBlockingKey(key) && checker.isHealthy(values[6])) checkDeadline(key, receipts, index);
      } else if (isEvent(values)) {
        if (input.lastSubmitEpochMillis < watermark - WATERMARK_TOLERANCE_MILLIS) {
          run.addViolation("WATERMARK", "%s was submitted %d ms before the watermark of an earlier firing", describeInput(input), watermark - input.lastSubmitEpochMillis);
        }
        for (int firingIndex : firingIndexes.reversed()) {
          if (receipts.get(firingIndex).values()[6] - Checker.ORDER_TOLERANCE_MILLIS < input.submitEpochMillis) break;
          if (checker.isHealthy(input.submitEpochMillis) && checker.isHealthy(receipts.get(firingIndex).values()[6])) checkOvertaking(input, receipts.subList(firingIndex, index));
        }
      }
    }
  }

  private void checkDeadline(int key, List<Receipt> receipts, int index) {
    long[] firing = receipts.get(index).values();
    long dueTime = firing[6], runTime = firing[7], previousTime = receipts.get(index - 1).values()[3];
    run.incrementCount("healthy timer firings");
    if (runTime - dueTime <= DEADLINE_MILLIS) return;
    if (runTime - previousTime <= DEADLINE_MILLIS) {
      run.incrementCount("late timers behind an invocation of their key");
    } else if (receipts.subList(index, receipts.size()).stream().map(Receipt::values)
        .anyMatch(values -> isEvent(values) && run.inputs.get(values[1]).submitEpochMillis < dueTime + WATERMARK_TOLERANCE_MILLIS)) {
      run.incrementCount("late timers that waited for an input which ran later");
    } else if (failedInputsByKey.getOrDefault(key, List.of()).stream().anyMatch(input -> input.submitEpochMillis < dueTime + WATERMARK_TOLERANCE_MILLIS
        && input.submitEpochMillis + (input.outcomeMicros - input.submitMicros) / 1000 > runTime - DEADLINE_MILLIS)) {
      run.incrementCount("late timers that waited for an input which failed");
    } else {
      run.addViolation("TIMER-3", "timer of key %d, due at %s, fired %d ms late; its invocation started %d ms late, with a watermark %d ms before its due time",
          key, Instant.ofEpochMilli(dueTime), runTime - dueTime, firing[3] - dueTime, dueTime - firing[8]);
    }
  }

  /** {@code earlierReceipts} starts with a firing whose due time is after the first submit time of {@code input}. */
  private void checkOvertaking(Input input, List<Receipt> earlierReceipts) {
    long[] firing = earlierReceipts.getFirst().values();
    long minTime = firing[6] - WATERMARK_TOLERANCE_MILLIS;
    java.util.function.Predicate<Input> isLaterInput = other -> (other.producerId != input.producerId || input.producerId < 0)
        && other.lastSubmitEpochMillis >= minTime && other.submitEpochMillis <= firing[7];
    // An input that fires a timer is the key's next invocation, apart from further timers.
    Optional<long[]> next = earlierReceipts.stream().map(Receipt::values).filter(values -> getOperation(values) != Operation.TIMER_FIRED).findFirst();
    String cause;
    if (input.lastSubmitEpochMillis >= firing[6] - Checker.ORDER_TOLERANCE_MILLIS) {
      cause = "a later attempt";
    } else if (next.filter(values -> isEvent(values) && isLaterInput.test(run.inputs.get(values[1]))).isPresent()
        || failedInputsByKey.getOrDefault(input.key, List.of()).stream().filter(other -> other.operation == Operation.FAIL).anyMatch(
            isLaterInput.and(other -> other.submitEpochMillis + (other.outcomeMicros - other.submitMicros) / 1000 >= firing[3]))) {
      cause = "another producer's later input";
    } else if (next.filter(values -> getOperation(values) == Operation.MESSAGE).isPresent()) {
      cause = "a message";
    } else if (input.status == Outcome.Status.UNKNOWN) {
      cause = "a delivery timeout";
    } else if (isAnyClientSilent(firing[3] - 1000, firing[7])) {
      cause = "a silent client";
    } else {
      run.addViolation("TIMER-4", "%s was submitted %d ms before the due time %s of a timer that ran first, %d ms late and with a watermark %d ms before its due time; the next invocation was %s",
          describeInput(input), firing[6] - input.lastSubmitEpochMillis, Instant.ofEpochMilli(firing[6]), firing[7] - firing[6], firing[6] - firing[8], next.map(values -> getOperation(values) + " of " + describeInput(run.inputs.get(values[1]))).orElse("that input"));
      return;
    }
    run.incrementCount("overtakings after " + cause);
  }

  private boolean isAnyClientSilent(long startMillis, long endMillis) {
    return silenceIntervals.stream().anyMatch(interval -> interval[0] <= endMillis && interval[1] >= startMillis);
  }

  private static Operation getOperation(long[] values) { return OPERATIONS[(int) values[0]]; }

  private static boolean isEvent(long[] values) { return getOperation(values).compareTo(Operation.TIMER_FIRED) < 0; }

  private static String describeInput(Input input) {
    return "input %d (key %d, producer %d, %s after %d ms, first attempt at %s)".formatted(input.id, input.key, input.producerId, input.status,
        (input.outcomeMicros - input.submitMicros) / 1000, Instant.ofEpochMilli(input.submitEpochMillis));
  }
}
