package dev.dockslip.api.codec;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Codec;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.util.TokenBuffer;

/**
 * The codec of a state and of its earlier versions. Every state has one, so that even code without
 * migrations recognizes a newer version. {@link #encode} returns the form that users see, and
 * {@link #encodeStored} the one that nodes keep. {@link #decode} reads both.
 */
public final class VersionedCodec<T> implements Codec<T> {

  private record Migration<P, T>(
      VersionedCodec<P> previous, Function<? super P, ? extends T> step) {
    T migrateValue(int storedVersion, Function<VersionedCodec<?>, ?> decoder) {
      return requireNonNull(
          step.apply(previous.decodeVersion(storedVersion, decoder)),
          () -> "the migration from version " + previous.version + " returned null");
    }
  }

  private final Codec<T> current;
  private final int version;
  private final @Nullable Migration<?, T> migration;

  /** The same as {@link #current} if that is the default for state, whose values are packed. */
  private final @Nullable JsonCodec<T> stateJson;

  private VersionedCodec(Codec<T> current, @Nullable Migration<?, T> migration) {
    this.current = current;
    this.migration = migration;
    version = migration == null ? 1 : migration.previous.version + 1;
    stateJson = (current instanceof JsonCodec<T> json && json.isForState()) ? json : null;
  }

  /** Returns {@code codec} as version 1, unless it has versions already. */
  public static <T> VersionedCodec<T> fromCodec(Codec<T> codec) {
    return codec instanceof VersionedCodec<T> versioned
        ? versioned
        : new VersionedCodec<>(codec, null);
  }

  /** Converts what {@link #encodeStored} returned to what {@link #encode} would have returned. */
  public static byte[] unpackValue(byte[] stored) {
    byte[] json = unpackToJson(stored);
    return json == null ? VersionEnvelope.removeMark(stored) : json;
  }

  /**
   * Like {@link #unpackValue}, but returns valid JSON without white space, or null unless {@code
   * stored} is packed.
   */
  public static byte @Nullable [] unpackToJson(byte[] stored) {
    PackedValue packed = PackedValue.parseBytes(stored);
    return packed == null ? null : new VersionEnvelope(packed.version(), packed.toJson()).toBytes();
  }

  /**
   * Returns the length of the start that {@code stored} shares with the other packed values of its
   * class and version, or 0 if it is not packed.
   */
  public static int measureSchema(byte[] stored) {
    return PackedValue.measureSchema(stored);
  }

  /** Returns whether the value {@code stored} has an earlier version than this codec. */
  public boolean needsMigration(byte[] stored) {
    PackedValue packed = PackedValue.parseBytes(stored);
    return (packed != null ? packed.version() : VersionEnvelope.parseBytes(stored).version())
        < version;
  }

  /**
   * Returns whether writing {@code value}, which was decoded from {@code stored}, would store
   * something else. A migration and the results of getters do not count.
   */
  public boolean changesOnRewrite(T value, byte[] stored, int maxBytes) {
    return !matchRewrite(value, stored, maxBytes, /* allowsOtherFields= */ false);
  }

  /**
   * Like {@link #changesOnRewrite}, but neither a field that {@code stored} lacks counts, nor one
   * that the class of the default codec declares as ignored.
   */
  public boolean losesOnRewrite(T value, byte[] stored, int maxBytes) {
    return !matchRewrite(value, stored, maxBytes, /* allowsOtherFields= */ true);
  }

  private boolean matchRewrite(T value, byte[] stored, int maxBytes, boolean allowsOtherFields) {
    if (needsMigration(stored)) {
      return true;
    }
    byte[] rewritten = encodeStored(value, maxBytes);
    if (Arrays.equals(rewritten, stored)) {
      return true;
    }
    byte[] storedContent = VersionEnvelope.parseBytes(unpackValue(stored)).content();
    byte[] content = VersionEnvelope.parseBytes(unpackValue(rewritten)).content();
    MarkedJson markers =
        stateJson == null || PackedValue.hasLayout(rewritten)
            ? MarkedJson.ofFields("")
            : new MarkedJson(stateJson.encodeMarked(value));
    return Arrays.equals(storedContent, content)
        || new RewriteComparison(
                name -> markers.findOrigin(name) == MarkedJson.Origin.GETTER,
                /* allowsNewFields= */ allowsOtherFields,
                /* allowsDroppedFields= */ allowsOtherFields && stateJson != null)
            .matchJson(storedContent, content);
  }

  /** Returns the codec of the next version. */
  public <N> VersionedCodec<N> addVersion(Codec<N> next, Function<? super T, ? extends N> step) {
    return new VersionedCodec<>(next, new Migration<T, N>(this, step));
  }

  @Override
  public byte[] encode(T value) {
    return new VersionEnvelope(version, current.encode(value)).toBytes();
  }

  /** Returns the stored form. It exceeds {@code maxBytes} only if the value's JSON nearly does. */
  public byte[] encodeStored(T value, int maxBytes) {
    CodecScope scope = CodecScope.getCurrent();
    if (stateJson != null) {
      scope.recordEncoding(stateJson);
      return stateJson.getPackedCodec().encodeValue(value, version, maxBytes);
    }
    int encodingCount = scope.encodingCount;
    byte[] envelope = encode(value);
    return scope.encodingCount == encodingCount ? envelope : VersionEnvelope.addMark(envelope);
  }

  /** Returns a form from which {@link #decodeStored} reads sets in the order of data format 1. */
  public byte[] encodeFormat1(T value) {
    return VersionEnvelope.addMark(
        stateJson == null
            ? encode(value)
            : new VersionEnvelope(version, stateJson.encodeFormat1(value)).toBytes());
  }

  @Override
  public T decode(byte[] bytes) {
    return decodeBytes(bytes, /* isStored= */ false);
  }

  /** Like {@link #decode}, for what a node stores. Unless packed or marked, that is legacy JSON. */
  public T decodeStored(byte[] bytes) {
    return decodeBytes(bytes, /* isStored= */ true);
  }

  /** Returns whether {@code value} or, with the default codec, a part of it is a {@code type}. */
  public boolean containsClass(T value, Class<?> type) {
    return type.isInstance(value)
        || (stateJson != null && ObjectTrees.containsClass(stateJson, value, type));
  }

  @Nullable JsonCodec<T> findStateJson() {
    return stateJson;
  }

  int getVersion() {
    return version;
  }

  private T decodeBytes(byte[] bytes, boolean isStored) {
    T value = stateJson == null ? null : stateJson.getPackedCodec().unpackFields(bytes, version);
    if (value != null) {
      return value;
    }
    PackedValue packed = PackedValue.parseBytes(bytes);
    if (packed != null) {
      return decodeVersion(packed.version(), codec -> codec.decodePacked(bytes, packed, isStored));
    }
    VersionEnvelope envelope = VersionEnvelope.parseBytes(bytes);
    return decodeVersion(
        envelope.version(),
        codec ->
            isStored
                ? codec.decodeContent(envelope.content(), VersionEnvelope.hasMark(bytes))
                : codec.current.decode(envelope.content()));
  }

  @SuppressWarnings("unchecked") // The decoder returns a value of the codec that it is given.
  private T decodeVersion(int storedVersion, Function<VersionedCodec<?>, ?> decoder) {
    if (storedVersion > version) {
      throw new IllegalArgumentException(
          "the value has version %d, but this code knows the versions up to %d"
              .formatted(storedVersion, version));
    }
    return storedVersion == version
        ? (T) decoder.apply(this)
        : requireNonNull(migration).migrateValue(storedVersion, decoder);
  }

  private T decodePacked(byte[] bytes, PackedValue packed, boolean isStored) {
    if (stateJson == null) {
      return decodeContent(packed.toJson(), /* isMarked= */ true);
    }
    T value = stateJson.getPackedCodec().unpackFields(bytes, version);
    if (value != null) {
      return value;
    }
    TokenBuffer tokens = PackedValue.readMarkedTokens(new PackedReader(bytes));
    return isStored ? stateJson.decodeTokens(tokens) : stateJson.decodeTokensReadOnly(tokens);
  }

  /** The exception reports an ambiguity, and a handler cannot catch it. */
  private T decodeContent(byte[] content, boolean isMarked) {
    return CodecScope.runDecoding(
        isMarked && stateJson == null ? null : error -> {},
        () ->
            stateJson == null
                ? current.decode(content)
                : stateJson.decodeFormat1(content, isMarked));
  }
}
