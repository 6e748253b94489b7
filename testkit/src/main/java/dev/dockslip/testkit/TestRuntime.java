package dev.dockslip.testkit;

import dev.dockslip.api.Application;
import dev.dockslip.api.ApplicationProvider;
import dev.dockslip.api.DeadLetter;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.MapState;
import dev.dockslip.api.Output;
import dev.dockslip.api.Service;
import dev.dockslip.api.ServiceFunction;
import dev.dockslip.api.ValueState;
import dev.dockslip.api.codec.VersionedCodec;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.message.Emit;
import dev.dockslip.protocol.message.JournalRecord;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.message.StateValues;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Runs an application on the production engine, on the calling thread, with virtual time and fake
 * services. It opens no socket or file, and needs no closing. Not thread-safe.
 *
 * <pre>{@code
 * TestRuntime runtime = TestRuntime.start(new OrderApplication(), Map.of());
 * runtime.fakeService(PAYMENTS, (callId, request) -> new Receipt("paid"));
 * runtime.submit(ORDERS, "order-1", new OrderPlaced(100));
 * runtime.advanceTime(Duration.ofHours(2));
 * assertThat(runtime.getEmits(REMINDERS)).hasSize(1);
 * }</pre>
 *
 * <p>Each method returns when everything that can happen without time passing has happened: the
 * invocations, their calls, and the messages that they send. Time starts at 2030-01-01T00:00:00Z
 * and moves only in {@link #advanceTime}. Ids and random numbers are the same in every run of a
 * test.
 *
 * <p>A request that a cluster would refuse throws {@link IllegalArgumentException} if it is
 * invalid, and otherwise {@link IllegalStateException}.
 */
public final class TestRuntime {
  private static final int PARTITION = VirtualNode.PARTITION;
  private static final String SUBSCRIPTION = "test-runtime";
  private static final int PAGE_SIZE = 1000;
  private static final int FETCH_BYTES = 1 << 20;

  private final VirtualCluster cluster;
  private int eventCount;
  private long lastCommandId;

  TestRuntime(VirtualCluster cluster) {
    this.cluster = cluster;
  }

  /** Starts the application that {@code provider} creates from {@code properties}. */
  public static TestRuntime start(ApplicationProvider provider, Map<String, String> properties) {
    return start(() -> provider.createApplication(properties));
  }

  /** Starts an application. {@code applicationFactory} runs again after each crash. */
  public static TestRuntime start(Supplier<Application> applicationFactory) {
    Supplier<Application> factory =
        () -> {
          Application application = applicationFactory.get();
          var _ = StaticState.listCells(application); // A later check needs the initial contents.
          return application;
        };
    return new TestRuntime(
        new VirtualCluster(factory, CrashPlan.NONE, VirtualNode.SETTINGS, Runnable::run));
  }

  /**
   * Answers the attempts of {@code service} with {@code function} from now on. Like a real service,
   * the fake remembers its response or refusal for each call id, so {@code function} runs again for
   * a call only if it has thrown another exception. The engine retries those as time advances.
   */
  public <Q, R> void fakeService(Service<Q, R> service, ServiceFunction<Q, R> function) {
    cluster.services.setFake(service, function);
  }

  /** Submits one event. */
  public <E> EventResult submit(KeyType<E> keyType, String key, E event) {
    return submitBatch(keyType, key, List.of(event)).getFirst();
  }

  /** Submits events that arrive together, so that later ones wait while an earlier one calls. */
  public <E> List<EventResult> submitBatch(
      KeyType<E> keyType, String key, List<? extends E> events) {
    return submitPayloads(keyType, key, events.stream().map(keyType.eventCodec()::encode).toList());
  }

  /** Submits an encoded event, which may be one that the key type's codec rejects. */
  public EventResult submitBytes(KeyType<?> keyType, String key, byte[] payload) {
    return submitPayloads(keyType, key, List.of(payload)).getFirst();
  }

  /** Moves the clock. Each timer fires at its due time, and retries run as their backoffs end. */
  public void advanceTime(Duration duration) {
    cluster.advanceTime(duration, /* sourceTime= */ null);
  }

  /**
   * Like {@link #advanceTime}, while a producer lags: the timers that are due after {@code
   * inputWatermark} fire with {@linkplain dev.dockslip.api.FiredTimer#hasCompleteInputs incomplete
   * inputs}.
   */
  public void advanceTime(Duration duration, Instant inputWatermark) {
    cluster.advanceTime(duration, inputWatermark);
  }

  /** Discards everything in the node's memory, and recovers from the log with a new application. */
  public void crash() {
    cluster.crashNode();
  }

  public Instant getTime() {
    return cluster.getTime();
  }

  /** Returns a value state, which is empty if the key has not set it. */
  public <T> Optional<T> getState(KeyType<?> keyType, String key, ValueState<T> state) {
    return readKey(keyType, key, state.name()).values().stream()
        .findFirst()
        .map(value -> state.codec().decode(value.value()));
  }

  /** Returns all entries of a map state, in the order of their keys. */
  public <V> Map<String, V> getState(KeyType<?> keyType, String key, MapState<V> state) {
    Map<String, V> entries = new LinkedHashMap<>();
    for (String firstEntryKey = ""; ; ) {
      Response.MapEntries page =
          cluster.runRequest(
              new Request.ReadMapEntries(
                  PARTITION, keyType.name(), key, state.name(), firstEntryKey, PAGE_SIZE),
              Response.MapEntries.class);
      page.entries()
          .forEach(entry -> entries.put(entry.name(), state.valueCodec().decode(entry.value())));
      if (!page.hasMore()) {
        return entries;
      }
      firstEntryKey = page.entries().getLast().name() + '\0';
    }
  }

  /** Returns the due times of the key's earliest 100 timers by name, the earliest first. */
  public Map<String, Instant> getTimers(KeyType<?> keyType, String key) {
    Map<String, Instant> timers = new LinkedHashMap<>();
    getKeyState(keyType, key)
        .timers()
        .forEach(timer -> timers.put(timer.name(), Instant.ofEpochMilli(timer.dueTimeMillis())));
    return timers;
  }

  /** Returns whether the key is paused, its latest error, and what it waits for. */
  public Response.KeyState getKeyState(KeyType<?> keyType, String key) {
    return StateValues.convertValues(readKey(keyType, key, ""), VersionedCodec::unpackValue);
  }

  private Response.KeyState readKey(KeyType<?> keyType, String key, String valueName) {
    return cluster.runRequest(
        new Request.ReadKey(PARTITION, keyType.name(), key, valueName), Response.KeyState.class);
  }

  /** Returns the records of the key's invocations since it was last deleted, oldest first. */
  public List<JournalRecord> getJournal(KeyType<?> keyType, String key) {
    Deque<JournalRecord> records = new ArrayDeque<>();
    byte[] pageToken = new byte[0];
    do {
      Response.JournalPage page =
          cluster.runRequest(
              new Request.ReadJournal(
                  PARTITION, keyType.name(), key, pageToken, PAGE_SIZE, /* forReplay= */ false),
              Response.JournalPage.class);
      StateValues.convertValues(page, VersionedCodec::unpackValue)
          .records()
          .forEach(records::addFirst);
      pageToken = page.nextPageToken();
    } while (pageToken.length > 0);
    return List.copyOf(records);
  }

  /** Returns all emits of {@code output} since the start, in the order of their commits. */
  public <T> List<T> getEmits(Output<T> output) {
    return fetchEmits(output.name()).stream()
        .map(emit -> output.codec().decode(emit.payload()))
        .toList();
  }

  /** Returns all previews of {@code output} since the start. A crash can repeat some. */
  public <T> List<T> getPreviews(Output<T> output) {
    return cluster.previews.stream()
        .filter(preview -> preview.output().equals(output.name()))
        .map(preview -> output.codec().decode(preview.payload()))
        .toList();
  }

  /** Returns all dead letters since the start, including those that were redriven. */
  public List<DeadLetter> getDeadLetters() {
    return getEmits(Output.DEAD_LETTERS);
  }

  /** Returns the distinct calls that have reached {@code service}, oldest first. */
  public <Q> List<ServiceCall<Q>> getCalls(Service<Q, ?> service) {
    return cluster.services.listCalls(service);
  }

  /** Resumes a paused key, and runs its failed invocation again. */
  public void retryKey(KeyType<?> keyType, String key) {
    controlKey(keyType.name(), key, Request.KeyAction.RETRY, 0);
  }

  /**
   * Sends the key's open invocation to the dead letters, and resumes the key. It is refused if one
   * of its calls may have taken effect.
   */
  public void skipInvocation(KeyType<?> keyType, String key) {
    controlKey(
        keyType.name(), key, Request.KeyAction.SKIP, getKeyState(keyType, key).openInvocationId());
  }

  /** Like {@link #skipInvocation}, whatever effect its calls have had. */
  public void skipInvocationAndAbandonCalls(KeyType<?> keyType, String key) {
    controlKey(
        keyType.name(),
        key,
        Request.KeyAction.SKIP_AND_ABANDON_CALLS,
        getKeyState(keyType, key).openInvocationId());
  }

  /** Runs a dead letter again, with its original call ids and results. */
  public void redriveDeadLetter(DeadLetter letter) {
    // Creates the subscription, which keeps the letter's emit for getDeadLetters.
    fetchEmits(Output.DEAD_LETTERS.name());
    controlKey(letter.keyType(), letter.key(), Request.KeyAction.REDRIVE, letter.invocationId());
  }

  private List<Emit> fetchEmits(String output) {
    long epoch =
        cluster
            .runRequest(new Request.Claim(PARTITION, output, SUBSCRIPTION), Response.Claimed.class)
            .epoch();
    List<Emit> emits = new ArrayList<>();
    long historyId = 0;
    while (true) {
      Request.Fetch fetch =
          new Request.Fetch(
              PARTITION,
              output,
              SUBSCRIPTION,
              epoch,
              emits.size(),
              historyId,
              FETCH_BYTES,
              /* maxWaitMillis= */ 0);
      Response.Emits response = cluster.runRequest(fetch, Response.Emits.class);
      historyId = response.historyId();
      ByteReader block = new ByteReader(response.block());
      if (!block.hasRemaining()) {
        return emits;
      }
      while (block.hasRemaining()) {
        emits.add(Emit.readFrom(block));
      }
    }
  }

  private List<EventResult> submitPayloads(KeyType<?> keyType, String key, List<byte[]> payloads) {
    List<Request.SubmitEvent> events = new ArrayList<>();
    for (byte[] payload : payloads) {
      events.add(
          new Request.SubmitEvent(
              PARTITION,
              keyType.name(),
              key,
              "event-" + ++eventCount,
              payload,
              /* maxWaitMillis= */ 1));
    }
    return cluster.submitEvents(events).stream()
        .map(
            response ->
                response
                    .map(EventResult::fromResponse)
                    .orElseGet(
                        () ->
                            new EventResult(
                                EventResult.Status.WAITING,
                                null,
                                getKeyState(keyType, key).error())))
        .toList();
  }

  private void controlKey(String keyType, String key, Request.KeyAction action, long invocationId) {
    long commandId = ++lastCommandId;
    var result = new Response.CommandResult(/* applied= */ false, Request.UNKNOWN_VERSION);
    while (!result.applied()) {
      result =
          cluster.runRequest(
              new Request.ControlKey(
                  PARTITION, keyType, key, action, invocationId, commandId, result.version()),
              Response.CommandResult.class);
    }
  }
}
