package dev.dockslip.api.codec;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Codec;
import dev.dockslip.api.codec.DerivedProperties.GetterCounts;
import dev.dockslip.api.codec.Mappers.Option;
import dev.dockslip.api.dialect.DeclarationCheck;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.deser.DeserializationProblemHandler;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.util.TokenBuffer;

/**
 * JSON through Jackson. A value decodes to an equivalent one, or {@link #encode} fails with the
 * path of the field that would change. Where {@link TypeAnalysis} proves that from the declared
 * types, nothing is decoded; any other value is decoded and compared.
 */
public final class JsonCodec<T> implements Codec<T> {
  private static final ClassValue<JsonCodec<?>> STATE_CODECS = createCache(Usage.STATE);
  private static final ClassValue<JsonCodec<?>> MESSAGE_CODECS = createCache(Usage.MESSAGE);
  private static final ClassValue<JsonCodec<?>> OUTPUT_CODECS = createCache(Usage.OUTPUT);
  private static final ClassValue<JsonCodec<?>> REPLY_CODECS =
      Classes.memoize(type -> OUTPUT_CODECS.get(findReplyType(type)));

  private final Class<T> type;
  private final Usage usage;
  private final ObjectReader reader;
  private final JsonReading<T> reading;
  private final ObjectWriter writer;
  private final Proof proof;
  private volatile @Nullable PackedCodec<T> packedCodec;
  private volatile @Nullable DirectJson directJson;

  private JsonCodec(Class<T> type, Usage usage) {
    if (type == Void.class) {
      throw new IllegalArgumentException(
          "type Void has no values; for a service whose response is not needed, use Service.of(name, requestType)");
    }
    // State is exact whatever other libraries make of its class.
    if (usage != Usage.STATE) {
      DeclarationCheck.checkType(type);
    }
    this.type = type;
    this.usage = usage;
    ObjectMapper mapper = Mappers.getMapper(usage);
    reader = mapper.readerFor(type);
    reading = new JsonReading<>(type, usage, isForState() ? Set.of(Option.READ_ONLY) : Set.of());
    writer =
        usage == Usage.OUTPUT
            ? UntypedSubtypes.createWriter(Mappers.getOutputMapper(), type)
            : mapper.writerFor(type);
    proof = new TypeAnalysis(mapper, usage).getProof(mapper.constructType(type));
  }

  /** Implements {@link Codec#strictJson}. */
  public static <T> JsonCodec<T> forState(Class<T> type) {
    return getCodec(STATE_CODECS, type);
  }

  /** Implements {@link Codec#json}. */
  public static <T> JsonCodec<T> forMessages(Class<T> type) {
    return getCodec(MESSAGE_CODECS, type);
  }

  /** Like {@link #forMessages}, but a field of type {@code Object} accepts whatever has JSON. */
  public static <T> JsonCodec<T> forOutput(Class<T> type) {
    return getCodec(OUTPUT_CODECS, type);
  }

  /** Encodes {@code value}, which has no declared type, as an output of its runtime class. */
  public static byte[] encodeReply(Object value) {
    return value == null
        ? Mappers.getMapper(Usage.OUTPUT).writeValueAsBytes(null)
        : getCodec(REPLY_CODECS, value.getClass()).encode(value);
  }

  /** Like {@link #encodeOneWay}, for a {@code value} that has no declared type. */
  public static byte[] encodeRequestBody(Object value) {
    @SuppressWarnings("unchecked") // The codec is that of a supertype of the value's class.
    JsonCodec<Object> codec = (JsonCodec<Object>) REPLY_CODECS.get(value.getClass());
    return codec.encodeOneWay(value);
  }

  @Override
  public byte[] encode(T value) {
    CodecScope.getCurrent().recordEncoding(this);
    return encodeValue(value, /* getterCounts= */ null);
  }

  /** Returns the text of a {@link MarkedJson}. */
  String encodeMarked(T value) {
    GetterCounts getterCounts = new GetterCounts(new HashMap<>());
    return MarkedJson.addMarkers(encodeValue(value, getterCounts), getterCounts.byName());
  }

  private byte[] encodeValue(T value, @Nullable GetterCounts getterCounts) {
    Traversal traversal = new Traversal();
    boolean isProven =
        proof.covers(requireNonNull(value, "value"), traversal) && !traversal.needsRoundTrip();
    byte[] bytes = isProven && !isForState() ? getDirectJson().tryEncode(value) : null;
    if (bytes == null) {
      bytes = writeValue(writer, value);
    }
    if (!isProven) {
      try {
        checkRoundTrip(value, bytes, getterCounts);
      } catch (InexactValueException difference) {
        // An omitted property, such as an empty list, may decode to another value, such as null.
        bytes =
            writeValue(
                UntypedSubtypes.createWriter(
                    Mappers.getMapper(usage, Set.of(Option.WITHOUT_OMISSIONS)), type),
                value);
        checkRoundTrip(value, bytes, getterCounts);
      }
    }
    return bytes;
  }

  /** Encodes a request to an HTTP service, which this codec never has to decode. */
  public byte[] encodeOneWay(T value) {
    CodecScope.getCurrent().recordEncoding(this);
    return encodeOneWay(
        isForState() ? Mappers.getMapper(usage) : Mappers.getOutputMapper(),
        value,
        ImplicitAnnotations.needsTypeProperty(type));
  }

  /**
   * Like {@link #encodeOneWay}, in the form of data format 2. That has no type ids in untyped
   * positions, and only the declared fields of a sealed class that is not abstract.
   */
  public byte[] encodeFormat2Request(T value) {
    return encodeOneWay(Mappers.getMapper(usage), value, type.isSealed());
  }

  private byte[] encodeOneWay(ObjectMapper mapper, T value, boolean declaresSubtypes) {
    boolean isDeclared = requireNonNull(value, "value").getClass() == type || declaresSubtypes;
    ObjectWriter declaredWriter = UntypedSubtypes.createWriter(mapper, type);
    return writeValue(isDeclared ? declaredWriter : declaredWriter.forType(Object.class), value);
  }

  /** Returns whether {@link #encode} of data format 2 wrote {@code value} as {@code bytes}. */
  public boolean matchesFormat2(T value, byte[] bytes) {
    return Arrays.equals(writeValue(Mappers.getMapper(usage).writerFor(type), value), bytes);
  }

  /** Like {@link #matchesFormat2}, if {@code currentBytes} are from {@link #encodeReply}. */
  public static boolean matchesFormat2Reply(Object value, byte[] currentBytes, byte[] bytes) {
    try {
      return Arrays.equals(encodeReply(value), currentBytes)
          && getCodec(REPLY_CODECS, value.getClass()).matchesFormat2(value, bytes);
    } catch (RuntimeException needsOwnCodec) {
      return false;
    }
  }

  /**
   * Returns whether an earlier data format could have journaled {@code request} as {@code bytes}.
   * Unless {@code isSameCode}, they must also hold all that distinguishes it from another request.
   */
  public boolean matchesEarlierRequest(T request, byte[] bytes, boolean isSameCode) {
    byte[] format2Bytes = encodeFormat2Request(request);
    return Arrays.equals(format2Bytes, bytes)
        || (isSameCode
            ? Format1Requests.matchesRequest(type, request, bytes)
            : Format1Requests.matchesWithoutLoss(type, request, format2Bytes, bytes));
  }

  /**
   * Returns whether data format 1 could have written {@code recorded} for the value that this codec
   * has written as {@code replayed}, possibly as a version of state. It did not sort sets.
   *
   * @param ignoresDeclaredOrder whether a map or set whose type has an order may differ in it too
   */
  public boolean matchesFormat1(byte[] replayed, byte[] recorded, boolean ignoresDeclaredOrder) {
    try {
      VersionEnvelope current = VersionEnvelope.parseBytes(replayed);
      VersionEnvelope earlier = VersionEnvelope.parseBytes(recorded);
      T value = decode(current.content());
      return current.version() == earlier.version()
          && Arrays.equals(writeValue(writer, value), current.content())
          && Format1Requests.listPaths(recorded).containsAll(Format1Requests.listPaths(replayed))
          && (ignoresDeclaredOrder
              ? Format1Requests.matchesRequest(type, value, earlier.content())
              : Format1Requests.matchesWithoutLoss(
                  type, value, current.content(), earlier.content()));
    } catch (RuntimeException otherCodec) {
      return false;
    }
  }

  @Override
  public T decode(byte[] bytes) {
    CodecScope scope = CodecScope.getCurrent();
    if (scope.isLegacy()) {
      return reading.decodeLegacy(bytes, scope);
    }
    Object value = isForState() ? null : getDirectJson().tryDecode(bytes, scope);
    return value == null ? reading.decodeBytes(bytes, scope) : type.cast(value);
  }

  @SuppressWarnings("unchecked") // The reader is that of T.
  T decodeMarked(String text) {
    return JsonReading.readValue(type, () -> (T) new MarkedJson(text).readValue(reader));
  }

  T decodeTokensReadOnly(TokenBuffer tokens) {
    return decodeTokens(tokens, reading.getReader());
  }

  T decodeTokens(TokenBuffer tokens) {
    return decodeTokens(tokens, reader);
  }

  T decodeTokens(TokenBuffer tokens, DeserializationProblemHandler handler) {
    return decodeTokens(tokens, reader.withHandler(handler));
  }

  private T decodeTokens(TokenBuffer tokens, ObjectReader tokenReader) {
    return JsonReading.readValue(
        type, () -> DerivedProperties.readChecked(tokenReader, source -> source.readValue(tokens)));
  }

  /** Writes {@code value} without checking that it decodes. */
  byte[] writeComplete(ObjectWriter untypedWriter, T value) {
    return writeValue(untypedWriter.forType(type), value);
  }

  /** Decodes state with the order of sets in which a handler may have made journaled calls. */
  T decodeFormat1(byte[] bytes, boolean isMarked) {
    JsonReading<T> format1 = new JsonReading<>(type, usage, Set.of(Option.FORMAT_1_ORDER));
    CodecScope scope = CodecScope.getCurrent();
    return isMarked ? format1.decodeBytes(bytes, scope) : format1.decodeLegacy(bytes, scope);
  }

  byte[] encodeFormat1(T value) {
    return writeValue(writer.withAttribute(ContainerOrder.UNSORTED_SETS, true), value);
  }

  boolean isForState() {
    return usage == Usage.STATE;
  }

  /** Created at first use, because it instantiates classes that may still be initializing now. */
  PackedCodec<T> getPackedCodec() {
    PackedCodec<T> codec = packedCodec;
    if (codec == null) {
      codec = new PackedCodec<>(type, this);
      packedCodec = codec;
    }
    return codec;
  }

  /** Created at first use, like {@link #getPackedCodec}. */
  private DirectJson getDirectJson() {
    DirectJson direct = directJson;
    if (direct == null) {
      direct = new DirectJson(type);
      directJson = direct;
    }
    return direct;
  }

  private byte[] writeValue(ObjectWriter valueWriter, T value) {
    try {
      return valueWriter.writeValueAsBytes(value);
    } catch (JacksonException exception) {
      throw InexactValueException.fromFailure(type, "it cannot be written", exception);
    }
  }

  private void checkRoundTrip(T value, byte[] bytes, @Nullable GetterCounts getterCounts) {
    ObjectReader countingReader = reader;
    if (getterCounts != null) {
      getterCounts.byName().clear();
      countingReader = countingReader.withAttribute(GetterCounts.class, getterCounts);
    }
    T decoded;
    CodecScope scope = CodecScope.getCurrent();
    int skippedCount = scope.skippedSpellingCount;
    JsonParser parser = countingReader.createParser(bytes);
    try (parser) {
      decoded = countingReader.readValue(parser);
      // A reader takes a getter's property for an omitted one whose name it spells.
      if (scope.skippedSpellingCount != skippedCount) {
        decoded = reading.decodeBytes(bytes, scope);
      }
    } catch (StreamConstraintsException exception) {
      // The parser reads a number along with its name, so the exception's path lacks that name.
      throw new InexactValueException(
          type.getSimpleName()
              + parser.streamReadContext().pathAsPointer().toString().replace('/', '.'),
          exception.getOriginalMessage());
    } catch (UnrecognizedPropertyException exception) {
      throw InexactValueException.fromFailure(
          type,
          "the declared class does not read this property; if the value is of a subclass, declare a sealed interface instead",
          exception);
    } catch (JacksonException exception) {
      throw InexactValueException.fromFailure(type, "it could not be read back", exception);
    }
    compareValues(value, decoded);
  }

  /** Throws {@link InexactValueException} if {@code decoded} differs from {@code value}. */
  void compareValues(T value, T decoded) {
    new ValueComparison(usage, type).compareValues(reader.getValueType(), value, decoded);
  }

  /** Returns the outermost sealed supertype, which a client is likely to decode, or the type. */
  static Class<?> findReplyType(Class<?> type) {
    if (Collection.class.isAssignableFrom(type)
        || Map.class.isAssignableFrom(type)
        || type.isAnonymousClass()
        || (Classes.isOpaque(type) && !Modifier.isPublic(type.getModifiers()))) {
      return Object.class;
    }
    return type.isEnum()
        ? type
        : Classes.streamSupertypes(type)
            .filter(ImplicitAnnotations::needsTypeProperty)
            .findFirst()
            .<Class<?>>map(JsonCodec::findReplyType)
            .orElse(type);
  }

  private static ClassValue<JsonCodec<?>> createCache(Usage usage) {
    return Classes.memoize(type -> new JsonCodec<>(type, usage));
  }

  @SuppressWarnings("unchecked") // Each cache maps a class to a codec for its instances.
  private static <T> JsonCodec<T> getCodec(ClassValue<JsonCodec<?>> cache, Class<?> type) {
    return (JsonCodec<T>) cache.get(type);
  }
}
