package dev.dockslip.api.codec;

import dev.dockslip.api.Codec;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes a {@link ValueOrigin} to the JSON codecs on this thread, also through the application's
 * own codecs. In a key with values of data format 1, new JSON has a marker: a space after its first
 * bracket, which every release ignores.
 */
public final class OriginScope {
  /**
   * Where a payload comes from.
   *
   * @param isInput whether another program has written the JSON, so that a space is no marker
   * @param ambiguityListener runs before the codec throws its argument
   */
  public record Source(
      ValueOrigin origin, boolean isInput, Consumer<IllegalArgumentException> ambiguityListener) {
    static Source forState(ValueOrigin origin) {
      return new Source(origin, /* isInput= */ false, unused -> {});
    }
  }

  private static final byte MARKER = ' ';
  private static final ThreadLocal<@Nullable Function<byte[], @Nullable Source>> SOURCES =
      new ThreadLocal<>();
  private static final ThreadLocal<@Nullable Boolean> IS_MARKING = new ThreadLocal<>();

  private OriginScope() {}

  /** Runs {@code action}. {@code sources} returns null for the arrays of a current origin. */
  public static <T> T runWithSources(
      Function<byte[], @Nullable Source> sources, Supplier<T> action) {
    return runWithValue(SOURCES, sources, action);
  }

  /** Decodes {@code payload}, whose source also applies to what {@code codec} extracts from it. */
  public static <T> T decodePayload(Codec<T> codec, byte[] payload) {
    Source source = findSource(payload);
    return source == null ? codec.decode(payload) : decodePayload(codec, payload, source);
  }

  static <T> T decodePayload(Codec<T> codec, byte[] payload, Source source) {
    return runWithSources(unused -> source, () -> codec.decode(payload));
  }

  /** Encodes {@code value} for a key whose JSON without a marker has {@code origin}. */
  public static <T> byte[] encodePayload(Codec<T> codec, T value, ValueOrigin origin) {
    return origin == ValueOrigin.CURRENT
        ? codec.encode(value)
        : runWithValue(IS_MARKING, true, () -> codec.encode(value));
  }

  /** Returns whether {@code bytes} start like a JSON object or array with content and no marker. */
  public static boolean lacksMarker(byte[] bytes) {
    return bytes.length > 2 && (bytes[0] == '{' || bytes[0] == '[') && bytes[1] != MARKER;
  }

  static @Nullable Source findSource(byte[] bytes) {
    Function<byte[], @Nullable Source> sources = SOURCES.get();
    return sources == null ? null : sources.apply(bytes);
  }

  static byte[] addMarkerIfNeeded(byte[] json) {
    return IS_MARKING.get() == null ? json : addMarker(json);
  }

  static byte[] addMarker(byte[] json) {
    if (!lacksMarker(json)) {
      return json;
    }
    byte[] marked = new byte[json.length + 1];
    marked[0] = json[0];
    marked[1] = MARKER;
    System.arraycopy(json, 1, marked, 2, json.length - 1);
    return marked;
  }

  private static <V, T> T runWithValue(
      ThreadLocal<@Nullable V> variable, V value, Supplier<T> action) {
    V previousValue = variable.get();
    variable.set(value);
    try {
      return action.get();
    } finally {
      variable.set(previousValue);
    }
  }
}
