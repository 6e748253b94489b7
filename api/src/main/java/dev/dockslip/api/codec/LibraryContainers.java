package dev.dockslip.api.codec;

import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Recognizes a collection or map outside the JDK that is bounded, converts its elements, or
 * compares its keys by identity or without case, and a list that reorders or deduplicates.
 * Immutable and ordinary ones are stored as their contents.
 */
final class LibraryContainers {
  /** An ordinary container takes this argument as its initial capacity. */
  private static final int CAPACITY = 2;

  private static final int SAMPLE_COUNT = 4096;

  private static final ClassValue<Boolean> DROPS_ELEMENTS =
      Classes.memoize(LibraryContainers::probeClass);

  private LibraryContainers() {}

  /** Examines the lookups of {@code container}, and insertions into a new instance of its class. */
  static boolean hasOwnBehavior(Object container) {
    return (container instanceof Collection || container instanceof Map)
        && !Classes.isOpaque(container.getClass())
        && (DROPS_ELEMENTS.get(container.getClass())
            || (getElements(container) instanceof Set<?> keys && hasOwnLookup(keys)));
  }

  private static boolean hasOwnLookup(Set<?> keys) {
    Set<?> plainKeys = new HashSet<>(keys);
    return plainKeys.stream()
        .filter(String.class::isInstance)
        .map(String.class::cast)
        .flatMap(
            key ->
                Stream.of(
                    String.valueOf(key.toCharArray()),
                    key.toUpperCase(Locale.ROOT),
                    key.toLowerCase(Locale.ROOT)))
        .anyMatch(variant -> keys.contains(variant) != plainKeys.contains(variant));
  }

  private static boolean probeClass(Class<?> type) {
    try {
      Object container = createContainer(type);
      Collection<?> elements = getElements(container);
      if (!elements.isEmpty() || Classes.isOpaque(container.getClass())) {
        return false;
      }
      addElement(container, "a");
      // Instances that share their contents are a view of the application's data.
      if (getElements(createContainer(type)).contains("a")) {
        elements.remove("a");
        return false;
      }
      List<String> samples = new ArrayList<>(List.of("a", "A", " b "));
      while (samples.size() < SAMPLE_COUNT) {
        samples.add(Integer.toString(samples.size()));
      }
      if (container instanceof List) {
        samples.add("a");
      }
      samples.stream().skip(1).forEach(sample -> addElement(container, sample));
      return container instanceof List<?> list
          ? !samples.equals(new ArrayList<>(list))
          : !new HashSet<>(getElements(container)).containsAll(samples);
    } catch (ReflectiveOperationException | RuntimeException | LinkageError cannotBeProbed) {
      return false;
    }
  }

  private static Collection<?> getElements(Object container) {
    return container instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) container;
  }

  @SuppressWarnings("unchecked") // A container for other elements throws ClassCastException.
  private static void addElement(Object container, String element) {
    if (container instanceof Map) {
      ((Map<Object, Object>) container).put(element, element);
    } else {
      ((Collection<Object>) container).add(element);
    }
  }

  /** Prefers a constructor or {@code create} method with a capacity, which may be the bound. */
  private static Object createContainer(Class<?> type) throws ReflectiveOperationException {
    for (Constructor<?> constructor : type.getDeclaredConstructors()) {
      if (takesCapacity(constructor)) {
        return constructor.newInstance(CAPACITY);
      }
    }
    for (Method method : type.getDeclaredMethods()) {
      if (method.getName().equals("create")
          && Modifier.isStatic(method.getModifiers())
          && takesCapacity(method)) {
        return method.invoke(null, CAPACITY);
      }
    }
    Constructor<?> constructor = type.getDeclaredConstructor();
    constructor.setAccessible(true);
    return constructor.newInstance();
  }

  private static boolean takesCapacity(Executable factory) {
    return List.of(factory.getParameterTypes()).equals(List.of(int.class))
        && factory.trySetAccessible();
  }
}
