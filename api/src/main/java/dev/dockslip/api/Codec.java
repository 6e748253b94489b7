package dev.dockslip.api;

import dev.dockslip.api.codec.JsonCodec;
import java.util.function.Function;

/**
 * Converts values to and from bytes. A codec is thread-safe, and encodes equal values to equal
 * bytes on every node, because a replayed request is compared with the journaled one. Where a type
 * keeps its order, that order is part of the value.
 *
 * <p>The codecs that this interface creates for a class are exact: a value decodes to an equal one
 * of the same classes, or {@link #encode} throws an {@link IllegalArgumentException} with the path
 * of the field that would change. They hold a record's components, or all of a class's fields that
 * are not transient. A sealed type needs no annotation.
 */
public interface Codec<T> {
  /** Returns a new array that holds {@code value}. */
  byte[] encode(T value);

  /**
   * Returns a new value, and neither modifies nor keeps {@code bytes}.
   *
   * @throws RuntimeException if {@code bytes} do not hold a value
   */
  T decode(byte[] bytes);

  /**
   * Returns a Jackson codec that ignores unknown properties: the default except for state. It
   * rejects a fraction for an integer, null for a primitive, and a number for a boolean or an enum.
   * An absent property becomes null, 0 or false. Maps and sets are written sorted, unless their
   * field is declared with an insertion order, as {@code LinkedHashMap} is.
   */
  static <T> Codec<T> json(Class<T> type) {
    return JsonCodec.forMessages(type);
  }

  /**
   * Returns a Jackson codec that rejects unknown properties: the default for state. A handler's
   * write keeps the stored fields that the class lacks, and if the class also has a field that is
   * not stored, as after a rename, its key pauses. To drop a field on purpose, name it in
   * {@code @JsonIgnoreProperties}.
   *
   * <p>It stores no derived property. A map or set keeps its order, and is stored sorted if it has
   * none.
   */
  static <T> Codec<T> strictJson(Class<T> type) {
    return JsonCodec.forState(type);
  }

  /** Returns a codec made of two functions. */
  static <T> Codec<T> of(Function<T, byte[]> encoder, Function<byte[], T> decoder) {
    return new Codec<>() {
      @Override
      public byte[] encode(T value) {
        return encoder.apply(value);
      }

      @Override
      public T decode(byte[] bytes) {
        return decoder.apply(bytes);
      }
    };
  }

  /** Returns a codec for UTF-8 text, which rejects malformed bytes and unpaired surrogates. */
  static Codec<String> utf8() {
    return new Utf8Codec();
  }

  /** Returns a codec that copies bytes unchanged. */
  static Codec<byte[]> bytes() {
    return of(byte[]::clone, byte[]::clone);
  }
}
