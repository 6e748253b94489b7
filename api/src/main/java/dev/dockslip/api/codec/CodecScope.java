package dev.dockslip.api.codec;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the runtime and the JSON codecs of one thread tell each other. It passes through the
 * application's own code, such as a codec that wraps a JSON codec.
 */
public final class CodecScope {
  private static final ThreadLocal<CodecScope> CURRENT = ThreadLocal.withInitial(CodecScope::new);

  /** A larger value grows a buffer of its own. */
  private static final int BUFFER_BYTES = 2048;

  /** Callers compare these counters before and after an operation. */
  int encodingCount;

  int skippedSpellingCount;

  /** Null while it is in use, so that a nested call of a codec creates its own. */
  @Nullable ReusableParser idleParser;

  private @Nullable Consumer<String> ambiguityListener;
  private @Nullable Consumer<JsonCodec<?>> encodingListener;

  private byte @Nullable [] buffer;

  /** The encodings in progress. Only the outermost one uses {@link #buffer}. */
  private int encodingDepth;

  private CodecScope() {}

  static CodecScope getCurrent() {
    return CURRENT.get();
  }

  /**
   * Runs {@code action}, which decodes stored payloads.
   *
   * @param ambiguityListener null if data format 4 has marked the payloads. Otherwise they are
   *     legacy JSON, and it gets the error before one with two readings fails to decode
   */
  public static <R> R runDecoding(
      @Nullable Consumer<String> ambiguityListener, Supplier<R> action) {
    CodecScope scope = getCurrent();
    Consumer<String> previous = scope.ambiguityListener;
    scope.ambiguityListener = ambiguityListener;
    try {
      return action.get();
    } finally {
      scope.ambiguityListener = previous;
    }
  }

  /** Runs {@code action}, and passes each JSON codec that encodes a value to {@code listener}. */
  public static <R> R runObserved(Consumer<JsonCodec<?>> listener, Supplier<R> action) {
    CodecScope scope = getCurrent();
    scope.encodingListener = listener;
    try {
      return action.get();
    } finally {
      scope.encodingListener = null;
    }
  }

  /** Returns a buffer that the caller may use until it calls {@link #releaseBuffer}. */
  byte[] acquireBuffer() {
    if (buffer == null) {
      buffer = new byte[BUFFER_BYTES];
    }
    return encodingDepth++ == 0 ? buffer : new byte[0];
  }

  void releaseBuffer() {
    encodingDepth--;
  }

  boolean isLegacy() {
    return ambiguityListener != null;
  }

  /** Returns {@code error}, for the exception that the caller throws. */
  String reportAmbiguity(String error) {
    if (ambiguityListener != null) {
      ambiguityListener.accept(error);
    }
    return error;
  }

  void recordEncoding(JsonCodec<?> codec) {
    encodingCount++;
    if (encodingListener != null) {
      encodingListener.accept(codec);
    }
  }
}
