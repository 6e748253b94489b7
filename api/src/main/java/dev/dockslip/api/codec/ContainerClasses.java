package dev.dockslip.api.codec;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.regex.Pattern;

/** The allowlist of the collections and maps that state may hold. */
final class ContainerClasses {
  /** How a container differs from a copy of its contents. */
  enum Category {
    /** It owns its contents. {@link Containers#describeBehavior} has the exceptions. */
    OWNER,

    /** It shows an array, which another field may hold. */
    ARRAY_VIEW,

    /** It shows another container, which another field may hold. */
    VIEW,

    /** It may bound, convert or compare its elements in its own way. */
    UNKNOWN
  }

  private static final Pattern OWNERS =
      compileAlternatives(
          "java\\.util\\.(ArrayList|LinkedList|ArrayDeque|PriorityQueue|Vector|Stack)",
          "java\\.util\\.((Linked)?Hash|Tree)(Set|Map)",
          "java\\.util\\.(EnumMap|(Regular|Jumbo)EnumSet|Hashtable|Properties)",
          "java\\.util\\.concurrent\\.[A-Za-z]+",
          "java\\.util\\.ImmutableCollections\\$\\w+",
          "java\\.util\\.Collections\\$(\\w+\\$)?(Empty|Singleton|Copies)\\w+",
          "kotlin\\.collections\\.(Empty(List|Set|Map)|ArrayDeque|builders\\.\\w+Builder)",
          "com\\.google\\.common\\.collect\\.(Regular|Singleton|JdkBacked)?Immutable(?!\\w*Multi)[\\w$]+");

  private static final Pattern VIEWS =
      compileAlternatives(
          "java\\.util\\.Collections\\$Unmodifiable\\w+",
          "java\\.util\\.[\\w.$]*(SubList|SubMap|ReverseOrderListView\\$\\w+)",
          "java\\.util\\.[\\w.]*Map\\$\\w*(KeySet|Values)(View)?");

  private static final Class<?> ARRAY_VIEW_CLASS = Arrays.asList().getClass();

  /** A range of a {@code TreeSet} is a {@code TreeSet} too, but has another spliterator. */
  private static final Set<Class<?>> WHOLE_SET_SPLITERATORS =
      Set.copyOf(
          List.of(
              new TreeSet<>().spliterator().getClass(),
              new ConcurrentSkipListSet<>().spliterator().getClass()));

  private static final ClassValue<Category> CATEGORIES =
      Classes.memoize(ContainerClasses::findCategory);

  private ContainerClasses() {}

  /** Returns {@link Category#OWNER} for a value that is neither a collection nor a map. */
  static Category getCategory(Object value) {
    Category category = CATEGORIES.get(value.getClass());
    return category == Category.OWNER
            && (value instanceof TreeSet || value instanceof ConcurrentSkipListSet)
            && !WHOLE_SET_SPLITERATORS.contains(((SortedSet<?>) value).spliterator().getClass())
        ? Category.VIEW
        : category;
  }

  private static Category findCategory(Class<?> type) {
    if (!(Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type))
        || OWNERS.matcher(type.getName()).matches()) {
      return Category.OWNER;
    } else if (type == ARRAY_VIEW_CLASS) {
      return Category.ARRAY_VIEW;
    }
    return VIEWS.matcher(type.getName()).matches() ? Category.VIEW : Category.UNKNOWN;
  }

  private static Pattern compileAlternatives(String... patterns) {
    return Pattern.compile(String.join("|", patterns));
  }
}
