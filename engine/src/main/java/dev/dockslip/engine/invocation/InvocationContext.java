package dev.dockslip.engine.invocation;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Application;
import dev.dockslip.api.Attribute;
import dev.dockslip.api.CallResult;
import dev.dockslip.api.CallTimeoutException;
import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.MapState;
import dev.dockslip.api.Output;
import dev.dockslip.api.RestRequest;
import dev.dockslip.api.Service;
import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.api.StoredMap;
import dev.dockslip.api.StoredValue;
import dev.dockslip.api.TerminalException;
import dev.dockslip.api.Timers;
import dev.dockslip.api.ValueState;
import dev.dockslip.api.codec.CodecScope;
import dev.dockslip.api.codec.RepeatedProperties;
import dev.dockslip.api.rest.ParameterText;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.TraceContext;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The {@link Context} of one run. It changes only its private {@link KeyData} and effects. */
public final class InvocationContext implements Context {
  /** Starts the error of a run whose calls differ from the journaled ones. */
  public static final String DIVERGENCE_PREFIX = "the handler is nondeterministic or has changed: ";

  /** An allowance for the ids and lengths that are stored with an emit, message or call. */
  private static final int EFFECT_OVERHEAD_BYTES = 128;

  private final InvocationEnvironment environment;
  private final Application application;
  private final KeyId keyId;
  private final Invocation invocation;
  private final KeyData data;
  private final StableIds ids;
  private final CallReplay calls;
  private final RunGuard guard;
  private final Effects effects = new Effects();
  private long effectBytes;
  private int newIdCount;
  private boolean usesFormat2CallIds;
  private InvocationContext finalRun = this;
  private boolean hasChangedAsyncCallId;
  private Set<String> keptAsyncCallIds = Set.of();
  private RecordedEffects recordedEffects = RecordedEffects.NONE;
  private @Nullable RandomGenerator random;
  private StateListener stateListener = (_, _, _) -> {};

  /** Learns the codec of each state that a handler opens. */
  public interface StateListener {
    void onState(String name, boolean isMap, Codec<?> codec);
  }

  public InvocationContext(
      InvocationEnvironment environment, KeyId keyId, Invocation invocation, KeyData data) {
    this.environment = environment;
    application = invocation.pin().selectApplication(environment.application());
    this.keyId = keyId;
    this.invocation = invocation;
    this.data = data;
    guard = new RunGuard(keyId);
    guard.resultVersion = ResultVersion.selectFor(environment, application, keyId, invocation);
    ids =
        new StableIds(
            environment.clusterId(), environment.firstInvocationTime(), keyId, invocation.id());
    // A journaled request can contain the id of an asynchronous call, so the form must not change.
    usesFormat2CallIds =
        !invocation.calls().isEmpty()
            && ids.isFormat2CallId(invocation.calls().getFirst().request());
    calls = new CallReplay(invocation, application.version(), ids, guard);
  }

  public void setStateListener(StateListener listener) {
    stateListener = listener;
  }

  /** Makes state that this run's version does not fit pause the key, not change the version. */
  void requireVersion() {
    guard.resultVersion = ResultVersion.REQUIRED;
  }

  boolean hasAbandonedCalls() {
    return finalRun.calls.hasAbandonedCalls();
  }

  /** Makes a replay derive call ids without the request, if the release of its record did. */
  public void matchCallIdFormat(List<CallRequest> recordedAsyncCalls) {
    if (!recordedAsyncCalls.isEmpty()) {
      CallRequest first = recordedAsyncCalls.getFirst();
      usesFormat2CallIds = first.callId().equals(deriveFormat2CallId(first.name(), 0));
    }
  }

  /** Makes a replay accept the form in which an earlier release has recorded the same values. */
  public void setRecordedEffects(Effects recorded) {
    recordedEffects = new RecordedEffects(recorded);
  }

  private String deriveFormat2CallId(String name, int index) {
    return ids.deriveId(StableIds.Purpose.ASYNC_CALL, name, index).toString();
  }

  /** Runs the handler. Nothing that it throws escapes. */
  public RunResult runHandler() {
    return environment.usesFormat4Parameters()
        ? ParameterText.runLikeFormat4(this::runInJournaledFormat)
        : runInJournaledFormat();
  }

  private RunResult runInJournaledFormat() {
    return usesFormat2CallIds
        ? RepeatedProperties.runLikeFormat2(this::runLikeEarlierFormat)
        : runWithMatchingCallIds();
  }

  /** Returns the ids that {@link #callAsync} has returned in the run whose result counts. */
  public List<AsyncCallId> getAsyncCallIds() {
    return AsyncCallId.fromRequests(finalRun.effects.asyncCalls);
  }

  /** Returns a call that may have taken effect, and that this run has not abandoned, or null. */
  @Nullable JournaledCall findUnabandonedCall() {
    return finalRun.calls.findUnabandonedCall();
  }

  /**
   * Returns whether another run could give a different asynchronous request the same id. Earlier
   * redrives can have journaled such ids, although a restored dead letter shows none.
   */
  boolean hasRequestIndependentCallIds() {
    return !finalRun.effects.asyncCalls.isEmpty()
        && (usesFormat2CallIds || invocation.redriven() || !invocation.asyncCallIds().isEmpty());
  }

  /** Returns whether that run has made every journaled call. */
  public boolean hasReplayedAllCalls() {
    return !finalRun.calls.isReplaying();
  }

  /**
   * A changed asynchronous request gets a new id, so that no restore sends two requests under one.
   * It keeps the journaled id only if the run cannot repeat the journaled calls otherwise.
   */
  private RunResult runWithMatchingCallIds() {
    if (invocation.asyncCallIds().isEmpty()) {
      return runOnce();
    }
    Runnable rollback = data.createRollback();
    RunResult result = runOnce();
    if (!hasChangedAsyncCallId || !hasDiverged(result)) {
      return result;
    }
    AtomicReference<RunResult> lastResult = new AtomicReference<>(result);
    Predicate<Set<String>> runner =
        keptIds -> {
          rollback.run();
          finalRun = createRetry();
          finalRun.keptAsyncCallIds = keptIds;
          RunResult retryResult = finalRun.runOnce();
          lastResult.set(retryResult);
          return !finalRun.hasDiverged(retryResult);
        };
    new RequiredCallIds(runner).runWithRequiredIds(invocation);
    return requireNonNull(lastResult.get());
  }

  private boolean hasDiverged(RunResult result) {
    return result instanceof RunResult.Failed failure
        && failure.cause() == null
        && calls.isReplaying();
  }

  private InvocationContext createRetry() {
    InvocationContext retry = new InvocationContext(environment, keyId, invocation, data);
    retry.stateListener = stateListener;
    retry.recordedEffects = recordedEffects;
    return retry;
  }

  /**
   * A journal does not tell formats 1 and 2 apart. If a run that has read its own state departs
   * from the journal, another one reads that state as format 1 did, and counts if it matches every
   * call.
   */
  private RunResult runLikeEarlierFormat() {
    if (invocation.calls().isEmpty()) {
      return runOnce();
    }
    Runnable rollback = data.createRollback();
    WrittenState writtenState = new WrittenState(/* usesFormat1= */ false);
    guard.writtenState = writtenState;
    RunResult result = runOnce();
    if (!hasDiverged(result) || !writtenState.hasReadAfterWrite()) {
      return result;
    }
    rollback.run();
    InvocationContext retry = createRetry();
    retry.guard.writtenState = new WrittenState(/* usesFormat1= */ true);
    RunResult retryResult = retry.runOnce();
    return retry.calls.isReplaying() ? result : retryResult;
  }

  private RunResult runOnce() {
    RunResult result;
    try {
      Application.KeyTypeBinding<?> binding = application.keyTypes().get(keyId.getKeyType());
      if (IdleExpiry.isIdleTimer(invocation.trigger())) {
        data.removeTimer(IdleExpiry.TIMER_NAME);
        return guard.finish(new RunResult.Succeeded(effects));
      }
      if (binding == null) {
        throw guard.abortWithPause(
            "the application has no key type '" + keyId.getKeyType() + "'", null);
      }
      checkResultIsNotDiscarded();
      runDecoding(
          invocation.trigger().isLegacy(),
          () -> {
            dispatchTrigger(binding);
            return effects;
          });
      guard.checkActive();
      calls.checkFullyReplayed();
      checkEffectSize();
      result = new RunResult.Succeeded(effects);
    } catch (Throwable throwable) {
      result = calls.describeFailure(throwable);
    }
    return guard.finish(result);
  }

  /** A version that does not know a call ignores the response that the call's version records. */
  private void checkResultIsNotDiscarded() {
    if (!(invocation.trigger() instanceof Trigger.AsyncResult result)
        || result.refusalStatus() != 0
        || ResultVersion.canHandleResult(application, keyId, result)) {
      return;
    }
    String version = invocation.pin().version();
    boolean isOverridden = application.handlesCallResults(keyId.getKeyType());
    // Only the default onCallResult pauses the key for a late response by itself.
    if (result.needsHandler()
        || (result.isLate() && isOverridden)
        || ForeignResult.findHandlingOrigin(environment.application(), keyId, invocation) != null) {
      throw guard.abort(
          new RunResult.Failed(
              invocation.redriven() ? RunResult.Recovery.DEAD_LETTER : RunResult.Recovery.PAUSE,
              "call '%s' with id %s succeeded. Application version %s made it, but version %s ran now and %s; make the former available, then retry"
                  .formatted(
                      result.name(),
                      result.callId(),
                      version,
                      application.version(),
                      isOverridden
                          ? "lacks service '" + result.service() + "'"
                          : "does not override onCallResult"),
              null));
    }
  }

  private <E> void dispatchTrigger(Application.KeyTypeBinding<E> binding) {
    KeyedHandler<E> handler = binding.handler();
    switch (invocation.trigger()) {
      case Trigger.Event event ->
          handler.onEvent(this, decodeEvent(binding.keyType(), event.payload()));
      case Trigger.Timer timer -> {
        if (!invocation.redriven()) {
          data.removeTimer(timer.name());
        }
        handler.onTimer(
            this,
            new FiredTimer(
                timer.name(),
                Instant.ofEpochMilli(timer.dueTime()),
                timer.payload().clone(),
                Instant.ofEpochMilli(timer.inputWatermark())));
      }
      case Trigger.AsyncResult result ->
          handler.onCallResult(
              this,
              new CallResult(
                  result.name(),
                  result.callId(),
                  result.refusalStatus(),
                  result.payload().clone(),
                  result.isLate()));
    }
  }

  /** A legacy payload with two readings pauses the key, whatever the handler catches. */
  private <R> R runDecoding(boolean isLegacy, Supplier<R> action) {
    return CodecScope.runDecoding(isLegacy ? this::abortAsAmbiguous : null, action);
  }

  private void abortAsAmbiguous(String error) {
    throw guard.abortWithPause("a stored payload has two readings: " + error, null);
  }

  private <R> R decodeResponse(CallResult result, Service<?, R> service) {
    return runDecoding(calls.isLastResultLegacy(), () -> result.decodeResponse(service));
  }

  private static <E> E decodeEvent(KeyType<E> keyType, byte[] payload) {
    try {
      return keyType.eventCodec().decode(payload);
    } catch (Exception exception) {
      throw new TerminalException("the event cannot be decoded: " + exception, exception);
    }
  }

  @Override
  public String key() {
    return keyId.getKey();
  }

  @Override
  public long invocationId() {
    return invocation.id();
  }

  @Override
  public <T> StoredValue<T> state(ValueState<T> state) {
    stateListener.onState(state.name(), /* isMap= */ false, state.codec());
    return new StateViews.ValueView<>(state, data, guard);
  }

  @Override
  public <V> StoredMap<V> state(MapState<V> state) {
    stateListener.onState(state.name(), /* isMap= */ true, state.valueCodec());
    return new StateViews.MapView<>(state, data, guard, this::checkEffectSize);
  }

  @Override
  public <T> StoredValue<T> attribute(Attribute<T> attribute) {
    boolean isDeclared =
        requireNonNull(application.keyTypes().get(keyId.getKeyType()))
            .attributes()
            .containsKey(attribute.name());
    return new AttributeView<>(attribute, isDeclared, data, guard);
  }

  @Override
  public Timers timers() {
    return new StateViews.TimerView(invocation, data, guard, this::checkEffectSize);
  }

  @Override
  public <T> void emit(Output<T> output, T value) {
    checkDeclared("output", output.name(), application.outputs());
    if (output.name().equals(Output.DEAD_LETTERS.name())) {
      throw new IllegalArgumentException(
          "only failure records emit to output '"
              + output.name()
              + "'; throw a TerminalException, or emit to another output");
    }
    byte[] payload =
        recordedEffects.selectEmit(
            effects.emits.size(), output.codec(), value, output.codec().encode(value));
    effects.emits.add(new Effects.OutputValue(output.name(), countEffect("emit", "", payload)));
  }

  @Override
  public <T> void preview(Output<T> output, T value) {
    checkDeclared("output", output.name(), application.outputs());
    if (!calls.isReplaying() && environment.previewSink().isWatched(output.name())) {
      // Whether anyone watches must not change the invocation's outcome, so a bad preview is
      // dropped.
      try {
        byte[] payload = Limits.checkPayload("preview", output.codec().encode(value));
        environment
            .previewSink()
            .publishPreview(
                new Response.Preview(output.name(), keyId.getKeyType(), keyId.getKey(), payload));
      } catch (Exception exception) {
        LoggerFactory.getLogger(InvocationContext.class)
            .debug("Dropped a preview of key {}", keyId, exception);
      }
    }
  }

  @Override
  public <T> void reply(Codec<T> codec, T value) {
    guard.checkActive();
    effects.reply =
        Limits.checkPayload("reply", recordedEffects.selectReply(value, codec.encode(value)));
  }

  @Override
  public <Q, R> R call(String name, Service<Q, R> service, Q request) {
    EncodedRequest<Q> encoded = encodeRequest(name, service, request);
    return decodeResponse(calls.replayCall(name, service.name(), encoded), service);
  }

  @Override
  public <Q, R> R call(String name, Service<Q, R> service, Q request, Duration maxWait)
      throws CallTimeoutException {
    EncodedRequest<Q> encoded = encodeRequest(name, service, request);
    return decodeResponse(calls.replayCall(name, service.name(), encoded, maxWait), service);
  }

  @Override
  public <Q> String callAsync(String name, Service<Q, ?> service, Q request) {
    EncodedRequest<Q> encoded = encodeRequest(name, service, request);
    int index = effects.asyncCalls.size();
    byte[] body = countEffect("request", name, recordedEffects.selectAsyncRequest(index, encoded));
    String callId =
        usesFormat2CallIds
            ? deriveFormat2CallId(name, index)
            : selectAsyncCallId(name, index, service.name(), body);
    effects.asyncCalls.add(new CallRequest(callId, name, service.name(), body));
    return callId;
  }

  private String selectAsyncCallId(String name, int index, String service, byte[] body) {
    String callId = ids.deriveCallId(StableIds.Purpose.ASYNC_CALL, name, index, service, body);
    if (index >= invocation.asyncCallIds().size()) {
      return callId;
    }
    AsyncCallId journaled = invocation.asyncCallIds().get(index);
    if (!journaled.name().equals(name) || !journaled.service().equals(service)) {
      return callId;
    }
    hasChangedAsyncCallId |= !journaled.callId().equals(callId);
    return keptAsyncCallIds.contains(journaled.callId()) ? journaled.callId() : callId;
  }

  @Override
  public void abandonCall(String name) {
    guard.checkActive();
    calls.abandonCall(name);
  }

  @Override
  public <E> void send(KeyType<E> keyType, String key, E event) {
    checkDeclared("key type", keyType.name(), application.keyTypes());
    Limits.checkKey("key", key);
    effects.messages.add(
        new Effects.KeyMessage(
            keyType.name(), key, countEffect("event", key, keyType.eventCodec().encode(event))));
  }

  @Override
  public Instant now() {
    return Instant.ofEpochMilli(invocation.time());
  }

  @Override
  public RandomGenerator random() {
    guard.checkActive();
    if (random == null) {
      UUID seed = ids.deriveId(StableIds.Purpose.RANDOM_SEED, "", 0);
      random =
          new GuardedRandom(
              new SplittableRandom(seed.getMostSignificantBits() ^ seed.getLeastSignificantBits()),
              guard);
    }
    return random;
  }

  @Override
  public UUID newId() {
    guard.checkActive();
    return ids.deriveId(StableIds.Purpose.NEW_ID, "", newIdCount++);
  }

  @Override
  public void deleteKey() {
    guard.checkActive();
    data.clear();
    StateViews.clearSlots(guard, _ -> true);
    effects.isKeyDeleted = true;
  }

  private <Q> EncodedRequest<Q> encodeRequest(String name, Service<Q, ?> service, Q request) {
    checkDeclared("service", service.name(), application.services());
    Limits.checkKey("call name", name);
    ServiceEndpoint endpoint =
        requireNonNull(application.services().get(service.name())).endpoint();
    EncodedRequest<Q> encoded = EncodedRequest.encode(service.requestCodec(), request, endpoint);
    if (request instanceof RestRequest && !calls.isNextInJournal(encoded)) {
      encoded.checkHeaders(endpoint);
    }
    return encoded;
  }

  private void checkDeclared(String kind, String name, Map<String, ?> declared) {
    guard.checkActive();
    if (!declared.containsKey(name)) {
      throw new IllegalArgumentException(
          "the application has no " + kind + " '" + name + "'; it has " + declared.keySet());
    }
  }

  /** Counts a payload that is stored with this key and {@code label}, at most 3 bytes a char. */
  private byte[] countEffect(String description, String label, byte[] payload) {
    effectBytes +=
        Limits.checkPayload(description, payload).length
            + keyId.getRowKey().length
            + 3L * label.length()
            + TraceContext.getSize(invocation.trigger().traceContext())
            + EFFECT_OVERHEAD_BYTES;
    checkEffectSize();
    return payload;
  }

  private void checkEffectSize() {
    Limits.checkSize(
        "the sum of the invocation's effects",
        effectBytes + data.getRows().getByteCount(),
        Limits.MAX_EFFECT_BYTES);
  }
}
