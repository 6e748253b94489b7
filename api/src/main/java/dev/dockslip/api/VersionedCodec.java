package dev.dockslip.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The codec of a state and of its earlier versions. Version 1 is stored as its codec encodes it,
 * and a later one inside {@code {"$version":2,"value":...}}, which keeps JSON state readable as
 * JSON. Every state has such a codec, so that even code without migrations recognizes a newer
 * version.
 *
 * @param earlierDecoders element {@code n} decodes version {@code n + 1} and migrates it to this
 *     one
 */
record VersionedCodec<T>(Codec<T> current, List<Function<byte[], T>> earlierDecoders)
    implements Codec<T> {
  private static final String ENVELOPE_START = "{\"$version\":";
  private static final byte[] ENVELOPE_START_BYTES = ENVELOPE_START.getBytes(UTF_8);
  private static final String VALUE_START = ",\"value\":";
  private static final Pattern HEADER =
      Pattern.compile(
          Pattern.quote(ENVELOPE_START) + "([1-9][0-9]{0,8})" + Pattern.quote(VALUE_START));
  private static final int MAX_HEADER_BYTES = 32;

  /** Returns {@code codec} as version 1, unless it has versions already. */
  static <T> VersionedCodec<T> fromCodec(Codec<T> codec) {
    return codec instanceof VersionedCodec<T> versioned
        ? versioned
        : new VersionedCodec<>(codec, List.of());
  }

  /** Returns the codec of the next version. */
  <N> VersionedCodec<N> addVersion(Codec<N> next, Function<? super T, ? extends N> migration) {
    Function<T, N> checkedMigration =
        value ->
            requireNonNull(
                migration.apply(value),
                () -> "the migration from version " + getVersion() + " returned null");
    List<Function<byte[], N>> decoders = new ArrayList<>();
    earlierDecoders.forEach(decoder -> decoders.add(decoder.andThen(checkedMigration)));
    decoders.add(bytes -> checkedMigration.apply(current.decode(bytes)));
    return new VersionedCodec<>(next, List.copyOf(decoders));
  }

  @Override
  public byte[] encode(T value) {
    byte[] bytes = current.encode(value);
    // A value of version 1 needs an envelope only if it could be mistaken for one.
    if (earlierDecoders.isEmpty() && !startsLikeEnvelope(bytes)) {
      return bytes;
    }
    byte[] header = (ENVELOPE_START + getVersion() + VALUE_START).getBytes(UTF_8);
    return ByteBuffer.allocate(header.length + bytes.length + 1)
        .put(header)
        .put(bytes)
        .put((byte) '}')
        .array();
  }

  @Override
  public T decode(byte[] bytes) {
    if (!startsLikeEnvelope(bytes)) {
      return decodeVersion(1, bytes);
    }
    Matcher header =
        HEADER.matcher(new String(bytes, 0, Math.min(bytes.length, MAX_HEADER_BYTES), UTF_8));
    if (!header.lookingAt() || bytes[bytes.length - 1] != '}') {
      throw new IllegalArgumentException("the value has a malformed version envelope");
    }
    return decodeVersion(
        Integer.parseInt(header.group(1)),
        Arrays.copyOfRange(bytes, header.end(), bytes.length - 1));
  }

  private int getVersion() {
    return earlierDecoders.size() + 1;
  }

  private T decodeVersion(int version, byte[] bytes) {
    if (version > getVersion()) {
      throw new IllegalArgumentException(
          "the value has version %d, but this code knows the versions up to %d"
              .formatted(version, getVersion()));
    }
    return version == getVersion()
        ? current.decode(bytes)
        : earlierDecoders.get(version - 1).apply(bytes);
  }

  private static boolean startsLikeEnvelope(byte[] bytes) {
    int length = ENVELOPE_START_BYTES.length;
    return bytes.length >= length
        && bytes[2] == '$'
        && Arrays.equals(bytes, 0, length, ENVELOPE_START_BYTES, 0, length);
  }
}
