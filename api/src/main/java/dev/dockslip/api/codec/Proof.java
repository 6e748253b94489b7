package dev.dockslip.api.codec;

import org.jspecify.annotations.Nullable;

/** Recognizes values of one declared type that are certain to decode exactly. */
@FunctionalInterface
interface Proof {
  Proof ALL_VALUES = (value, traversal) -> true;
  Proof NO_VALUES = (value, traversal) -> false;

  /** Returns false if only decoding can tell whether {@code value} is preserved. */
  boolean covers(@Nullable Object value, Traversal traversal);

  /** Applies {@link #covers} to the elements of a container. */
  default boolean coversAll(Iterable<?> elements, Traversal traversal) {
    if (equals(ALL_VALUES)) {
      return true;
    }
    if (!traversal.enterValue(elements)) {
      return false;
    }
    for (Object element : elements) {
      if (!covers(element, traversal)) {
        return false;
      }
    }
    traversal.leaveValue(elements);
    return true;
  }
}
