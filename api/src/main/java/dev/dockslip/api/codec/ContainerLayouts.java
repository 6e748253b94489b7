package dev.dockslip.api.codec;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The layouts of collections, maps and {@code Optional}. A sorted set or map stays sorted. */
@SuppressWarnings("JdkObsolete") // Like Jackson, it decodes a queue as a LinkedList, for nulls.
final class ContainerLayouts {
  private record Implementation(Class<?> type, IntFunction<Collection<@Nullable Object>> factory) {}

  /** A declared type decodes to the first of these that it admits. */
  private static final List<Implementation> COLLECTIONS =
      List.of(
          new Implementation(ArrayList.class, ArrayList::new),
          new Implementation(LinkedHashSet.class, size -> new LinkedHashSet<>()),
          new Implementation(TreeSet.class, size -> new TreeSet<>()),
          new Implementation(LinkedList.class, size -> new LinkedList<>()),
          new Implementation(ArrayDeque.class, ArrayDeque::new));

  private ContainerLayouts() {}

  /** Returns null if {@code type} is not one of the common collection types. */
  static @Nullable Layout findCollectionLayout(Class<?> type, Layout element) {
    boolean admitsSorted = Set.class.isAssignableFrom(type) && type.isAssignableFrom(TreeSet.class);
    return COLLECTIONS.stream()
        .filter(candidate -> type.isAssignableFrom(candidate.type))
        .findFirst()
        .map(implementation -> new OfCollection(element, implementation, admitsSorted))
        .orElse(null);
  }

  /** Returns null if {@code type} is not one of the common map types. */
  static @Nullable Layout findMapLayout(Class<?> type, Layout key, Layout value) {
    boolean admitsLinked = type.isAssignableFrom(LinkedHashMap.class);
    boolean admitsSorted = type.isAssignableFrom(TreeMap.class);
    return (admitsLinked || admitsSorted)
        ? new OfMap(key, value, admitsLinked, admitsSorted)
        : null;
  }

  private record OfCollection(Layout element, Implementation implementation, boolean admitsSorted)
      implements Layout {
    @Override
    public void writeSchema(PackedWriter writer) {
      writer.writeKind(Kind.LIST);
      element.writeSchema(writer);
    }

    @Override
    public void writeValue(PackedWriter writer, @Nullable Object value) {
      if (value == null) {
        writer.writeNull();
        return;
      }

      Object[] elements = ((Collection<?>) value).toArray();
      if (Containers.isUnordered(value)) {
        Arrays.sort(elements, CanonicalOrder::compareValues);
      }
      writer.writeLength(elements.length, Containers.isSorted(value));
      for (Object each : elements) {
        element.writeValue(writer, each);
      }
    }

    @Override
    public @Nullable Object readValue(PackedReader reader) {
      if (reader.skipNull()) {
        return null;
      }
      PackedReader.Length length = reader.readLength();
      Collection<@Nullable Object> elements =
          (length.flag() && admitsSorted)
              ? new TreeSet<>()
              : implementation.factory.apply(length.value());
      for (int index = 0; index < length.value(); index++) {
        if (!elements.add(element.readValue(reader))) {
          throw new MismatchException();
        }
      }
      return elements;
    }
  }

  private record OfMap(Layout key, Layout content, boolean admitsLinked, boolean admitsSorted)
      implements Layout {
    @Override
    public void writeSchema(PackedWriter writer) {
      writer.writeKind(Kind.MAP);
      content.writeSchema(writer);
    }

    @Override
    public void writeValue(PackedWriter writer, @Nullable Object value) {
      if (value == null) {
        writer.writeNull();
        return;
      }
      Map.Entry<?, ?>[] entries = ((Map<?, ?>) value).entrySet().toArray(Map.Entry<?, ?>[]::new);
      if (Containers.isUnordered(value)) {
        Arrays.sort(entries, CanonicalOrder::compareKeys);
      }
      writer.writeLength(entries.length, Containers.isSorted(value));
      for (Map.Entry<?, ?> entry : entries) {
        key.writeValue(writer, entry.getKey());
        content.writeValue(writer, entry.getValue());
      }
    }

    @Override
    public @Nullable Object readValue(PackedReader reader) {
      if (reader.skipNull()) {
        return null;
      }
      PackedReader.Length length = reader.readLength();
      boolean isSorted = length.flag() ? admitsSorted : !admitsLinked;
      Map<@Nullable Object, @Nullable Object> map =
          isSorted ? new TreeMap<>() : new LinkedHashMap<>();
      for (int index = 0; index < length.value(); index++) {
        map.put(key.readValue(reader), content.readValue(reader));
      }
      // The schema omits the key type, so a changed class may parse two keys as one.
      if (map.size() < length.value()) {
        throw new MismatchException();
      }
      return map;
    }
  }

  /** An {@code Optional}, which is stored as its content or as null. */
  record OfOptional(Layout content) implements Layout {
    @Override
    public void writeSchema(PackedWriter writer) {
      content.writeSchema(writer);
    }

    @Override
    public void writeValue(PackedWriter writer, @Nullable Object value) {
      content.writeValue(writer, ((Optional<?>) requireNonNull(value)).orElse(null));
    }

    @Override
    public Object readValue(PackedReader reader) {
      return Optional.ofNullable(content.readValue(reader));
    }
  }
}
