package dev.dockslip.api.codec;

import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the container behind a wrapper from {@link java.util.Collections}. */
final class CollectionWrappers {
  private static final ClassValue<Boolean> IS_WRAPPER =
      Classes.memoize(
          type ->
              type.getName()
                  .matches(
                      "java\\.util\\.Collections\\$(Unmodifiable|Synchronized|Checked|SetFromMap|SequencedSetFromMap)\\w*"));

  private CollectionWrappers() {}

  static boolean isUnmodifiableWrapper(Object value) {
    return value.getClass().getName().startsWith("java.util.Collections$Unmodifiable");
  }

  /** Returns the innermost container that {@code value} wraps, or else {@code value}. */
  static Object unwrapContainer(Object value) {
    if (!IS_WRAPPER.get(value.getClass())) {
      return value;
    }
    Object container = visitValues(List.of(value)).container;
    return container == null ? value : container;
  }

  /** Returns the map or array that the serializable {@code view} shows, or null. */
  static @Nullable Object findViewedContainer(Object view) {
    return visitValues(List.of(view), view).container;
  }

  /** An {@link EnumSet} is serialized as a proxy, so {@link #unwrapContainer} cannot return it. */
  static boolean wrapsEnumSet(Object value) {
    return IS_WRAPPER.get(value.getClass()) && visitValues(List.of(value)).enumSetCount == 1;
  }

  /**
   * Returns one of {@code wrappers} whose {@link EnumSet} is among the distinct {@code enumSets},
   * or is behind another wrapper that can modify it. Returns null if there is none.
   */
  static @Nullable Object findSharedEnumSet(List<Object> enumSets, List<Object> wrappers) {
    List<Object> exposed = new ArrayList<>(enumSets);
    List<Object> unmodifiable = new ArrayList<>();
    for (Object wrapper : wrappers) {
      (isUnmodifiableWrapper(wrapper) ? unmodifiable : exposed).add(wrapper);
    }
    if (countEnumSets(enumSets, wrappers)
        == exposed.size() + visitValues(unmodifiable).enumSetCount) {
      return null;
    }
    for (int index = enumSets.size(); index < exposed.size(); index++) {
      if (visitValues(exposed.subList(0, index + 1)).enumSetCount == index) {
        return exposed.get(index);
      }
    }
    return unmodifiable.stream()
        .filter(wrapper -> countEnumSets(exposed, List.of(wrapper)) == exposed.size())
        .findFirst()
        .orElse(null);
  }

  /** Counts distinct instances, because a stream replaces each only once. */
  private static int countEnumSets(List<Object> first, List<Object> second) {
    return visitValues(Stream.concat(first.stream(), second.stream()).toList()).enumSetCount;
  }

  private static FieldVisitor visitValues(List<Object> values) {
    return visitValues(values, /* view= */ null);
  }

  private static FieldVisitor visitValues(List<Object> values, @Nullable Object view) {
    try (FieldVisitor visitor = new FieldVisitor(view)) {
      for (Object value : values) {
        visitor.writeObject(value);
      }
      return visitor;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** A wrapper's serialized form holds its container. Replacing that with null ends the walk. */
  private static final class FieldVisitor extends ObjectOutputStream {
    private final @Nullable Object view;
    private @Nullable Object container;
    private int enumSetCount;

    FieldVisitor(@Nullable Object view) throws IOException {
      super(OutputStream.nullOutputStream());
      this.view = view;
      enableReplaceObject(true);
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    protected @Nullable Object replaceObject(Object object) {
      if (object == view || IS_WRAPPER.get(object.getClass())) {
        return object;
      }
      if (object.getClass().getEnclosingClass() == EnumSet.class) {
        enumSetCount++;
      }
      if (container == null
          && (object instanceof Collection
              || object instanceof Map
              || (view != null && object instanceof Object[]))) {
        container = object;
      }
      return null;
    }
  }
}
