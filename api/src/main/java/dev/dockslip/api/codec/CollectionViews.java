package dev.dockslip.api.codec;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.IdentityHashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Finds a view, such as a {@code subList}, whose container is another part of the same value. */
final class CollectionViews {
  private static final ClassValue<Boolean> IS_VIEW =
      Classes.memoize(
          type ->
              type.getName()
                  .matches(
                      "java\\.util\\.(?!Immutable).*(SubList|ReverseOrderListView.*|KeySet|Values|ValuesView|KeySetView)"));

  /** The views whose serialized form holds their container. */
  private static final ClassValue<Boolean> IS_SERIALIZABLE_VIEW =
      Classes.memoize(
          type -> type.getName().matches("java\\.util\\.(.*SubMap|Arrays\\$ArrayList)"));

  private record Probe(Object element) {}

  private CollectionViews() {}

  static boolean isView(Object container) {
    return IS_VIEW.get(container.getClass())
        || IS_SERIALIZABLE_VIEW.get(container.getClass())
        || CollectionWrappers.wrapsEnumSet(container);
  }

  /** Returns one of {@code views} that shows one of {@code containers}, or null. */
  static @Nullable Object findView(Set<Object> views, Collection<Object> containers) {
    for (Object container : containers) {
      // A map of the JDK creates each of its views once.
      if (container instanceof Map<?, ?> map) {
        for (Object view : List.of(map.keySet(), map.values())) {
          if (views.contains(view)) {
            return view;
          }
        }
      }
    }
    Set<Object> instances = Collections.newSetFromMap(new IdentityHashMap<>());
    instances.addAll(containers);
    for (Object view : views) {
      if (IS_SERIALIZABLE_VIEW.get(view.getClass())
          && instances.contains(CollectionWrappers.findViewedContainer(view))) {
        return view;
      }
    }
    Object view = findEnumSetView(views, containers);
    return view == null ? findListView(views, containers) : view;
  }

  private static @Nullable Object findEnumSetView(
      Set<Object> views, Collection<Object> containers) {
    return CollectionWrappers.findSharedEnumSet(
        containers.stream().filter(EnumSet.class::isInstance).toList(),
        views.stream().filter(CollectionWrappers::wrapsEnumSet).toList());
  }

  /**
   * A view does not expose its list. So each element with which a view starts is replaced for a
   * moment, which is no structural change.
   */
  private static @Nullable Object findListView(Set<Object> views, Collection<Object> containers) {
    List<List<?>> listViews = new ArrayList<>();
    Set<Object> firstElements = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Object view : views) {
      if (view instanceof List<?> list && IS_VIEW.get(view.getClass()) && !list.isEmpty()) {
        listViews.add(list);
        firstElements.add(list.get(0));
      }
    }
    try {
      replaceElements(containers, firstElements::contains, Probe::new);
      return listViews.stream().filter(view -> view.get(0) instanceof Probe).findAny().orElse(null);
    } finally {
      replaceElements(containers, Probe.class::isInstance, probe -> ((Probe) probe).element());
    }
  }

  /** {@link ArrayList#replaceAll} would invalidate the list's views and iterators. */
  @SuppressWarnings("unchecked")
  private static void replaceElements(
      Collection<Object> containers, Predicate<Object> filter, UnaryOperator<Object> replacement) {
    for (Object container : containers) {
      if (container instanceof ArrayList || container instanceof LinkedList) {
        for (ListIterator<Object> elements = ((List<Object>) container).listIterator();
            elements.hasNext(); ) {
          Object element = elements.next();
          if (filter.test(element)) {
            elements.set(replacement.apply(element));
          }
        }
      }
    }
  }
}
