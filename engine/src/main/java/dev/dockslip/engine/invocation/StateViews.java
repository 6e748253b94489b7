package dev.dockslip.engine.invocation;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.Objects.requireNonNullElseGet;

import dev.dockslip.api.Codec;
import dev.dockslip.api.MapState;
import dev.dockslip.api.StoredMap;
import dev.dockslip.api.StoredValue;
import dev.dockslip.api.Timers;
import dev.dockslip.api.ValueState;
import dev.dockslip.api.codec.AddedFields;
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
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The typed views of {@link KeyData} that handlers get. */
final class StateViews {
  /** {@code entryKey} is null for a value state. */
  private record Slot(String name, @Nullable String entryKey) {}

  /** A decoded value that had no added fields, linked to the run's earlier ones. */
  record PlainRead<T>(VersionedCodec<T> codec, T value, @Nullable PlainRead<?> previous) {
    boolean containsClass(Class<?> type) {
      return codec.containsClass(value, type);
    }
  }

  private StateViews() {}

  static void clearSlots(RunGuard guard, Predicate<Object> condition) {
    if (guard.addedFields != null) {
      try {
        guard.addedFields.clearSlots(condition);
      } catch (IllegalArgumentException ambiguity) {
        throw abortForAddedFields(guard, ambiguity);
      }
    }
  }

  private static Error abortForAddedFields(RunGuard guard, RuntimeException cause) {
    return guard.abortForState(
        "the state could lose fields that another version has added: %s; deploy that version, or name the fields in @JsonIgnoreProperties"
            .formatted(cause.getMessage()),
        cause);
  }

  private static boolean isClassOfPlainRead(RunGuard guard, Class<?> type) {
    PlainRead<?> read = guard.lastPlainRead;
    while (read != null && !read.containsClass(type)) {
      read = read.previous();
    }
    return read != null;
  }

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
          : Optional.of(decodeState(state.name(), null, state.codec(), bytes, guard));
    }

    @Override
    public void set(T value) {
      guard.checkActive();
      byte[] stored = encodeState(state.name(), null, state.codec(), value, guard);
      data.setValue(state.name(), stored);
      if (guard.writtenState != null) {
        guard.writtenState.recordValue(state.name(), stored);
      }
    }

    @Override
    public void clear() {
      guard.checkActive();
      data.removeValue(state.name());
      clearSlots(guard, new Slot(state.name(), null)::equals);
    }
  }

  record MapView<V>(MapState<V> state, KeyData data, RunGuard guard, Runnable checkEffectSize)
      implements StoredMap<V> {
    @Override
    public Optional<V> get(String entryKey) {
      checkEntryKey(entryKey);
      return Optional.ofNullable(data.getMapEntry(state.name(), entryKey))
          .map(bytes -> decodeEntry(entryKey, bytes));
    }

    @Override
    public void put(String entryKey, V value) {
      checkEntryKey(entryKey);
      data.putMapEntry(
          state.name(),
          entryKey,
          encodeState(state.name(), entryKey, state.valueCodec(), value, guard));
      checkEffectSize.run();
    }

    @Override
    public void remove(String entryKey) {
      checkEntryKey(entryKey);
      data.removeMapEntry(state.name(), entryKey);
      clearSlots(guard, new Slot(state.name(), entryKey)::equals);
      checkEffectSize.run();
    }

    @Override
    public void clear() {
      guard.checkActive();
      data.clearMap(state.name());
      clearSlots(
          guard,
          slot ->
              slot instanceof Slot(String name, String entryKey)
                  && entryKey != null
                  && name.equals(state.name()));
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
          .map(entry -> Map.entry(entry.name(), decodeEntry(entry.name(), entry.value())))
          .toList();
    }

    private void checkEntryKey(String entryKey) {
      guard.checkActive();
      Limits.checkKey("map entry key", entryKey);
    }

    private V decodeEntry(String entryKey, byte[] bytes) {
      return decodeState(state.name(), entryKey, state.valueCodec(), bytes, guard);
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
      if (name.equals(IdleExpiry.TIMER_NAME)) {
        throw new IllegalArgumentException("timer name '" + name + "' is reserved");
      }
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
      String name, @Nullable String entryKey, Codec<T> codec, T value, RunGuard guard) {
    VersionedCodec<T> versioned = VersionedCodec.fromCodec(codec);
    byte[] stored = versioned.encodeStored(value, Limits.MAX_PAYLOAD_BYTES);
    if (guard.addedFields != null) {
      try {
        byte[] extended =
            guard.addedFields.encodeValue(
                new Slot(name, entryKey),
                versioned,
                value,
                type -> isClassOfPlainRead(guard, type));
        stored = requireNonNullElse(extended, stored);
      } catch (RuntimeException failure) {
        throw abortForAddedFields(guard, failure);
      }
    }
    Limits.checkPayload(entryKey == null ? "state value" : "map entry", stored);
    if (guard.writtenState != null) {
      guard.writtenState.recordWrite(versioned, value, stored);
    }
    return stored;
  }

  private static <T> T decodeState(
      String name, @Nullable String entryKey, Codec<T> codec, byte[] stored, RunGuard guard) {
    byte[] bytes = guard.writtenState == null ? stored : guard.writtenState.recordRead(stored);
    try {
      VersionedCodec<T> versioned = VersionedCodec.fromCodec(codec);
      T value = requireNonNull(versioned.decodeStored(bytes), "the codec returned null");
      if (guard.resultVersion.rejectsState(versioned, value, bytes)) {
        throw new IllegalArgumentException("a write would change what another version has stored");
      }
      guard.lastPlainRead = new PlainRead<>(versioned, value, guard.lastPlainRead);
      return value;
    } catch (Throwable failure) {
      if (guard.resultVersion.keepsAddedFields() && failure instanceof RuntimeException) {
        guard.addedFields = requireNonNullElseGet(guard.addedFields, AddedFields::new);
        T value =
            guard.addedFields.tryDecode(
                new Slot(name, entryKey), VersionedCodec.fromCodec(codec), bytes);
        if (value != null) {
          return value;
        }
      }
      String error = RunResult.Failed.fromThrowable(RunResult.Recovery.PAUSE, failure).error();
      throw guard.abortForState("state '" + name + "' cannot be decoded: " + error, failure);
    }
  }
}
