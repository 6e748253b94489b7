package dev.dockslip.api.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Codec;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.SortedSet;
import java.util.Spliterator;
import java.util.concurrent.BlockingQueue;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * A random value of a random type comes back the same, or its write fails with a path. For a longer
 * search, pass {@code -Dexactness.seed} and {@code -Dexactness.typeCount}.
 */
class ExactnessPropertyTest {
  private static final long SEED = Long.getLong("exactness.seed", 1);
  private static final int TYPE_COUNT = Integer.getInteger("exactness.typeCount", 120);
  private static final int VALUES_PER_TYPE = 20;

  @TempDir Path directory;
  private int refusalCount;
  private final DirectJsonComparison directJson = new DirectJsonComparison(new Random(SEED));

  @Test
  void valueComesBackTheSameOrIsRefusedWithItsPath() throws Exception {
    Random random = new Random(SEED);
    TypeGenerator generator = new TypeGenerator(random);
    Map<String, Boolean> isSupportedByName = new LinkedHashMap<>();
    for (int index = 0; index < TYPE_COUNT; index++) {
      isSupportedByName.put(generator.addRootType(index % 2 == 0), index % 2 == 0);
    }
    try (URLClassLoader loader = compileSource(generator.getSource())) {
      for (Map.Entry<String, Boolean> root : isSupportedByName.entrySet()) {
        checkType(loader.loadClass("Generated$" + root.getKey()), root.getValue(), random);
      }
    }
    assertThat(refusalCount).isPositive();
    assertThat(directJson.encodedCount).isPositive();
    assertThat(directJson.decodedCount).isGreaterThan(directJson.encodedCount);
  }

  private <T> void checkType(Class<T> type, boolean isSupported, Random random) throws Exception {
    DirectJson direct = new DirectJson(type);
    for (int count = 0; count < VALUES_PER_TYPE; count++) {
      T value = type.cast(type.getMethod("create", Random.class).invoke(null, random));
      checkValue(Codec.json(type), value, isSupported, /* keepsOrder= */ false);
      directJson.compareValue(type, direct, value, /* mutationCount= */ 5);
      checkValue(Codec.strictJson(type), value, isSupported, /* keepsOrder= */ true);
      for (Codec<T> stored : createStoredCodecs(type, isSupported)) {
        checkValue(stored, value, isSupported, /* keepsOrder= */ true);
      }
    }
  }

  /** Returns the ways to read packed state: by its class, by a changed class, and as its JSON. */
  private static <T> List<Codec<T>> createStoredCodecs(Class<T> type, boolean hasExactJson) {
    JsonCodec<T> json = JsonCodec.forState(type);
    VersionedCodec<T> codec = VersionedCodec.fromCodec(json);
    Function<T, byte[]> encoder = value -> codec.encodeStored(value, Integer.MAX_VALUE);
    return List.of(
            Codec.of(encoder, bytes -> json.getPackedCodec().unpackFields(bytes, 1)),
            Codec.of(encoder, bytes -> json.decodeTokens(PackedValue.parseBytes(bytes).tokens())),
            Codec.of(encoder, bytes -> json.decode(VersionedCodec.unpackValue(bytes))))
        .subList(0, hasExactJson ? 3 : 2);
  }

  private <T> void checkValue(Codec<T> codec, T value, boolean isSupported, boolean keepsOrder) {
    byte[] bytes;
    try {
      bytes = codec.encode(value);
    } catch (IllegalArgumentException refusal) {
      if (isSupported) {
        throw new AssertionError("refused " + describeValue(value, new ArrayList<>()), refusal);
      }
      assertThat(refusal)
          .message()
          .containsPattern("^Type\\d+(\\.field\\d| .*(Subclass|field\\d))");
      refusalCount++;
      return;
    }
    List<String> expectedOrders = new ArrayList<>();
    List<String> actualOrders = new ArrayList<>();
    assertThat(describeValue(codec.decode(bytes), actualOrders))
        .isEqualTo(describeValue(value, expectedOrders));
    if (keepsOrder) {
      assertThat(expectedOrders).isSubsetOf(actualOrders);
    }
  }

  /**
   * Renders what a program can observe of {@code value}, without the codecs' own comparison.
   *
   * @param orders receives the iteration order of each set or map that has one
   */
  static String describeValue(Object value, List<String> orders) {
    if (value == null) {
      return "null";
    } else if (value instanceof Map<?, ?> map) {
      return describeContainer("map", map.keySet(), map.entrySet().stream(), orders);
    } else if (value instanceof Collection<?> collection) {
      return describeContainer(
          value instanceof Set ? "set" : "list", collection, collection.stream(), orders);
    } else if (value instanceof Map.Entry<?, ?> entry) {
      return describeValue(entry.getKey(), orders) + "=" + describeValue(entry.getValue(), orders);
    } else if (value instanceof Optional<?> optional) {
      return "optional " + describeValue(optional.orElse(null), orders);
    } else if (value instanceof Pattern pattern) {
      return pattern + "/" + pattern.flags();
    } else if (value instanceof JsonNode node) {
      return node.getClass() + node.toString() + describeValue(node.values(), orders);
    } else if (value.getClass().isArray()) {
      return value.getClass()
          + describeValue(
              IntStream.range(0, Array.getLength(value))
                  .mapToObj(index -> Array.get(value, index))
                  .toList(),
              orders);
    } else if (value.getClass().getName().startsWith("Generated")) {
      return describeFields(value.getClass(), value, orders);
    }
    return value.getClass().getSimpleName()
        + " "
        + (value instanceof Date date ? date.toInstant() : value);
  }

  private static String describeContainer(
      String kind, Collection<?> keys, Stream<?> elements, List<String> orders) {
    List<String> descriptions = elements.map(element -> describeValue(element, orders)).toList();
    if (keys instanceof Set && keys.spliterator().hasCharacteristics(Spliterator.ORDERED)) {
      orders.add(descriptions.toString());
    }
    return kind
        + (keys instanceof SortedSet<?> sorted && sorted.comparator() != null ? " reversed" : "")
        + (keys instanceof PriorityQueue ? " by priority" : "")
        + (keys instanceof BlockingQueue<?> queue ? " bounded " + queue.remainingCapacity() : "")
        + (keys instanceof Set ? descriptions.stream().sorted().toList() : descriptions);
  }

  private static String describeFields(Class<?> type, Object value, List<String> orders) {
    if (type == null) {
      return "";
    }
    List<String> descriptions = new ArrayList<>();
    for (Field field : type.getDeclaredFields()) {
      field.setAccessible(true);
      try {
        descriptions.add(describeValue(field.get(value), orders));
      } catch (IllegalAccessException exception) {
        throw new IllegalStateException(exception);
      }
    }
    return type.getSimpleName()
        + descriptions
        + describeFields(type.getSuperclass(), value, orders);
  }

  private URLClassLoader compileSource(String source) throws Exception {
    Path file = Files.writeString(directory.resolve("Generated.java"), source);
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:none", file.toString()))
        .isZero();
    return new URLClassLoader(new URL[] {directory.toUri().toURL()}, getClass().getClassLoader());
  }
}
