package dev.dockslip.testkit;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A static field, or a field, container, array or atomic variable that one refers to. Its contents
 * are a list of references, which can be saved and restored.
 */
final class StaticCell {
  /** Larger initial contents are taken for constant data, which is too slow to compare. */
  private static final int MAX_SIZE = 10_000;

  /** Per class. It also bounds the depth of the search. */
  private static final int MAX_OBJECT_COUNT = 500;

  private static final ClassValue<List<StaticCell>> CELLS_BY_CLASS =
      new ClassValue<>() {
        @Override
        protected List<StaticCell> computeValue(Class<?> type) {
          List<StaticCell> cells = new ArrayList<>();
          try {
            addFields(type, type, null, cells, Collections.newSetFromMap(new IdentityHashMap<>()));
          } catch (NoClassDefFoundError _) {
            // The type of a field belongs to an optional library.
          }
          return cells.stream().filter(cell -> cell.initialContents.size() <= MAX_SIZE).toList();
        }
      };

  /** The contents before any handler has run in a test runtime of this JVM. */
  final List<@Nullable Object> initialContents;

  private final Supplier<@Nullable Object[]> reader;
  private final Consumer<List<@Nullable Object>> writer;

  private StaticCell(Supplier<@Nullable Object[]> reader, Consumer<List<@Nullable Object>> writer) {
    this.reader = reader;
    this.writer = writer;
    initialContents = readContents();
  }

  /** Returns the same cells on every call for one {@code type}. */
  static List<StaticCell> listCells(Class<?> type) {
    return CELLS_BY_CLASS.get(type);
  }

  List<@Nullable Object> readContents() {
    return Arrays.asList(reader.get());
  }

  void writeContents(List<@Nullable Object> contents) {
    try {
      if (!hasContents(contents)) {
        writer.accept(contents);
      }
    } catch (UnsupportedOperationException _) {
      // This is an unmodifiable view of another container.
    }
  }

  boolean hasContents(List<@Nullable Object> expected) {
    List<@Nullable Object> actual = readContents();
    return actual.size() == expected.size()
        && IntStream.range(0, actual.size())
            .allMatch(index -> isSame(actual.get(index), expected.get(index)));
  }

  /** Runs no {@code equals} method of the application. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean isSame(@Nullable Object first, @Nullable Object second) {
    return first == second
        || ((first instanceof Number || first instanceof Character || first instanceof Boolean)
            && isOfJdk(first)
            && first.equals(second));
  }

  /** Adds the static fields of {@code type} if {@code owner} is null, or else its other fields. */
  private static void addFields(
      Class<?> root,
      Class<?> type,
      @Nullable Object owner,
      List<StaticCell> cells,
      Set<Object> visited) {
    for (Field field : type.getDeclaredFields()) {
      if (Modifier.isStatic(field.getModifiers()) == (owner == null)
          && !field.isSynthetic()
          && field.trySetAccessible()) {
        if (!Modifier.isFinal(field.getModifiers())) {
          cells.add(
              createScalar(
                  () -> readField(field, owner), value -> writeField(field, owner, value)));
        }
        addObject(root, readField(field, owner), cells, visited);
      }
    }
  }

  @SuppressWarnings("unchecked") // Only what was read from a container is written back to it.
  private static void addObject(
      Class<?> root, @Nullable Object object, List<StaticCell> cells, Set<Object> visited) {
    if (object == null || visited.size() == MAX_OBJECT_COUNT || !visited.add(object)) {
      return;
    }
    switch (object) {
      case Map<?, ?> map when isOfJdk(map) ->
          cells.add(createForMap((Map<@Nullable Object, @Nullable Object>) map));
      case Collection<?> collection when isOfJdk(collection) ->
          cells.add(createForCollection((Collection<@Nullable Object>) collection));
      case AtomicReference<?> atomic ->
          cells.add(createScalar(atomic::get, ((AtomicReference<@Nullable Object>) atomic)::set));
      case AtomicLong atomic ->
          cells.add(createScalar(atomic::get, value -> atomic.set(toLong(value))));
      case AtomicInteger atomic ->
          cells.add(createScalar(atomic::get, value -> atomic.set((int) toLong(value))));
      case AtomicBoolean atomic ->
          cells.add(createScalar(atomic::get, value -> atomic.set(Boolean.TRUE.equals(value))));
      case LongAdder adder ->
          cells.add(createScalar(adder::sum, value -> adder.add(toLong(value) - adder.sum())));
      case Object array when array.getClass().isArray() -> cells.add(createForArray(array));
      default -> {
        for (Class<?> type = object.getClass();
            type != null && ApplicationClasses.isSameProject(type, root);
            type = type.getSuperclass()) {
          addFields(root, type, object, cells, visited);
        }
      }
    }
  }

  private static StaticCell createScalar(
      Supplier<@Nullable Object> reader, Consumer<@Nullable Object> writer) {
    return new StaticCell(
        () -> new @Nullable Object[] {reader.get()},
        contents -> writer.accept(contents.getFirst()));
  }

  private static StaticCell createForCollection(Collection<@Nullable Object> collection) {
    return new StaticCell(
        collection::toArray,
        contents -> {
          collection.clear();
          collection.addAll(contents);
        });
  }

  private static StaticCell createForMap(Map<@Nullable Object, @Nullable Object> map) {
    return new StaticCell(
        () -> {
          List<@Nullable Object> contents = new ArrayList<>();
          map.forEach((key, value) -> Collections.addAll(contents, key, value));
          return contents.toArray();
        },
        contents -> {
          map.clear();
          for (int index = 0; index < contents.size(); index += 2) {
            map.put(contents.get(index), contents.get(index + 1));
          }
        });
  }

  private static StaticCell createForArray(Object array) {
    int length = Math.min(Array.getLength(array), MAX_SIZE + 1);
    return new StaticCell(
        () -> IntStream.range(0, length).mapToObj(index -> Array.get(array, index)).toArray(),
        contents ->
            IntStream.range(0, length)
                .forEach(index -> Array.set(array, index, contents.get(index))));
  }

  private static boolean isOfJdk(Object object) {
    return object.getClass().getClassLoader() == null;
  }

  private static long toLong(@Nullable Object value) {
    return ((Number) Objects.requireNonNull(value)).longValue();
  }

  private static @Nullable Object readField(Field field, @Nullable Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException exception) {
      throw new LinkageError("cannot read " + field, exception);
    }
  }

  private static void writeField(Field field, @Nullable Object owner, @Nullable Object value) {
    try {
      field.set(owner, value);
    } catch (IllegalAccessException exception) {
      throw new LinkageError("cannot write " + field, exception);
    }
  }
}
