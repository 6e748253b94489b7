package dev.dockslip.client;

import dev.dockslip.api.Output;
import dev.dockslip.client.netty.NettyEventLoop;
import dev.dockslip.client.netty.NettyNetwork;
import dev.dockslip.protocol.EmitSequences;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.transport.EventLoop;
import dev.dockslip.protocol.transport.Network;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A connection to one cluster. It is thread-safe, and one instance serves a whole process.
 *
 * <pre>{@code
 * try (DockslipClient client = DockslipClient.connect(List.of("127.0.0.1:7400"));
 *     Producer producer = client.openProducer(ProducerSettings.anonymous())) {
 *   Outcome outcome = producer.submit(SHIPMENTS, "SHP-00000001", ping).join();
 * }
 * }</pre>
 *
 * <p>Futures complete on the client's event loop, so their callbacks must not block. They fail with
 * {@link DockslipException}. Invalid arguments throw {@link IllegalArgumentException} at once.
 */
public final class DockslipClient implements AutoCloseable {
  /** The longest that a partition holds a request while it waits for an outcome or an emit. */
  public static final Duration MAX_WAIT = Duration.ofMinutes(1);

  private final ClientLoop loop;
  private final Router router;
  private final PreviewWatches previewWatches;

  /** Null if the event loop is the caller's. */
  private final @Nullable NettyEventLoop ownEventLoop;

  private DockslipClient(Router router, @Nullable NettyEventLoop ownEventLoop) {
    this.router = router;
    this.ownEventLoop = ownEventLoop;
    loop = router.getLoop();
    previewWatches = new PreviewWatches(router);
    router.addObserver(previewWatches);
  }

  /** Connects as {@code configuration} says, which usually comes from a file. */
  public static DockslipClient connect(ClientConfiguration configuration) {
    return connect(configuration.addresses(), configuration.settings());
  }

  /** Connects with {@link ClientSettings#DEFAULTS}. */
  public static DockslipClient connect(List<String> addresses) {
    return connect(addresses, ClientSettings.DEFAULTS);
  }

  /**
   * Starts an event loop thread and waits until one of {@code addresses} ({@code host:port})
   * answers. The client learns the other nodes from it, and refuses nodes of any other cluster.
   *
   * @throws DockslipException if no node answers within the request timeout, or all refuse the
   *     token
   */
  public static DockslipClient connect(List<String> addresses, ClientSettings settings) {
    checkNettyVersion();
    addresses.forEach(NettyNetwork::parseAddress);
    NettyEventLoop eventLoop = new NettyEventLoop("dockslip-client");
    try {
      return ClientLoop.awaitResult(
          startDiscovery(
              addresses,
              settings,
              new ClientLoop(eventLoop, new SecureRandom()),
              settings.credentials() == null
                  ? new NettyNetwork(eventLoop)
                  : settings.credentials().createNetwork(eventLoop),
              eventLoop));
    } catch (RuntimeException exception) {
      eventLoop.close();
      throw exception;
    }
  }

  private static void checkNettyVersion() {
    try {
      Class.forName("io.netty.channel.IoHandler", false, DockslipClient.class.getClassLoader());
    } catch (ClassNotFoundException exception) {
      throw new IllegalStateException(
          "the class path has an older Netty; expected Netty 4.2; see 'Spring Boot' in Dockslip's docs/clients.md",
          exception);
    }
  }

  /**
   * Connects on the caller's event loop, which {@link #close} leaves running. Such a client takes
   * all time, I/O and randomness from the arguments, and starts no thread if its consumers are
   * given an executor. {@code network} takes the place of the credentials in {@code settings}.
   *
   * @param random used on the loop only. It names anonymous producers, so clients must not share a
   *     seed
   */
  public static CompletableFuture<DockslipClient> connectAsync(
      List<String> addresses,
      ClientSettings settings,
      EventLoop eventLoop,
      Network network,
      RandomGenerator random) {
    return startDiscovery(
        addresses, settings, new ClientLoop(eventLoop, random), network, /* ownEventLoop= */ null);
  }

  public Placement getPlacement() {
    return router.getPlacement();
  }

  /** Throws {@link IllegalArgumentException} if the application has no {@code keyType}. */
  public void checkKeyType(String keyType) {
    router.checkKeyType(keyType);
  }

  /** Blocks for {@link #openProducerAsync}. */
  public Producer openProducer(ProducerSettings settings) {
    return loop.awaitOperation(() -> openProducerAsync(settings));
  }

  /**
   * Opens a producer. An anonymous one is ready at once. A named one first fences its earlier
   * instances on every partition and reads their positions, within the request timeout.
   */
  public CompletableFuture<Producer> openProducerAsync(ProducerSettings settings) {
    return loop.startOperation(result -> new ProducerOpening(router, settings, result).start());
  }

  /**
   * Submits one event without a producer. For 24 hours or more, repeating it with the same {@code
   * idempotencyKey} and key applies nothing and returns the event's current outcome, so every
   * outcome is safe to retry. Concurrent submissions have no guaranteed order.
   *
   * <p>The future fails with {@code CONFLICT} if {@code idempotencyKey} was used for another
   * payload, and with {@code OVERLOADED}, without a retry, if the partition refuses input.
   *
   * @param maxWait how long to wait for processing, before the outcome is {@code ACCEPTED}
   */
  public CompletableFuture<Outcome> submitEvent(
      Submission submission, String idempotencyKey, Duration maxWait) {
    return submitEvent(submission, idempotencyKey, null, maxWait);
  }

  /**
   * Like {@link #submitEvent(Submission, String, Duration)}, but the event is applied only after
   * the one of the same key with {@code previousIdempotencyKey}, unless that is null. A key's
   * events can thus be submitted without waiting for each other. The future fails with {@code
   * PREDECESSOR_MISSING} if the partition has not accepted that event, or has forgotten it.
   */
  public CompletableFuture<Outcome> submitEvent(
      Submission submission,
      String idempotencyKey,
      @Nullable String previousIdempotencyKey,
      Duration maxWait) {
    return submitEventAfter(
        submission,
        idempotencyKey,
        previousIdempotencyKey == null ? List.of() : List.of(previousIdempotencyKey),
        maxWait);
  }

  /**
   * Like {@link #submitEvent(Submission, String, String, Duration)}, with up to 64 predecessors.
   * Name every unanswered one if another sender may submit some of them without the earlier ones.
   */
  public CompletableFuture<Outcome> submitEventAfter(
      Submission submission,
      String idempotencyKey,
      List<String> previousIdempotencyKeys,
      Duration maxWait) {
    StagedInputs staged = router.stageInputs(List.of(submission), /* stallNanos= */ () -> 0);
    CompletableFuture<Outcome> outcome =
        staged.submitEvent(0, idempotencyKey, previousIdempotencyKeys, maxWait, () -> {});
    var unused = outcome.whenComplete((value, failure) -> staged.releaseInput(0));
    return outcome;
  }

  /**
   * Gives {@code submissions} their submit time now, for a gateway that has received them and
   * cannot submit them yet. Timers wait for them as for buffered input. Close the result.
   *
   * @param stallNanos returns, on the event loop, for how long the caller has made no progress.
   *     Beyond {@code timers.grace-period}, timers fire with incomplete inputs instead of waiting
   */
  public StagedInputs stageInputs(List<Submission> submissions, LongSupplier stallNanos) {
    return router.stageInputs(List.copyOf(submissions), stallNanos);
  }

  /**
   * Takes the submit time now, for events that a gateway has received but not parsed yet. Stage
   * them through the result, or close it.
   */
  public InputArrival announceInputs() {
    return router.announceInputs();
  }

  /** Returns whether no input is staged, unaccepted or waiting for its outcome in a producer. */
  public CompletableFuture<Boolean> checkDrained() {
    return loop.startOperation(result -> result.complete(router.getInputReporter().isDrained()));
  }

  /** Returns single requests on a subscription, as an alternative to {@link #subscribe}. */
  public <T> ManualConsumer<T> getManualConsumer(Output<T> output, String subscription) {
    return new ManualConsumer<>(
        router, output, subscription, partition -> false, /* maxDeletionTime= */ Long.MAX_VALUE);
  }

  /**
   * Starts an instance of a durable subscription, with the cursor kept by the cluster only. No emit
   * is lost, but after a crash or a session timeout recent ones are delivered again. Use it only
   * for idempotent effects.
   */
  public <T> OutputConsumer subscribe(
      Output<T> output, ConsumerSettings settings, BatchHandler<T> handler) {
    return startConsumer(new Delivery<>(output, settings, null, handler));
  }

  /**
   * Starts an instance of a durable subscription whose effects happen exactly once, provided that
   * {@code handler} stores each batch's cursor in {@code cursorStore} atomically with them.
   */
  public <T> OutputConsumer subscribe(
      Output<T> output,
      ConsumerSettings settings,
      CursorStore cursorStore,
      BatchHandler<T> handler) {
    return startConsumer(new Delivery<>(output, settings, cursorStore, handler));
  }

  /**
   * Reads the next emits of {@code partition} without a subscription, and waits up to {@code
   * maxWait} for the first. Emits that every subscription has acknowledged may be gone.
   *
   * @param afterSequence 0 for the oldest emit that is kept, or {@link Long#MAX_VALUE} for new ones
   */
  public <T> CompletableFuture<EmitPage<T>> peekEmits(
      Output<T> output, int partition, long afterSequence, Duration maxWait) {
    return peekNextEmits(
        output, partition, new EmitPage<>(afterSequence, /* historyId= */ 0, List.of()), maxWait);
  }

  /**
   * Continues {@link #peekEmits} after {@code previousPage}. Fails with reason {@code CONFLICT} if
   * that page is from another cluster, or a forced recovery has lost its emits.
   */
  public <T> CompletableFuture<EmitPage<T>> peekNextEmits(
      Output<T> output, int partition, EmitPage<T> previousPage, Duration maxWait) {
    long afterSequence = previousPage.getLastSequence();
    router.checkPartition(partition);
    Ranges.checkRange("afterSequence", afterSequence, 0L, Long.MAX_VALUE);
    Ranges.checkRange("maxWait", maxWait, Duration.ZERO, MAX_WAIT);
    long position = EmitSequences.toPosition(afterSequence, previousPage.historyId());
    LongFunction<CompletableFuture<EmitPage<T>>> reader =
        historyId ->
            router
                .pollEmits(
                    new Request.PeekEmits(
                        partition, output.name(), position, historyId, maxWait.toMillis()),
                    Response.PeekedEmits.class,
                    maxWait)
                .thenApply(page -> EmitPage.decodePage(partition, page, output.codec()));
    if (previousPage.historyId() != 0 || afterSequence == 0 || afterSequence == Long.MAX_VALUE) {
      return reader.apply(previousPage.historyId());
    }
    // Only a node of format 4 refuses this id, and its sequences are positions.
    return reader
        .apply(Request.PeekEmits.SEQUENCE_HISTORY_ID)
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof DockslipException refusal
                        && refusal.getReason() == DockslipException.Reason.CONFLICT
                    ? reader.apply(0)
                    : CompletableFuture.failedFuture(failure));
  }

  /** Passes the previews of all keys to {@code listener}, on the event loop. */
  public <T> PreviewStream watchPreviews(Output<T> output, Consumer<Preview<T>> listener) {
    return previewWatches.openStream(output, PreviewWatches.ALL_KEYS, listener);
  }

  /** Passes the previews of {@code key} to {@code listener}, on the event loop. */
  public <T> PreviewStream watchPreviews(
      Output<T> output, String key, Consumer<Preview<T>> listener) {
    Limits.checkKey("key", key);
    return previewWatches.openStream(output, key, listener);
  }

  public StateReader getStateReader() {
    return new StateReader(router);
  }

  public KeyReader getKeyReader() {
    return new KeyReader(router);
  }

  public JournalReader getJournalReader() {
    return new JournalReader(router);
  }

  /**
   * Completes once a node lacks one of this client's partitions, because a restore or a recovery
   * has undone its split. Only a new client can use that node, and this one soon closes itself.
   */
  public CompletableFuture<Void> awaitUndoneSplit() {
    return router.awaitUndoneSplit();
  }

  public Admin getAdmin() {
    return new Admin(router);
  }

  /** Returns the status of the nodes, and the commands that drain and remove them. */
  public ClusterAdmin getClusterAdmin() {
    return new ClusterAdmin(router);
  }

  /**
   * Like {@link #closeAsync}. It waits for the end, unless it is called on the event loop or that
   * loop is the caller's.
   */
  @Override
  public void close() {
    CompletableFuture<Void> termination = closeAsync();
    if (ownEventLoop != null && !ownEventLoop.isCurrentThread()) {
      termination.join();
      ownEventLoop.close();
    }
  }

  /**
   * Ends all work at once. Close producers and consumers first: pending inputs complete as unknown
   * or not applied, and unacknowledged emits will be delivered again. A client that has submitted
   * then tells the partitions not to wait for it, for at most 5 s, and ends its connections.
   */
  public CompletableFuture<Void> closeAsync() {
    CompletableFuture<Void> termination = router.close();
    NettyEventLoop eventLoop = ownEventLoop;
    return eventLoop == null
        ? termination
        : termination.thenRun(() -> eventLoop.execute(eventLoop::close));
  }

  private OutputConsumer startConsumer(Delivery<?> delivery) {
    return new OutputConsumer(loop, SubscriptionMember.start(router, delivery));
  }

  private static CompletableFuture<DockslipClient> startDiscovery(
      List<String> addresses,
      ClientSettings settings,
      ClientLoop loop,
      Network network,
      @Nullable NettyEventLoop ownEventLoop) {
    List<String> seedAddresses = List.copyOf(addresses);
    if (seedAddresses.isEmpty()) {
      loop.close();
      throw new IllegalArgumentException("addresses is empty; expected at least one host:port");
    }
    return loop.startOperation(
        result -> {
          Consumer<Response.Metadata> onSuccess =
              metadata -> {
                Router router = new Router(loop, network, settings, metadata);
                router.start();
                result.complete(new DockslipClient(router, ownEventLoop));
              };
          Consumer<DockslipException> onFailure =
              cause -> {
                loop.close();
                result.completeExceptionally(cause);
              };
          new Discovery(loop, settings, onSuccess, onFailure).start(network, seedAddresses);
        });
  }
}
