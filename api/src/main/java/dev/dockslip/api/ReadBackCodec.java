package dev.dockslip.api;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The strict JSON codec, without the parsing of what a thread has just written. Each run of a hot
 * key reads back the previous run's state, so {@link #encode} then prepares the result of the next
 * {@link #decode} with a {@link StateCopier}. The results are those of parsing. See
 * journal/hot-key-throughput.md.
 */
final class ReadBackCodec<T> implements Codec<T> {
  /** Bounds what a thread retains, and is below the parser's limits on names and strings. */
  private static final int MAX_VALUE_BYTES = 16 << 10;

  private static final ClassValue<Codec<?>> CODECS =
      new ClassValue<>() {
        @Override
        protected Codec<?> computeValue(Class<?> type) {
          return createCodec(type);
        }
      };

  /** What {@code bytes} decode to. No caller has a reference to either. */
  @SuppressWarnings("ArrayRecordComponent") // Copies are never compared.
  private record Copy<T>(byte[] bytes, T value) {}

  private static final class ThreadState<T> {
    /** The caller may change this array, so only its identity is used, and only as a hint. */
    byte @Nullable [] lastEncoding;

    boolean wasReadBack;

    /** Ends the copying, because a failure costs more than parsing. */
    boolean hasCopyFailed;

    @Nullable Copy<T> copy;
  }

  private final Codec<T> json;
  private final StateCopier<T> copier;

  @SuppressWarnings("ThreadLocalUsage") // There is one instance per class.
  private final ThreadLocal<ThreadState<T>> threadStates =
      ThreadLocal.withInitial(ThreadState::new);

  ReadBackCodec(Codec<T> json, StateCopier<T> copier) {
    this.json = json;
    this.copier = copier;
  }

  /** Returns the strict JSON codec of {@code type}. */
  @SuppressWarnings("unchecked") // CODECS maps each class to its own codec.
  static <T> Codec<T> getCodec(Class<T> type) {
    return (Codec<T>) CODECS.get(type);
  }

  @Override
  public byte[] encode(T value) {
    byte[] bytes = json.encode(value);
    ThreadState<T> state = threadStates.get();
    boolean isSmall = bytes.length <= MAX_VALUE_BYTES;
    state.copy = null;
    if (state.wasReadBack && isSmall && !state.hasCopyFailed) {
      T copy = copier.tryCopy(value);
      state.hasCopyFailed = copy == null;
      state.copy = copy == null ? null : new Copy<>(bytes.clone(), copy);
    }
    state.lastEncoding = isSmall ? bytes : null;
    state.wasReadBack = false;
    return bytes;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // See lastEncoding.
  public T decode(byte[] bytes) {
    ThreadState<T> state = threadStates.get();
    Copy<T> copy = state.copy;
    state.copy = null;
    T value =
        copy != null && Arrays.equals(bytes, copy.bytes()) ? copy.value() : json.decode(bytes);
    state.wasReadBack = bytes == state.lastEncoding;
    return value;
  }

  private static <T> Codec<T> createCodec(Class<T> type) {
    Codec<T> json = new JsonCodec<>(type, /* isStrict= */ true);
    StateCopier<T> copier = StateCopier.tryCreate(type);
    return copier == null ? json : new ReadBackCodec<>(json, copier);
  }
}
