package history;

import static history.Main.*;
import static history.TestApplication.*;

import dev.dockslip.client.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.regex.*;

/** Records what clients send and receive under random faults, for {@link Checker}. */
final class FaultRun {
  static final int KEY_COUNT = 20_000, UNORDERED_PRODUCER = -1, CHAINED_PRODUCER = -2, HOT_PERCENT = getIntOption("hot-percent", 10);

  static final class Input {
    long id, firstArgument, secondArgument, submitMicros, submitEpochMillis;
    int key, producerId;
    Operation operation;
    Outcome.Status status = Outcome.Status.UNKNOWN;
    long outcomeMicros, reply;
    /** An upper bound on the submit time of the attempt that was applied. */
    volatile long lastSubmitEpochMillis;

    CompletableFuture<Outcome> recordAttempt(CompletableFuture<Outcome> attempt) {
      if (lastSubmitEpochMillis == 0 || status == Outcome.Status.UNKNOWN || status == Outcome.Status.NOT_APPLIED) lastSubmitEpochMillis = System.currentTimeMillis();
      return attempt;
    }
  }

  record Receipt(int key, long invocationId, long[] values, long deliveryMicros) {}
  record Read(int key, long startMicros, long endMicros, long hash) {}

  record JournalPage(int key, List<Long> succeededInvocationIds) {}

  final Queue<JournalPage> journalPages = new ConcurrentLinkedQueue<>();
  private final Map<Integer, Long> deliveredInvocationIds = new ConcurrentHashMap<>();
  /** Start and end of each time without any quorum, in elapsed microseconds. */
  final List<long[]> outageIntervals = new ArrayList<>();
  final Map<Long, Input> inputs = new ConcurrentHashMap<>();
  final Map<Integer, List<Receipt>> receiptsByPartition = new HashMap<>();
  /** In the order of delivery, across partitions. */
  final List<Receipt> deliveredReceipts = new ArrayList<>();
  final Map<Integer, List<Long>> httpInvocationIdsByKey = new ConcurrentHashMap<>();
  private volatile boolean isConsuming = true;
  private final Queue<Thread> burstThreads = new ConcurrentLinkedQueue<>();
  final Map<Integer, TreeMap<Long, Integer>> plainHashesByPartition = new HashMap<>();
  final Queue<Read> reads = new ConcurrentLinkedQueue<>();
  /** Start and end in epoch milliseconds. */
  final List<long[]> faultIntervals = new CopyOnWriteArrayList<>();
  final Map<String, Integer> violationCounts = new ConcurrentSkipListMap<>(), counts = new ConcurrentSkipListMap<>();
  final Cluster cluster = new Cluster(getIntOption("nodes", 3), true);
  final MockService service = new MockService();
  private final Map<Integer, Cursor> cursors = new HashMap<>();
  private final Deque<DockslipClient> consumerClients = new ArrayDeque<>();
  private final Set<Integer> restartRequests = ConcurrentHashMap.newKeySet();
  private final AtomicLong lastInputId = new AtomicLong(), receiptCount = new AtomicLong();
  private final long seed = getIntOption("seed", 1);
  private final int eventsPerSecond = getIntOption("rate", 2000), paddingBytes = getIntOption("padding", 128);
  private volatile boolean isRunning = true;
  private DockslipClient client;

  FaultRun() throws Exception {}

  void addViolation(String promiseId, String format, Object... arguments) {
    if (violationCounts.merge(promiseId, 1, Integer::sum) <= 4) logMessage("VIOLATION %s: %s", promiseId, format.formatted(arguments));
  }

  void incrementCount(String name) { counts.merge(name, 1, Integer::sum); }

  Result runCase() throws Exception {
    // With planned handovers as the only fault, no attempt may be repeated or unknown.
    boolean hasOnlyHandovers = getOption("faults", "").equals("terminate");
    service.failurePercent = hasOnlyHandovers ? 0 : 2;
    service.latencyMillis = attempt -> attempt.token() % 20 == 0 ? 200 : 3;
    boolean hasSlowDisks = getOption("slow-disks", "false").equals("true");
    if (hasSlowDisks) cluster.enableSyncDelays();
    cluster.startCluster();
    client = cluster.connectClient();
    faultIntervals.add(new long[] {0, System.currentTimeMillis()});
    startConsumers();
    List<Thread> threads = new ArrayList<>();
    for (Runnable task : List.<Runnable>of(() -> runNamedProducer(0), () -> runNamedProducer(1), this::runShortTimeoutProducers,
        this::submitSingleEvents, this::submitChainedEvents, this::runJournalReader, this::runReader, this::runHttpReader)) threads.add(startThread(task));
    startThread(this::logDelays);
    Thread httpConsumer = startThread(this::runHttpConsumer);
    Random random = new Random(seed);
    DataChecks dataChecks = new DataChecks(this, client, seed);
    threads.addAll(dataChecks.startThreads(() -> isRunning));
    List<String> faults = List.of(getOption("faults",
        "kill,kill,kill-majority,kill-all,terminate,pause,pause,pause-30,isolate,inbound,outbound,partial,random-links,flap,reset,client-cut,slow-link,clients,wipe,overload,overload").split(","));
    long endMicros = getElapsedMicros() + getIntOption("seconds", 180) * 1_000_000L;
    sleepMillis(4000);
    while (getElapsedMicros() < endMicros) {
      if (hasSlowDisks && random.nextBoolean()) changeSlowDisk(random);
      if (!isControl) injectFaults(random, faults);
      sleepMillis(random.nextInt(getIntOption("faults-per-gap", 8)) == 0 ? getIntOption("gap-millis", 20_000) : random.nextInt(5000));
    }
    isRunning = false;
    threads.addAll(burstThreads);
    for (int nodeId : cluster.nodeIds) cluster.setSyncDelay(nodeId, "", 0);
    if (hasSlowDisks) faultIntervals.add(new long[] {0, System.currentTimeMillis()});
    if (!waitUntil(90, () -> cluster.areNodesReady() && threads.stream().noneMatch(Thread::isAlive))) {
      addViolation("PROGRESS", "90 s after the last fault: %s", cluster.runCommand("status", "--address", cluster.getClientAddress(1)));
    }
    requireWithin(180, "receipts have stopped", () -> {
      long previousCount = receiptCount.get();
      return !waitUntil(9, () -> receiptCount.get() != previousCount);
    });
    for (int firstKey = 0; firstKey < KEY_COUNT; firstKey += 1000) {
      java.util.stream.IntStream.range(firstKey, firstKey + 1000).mapToObj(this::readKey).toList().forEach(CompletableFuture::join);
    }
    isConsuming = false;
    if (!httpConsumer.join(Duration.ofSeconds(180))) addViolation("PROGRESS", "the HTTP consumer has not caught up");
    dataChecks.checkFinalState();
    counts.put("partitions", client.getPlacement().partitions().size());
    if (!client.getClusterAdmin().getStatus().get().pendingPartitions().isEmpty()) addViolation("PROGRESS", "a split is pending");
    client.getAdmin().listPausedKeys(100).get().forEach(key -> addViolation("PAUSED_KEY", "%s", key));
    cluster.unexpectedExits.forEach(exit -> addViolation("NODE_EXIT", "%s", exit));
    for (int nodeId : cluster.nodeIds) {
      cluster.readLog(nodeId).lines().forEach(line -> {
        if (line.contains(" in term ")) incrementCount("elections");
        if (line.contains(" installed ")) incrementCount("snapshots");
        if (line.contains(" has moved ")) incrementCount("moves");
        if (line.contains("was rolled back") || line.contains("\"ERROR\"")) addViolation("NODE_ERROR", "%.600s", line);
      });
    }
    synchronized (cursors) {
      new Checker(this).checkHistory(client.getAdmin().listDeadLetters(1_000_000).get().size());
    }
    if (hasOnlyHandovers && (counts.containsKey("at-most-once unknown") || !counts.get("calls").equals(counts.get("call attempts")))) {
      addViolation("CALL-12", "an attempt was repeated, or an at-most-once call is unknown");
    }
    return new Result(!violationCounts.isEmpty(), "violations " + violationCounts + "; " + counts);
  }

  /** Logs, by partition, the age of the named producers' oldest unanswered input of a key that never blocks. */
  private void logDelays() {
    for (long firstId = 1; isRunning; sleepMillis(2000)) {
      Map<Integer, Long> agesByPartition = new TreeMap<>();
      long nextId = lastInputId.get();
      for (long id = nextId - 1; id >= firstId; id--) {
        Input input = inputs.get(id);
        if (input != null && (input.producerId == 0 || input.producerId == 1) && input.status == Outcome.Status.UNKNOWN && !isBlockingKey(input.key)) {
          agesByPartition.put(client.getPlacement().findPartition("" + input.key).id(), (getElapsedMicros() - input.submitMicros) / 1000);
          nextId = id;
        }
      }
      firstId = nextId;
      if (agesByPartition.values().stream().anyMatch(age -> age > 2000)) logMessage("delays in ms: %s", agesByPartition);
    }
  }

  /** Makes one node's disk slow, through the following faults. */
  private void changeSlowDisk(Random random) throws Exception {
    int slowId = 1 + random.nextInt(cluster.nodeIds.size()), delayMillis = 20 + random.nextInt(400);
    String subdirectory = List.of("state", "state", "log", "").get(random.nextInt(4));
    logMessage("fsync of node %d under '%s' takes %d ms", slowId, subdirectory, delayMillis);
    for (int nodeId : cluster.nodeIds) cluster.setSyncDelay(nodeId, subdirectory, nodeId == slowId ? delayMillis : 0);
  }

  /** Injects one fault, or two that overlap, and then repairs everything. */
  private void injectFaults(Random random, List<String> faults) throws Exception {
    long startMillis = System.currentTimeMillis();
    int faultCount = random.nextInt(3) == 0 ? 2 : 1;
    if (random.nextInt(100) < getIntOption("split-percent", 0)) startSplit(random);
    if (random.nextInt(100) < getIntOption("deploy-percent", 0)) startDeployment(random);
    for (int index = 0; index < faultCount; index++) injectFault(random, faults.get(random.nextInt(faults.size())), index == 0);
    if (random.nextBoolean()) cluster.proxies.values().stream().filter(proxy -> proxy.blocksRequests).forEach(TcpProxy::closeConnections);
    cluster.restoreNetwork();
    cluster.sendSignal("CONT", cluster.nodeIds);
    if (random.nextInt(3) == 0) restartRequests.add(random.nextInt(2));
    boolean hasRestart = cluster.processes.size() < cluster.nodeIds.size();
    for (int nodeId : cluster.nodeIds) if (!cluster.processes.containsKey(nodeId)) cluster.startNode(nodeId);
    long[] interval = {startMillis, hasRestart ? Long.MAX_VALUE / 2 : System.currentTimeMillis()};
    faultIntervals.add(interval);
    if (hasRestart) {
      // A restart ends when the nodes are ready, which depends on the machine's load.
      long restartMillis = System.currentTimeMillis();
      startThread(() -> {
        while (!cluster.areNodesReady()) sleepMillis(200);
        interval[1] = System.currentTimeMillis();
        logMessage("ready %d ms after the restart", interval[1] - restartMillis);
      });
    }
    if (hasRestart) sleepMillis(random.nextInt(4000));
  }

  private void injectFault(Random random, String fault, boolean isFirst) throws Exception {
    List<Integer> nodeIds = new ArrayList<>(cluster.nodeIds);
    Collections.shuffle(nodeIds, random);
    int nodeId = nodeIds.getFirst();
    List<Integer> otherIds = nodeIds.subList(1, nodeIds.size());
    int durationMillis = fault.equals("pause-30") ? 30_000 : random.nextBoolean() ? 200 + random.nextInt(1000) : random.nextInt(getIntOption("max-fault-millis", 8000));
    logMessage("fault %s, nodes %s, %d ms; %d inputs, %d receipts", fault, nodeIds, durationMillis, lastInputId.get(), receiptCount.get());
    incrementCount("faults");
    switch (fault) {
      case "none" -> {}
      case "overload" -> startBurst(random.nextLong());
      case "kill" -> cluster.killNode(nodeId);
      case "kill-majority" -> nodeIds.subList(0, nodeIds.size() / 2 + 1).forEach(cluster::killNode);
      case "kill-all" -> {
        cluster.sendSignal("STOP", nodeIds);
        nodeIds.forEach(cluster::killNode);
      }
      case "terminate" -> {
        if (isFirst && !cluster.terminateNode(nodeId)) addViolation("SHUTDOWN", "node %d runs 40 s after SIGTERM", nodeId);
      }
      case "wipe" -> {
        if (isFirst && cluster.areNodesReady()) {
          cluster.killNode(nodeId);
          Cluster.runProcess("rm", "-rf", cluster.getDataDirectory(nodeId));
          incrementCount("wipes");
        }
      }
      case "pause", "pause-30" -> cluster.sendSignal("STOP", List.of(nodeId));
      case "isolate" -> otherIds.forEach(otherId -> cluster.cutLink(nodeId, otherId));
      case "inbound" -> otherIds.forEach(otherId -> cluster.getProxy(otherId, nodeId).blocksRequests = true);
      case "outbound" -> otherIds.forEach(otherId -> cluster.getProxy(nodeId, otherId).blocksRequests = true);
      case "partial" -> cluster.cutLink(nodeId, otherIds.getFirst());
      case "slow-link" -> otherIds.forEach(otherId -> cluster.getProxy(nodeId, otherId).bytesPerSecond = 100_000);
      case "random-links" -> blockRandomLinks(random);
      case "flap" -> {
        for (int round = 0; round < 12; round++) {
          blockRandomLinks(random);
          sleepMillis(200 + random.nextInt(700));
        }
      }
      case "reset" -> {
        for (int round = 0; round < 20; round++) {
          cluster.proxies.values().stream().filter(proxy -> random.nextInt(3) == 0).forEach(TcpProxy::closeConnections);
          sleepMillis(random.nextInt(300));
        }
      }
      case "client-cut" -> {
        if (random.nextBoolean()) cluster.getProxy(0, nodeId).blocksRequests = true;
        else cluster.getProxy(0, nodeId).blocksResponses = true;
      }
      case "clients" -> {
        restartRequests.add(random.nextInt(2));
        if (isFirst) {
          consumerClients.removeFirst().close();
          startConsumers();
        }
      }
      default -> throw new IllegalArgumentException("unknown fault '" + fault + "'");
    }
    long startMicros = getElapsedMicros();
    sleepMillis(durationMillis);
    if (cluster.processes.size() < 2) outageIntervals.add(new long[] {startMicros, getElapsedMicros()});
  }

  /** Splits the partition of a frequently used key, shortly before a fault. */
  private void startSplit(Random random) {
    int partition = client.getPlacement().findPartition("" + (random.nextBoolean() ? 0 : random.nextInt(KEY_COUNT))).id();
    long firstHash = client.getClusterAdmin().findMiddleHash(partition);
    for (int attempt = 0; attempt < 10; attempt++, sleepMillis(1000)) {
      Throwable failure = client.getClusterAdmin().startSplit(firstHash).handle((done, error) -> error).join();
      logMessage("split of partition %d: %.200s", partition, failure == null ? "started" : failure);
      if (failure == null) break;
    }
    sleepMillis(random.nextInt(2500));
  }

  /** Deploys a copy of the application with another resource, or rolls back, shortly before a fault. */
  private void startDeployment(Random random) throws Exception {
    java.nio.file.Path jar = workDirectory.resolve("version-" + random.nextInt(1 << 30) + ".jar");
    java.nio.file.Files.copy(workDirectory.resolve("application.jar"), jar);
    try (var archive = java.nio.file.FileSystems.newFileSystem(jar)) { java.nio.file.Files.writeString(archive.getPath("version.txt"), jar.toString()); }
    List<String> arguments = new ArrayList<>(random.nextInt(4) == 0 ? List.of("deploy", "rollback") : List.of("deploy", jar.toString(), "--sample", "" + 20 * random.nextInt(2)));
    arguments.addAll(List.of("--address", cluster.getClientAddress(1 + random.nextInt(3))));
    Thread thread = startThread(() -> {
      long[] interval = {System.currentTimeMillis(), Long.MAX_VALUE / 2};
      faultIntervals.add(interval);
      try {
        String output = cluster.runCommand(arguments.toArray(String[]::new));
        logMessage("%s: %s ... %.300s", arguments.get(1).replaceAll(".*/", ""), output.substring(0, 6), output.lines().reduce("", (first, last) -> last));
        incrementCount(output.startsWith("exit 0") ? "deployments" : "failed deployments");
      } catch (Exception exception) {
        throw new IllegalStateException(exception);
      }
      interval[1] = System.currentTimeMillis();
    });
    burstThreads.add(thread);
    thread.join(Duration.ofMillis(2000 + random.nextInt(8000)));
  }

  /** Submits events of 1 ms each at once, which overloads the nodes for a limited time. */
  private void startBurst(long burstSeed) {
    int producerId = 100 + burstThreads.size();
    burstThreads.add(startThread(() -> {
      long startMillis = System.currentTimeMillis();
      SplittableRandom random = new SplittableRandom(burstSeed);
      long[] interval = {startMillis, Long.MAX_VALUE / 2};
      faultIntervals.add(interval);
      try (Producer producer = client.openProducer(ProducerSettings.anonymous())) {
        for (int index = getIntOption("burst", 20_000); index > 0; index--) {
          Input input = createInput(random, producerId);
          if (input.operation == Operation.UPDATE) input.secondArgument = -1;
          input.recordAttempt(producer.submit(createSubmission(input))).thenAccept(outcome -> recordOutcome(input, outcome, false));
        }
      } catch (DockslipException exception) {
        if (exception.getReason() != DockslipException.Reason.OVERLOADED) addViolation("PRODUCER_FAILURE", "burst: %s", exception);
      }
      interval[1] = System.currentTimeMillis();
      logMessage("burst has drained after %d ms", interval[1] - startMillis);
      incrementCount("bursts");
    }));
  }

  /** Follows the manual's example, on random nodes. It restarts at random, also before an acknowledgement. */
  private void runHttpConsumer() {
    SplittableRandom random = new SplittableRandom(seed * 100 + 16);
    String cursor = null, path = "/v1/outputs/receipts/subscriptions/http/";
    boolean needsClaim = true;
    for (int emptyCount = 0; emptyCount < 3; ) {
      String action = needsClaim ? "claim" : "fetch?wait_ms=1000&max_bytes=" + (random.nextBoolean() ? 20_000 : 1_000_000);
      Cluster.Response response = cluster.sendRequest(1 + random.nextInt(cluster.nodeIds.size()), "POST", path + action, cursor == null ? "{}" : "{\"cursor\":\"" + cursor + "\"}");
      if (response.status() != 200) {
        incrementCount("HTTP consumer status " + response.status());
        if (!List.of(0, 409, 429, 503, 504).contains(response.status()) || (response.status() == 409 && !response.body().toString().contains("fenced"))) addViolation("HTTP_CONSUMER", "%s", response);
        needsClaim |= response.status() == 409;
        sleepMillis(100);
        continue;
      }
      cursor = response.body().get("cursor").asString();
      if (needsClaim) {
        needsClaim = cluster.sendRequest(1 + random.nextInt(cluster.nodeIds.size()), "POST", path + "acknowledge", "{\"cursor\":\"" + cursor + "\"}").status() != 200;
        continue;
      }
      for (var emit : response.body().get("emits")) {
        if (emit.get("key").asString().startsWith("erased")) continue;
        httpInvocationIdsByKey.computeIfAbsent(Integer.parseInt(emit.get("key").asString()), key -> new ArrayList<>()).add(emit.get("invocation_id").asLong());
      }
      boolean isEmpty = response.body().get("emits").isEmpty();
      emptyCount = isEmpty && !isConsuming ? emptyCount + 1 : 0;
      needsClaim = random.nextInt(50) == 0;
      if (!needsClaim && !isEmpty) cluster.sendRequest(1 + random.nextInt(cluster.nodeIds.size()), "POST", path + "acknowledge", "{\"cursor\":\"" + cursor + "\"}");
      sleepMillis(50);
    }
  }

  private void blockRandomLinks(Random random) {
    for (TcpProxy proxy : cluster.proxies.values()) {
      proxy.blocksRequests = random.nextInt(4) == 0;
      proxy.blocksResponses = random.nextInt(8) == 0;
    }
  }

  private void startConsumers() {
    while (consumerClients.size() < 2) {
      DockslipClient consumerClient = cluster.connectClient();
      consumerClients.add(consumerClient);
      for (OutputConsumer consumer : List.of(consumerClient.subscribe(RECEIPTS, ConsumerSettings.named("checker"), this::claimPartition, this::storeBatch),
          consumerClient.subscribe(RECEIPTS, ConsumerSettings.named("plain"), this::storePlainBatch))) {
        consumer.getTermination().whenComplete((result, error) -> {
          if (error != null && !(error.getCause() instanceof DockslipException cause && cause.getReason() == DockslipException.Reason.CLOSED)) addViolation("EMIT-7", "%s", error);
        });
      }
    }
  }

  private Cursor claimPartition(int partition, Cursor offered) {
    synchronized (cursors) {
      return cursors.compute(partition, (id, stored) -> (stored == null ? offered : stored).claim(offered.epoch()));
    }
  }

  private void storeBatch(EmitBatch<long[]> batch) {
    synchronized (cursors) {
      cursors.put(batch.partition(), cursors.get(batch.partition()).advance(batch));
      List<Receipt> receipts = receiptsByPartition.computeIfAbsent(batch.partition(), id -> new ArrayList<>());
      long sequence = batch.previousCursor().sequence();
      for (Emitted<long[]> emit : batch.emits()) {
        if (emit.sequence() != ++sequence && (!DataChecks.ERASES || emit.sequence() < sequence)) addViolation("EMIT-2", "sequence is %d; expected %d", emit.sequence(), sequence);
        sequence = emit.sequence();
        if (emit.key().startsWith("erased")) continue;
        receipts.add(new Receipt(Integer.parseInt(emit.key()), emit.invocationId(), emit.value(), getElapsedMicros()));
        deliveredReceipts.add(receipts.getLast());
        receiptCount.incrementAndGet();
        deliveredInvocationIds.put(receipts.getLast().key(), emit.invocationId());
      }
    }
  }

  private void storePlainBatch(EmitBatch<long[]> batch) {
    synchronized (cursors) {
      TreeMap<Long, Integer> hashes = plainHashesByPartition.computeIfAbsent(batch.partition(), id -> new TreeMap<>());
      for (Emitted<long[]> emit : batch.emits()) {
        if (emit.key().startsWith("erased")) continue;
        int hash = Arrays.hashCode(emit.value());
        if (!hashes.containsKey(emit.sequence()) && hashes.higherKey(emit.sequence()) != null) addViolation("EMIT-3", "sequence %d follows %d", emit.sequence(), hashes.lastKey());
        if (hashes.computeIfAbsent(emit.sequence(), sequence -> hash) != hash) addViolation("EMIT-1", "sequence %d has two values", emit.sequence());
      }
    }
  }

  /** Key 0 receives HOT_PERCENT of the events, and 4% of the rest. */
  private static int selectKey(SplittableRandom random) { return random.nextInt(100) < HOT_PERCENT ? 0 : (int) (Math.pow(random.nextDouble(), 3) * KEY_COUNT); }

  /** Only these keys make synchronous calls or sleep, so the 5 s of timers hold for all others. */
  static boolean isBlockingKey(int key) { return key % 10 == 7; }

  private Input createInput(SplittableRandom random, int producerId) {
    Input input = new Input();
    input.id = lastInputId.incrementAndGet();
    input.producerId = producerId;
    input.key = selectKey(random);
    int permille = random.nextInt(1000);
    input.operation = permille < 150 ? Operation.SET_TIMER : permille < 190 ? Operation.CANCEL_TIMER : permille < 340 ? Operation.PUT_ENTRY
        : permille < 390 ? Operation.REMOVE_ENTRY : permille < 394 ? Operation.CLEAR_MAP : permille < 490 ? Operation.SEND
        : permille < 510 ? Operation.CALL_ASYNC : permille < 520 ? Operation.CALL_LIMITED : permille < 522 ? Operation.FAIL
        : permille < 530 ? Operation.DELETE : Operation.UPDATE;
    if (isBlockingKey(input.key) && random.nextInt(4) == 0) {
      input.operation = List.of(Operation.CALL, Operation.CALL_BOUNDED, Operation.CALL_ONCE, Operation.SLEEP).get(random.nextInt(4));
    }
    switch (input.operation) {
      case SET_TIMER, CANCEL_TIMER -> {
        input.firstArgument = random.nextInt(TIMER_NAME_COUNT);
        input.secondArgument = random.nextInt(random.nextBoolean() ? 200 : 6000);
      }
      case PUT_ENTRY, REMOVE_ENTRY -> {
        input.firstArgument = random.nextInt(60);
        input.secondArgument = 1 + random.nextInt(random.nextInt(8) == 0 ? 600 : 8);
      }
      case SEND -> input.firstArgument = selectKey(random);
      default -> input.secondArgument = 1 + random.nextInt(30);
    }
    input.submitMicros = getElapsedMicros();
    input.submitEpochMillis = System.currentTimeMillis();
    inputs.put(input.id, input);
    return input;
  }

  private Submission createSubmission(Input input) {
    long[] event = new SplittableRandom(input.id).longs(4 + paddingBytes / Long.BYTES).toArray();
    System.arraycopy(new long[] {input.operation.ordinal(), input.id, input.firstArgument, input.secondArgument}, 0, event, 0, 4);
    return Submission.of(ITEMS, Integer.toString(input.key), event);
  }

  private void recordOutcome(Input input, Outcome outcome, boolean isRepeated) {
    synchronized (input) {
      Outcome.Status status = outcome.status();
      long reply = outcome.decodeReply(LONGS).orElse(new long[1])[0];
      if (input.status == Outcome.Status.PROCESSED || input.status == Outcome.Status.FAILED) {
        if ((status == Outcome.Status.PROCESSED || status == Outcome.Status.FAILED) && (status != input.status || reply != input.reply)) {
          addViolation("INPUT-4", "input %d of producer %d was %s with reply %d, and then %s with %d", input.id, input.producerId, input.status, input.reply, status, reply);
        }
      } else if (outcome.isDurable() || !isRepeated) {
        input.status = status;
        input.reply = reply;
        input.outcomeMicros = getElapsedMicros();
      }
    }
  }

  /** After a restart, the previous instance stays connected until its successor has fenced it. */
  private void runNamedProducer(int producerId) {
    SplittableRandom random = new SplittableRandom(seed * 100 + producerId);
    List<Input> source = new ArrayList<>();
    List<DockslipClient> clients = new ArrayList<>();
    long startMicros = getElapsedMicros();
    restart:
    while (true) {
      clients.add(cluster.connectClient());
      try {
        Producer producer = clients.getLast().openProducer(ProducerSettings.named("source-" + producerId));
        incrementCount("producer instances");
        while (clients.size() > 1) clients.removeFirst().close();
        int index = 0;
        while (index < producer.getResumePosition()) recordOutcome(source.get(index++), new Outcome(Outcome.Status.ACCEPTED, null, null), true);
        for (Input input : source.subList((int) producer.getHighestPosition(), source.size())) {
          if (input.status != Outcome.Status.UNKNOWN) addViolation("INPUT-6", "input %d is %s above the highest position", input.id, input.status);
        }
        for (; isRunning || index < source.size(); index++) {
          if (restartRequests.remove(producerId)) continue restart;
          if (index == source.size()) {
            while (getElapsedMicros() < startMicros + index * 2_000_000L / eventsPerSecond) sleepMillis(2);
            source.add(createInput(random, producerId));
          }
          Input input = source.get(index);
          input.recordAttempt(producer.submit(createSubmission(input).withPosition(index + 1))).thenAccept(outcome -> recordOutcome(input, outcome, true));
        }
        producer.close();
        return;
      } catch (DockslipException exception) {
        logMessage("producer %d failed: %.200s", producerId, exception);
        if (exception.getReason() != DockslipException.Reason.TIMEOUT) addViolation("PRODUCER_FAILURE", "%s", exception);
      }
    }
  }

  /** Each outage fails the current producer, which yields NOT_APPLIED and UNKNOWN outcomes. */
  private void runShortTimeoutProducers() {
    SplittableRandom random = new SplittableRandom(seed * 100 + 10);
    for (int producerId = 1000; isRunning; producerId++) {
      try (Producer producer = client.openProducer(ProducerSettings.anonymous().withDeliveryTimeout(Duration.ofMillis(300 + random.nextInt(1500))))) {
        for (; isRunning; sleepMillis(6)) {
          Input input = createInput(random, producerId);
          input.status = Outcome.Status.NOT_APPLIED;
          input.recordAttempt(producer.submit(createSubmission(input))).thenAccept(outcome -> recordOutcome(input, outcome, false));
        }
      } catch (DockslipException exception) {
        if (exception.getReason() != DockslipException.Reason.TIMEOUT) addViolation("PRODUCER_FAILURE", "%s", exception);
      }
    }
  }

  /** Submits each event twice with one idempotency key, up to 5 s apart. */
  private void submitSingleEvents() {
    SplittableRandom random = new SplittableRandom(seed * 100 + 11);
    for (; isRunning; sleepMillis(20)) {
      Input input = createInput(random, UNORDERED_PRODUCER);
      Runnable request = () -> input.recordAttempt(client.submitEvent(createSubmission(input), "event-" + input.id, Duration.ofSeconds(2))).thenAccept(outcome -> recordOutcome(input, outcome, true));
      request.run();
      CompletableFuture.delayedExecutor(random.nextInt(5000), TimeUnit.MILLISECONDS).execute(request);
    }
  }

  /** Each event names its predecessor and is retried independently, so only the cluster keeps their order. */
  private void submitChainedEvents() {
    SplittableRandom random = new SplittableRandom(seed * 100 + 14);
    Map<Integer, String> previousKeys = new HashMap<>();
    Semaphore permits = new Semaphore(100);
    for (; isRunning; sleepMillis(30)) {
      if (!permits.tryAcquire()) continue;
      Input input = createInput(random, CHAINED_PRODUCER);
      String previousKey = previousKeys.put(input.key, "event-" + input.id);
      incrementCount("chained events");
      Thread.startVirtualThread(() -> {
        for (; input.status == Outcome.Status.UNKNOWN; sleepMillis(100)) {
          input.recordAttempt(client.submitEvent(createSubmission(input), "event-" + input.id, previousKey, Duration.ofSeconds(2)))
              .thenAccept(outcome -> recordOutcome(input, outcome, true)).exceptionally(error -> null).join();
        }
        permits.release();
      });
    }
    permits.acquireUninterruptibly(100);
  }

  /** A first page must include the invocation whose receipt was delivered before the read, unless the key was deleted. */
  private void runJournalReader() {
    SplittableRandom random = new SplittableRandom(seed * 100 + 15);
    for (; isRunning; sleepMillis(100)) {
      int key = random.nextInt(24);
      long deliveredId = deliveredInvocationIds.getOrDefault(key, 0L);
      client.getJournalReader().readJournal(ITEMS.name(), "" + key, 20).thenAccept(page -> {
        incrementCount("journal pages");
        List<Long> invocationIds = page.records().stream().map(record -> record.invocationId()).toList();
        if (!invocationIds.isEmpty() && Collections.max(invocationIds) < deliveredId) addViolation("JOURNAL-2", "page of key %d lacks invocation %d", key, deliveredId);
        journalPages.add(new JournalPage(key, page.records().stream().filter(record -> record.error().isEmpty()).map(record -> record.invocationId()).sorted().toList()));
      });
    }
  }

  private void runReader() {
    SplittableRandom random = new SplittableRandom(seed * 100 + 12);
    for (; isRunning; sleepMillis(6)) readKey(random.nextBoolean() ? random.nextInt(24) : selectKey(random));
  }

  private void runHttpReader() {
    SplittableRandom random = new SplittableRandom(seed * 100 + 13);
    Pattern pattern = Pattern.compile("\"state\"\\s*:\\s*(-?\\d+)");
    for (; isRunning; sleepMillis(30)) {
      int key = random.nextInt(12);
      long startMicros = getElapsedMicros();
      String body = cluster.fetchPath(1 + random.nextInt(cluster.nodeIds.size()), "/v1/keys/item/" + key);
      if (body == null) continue;
      Matcher matcher = pattern.matcher(body);
      reads.add(new Read(key, startMicros, getElapsedMicros(), matcher.find() ? Long.parseLong(matcher.group(1)) : 0));
      incrementCount("HTTP reads");
    }
  }

  private CompletableFuture<Void> readKey(int key) {
    long startMicros = getElapsedMicros();
    return client.getStateReader().readValue(ITEMS, Integer.toString(key), STATE)
        .thenAccept(value -> reads.add(new Read(key, startMicros, getElapsedMicros(), Long.parseLong(value.orElse("0")))));
  }
}
