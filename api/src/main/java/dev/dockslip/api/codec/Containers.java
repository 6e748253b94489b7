package dev.dockslip.api.codec;

import java.lang.reflect.Array;
import java.lang.reflect.Modifier;
import java.util.AbstractMap.SimpleImmutableEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.Spliterator;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The contents of collections, maps, arrays and references, and their behavior beyond those. */
final class Containers {
  private static final Class<?> LIFO_QUEUE_CLASS =
      Collections.asLifoQueue(new ArrayDeque<>()).getClass();

  private Containers() {}

  /** Returns the elements or entries of {@code value}, or null if it is not a container. */
  static @Nullable List<?> listElements(Object value) {
    if (value instanceof Collection<?> collection) {
      return collection.stream().toList();
    } else if (value instanceof Map<?, ?> map) {
      return map.entrySet().stream().map(SimpleImmutableEntry::new).toList();
    } else if (value instanceof Map.Entry<?, ?> entry && Classes.isOpaque(value.getClass())) {
      return Arrays.asList(entry.getKey(), entry.getValue());
    } else if (value instanceof Optional<?> optional) {
      return optional.stream().toList();
    } else if (value instanceof AtomicReference<?> reference) {
      return Collections.singletonList(reference.get());
    } else if (value.getClass().isArray()) {
      return IntStream.range(0, Array.getLength(value))
          .mapToObj(index -> Array.get(value, index))
          .toList();
    }
    return null;
  }

  /** Returns whether {@code value} is a set or a map that iterates in the order of its hashes. */
  static boolean isUnordered(Object value) {
    Set<?> keys = getKeys(value);
    // A spliterator describes the collection behind an unmodifiable view, too.
    return keys != null
        && !(value instanceof EnumSet
            || value instanceof EnumMap
            || value instanceof CopyOnWriteArraySet)
        && !keys.spliterator().hasCharacteristics(Spliterator.ORDERED);
  }

  static boolean isSorted(Object value) {
    return value instanceof SortedSet || value instanceof SortedMap;
  }

  /** Returns whether {@code container} has a public class other than the usual list, set or map. */
  static boolean isSpecialized(Object container) {
    return !(container instanceof ArrayList
            || container instanceof HashSet
            || container instanceof HashMap)
        && (container instanceof EnumSet || Modifier.isPublic(container.getClass().getModifiers()));
  }

  /** Returns whether {@code value} is an array, a JSON container or a modifiable JDK collection. */
  static boolean isModifiable(Object value) {
    if (value instanceof JsonNode node) {
      return node.isContainer();
    }
    Class<?> type = value.getClass();
    // The JDK's unmodifiable collections and views are all private classes.
    return type.isArray()
        ? Array.getLength(value) > 0
        : (value instanceof Collection || value instanceof Map)
            && (value instanceof EnumSet || Modifier.isPublic(type.getModifiers()))
            && Classes.isOpaque(type);
  }

  /**
   * Describes what distinguishes {@code container} from an ordinary list, set or map with the same
   * contents, or returns null if nothing does.
   */
  static @Nullable String describeBehavior(Object container) {
    Comparator<?> comparator = findComparator(container);
    if (comparator != null && !comparator.equals(Comparator.naturalOrder())) {
      return "the comparator " + comparator.getClass().getName();
    } else if (extendsJdkContainer(container.getClass())) {
      return "the class " + container.getClass().getName();
    } else if (container.getClass() == LIFO_QUEUE_CLASS) {
      return "the LIFO order";
    } else if (container instanceof PriorityQueue || container instanceof PriorityBlockingQueue) {
      return "the priority order";
    } else if (container instanceof BlockingQueue<?> queue) {
      long capacity = (long) queue.remainingCapacity() + queue.size();
      return capacity < Integer.MAX_VALUE ? "the capacity of " + capacity : null;
    } else if (comparesByIdentity(container)) {
      return "the comparison of keys by identity";
    } else if (container instanceof LinkedHashMap<?, ?> map && hasAccessOrder(map)) {
      return "the access order";
    }
    return null;
  }

  /** A wrapper of {@link Collections} returns the spliterator of the container behind it. */
  private static boolean comparesByIdentity(Object container) {
    Set<?> keys =
        container instanceof HashMap || container instanceof HashSet ? null : getKeys(container);
    return keys != null
        && keys.spliterator().getClass().getEnclosingClass() == IdentityHashMap.class;
  }

  private static @Nullable Set<?> getKeys(Object value) {
    if (value instanceof Map<?, ?> map) {
      return map.keySet();
    }
    return value instanceof Set<?> set ? set : null;
  }

  private static @Nullable Comparator<?> findComparator(Object container) {
    if (container instanceof PriorityQueue<?> queue) {
      return queue.comparator();
    } else if (container instanceof PriorityBlockingQueue<?> queue) {
      return queue.comparator();
    }
    Set<?> keys = getKeys(container);
    if (keys == null) {
      return null;
    } else if (keys instanceof SortedSet<?> sorted) {
      return sorted.comparator();
    }
    Spliterator<?> spliterator = keys.spliterator();
    return spliterator.hasCharacteristics(Spliterator.SORTED) ? spliterator.getComparator() : null;
  }

  /** Returns whether {@code type} adds fields or methods to a concrete class of the JDK. */
  private static boolean extendsJdkContainer(Class<?> type) {
    boolean hasMembers = false;
    Class<?> base = type;
    for (; !Classes.isOpaque(base); base = base.getSuperclass()) {
      hasMembers |=
          base.getDeclaredMethods().length > 0 || !Classes.getStoredFields(base).isEmpty();
    }
    return hasMembers && base != Object.class && !Modifier.isAbstract(base.getModifiers());
  }

  /** Observes whether a lookup moves an entry, since the mode has no accessor. */
  @SuppressWarnings({"unchecked", "ReferenceEquality", "ReturnValueIgnored", "NonApiType"})
  private static boolean hasAccessOrder(LinkedHashMap<?, ?> map) {
    Map<Object, Object> probe = (Map<Object, Object>) (map.size() < 2 ? map.clone() : map);
    if (map.size() < 2) {
      probe.put(new Object(), "");
      probe.put(new Object(), "");
    }
    Object firstKey = probe.keySet().iterator().next();
    probe.get(firstKey);
    return probe.keySet().iterator().next() != firstKey;
  }
}
