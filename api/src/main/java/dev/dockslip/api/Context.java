package dev.dockslip.api;

import dev.dockslip.api.codec.JsonCodec;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * Everything that an invocation can read and do. State changes, timer operations, emits, messages,
 * asynchronous calls and the reply take effect together, when the invocation's record is on a
 * majority of disks. If the handler throws, none does.
 *
 * <p>A context is valid only during its invocation, on the thread that runs it. Using it, its views
 * or its random numbers on another thread, as a parallel stream does, throws {@link
 * IllegalStateException} and pauses the key, even if the exception is caught. Values are encoded
 * when they are passed in. Exceeding a size limit, or naming an output, service or key type that
 * the {@link Application} lacks, throws {@link IllegalArgumentException}.
 */
public interface Context {
  /** Returns the key that this invocation belongs to. */
  String key();

  /** Returns this invocation's id. It is never reused for this key, even after its deletion. */
  long invocationId();

  /** Returns this key's value of {@code state}. */
  <T> StoredValue<T> state(ValueState<T> state);

  /** Returns this key's entries of {@code state}. */
  <V> StoredMap<V> state(MapState<V> state);

  /**
   * Returns this key's value of {@code attribute}. The index changes in this invocation's record,
   * and setting the current value writes nothing. Each attribute that is set counts as one of the
   * key's value states.
   */
  <T> StoredValue<T> attribute(Attribute<T> attribute);

  /** Returns this key's timers. */
  Timers timers();

  /**
   * Appends {@code value} to {@code output}. Each subscription receives it after the commit, in
   * this key's invocation order.
   */
  <T> void emit(Output<T> output, T value);

  /**
   * Sends {@code value} at once to the clients that watch the previews of {@code output}. It is not
   * stored and may be dropped. It may also be repeated, or come from a run that never commits.
   */
  <T> void preview(Output<T> output, T value);

  /**
   * Returns {@code value} as JSON to the producer of this event, with its acknowledgement. A later
   * reply replaces an earlier one. Without a producer, as for a timer, the reply is discarded.
   */
  default void reply(Object value) {
    reply(Codec.of(JsonCodec::encodeReply, bytes -> bytes), value);
  }

  /** Like {@link #reply(Object)}, with another codec. */
  <T> void reply(Codec<T> codec, T value);

  /**
   * Calls {@code service} and returns its response. This key's timers and later inputs wait
   * meanwhile.
   *
   * <p>The request is replicated before it is sent, and from then on this invocation is the key's
   * next, on whichever node owns the key. Every attempt has the same call id and bytes. Timeouts
   * and ambiguous answers are retried, unless the service is at-most-once. The result is journaled,
   * and a call is not undone if the handler throws afterwards. The key then pauses instead of
   * continuing; see {@link #abandonCall}.
   *
   * <p>No thread waits for the service. This method unwinds the handler with an {@link Error}, and
   * the handler runs again from its start once the result is journaled; this method then returns
   * that result. Catching the error changes nothing, because that run is discarded. If a run makes
   * different calls than the journal holds, the key pauses, and no other call is made.
   *
   * @param name identifies the call within the invocation; it may be repeated, as in a loop
   * @throws CallRefusedException if the service definitely refused the request
   * @throws CallOutcomeUnknownException if the call may have taken effect, and no retry can tell
   */
  <Q, R> R call(String name, Service<Q, R> service, Q request);

  /**
   * Like {@link #call(String, Service, Object)}, but waits at most {@code maxWait}, so that the
   * handler can return and this key's timers and later inputs can run. The wait starts when the
   * call is recorded, and continues across failovers.
   *
   * @param maxWait positive
   * @throws CallTimeoutException if the call has no result by then. It continues like a call of
   *     {@link #callAsync}, even if this invocation fails afterwards
   */
  <Q, R> R call(String name, Service<Q, R> service, Q request, Duration maxWait)
      throws CallTimeoutException;

  /**
   * Calls {@code service} after this invocation has committed, without delaying this key. The
   * result arrives as a later invocation of {@link KeyedHandler#onCallResult}, in no particular
   * order. Ids and retries are as for {@link #call}.
   *
   * @return the call id, which the result will carry
   */
  <Q> String callAsync(String name, Service<Q, ?> service, Q request);

  /**
   * Lets the key continue without a trace of the calls with {@code name} that this run has made so
   * far, or of the call whose result it handles. Use it for a call that only reads, or that a later
   * call has compensated for.
   *
   * <p>A failure discards the invocation's changes, so the key's next input could repeat a call
   * under a new id. An input therefore becomes a dead letter only if each of its calls was refused
   * or is abandoned. Otherwise the key pauses. This method cancels nothing. If the handler returns,
   * it matters only for the result of another application version's call, which a run without an
   * effect must abandon.
   *
   * @throws IllegalArgumentException if there is no such call
   */
  void abandonCall(String name);

  /**
   * Delivers {@code event} to a key, exactly once, after this invocation has committed. The events
   * from one key to another arrive in the order in which they were sent.
   */
  <E> void send(KeyType<E> keyType, String key, E event);

  /**
   * Returns the time at which this invocation started, in whole milliseconds. It is the same in
   * every replay, and does not decrease from one invocation of a key to the next, except that a
   * redriven dead letter keeps its original time.
   */
  Instant now();

  /** Returns a generator that yields the same sequence in every replay. It is not for secrets. */
  RandomGenerator random();

  /** Returns a new unique id. The nth id of an invocation is the same in every replay. */
  UUID newId();

  /**
   * Removes all state and timers of this key. Changes made afterwards apply to an empty key.
   * Waiting inputs and the results of asynchronous calls still arrive.
   */
  void deleteKey();
}
