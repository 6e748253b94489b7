package dev.dockslip.api.codec;

import dev.dockslip.api.codec.Mappers.Option;
import dev.dockslip.api.codec.StateTree.Scalar;
import dev.dockslip.api.codec.StateTree.Sequence;
import dev.dockslip.api.codec.StateTree.Struct;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.DeserializationProblemHandler;

/**
 * A stored value that has every field of its classes, and further ones that another version of the
 * application has added. Writes carry those over. If a field is absent instead, it may have been
 * renamed or moved, and the value stays undecodable. See journal/added-fields.md.
 */
public final class ExtendedValue<T> {
  private record AddedField(Class<?> owner, String name) {}

  private final JsonCodec<T> codec;
  private final int version;
  private final Set<AddedField> addedFields = new HashSet<>();
  private final Set<String> addedNames;
  private final T value;
  private final StateTree storedTree;

  /** What the classes hold of {@link #storedTree}, before the handler can modify the value. */
  private final StateTree knownTree;

  private ExtendedValue(JsonCodec<T> codec, int version, byte[] stored) {
    this.codec = codec;
    this.version = version;
    value = decodeLeniently(codec, stored, addedFields);
    addedNames = addedFields.stream().map(AddedField::name).collect(Collectors.toSet());
    storedTree = StateTree.fromPacked(stored);
    knownTree = createTree(codec, value);
  }

  /**
   * Returns null unless added fields are all that keeps the packed {@code stored} from decoding.
   */
  static <T> @Nullable ExtendedValue<T> tryDecode(JsonCodec<T> codec, int version, byte[] stored) {
    try {
      ExtendedValue<T> extended = new ExtendedValue<>(codec, version, stored);
      return containsTree(extended.storedTree, extended.knownTree) ? extended : null;
    } catch (RuntimeException undecodable) {
      return null;
    }
  }

  public T getValue() {
    return value;
  }

  /**
   * Returns the stored form of {@code newValue} with this value's added fields, or null if {@code
   * newCodec} has another class or version.
   *
   * @throws IllegalArgumentException if it is ambiguous where an added field belongs
   */
  @SuppressWarnings("ReferenceEquality") // A class has one codec for state.
  <N> byte @Nullable [] encodeSuccessor(JsonCodec<N> newCodec, int newVersion, N newValue) {
    if (newCodec != codec || newVersion != version) {
      return null;
    }
    byte[] bytes =
        mergeTrees(storedTree, knownTree, createTree(newCodec, newValue), "").toPacked(version);
    Set<AddedField> writtenFields = new HashSet<>();
    newCodec.compareValues(newValue, decodeLeniently(newCodec, bytes, writtenFields));
    writtenFields.removeAll(addedFields);
    if (!writtenFields.isEmpty()) {
      throw new IllegalArgumentException(
          "the object with added field '%s' has changed its class"
              .formatted(writtenFields.iterator().next().name()));
    }
    return bytes;
  }

  private static <T> T decodeLeniently(JsonCodec<T> codec, byte[] stored, Set<AddedField> skipped) {
    return codec.decodeTokens(
        PackedValue.readMarkedTokens(new PackedReader(stored)),
        new DeserializationProblemHandler() {
          @Override
          public boolean handleUnknownProperty(
              DeserializationContext context,
              JsonParser parser,
              ValueDeserializer<?> deserializer,
              Object beanOrClass,
              String name) {
            skipped.add(new AddedField(deserializer.handledType(), name));
            parser.skipChildren();
            return true;
          }
        });
  }

  /** Returns the exact form of {@code value}, with the fields that embedded JSON would omit. */
  private static <T> StateTree createTree(JsonCodec<T> codec, T value) {
    byte[] packed = codec.getPackedCodec().encodeValue(value, 1, Integer.MAX_VALUE);
    byte[] json =
        codec.writeWith(Mappers.getMapper(Usage.STATE, Set.of(Option.WITHOUT_OMISSIONS)), value);
    return addOmittedFields(StateTree.fromPacked(packed), StateTree.fromJson(json));
  }

  private static StateTree addOmittedFields(StateTree tree, @Nullable StateTree complete) {
    if (tree instanceof Struct struct && complete instanceof Struct all) {
      Map<String, StateTree> properties = new LinkedHashMap<>(struct.properties());
      properties.replaceAll((name, child) -> addOmittedFields(child, all.properties().get(name)));
      all.properties().forEach(properties::putIfAbsent);
      return new Struct(properties, struct.isSorted());
    }
    if (tree instanceof Sequence list && complete instanceof Sequence all) {
      return new Sequence(
          IntStream.range(0, list.elements().size())
              .mapToObj(
                  index -> addOmittedFields(list.elements().get(index), all.elements().get(index)))
              .toList(),
          list.isSorted());
    }
    return tree;
  }

  private static boolean containsTree(@Nullable StateTree whole, StateTree part) {
    if (whole instanceof Struct outer && part instanceof Struct inner) {
      return inner.properties().entrySet().stream()
          .allMatch(
              entry -> containsTree(outer.properties().get(entry.getKey()), entry.getValue()));
    }
    if (whole instanceof Sequence outer && part instanceof Sequence inner) {
      return outer.elements().size() == inner.elements().size()
          && IntStream.range(0, inner.elements().size())
              .allMatch(
                  index -> containsTree(outer.elements().get(index), inner.elements().get(index)));
    }
    return whole instanceof Scalar outer
        && part instanceof Scalar inner
        && outer.text().equals(inner.text());
  }

  /** Adds to {@code updated} the added fields that {@code stored} has beyond {@code known}. */
  private StateTree mergeTrees(
      @Nullable StateTree stored, @Nullable StateTree known, StateTree updated, String path) {
    if (stored instanceof Struct whole
        && known instanceof Struct part
        && updated instanceof Struct next) {
      Map<String, StateTree> properties = new LinkedHashMap<>(next.properties());
      properties.replaceAll(
          (name, child) ->
              mergeTrees(
                  whole.properties().get(name),
                  part.properties().get(name),
                  child,
                  path + "/" + name));
      if (hasSameClass(part, next)) {
        whole
            .properties()
            .forEach(
                (name, child) -> {
                  if (addedNames.contains(name)) {
                    properties.putIfAbsent(name, child);
                  }
                });
      }
      return new Struct(properties, next.isSorted());
    }
    if (stored instanceof Sequence whole
        && known instanceof Sequence part
        && updated instanceof Sequence next) {
      int[] origins =
          ElementMatching.findOrigins(
              part.elements(),
              next.elements(),
              index -> {
                if (hasAddedValue(whole.elements().get(index), part.elements().get(index))) {
                  throw new IllegalArgumentException(
                      "element %s/%d has added fields, and was replaced while the number of its neighbors changed"
                          .formatted(path, index));
                }
              });
      List<StateTree> elements = new ArrayList<>(next.elements());
      for (int index = 0; index < origins.length; index++) {
        int origin = origins[index];
        if (origin != ElementMatching.NONE) {
          elements.set(
              index,
              mergeTrees(
                  whole.elements().get(origin),
                  part.elements().get(origin),
                  elements.get(index),
                  path + "/" + origin));
        }
      }
      return new Sequence(elements, next.isSorted());
    }
    return updated;
  }

  private static boolean hasSameClass(Struct first, Struct second) {
    return first.properties().keySet().equals(second.properties().keySet())
        && Objects.equals(first.properties().get("@type"), second.properties().get("@type"));
  }

  /** Returns whether {@code stored} has an added field that is not null. */
  private boolean hasAddedValue(StateTree stored, StateTree known) {
    if (stored instanceof Struct whole && known instanceof Struct part) {
      return whole.properties().entrySet().stream()
          .anyMatch(
              entry -> {
                StateTree child = part.properties().get(entry.getKey());
                return child != null
                    ? hasAddedValue(entry.getValue(), child)
                    : addedNames.contains(entry.getKey()) && !entry.getValue().equals(Scalar.NULL);
              });
    }
    return stored instanceof Sequence whole
        && known instanceof Sequence part
        && IntStream.range(0, part.elements().size())
            .anyMatch(
                index -> hasAddedValue(whole.elements().get(index), part.elements().get(index)));
  }
}
