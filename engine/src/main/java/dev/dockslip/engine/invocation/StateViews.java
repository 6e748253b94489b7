package dev.dockslip.engine.invocation;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Codec;
import dev.dockslip.api.MapState;
import dev.dockslip.api.StoredMap;
import dev.dockslip.api.StoredValue;
import dev.dockslip.api.Timers;
import dev.dockslip.api.ValueState;
import dev.dockslip.api.codec.VersionedCodec;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The typed views of {@link KeyData} that handlers get. */
final class StateViews {
  private StateViews() {}

  record ValueView<T>(ValueState<T> state, KeyData data, RunGuard guard) implements StoredValue<T> {
    @Override
    public Optional<T> get() {
      guard.checkActive();
      byte[] bytes = data.getValue(state.name());
      if (bytes != null && guard.writtenState != null) {
        bytes = guard.writtenState.findOriginal(state.name(), bytes);
      }
      return bytes == null
          ? Optional.empty()
          : Optional.of(decodeState(state.name(), state.codec(), bytes, guard));
    }

    @Override
    public void set(T value) {
      guard.checkActive();
      byte[] stored = encodeState("state value", state.codec(), value, guard);
      data.setValue(state.name(), stored);
      if (guard.writtenState != null) {
        guard.writtenState.recordValue(state.name(), stored);
      }
    }

    @Override
    public void clear() {
      guard.checkActive();
      data.removeValue(state.name());
    }
  }

  record MapView<V>(MapState<V> state, KeyData data, RunGuard guard, Runnable checkEffectSize)
      implements StoredMap<V> {
    @Override
    public Optional<V> get(String entryKey) {
      checkEntryKey(entryKey);
      return Optional.ofNullable(data.getMapEntry(state.name(), entryKey)).map(this::decodeEntry);
    }

    @Override
    public void put(String entryKey, V value) {
      checkEntryKey(entryKey);
      data.putMapEntry(
          state.name(), entryKey, encodeState("map entry", state.valueCodec(), value, guard));
      checkEffectSize.run();
    }

    @Override
    public void remove(String entryKey) {
      checkEntryKey(entryKey);
      data.removeMapEntry(state.name(), entryKey);
      checkEffectSize.run();
    }

    @Override
    public void clear() {
      guard.checkActive();
      data.clearMap(state.name());
    }

    @Override
    public List<Map.Entry<String, V>> getEntries(String firstEntryKey, int limit) {
      guard.checkActive();
      if (limit < 0) {
        throw new IllegalArgumentException("limit " + limit + " is negative");
      }
      List<Response.NamedValue> entries =
          data.getMapEntries(state.name(), firstEntryKey, limit, Limits.MAX_MAP_PAGE_BYTES);
      if (entries.size() < limit && data.hasMapEntriesAfter(state.name(), entries)) {
        throw new IllegalArgumentException(
            "%d entries of map '%s' exceed the limit of %d bytes per read; pass a limit below %d"
                .formatted(entries.size(), state.name(), Limits.MAX_MAP_PAGE_BYTES, limit));
      }
      return entries.stream()
          .map(entry -> Map.entry(entry.name(), decodeEntry(entry.value())))
          .toList();
    }

    private void checkEntryKey(String entryKey) {
      guard.checkActive();
      Limits.checkKey("map entry key", entryKey);
    }

    private V decodeEntry(byte[] bytes) {
      return decodeState(state.name(), state.valueCodec(), bytes, guard);
    }
  }

  record TimerView(Invocation invocation, KeyData data, RunGuard guard, Runnable checkEffectSize)
      implements Timers {
    private static final Instant MAX_DUE_TIME = Instant.parse("9999-12-31T00:00:00Z");
    private static final Duration MAX_DELAY = Duration.ofSeconds(MAX_DUE_TIME.getEpochSecond());
    private static final Duration MIN_DELAY = MAX_DELAY.negated();

    @Override
    public void set(String name, Instant dueTime) {
      setTimer(name, dueTime, RowWriter.EMPTY_VALUE);
    }

    @Override
    public <T> void set(String name, Instant dueTime, Codec<T> codec, T payload) {
      setTimer(name, dueTime, Limits.checkPayload("timer payload", codec.encode(payload)));
    }

    @Override
    public void cancel(String name) {
      checkName(name);
      data.removeTimer(name);
    }

    @Override
    public Optional<Instant> getDueTime(String name) {
      checkName(name);
      return Optional.ofNullable(data.getTimer(name))
          .map(timer -> Instant.ofEpochMilli(timer.dueTime()));
    }

    @Override
    public Instant computeDueTime(Duration delay) {
      if (delay.compareTo(MAX_DELAY) > 0 || delay.compareTo(MIN_DELAY) < 0) {
        throw new IllegalArgumentException(
            "delay " + delay + " does not end between " + Instant.EPOCH + " and " + MAX_DUE_TIME);
      }
      return Instant.ofEpochMilli(invocation.time() + invocation.clockUncertainty()).plus(delay);
    }

    private void checkName(String name) {
      guard.checkActive();
      Limits.checkKey("timer name", name);
    }

    private void setTimer(String name, Instant dueTime, byte[] payload) {
      checkName(name);
      if (dueTime.isBefore(Instant.EPOCH) || dueTime.isAfter(MAX_DUE_TIME)) {
        throw new IllegalArgumentException(
            "dueTime "
                + dueTime
                + " of timer '"
                + name
                + "' is not between "
                + Instant.EPOCH
                + " and "
                + MAX_DUE_TIME);
      }
      long roundedUpMillis = dueTime.plusNanos(999_999).toEpochMilli();
      Trigger trigger = invocation.trigger();
      boolean isLegacy = trigger.isLegacy() && Arrays.equals(payload, trigger.payload());
      data.setTimer(new Trigger.Timer(name, roundedUpMillis, payload, isLegacy));
      checkEffectSize.run();
    }
  }

  private static <T> byte[] encodeState(
      String description, Codec<T> codec, T value, RunGuard guard) {
    VersionedCodec<T> versioned = VersionedCodec.fromCodec(codec);
    byte[] stored =
        Limits.checkPayload(description, versioned.encodeStored(value, Limits.MAX_PAYLOAD_BYTES));
    if (guard.writtenState != null) {
      guard.writtenState.recordWrite(versioned, value, stored);
    }
    return stored;
  }

  private static <T> T decodeState(String name, Codec<T> codec, byte[] stored, RunGuard guard) {
    byte[] bytes = guard.writtenState == null ? stored : guard.writtenState.recordRead(stored);
    try {
      VersionedCodec<T> versioned = VersionedCodec.fromCodec(codec);
      T value = requireNonNull(versioned.decodeStored(bytes), "the codec returned null");
      if (guard.canChangeVersion
          && versioned.changesOnRewrite(value, bytes, Limits.MAX_PAYLOAD_BYTES)) {
        throw new IllegalArgumentException("a write would change what another version has stored");
      }
      return value;
    } catch (Throwable failure) {
      String error = RunResult.Failed.fromThrowable(RunResult.Recovery.PAUSE, failure).error();
      throw guard.abortForState("state '" + name + "' cannot be decoded: " + error, failure);
    }
  }
}
