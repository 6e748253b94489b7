package history;

import static history.TestApplication.*;

import dev.dockslip.client.Outcome;
import history.FaultRun.*;
import history.MockService.Attempt;
import java.util.*;
import java.util.stream.Collectors;

/** Replays each key's receipts on a model, and compares outcomes, reads and call attempts with it. */
final class Checker {
  /** A cluster counts as healthy this long after a fault, which includes the return of preferred leaders. */
  static final long RECOVERY_MILLIS = 12_000, ORDER_TOLERANCE_MILLIS = 500;
  private final FaultRun run;
  private final Map<Long, Receipt> eventReceipts = new HashMap<>(), messageReceipts = new HashMap<>(), resultReceipts = new HashMap<>();

  Checker(FaultRun run) { this.run = run; }

  private void checkCondition(boolean holds, String promiseId, String format, Object... arguments) {
    if (!holds) run.addViolation(promiseId, format, arguments);
  }

  boolean isHealthy(long epochMillis) {
    return run.faultIntervals.stream().noneMatch(interval -> epochMillis > interval[0] - 5000 && epochMillis < interval[1] + RECOVERY_MILLIS);
  }

  void checkHistory(int deadLetterCount) throws Exception {
    Map<Integer, List<Receipt>> receiptsByKey = run.deliveredReceipts.stream().collect(Collectors.groupingBy(Receipt::key));
    if (Main.getOption("mutate", "").equals("drop-receipt")) receiptsByKey.get(0).remove(100);
    Map<Integer, List<Read>> readsByKey = run.reads.stream().collect(Collectors.groupingBy(Read::key));
    for (int key = 0; key < FaultRun.KEY_COUNT; key++) checkKey(key, receiptsByKey.getOrDefault(key, List.of()), readsByKey.getOrDefault(key, List.of()));
    receiptsByKey.forEach(new TimerOrderChecker(run, this)::checkKey);
    receiptsByKey.forEach((key, receipts) -> checkCondition(receipts.stream().map(Receipt::invocationId).toList().equals(run.httpInvocationIdsByKey.get(key)), "EMIT-HTTP", "the HTTP consumer has other emits of key %d", key));
    Map<Integer, List<Long>> invocationIdsByKey = new HashMap<>();
    for (JournalPage page : run.journalPages) {
      List<Long> invocationIds = invocationIdsByKey.computeIfAbsent(page.key(), key -> receiptsByKey.getOrDefault(key, List.of()).stream().map(Receipt::invocationId).toList());
      checkCondition(Collections.indexOfSubList(invocationIds, page.succeededInvocationIds()) >= 0, "JOURNAL-2", "%s has a gap or an uncommitted record", page);
    }
    run.receiptsByPartition.forEach((partition, receipts) -> checkCondition(
        receipts.stream().map(receipt -> Arrays.hashCode(receipt.values())).toList().equals(List.copyOf(run.plainHashesByPartition.getOrDefault(partition, new TreeMap<>()).values())),
        "EMIT-3", "the two subscriptions differ on partition %d", partition));
    Map<Long, List<Attempt>> attemptsByInput = run.service.attempts.stream().collect(Collectors.groupingBy(attempt -> attempt.request()[0]));
    int minFailedCount = 0, maxFailedCount = 0;
    for (Input input : run.inputs.values()) {
      run.incrementCount("inputs " + input.status);
      Receipt receipt = eventReceipts.get(input.id);
      for (long[] outage : run.outageIntervals) {
        if (input.submitMicros < outage[0] || input.submitMicros > outage[1]) continue;
        run.incrementCount("inputs without a quorum");
        checkCondition(input.outcomeMicros > outage[1] || input.status == Outcome.Status.UNKNOWN || input.status == Outcome.Status.NOT_APPLIED, "OVERLOAD-1", "input %d is %s without a quorum", input.id, input.status);
      }
      if (input.operation == Operation.FAIL) {
        checkCondition(receipt == null && input.status != Outcome.Status.PROCESSED, "FAILURE-1", "failing input %d is %s", input.id, input.status);
        if (input.status != Outcome.Status.NOT_APPLIED) maxFailedCount++;
        if (input.status == Outcome.Status.FAILED || input.status == Outcome.Status.ACCEPTED) minFailedCount++;
      } else {
        switch (input.status) {
          case PROCESSED, ACCEPTED -> checkCondition(receipt != null, "INPUT-1", "input %d of key %d is %s without a receipt", input.id, input.key, input.status);
          case NOT_APPLIED -> checkCondition(receipt == null, "INPUT-3", "input %d is NOT_APPLIED with a receipt", input.id);
          case FAILED -> run.addViolation("FAILURE-2", "input %d failed without a cause", input.id);
          case UNKNOWN -> {}
        }
      }
      boolean hasMessage = receipt != null && input.operation == Operation.SEND;
      Receipt message = messageReceipts.get(input.id);
      checkCondition(hasMessage ? message != null && message.values()[6] == receipt.invocationId() : message == null, "MESSAGE-1", "input %d: sent is %s", input.id, hasMessage);
      checkCalls(input, receipt, attemptsByInput.getOrDefault(input.id, List.of()));
    }
    checkCondition(deadLetterCount >= minFailedCount && deadLetterCount <= maxFailedCount, "FAILURE-2", "%d dead letters; expected %d to %d", deadLetterCount, minFailedCount, maxFailedCount);
    Map<String, long[]> requestsById = new HashMap<>();
    for (Attempt attempt : run.service.attempts) {
      checkCondition(Arrays.equals(requestsById.computeIfAbsent(attempt.callId(), id -> attempt.request()), attempt.request()), "CALL-2", "call %s has two requests", attempt.callId());
    }
    long[] times = run.service.attempts.stream().filter(attempt -> attempt.path().equals("/limited")).mapToLong(Attempt::epochMillis).sorted().toArray();
    for (int last = 0, first = 0; last < times.length; last++) {
      while (times[last] - times[first] >= 1000) first++;
      run.counts.merge("max limited calls per second", last - first + 1, Math::max);
    }
    // The service sees arrivals, not starts, so scheduling delays need a tolerance.
    checkCondition(run.counts.getOrDefault("max limited calls per second", 0) <= RATE_LIMIT * 1.2, "CALL-15", "the rate exceeds %d per second", RATE_LIMIT);
    run.counts.putAll(Map.of("call attempts", run.service.attempts.size(), "calls", requestsById.size(), "messages", messageReceipts.size(),
        "reads", run.reads.size(), "receipts", receiptsByKey.values().stream().mapToInt(List::size).sum()));
  }

  private void checkCalls(Input input, Receipt receipt, List<Attempt> attempts) {
    Receipt result = resultReceipts.get(input.id);
    if (receipt == null || !input.operation.name().startsWith("CALL")) {
      checkCondition(attempts.isEmpty() && result == null, "CALL-1", "input %d (%s) has attempts without a committed call", input.id, input.operation);
      return;
    }
    long[] values = receipt.values();
    Set<Long> tokens = attempts.stream().map(Attempt::token).collect(Collectors.toSet());
    long idCount = attempts.stream().map(Attempt::callId).distinct().count();
    for (Attempt attempt : attempts) {
      checkCondition(attempt.request()[2] == values[2] && attempt.request()[3] == values[3], "KEY-5", "input %d called with another state or time than it committed", input.id);
      checkCondition(attempt.request()[1] == 0 || attempt.request()[1] == values[6], "CALL-3", "input %d saw two results of its first call", input.id);
    }
    if (input.operation == Operation.CALL_ONCE) {
      checkCondition(attempts.size() <= 1 && (values[6] == NO_RESULT || tokens.contains(values[6])), "CALL-11", "input %d has %d attempts", input.id, attempts.size());
      run.incrementCount(values[6] == NO_RESULT ? "at-most-once unknown" : "at-most-once succeeded");
      return;
    }
    checkCondition(idCount == (input.operation == Operation.CALL ? 2 : 1), "BRIEF-8", "input %d (%s) has %d call ids", input.id, input.operation, idCount);
    if (values[6] > 0) {
      checkCondition(tokens.contains(values[6]) && result == null, "CALL-3", "input %d has a wrong or second result", input.id);
    } else {
      if (values[6] == NO_RESULT) run.incrementCount("wait timeouts");
      checkCondition(result != null && result.key() == input.key && tokens.contains(result.values()[6]) && result.values()[7] == values[7] && result.invocationId() > receipt.invocationId(),
          values[6] == NO_RESULT ? "CALL-14" : "CALL-13", "input %d has a missing or wrong asynchronous result", input.id);
    }
  }

  private void checkKey(int key, List<Receipt> receipts, List<Read> reads) {
    long hash = 0, lastTime = 0, lastInvocationId = 0;
    Map<String, Long> entries = new TreeMap<>();
    Map<Long, long[]> timers = new HashMap<>();
    Map<Integer, Long> lastIdByProducer = new HashMap<>(), lastInvocationBySender = new HashMap<>();
    Map<Long, Integer> versionsByHash = new HashMap<>();
    TreeSet<Integer> emptyVersions = new TreeSet<>(Set.of(0));
    // Each observation is a time, and a version that had committed by then.
    List<long[]> observations = new ArrayList<>();
    int version = 0;
    for (Receipt receipt : receipts) {
      long[] values = receipt.values();
      Operation operation = OPERATIONS[(int) values[0]];
      Input input = run.inputs.get(values[1]);
      version++;
      checkCondition(values[2] == hash, "KEY-1", "key %d version %d read hash %d; expected %d", key, version, values[2], hash);
      checkCondition(values[3] >= lastTime, "KEY-5", "time of key %d decreases at version %d", key, version);
      checkCondition(receipt.invocationId() > lastInvocationId, "KEY-6", "key %d has invocation %d after %d", key, receipt.invocationId(), lastInvocationId);
      lastTime = values[3];
      lastInvocationId = receipt.invocationId();
      hash = computeHash(values[2], values[0], values[1]);
      observations.add(new long[] {receipt.deliveryMicros(), version});
      switch (operation) {
        case TIMER_FIRED -> {
          long[] timer = timers.remove(input.firstArgument);
          run.incrementCount("timer firings");
          checkCondition(timer != null && timer[0] == input.id && timer[1] == values[6], "TIMER-1", "key %d fired the timer of input %d, which is not set", key, input.id);
          checkCondition(values[3] >= values[6] && values[7] >= values[6], "TIMER-2", "timer of input %d fired %d ms early", input.id, values[6] - values[7]);
          checkCondition(timers.values().stream().allMatch(other -> other[1] >= values[6]), "TIMER-4", "key %d fired timers out of order", key);
        }
        case MESSAGE -> {
          Long previous = lastInvocationBySender.put(input.key, values[6]);
          checkCondition(messageReceipts.put(input.id, receipt) == null, "MESSAGE-2", "message %d arrived twice", input.id);
          checkCondition(input.firstArgument == key && (previous == null || previous < values[6]), "MESSAGE-1", "message %d is out of order", input.id);
        }
        case CALL_RESULT -> checkCondition(resultReceipts.put(input.id, receipt) == null, "CALL-13", "result of input %d arrived twice", input.id);
        default -> {
          checkCondition(eventReceipts.put(input.id, receipt) == null && input.key == key, "INPUT-2", "input %d was applied twice", input.id);
          Long previous = lastIdByProducer.put(input.producerId, input.id);
          checkCondition(input.producerId == FaultRun.UNORDERED_PRODUCER || previous == null || previous < input.id,
              input.producerId == FaultRun.CHAINED_PRODUCER ? "INPUT-12" : "INPUT-2", "input %d ran after %d", input.id, previous);
          if (input.status == Outcome.Status.PROCESSED) {
            checkCondition(input.reply == hash, "INPUT-4", "input %d of producer %d has reply %d; expected %d", input.id, input.producerId, input.reply, hash);
            observations.add(new long[] {input.outcomeMicros, version});
          }
          if (isHealthy(input.submitEpochMillis)) {
            checkCondition(timers.values().stream().allMatch(timer -> timer[1] > input.submitEpochMillis - ORDER_TOLERANCE_MILLIS), "TIMER-4", "input %d ran before a due timer", input.id);
          }
        }
      }
      switch (operation) {
        case SET_TIMER -> {
          timers.put(input.firstArgument, new long[] {input.id, values[6]});
          checkCondition(values[6] >= input.submitEpochMillis + input.secondArgument, "TIMER-2", "timer of input %d is due before its delay has passed", input.id);
        }
        case CANCEL_TIMER -> timers.remove(input.firstArgument);
        case PUT_ENTRY -> entries.put("" + input.firstArgument, input.id);
        case REMOVE_ENTRY -> entries.remove("" + input.firstArgument);
        case CLEAR_MAP -> entries.clear();
        case DELETE -> {
          entries.clear();
          timers.clear();
          hash = 0;
          emptyVersions.add(version);
          run.incrementCount("deletions");
        }
        default -> {}
      }
      versionsByHash.put(hash, version);
      if (input.id % 4 == 0) {
        long mapDigest = 0, timerDigest = 0;
        for (var entry : entries.entrySet()) mapDigest = computeHash(mapDigest, Long.parseLong(entry.getKey()), entry.getValue());
        for (long index = 0; index < TIMER_NAME_COUNT; index++) timerDigest = computeHash(timerDigest, index, timers.getOrDefault(index, new long[2])[1]);
        checkCondition(mapDigest == values[4], "KEY-7", "map of key %d differs at version %d", key, version);
        checkCondition(timerDigest == values[5], "KEY-4", "timers of key %d differ at version %d", key, version);
      }
    }
    checkCondition(timers.isEmpty(), "TIMER-1", "key %d has %d timers that never fired", key, timers.size());
    for (Read read : reads) {
      if (read.hash() != 0 && versionsByHash.containsKey(read.hash())) observations.add(new long[] {read.endMicros(), versionsByHash.get(read.hash())});
    }
    observations.sort(Comparator.comparingLong(observation -> observation[0]));
    TreeMap<Long, Integer> minVersionsByTime = new TreeMap<>(Map.of(-1L, 0));
    for (long[] observation : observations) if (observation[1] > minVersionsByTime.lastEntry().getValue()) minVersionsByTime.put(observation[0], (int) observation[1]);
    for (Read read : reads) {
      int minVersion = minVersionsByTime.lowerEntry(read.startMicros()).getValue();
      Integer readVersion = read.hash() == 0 ? emptyVersions.ceiling(minVersion) : versionsByHash.get(read.hash());
      checkCondition(readVersion != null && readVersion >= minVersion && (readVersion == 0 || run.inputs.get(receipts.get(readVersion - 1).values()[1]).submitMicros <= read.endMicros()),
          "KEY-3", "%s returned version %s; expected at least %d", read, readVersion, minVersion);
    }
  }
}
