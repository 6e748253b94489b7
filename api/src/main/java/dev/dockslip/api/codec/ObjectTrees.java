package dev.dockslip.api.codec;

import dev.dockslip.api.codec.Mappers.Option;
import dev.dockslip.api.codec.StateTree.Scalar;
import dev.dockslip.api.codec.StateTree.Sequence;
import dev.dockslip.api.codec.StateTree.Struct;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.util.MinimalPrettyPrinter;

/** Relates the Java objects of a state value to the {@link Struct}s that they are stored as. */
final class ObjectTrees {
  private ObjectTrees() {}

  /** Returns the exact form of {@code value}, with all fields and each struct's source. */
  static <T> StateTree createTree(JsonCodec<T> codec, T value) {
    byte[] packed = codec.getPackedCodec().encodeValue(value, 1, Integer.MAX_VALUE);
    List<@Nullable Object> sources = new ArrayList<>();
    byte[] json = writeJson(codec, value, sources);
    Iterator<@Nullable Object> remaining = sources.iterator();
    return completeTree(StateTree.fromPacked(packed), StateTree.fromJson(json, remaining::next));
  }

  /** Returns whether {@code value} or a part of it has class {@code type}. */
  static <T> boolean containsClass(JsonCodec<T> codec, T value, Class<?> type) {
    List<@Nullable Object> sources = new ArrayList<>();
    writeJson(codec, value, sources);
    return sources.stream().anyMatch(type::isInstance);
  }

  /**
   * Returns whether {@code whole} has everything that {@code part} has, and passes each pair of
   * corresponding structs to {@code visitor}, parents first.
   */
  static boolean matchTrees(
      @Nullable StateTree whole, StateTree part, BiConsumer<Struct, Struct> visitor) {
    if (whole instanceof Struct outer && part instanceof Struct inner) {
      visitor.accept(outer, inner);
      return inner.properties().entrySet().stream()
          .allMatch(
              entry ->
                  matchTrees(outer.properties().get(entry.getKey()), entry.getValue(), visitor));
    }
    if (whole instanceof Sequence outer && part instanceof Sequence inner) {
      return outer.elements().size() == inner.elements().size()
          && IntStream.range(0, inner.elements().size())
              .allMatch(
                  index ->
                      matchTrees(
                          outer.elements().get(index), inner.elements().get(index), visitor));
    }
    return whole instanceof Scalar outer
        && part instanceof Scalar inner
        && outer.text().equals(inner.text());
  }

  /**
   * Adds the Java object behind each JSON object to {@code sources}, in the order of their ends.
   */
  private static <T> byte[] writeJson(JsonCodec<T> codec, T value, List<@Nullable Object> sources) {
    return codec.writeComplete(
        Mappers.getMapper(Usage.STATE, Set.of(Option.WITHOUT_OMISSIONS))
            .writer()
            .with(
                new MinimalPrettyPrinter() {
                  private static final long serialVersionUID = 1;

                  @Override
                  public void writeEndObject(JsonGenerator generator, int entryCount) {
                    sources.add(generator.currentValue());
                    super.writeEndObject(generator, entryCount);
                  }
                }),
        value);
  }

  private static StateTree completeTree(StateTree exact, @Nullable StateTree complete) {
    if (exact instanceof Struct struct && complete instanceof Struct all) {
      Map<String, StateTree> properties = new LinkedHashMap<>(struct.properties());
      properties.replaceAll((name, child) -> completeTree(child, all.properties().get(name)));
      all.properties().forEach(properties::putIfAbsent);
      return new Struct(properties, struct.isSorted(), all.source());
    }
    if (exact instanceof Sequence list && complete instanceof Sequence all) {
      return new Sequence(
          IntStream.range(0, list.elements().size())
              .mapToObj(
                  index -> completeTree(list.elements().get(index), all.elements().get(index)))
              .toList(),
          list.isSorted());
    }
    // Otherwise an object could get the source, and so the added fields, of another one.
    if (complete instanceof Scalar other
        && exact instanceof Scalar scalar
        && scalar.text().equals(other.text())) {
      return exact;
    }
    throw new IllegalArgumentException("the value's packed form and its JSON differ");
  }
}
