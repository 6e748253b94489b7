package history;

import static history.Main.*;
import static history.TestApplication.*;

import dev.dockslip.client.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.*;

/** Lists, counts, exports and broadcasts to a fixed set of "probe" keys during the faults. */
final class DataChecks {
  private static final int PROBE_COUNT = 3000;
  static final boolean ERASES = getOption("settings", "").contains("erasure.deadline");
  private final FaultRun run;
  private final DockslipClient client;
  private final long seed;
  private volatile int startedBroadcastCount;
  private final Map<String, Long> minCounts = new HashMap<>();

  DataChecks(FaultRun run, DockslipClient client, long seed) {
    this.run = run;
    this.client = client;
    this.seed = seed;
    try (Producer producer = client.openProducer(ProducerSettings.anonymous())) {
      for (int index = 0; index < PROBE_COUNT; index++) producer.submit(PROBES, "probe-" + index, "increment");
    }
  }

  List<Thread> startThreads(BooleanSupplier isRunning) {
    return List.of(startThread(() -> {
      for (int index = 0; ERASES && isRunning.getAsBoolean(); index++, sleepMillis(300)) checkErasure("erased-" + index);
    }), startThread(() -> {
      Random random = new Random(seed + 1);
      while (isRunning.getAsBoolean()) checkListing(random, 0);
    }), startThread(() -> {
      Random random = new Random(seed + 2);
      for (; isRunning.getAsBoolean(); sleepMillis(random.nextInt(12_000))) {
        String name = "broadcast-" + ++startedBroadcastCount;
        var duplicate = client.getAdmin().broadcastEvent(PROBES, name, "increment");
        retryRequest(() -> client.getAdmin().broadcastEvent(PROBES, name, "increment"));
        run.incrementCount("broadcasts");
      }
    }));
  }

  /** The final listing must lack these keys too. */
  private void checkErasure(String key) {
    List<Submission> submissions = List.of(Submission.of(ITEMS, key, new long[] {Operation.PUT_ENTRY.ordinal(), 3, 1, 600}),
        Submission.of(ITEMS, key, new long[] {Operation.SET_TIMER.ordinal(), 7, 1, 1500}), Submission.of(ITEMS, key, new long[] {Operation.FAIL.ordinal(), 9, 1, 1}));
    Runnable submitAll = () -> submissions.forEach(submission -> {
      while (!retryRequest(() -> client.submitEvent(submission, "" + submissions.indexOf(submission), java.time.Duration.ZERO)).isDurable()) sleepMillis(100);
    });
    submitAll.run();
    retryRequest(() -> client.getAdmin().eraseKey("item", key));
    submitAll.run();
    if (retryRequest(() -> client.getStateReader().readValue(ITEMS, key, STATE)).isPresent()
        || !retryRequest(() -> client.getJournalReader().readJournal("item", key, 20)).records().isEmpty()) run.addViolation("ERASURE", "key %s is readable", key);
    run.incrementCount("erasures");
  }

  private <T> T retryRequest(Supplier<CompletableFuture<T>> request) {
    while (true) {
      try {
        return request.get().join();
      } catch (CompletionException exception) {
        if (!(exception.getCause() instanceof DockslipException cause && List.of(DockslipException.Reason.TIMEOUT, DockslipException.Reason.OVERLOADED).contains(cause.getReason()))) {
          run.addViolation("DATA_FAILURE", "%s", exception);
          sleepMillis(1000);
        }
        run.incrementCount("data retries");
      }
    }
  }

  private List<ListedKey> listKeys(KeyQuery query, Random random, int delayMillis) {
    List<ListedKey> keys = new ArrayList<>();
    String[] cursor = {null};
    do {
      KeyPage page = retryRequest(() -> client.getKeyReader().listKeys(query, cursor[0], 1 + random.nextInt(300)));
      keys.addAll(page.keys());
      cursor[0] = page.nextCursor();
      sleepMillis(delayMillis);
    } while (cursor[0] != null);
    return keys;
  }

  private void checkListing(Random random, int minCount) {
    List<ListedKey> keys = listKeys((random.nextBoolean() ? KeyQuery.of(PROBES) : KeyQuery.of(PROBES).where(BUCKET, KeyQuery.Comparison.LESS, 50L)).withState(), random, minCount > 0 ? 0 : 150);
    if (keys.size() != PROBE_COUNT || keys.stream().map(ListedKey::getKey).distinct().count() != PROBE_COUNT) run.addViolation("LISTING", "%d keys; expected %d", keys.size(), PROBE_COUNT);
    for (ListedKey key : keys) {
      long count = Long.parseLong(key.getValue(STATE).orElse("0"));
      if (count < Math.max(minCount, minCounts.getOrDefault(key.getKey(), 1L)) || count > startedBroadcastCount + 1) run.addViolation("BROADCAST", "%s has count %d after %d broadcasts", key, count, startedBroadcastCount);
      minCounts.put(key.getKey(), count);
    }
    long keyCount = retryRequest(() -> client.getKeyReader().countKeys(KeyQuery.of(PROBES)));
    if (keyCount != PROBE_COUNT) run.addViolation("COUNT", "%d keys; expected %d", keyCount, PROBE_COUNT);
    run.incrementCount("listings");
  }

  private void checkSearch(KeyQuery query, java.util.stream.Stream<String> expectedKeys, Random random) {
    List<String> expected = expectedKeys.sorted().toList(), observed = listKeys(query, random, 0).stream().map(ListedKey::getKey).sorted().toList();
    long count = retryRequest(() -> client.getKeyReader().countKeys(query));
    if (!expected.equals(observed) || count != expected.size()) run.addViolation("SEARCH", "%d keys and count %d; expected %d", observed.size(), count, expected.size());
    run.counts.merge("search matches", expected.size(), Integer::sum);
  }

  void checkFinalState() throws Exception {
    Random random = new Random(seed);
    checkListing(random, startedBroadcastCount + 1);
    client.getAdmin().listDeadLetters(1_000_000).get().stream().filter(letter -> letter.key().startsWith("erased")).forEach(letter -> run.addViolation("ERASURE", "%s", letter));
    Map<String, Boolean> isLiveByKey = new HashMap<>();
    run.deliveredReceipts.forEach(receipt -> isLiveByKey.put("" + receipt.key(), receipt.values()[0] != Operation.DELETE.ordinal()));
    Map<String, Long> buckets = new HashMap<>();
    Map<String, String> labels = new HashMap<>();
    for (FaultRun.Receipt receipt : run.deliveredReceipts) {
      long[] values = receipt.values();
      String key = "" + receipt.key();
      if (values[0] == Operation.DELETE.ordinal()) {
        buckets.remove(key);
        labels.remove(key);
      } else if (values[1] % 3 == 0) {
        buckets.put(key, computeHash(values[2], values[0], values[1]) % 8);
        labels.put(key, "label-" + values[1] % 5);
      } else if (values[1] % 11 == 0) {
        buckets.remove(key);
      }
    }
    checkSearch(KeyQuery.of(ITEMS).where(BUCKET, KeyQuery.Comparison.LESS, 8L), buckets.keySet().stream(), random);
    checkSearch(KeyQuery.of(ITEMS).where(LABEL, KeyQuery.Comparison.LESS, "m"), labels.keySet().stream(), random);
    checkSearch(KeyQuery.of(ITEMS).where(BUCKET, KeyQuery.Comparison.LESS, -2L).where(LABEL, KeyQuery.Comparison.LESS, "label-2"),
        buckets.keySet().stream().filter(key -> buckets.get(key) < -2 && labels.get(key).compareTo("label-2") < 0), random);
    Set<String> failedKeys = new HashSet<>(), listedKeys = new HashSet<>();
    run.inputs.values().stream().filter(input -> input.operation == Operation.FAIL).forEach(input -> failedKeys.add("" + input.key));
    for (ListedKey key : listKeys(KeyQuery.of(ITEMS), random, 0)) {
      if (!listedKeys.add(key.getKey()) || (!isLiveByKey.getOrDefault(key.getKey(), false) && !failedKeys.contains(key.getKey()))) run.addViolation("LISTING", "key %s is deleted or repeated", key);
    }
    isLiveByKey.forEach((key, isLive) -> {
      if (isLive && !listedKeys.contains(key)) run.addViolation("LISTING", "key %s is missing", key);
    });
  }
}
