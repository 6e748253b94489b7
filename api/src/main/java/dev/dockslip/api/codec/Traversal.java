package dev.dockslip.api.codec;

import dev.dockslip.api.codec.ContainerClasses.Category;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.StreamWriteConstraints;

/** The position of a walk through one value, and the mutable objects that it has visited. */
final class Traversal {
  /** Keeps a packed value within Jackson's limit, with its embedded JSON and type wrappers. */
  private static final int MAX_DEPTH = StreamWriteConstraints.DEFAULT_MAX_DEPTH / 4;

  private boolean isPacking;
  private boolean needsRoundTrip;
  private int depth;
  private int recordDepth;
  private int setDepth;

  /** One bit per level, from the lowest: whether its innermost object is other than a record. */
  private long mutableOwners = 1;

  private boolean hasArray;
  private boolean hasArrayView;
  private @Nullable Object firstVisited;
  private @Nullable Set<Object> laterVisited;

  /** Returns a traversal of a value that is about to be written by its {@link Layout}. */
  static Traversal forPacking() {
    Traversal traversal = new Traversal();
    traversal.isPacking = true;
    return traversal;
  }

  boolean isPacking() {
    return isPacking;
  }

  /** Returns false if {@code value} is nested too deeply for a proof, as in a cycle. */
  boolean enterValue(Object value) {
    recordDepth += value instanceof Record ? 1 : 0;
    setDepth += value instanceof Set ? 1 : 0;
    mutableOwners = (mutableOwners << 1) | (isMutableOwner(value) ? 1 : 0);
    return ++depth < MAX_DEPTH;
  }

  void leaveValue(Object value) {
    recordDepth -= value instanceof Record ? 1 : 0;
    setDepth -= value instanceof Set ? 1 : 0;
    mutableOwners >>>= 1;
    depth--;
  }

  private boolean isMutableOwner(Object value) {
    if (value instanceof Record) {
      return false;
    }
    boolean isContainer =
        value instanceof Iterable
            || value instanceof Map
            || Classes.isOpaque(value.getClass())
            || value instanceof Object[];
    return isContainer ? hasMutableOwner() : !Classes.isRecordLike(value.getClass());
  }

  private boolean hasMutableOwner() {
    return (mutableOwners & 1) != 0;
  }

  /**
   * Notes that the value has a layout, but that the application's code may reject or merge copies.
   */
  void requireRoundTrip() {
    needsRoundTrip = true;
  }

  boolean needsRoundTrip() {
    return needsRoundTrip;
  }

  boolean isWithinRecord() {
    return recordDepth > 0;
  }

  boolean isWithinSet() {
    return setDepth > 0;
  }

  /**
   * Returns whether a second reference to {@code container} would matter. Within a record it does
   * not: records are values, and share their collections with the records they were derived from.
   */
  boolean hasIdentity(Object container) {
    return hasMutableOwner() && Containers.isModifiable(container);
  }

  /** Returns why state cannot hold {@code value} at this position, or null if it can. */
  @Nullable String findContainerProblem(Object value) {
    Category category = ContainerClasses.getCategory(value);
    if (category == Category.UNKNOWN) {
      return "the behavior of a "
          + value.getClass().getTypeName()
          + " would be lost; store a copy, such as an ArrayList, a LinkedHashSet or a LinkedHashMap";
    } else if (!hasMutableOwner()) {
      return null;
    }
    hasArray |= value instanceof Object[] elements && elements.length > 0;
    hasArrayView |= category == Category.ARRAY_VIEW;
    return category == Category.VIEW || (hasArray && hasArrayView)
        ? "a view, such as a subList, a range or the result of Collections.unmodifiableList or Arrays.asList, may show another field, and would be read back as a separate collection; store a copy, such as List.copyOf, or derive the view when it is needed"
        : null;
  }

  /** Returns false if {@code object} was visited before. */
  @SuppressWarnings("ReferenceEquality")
  boolean markVisited(Object object) {
    // Most values have one mutable object, which needs no set.
    if (firstVisited == null) {
      firstVisited = object;
      return true;
    }
    if (laterVisited == null) {
      laterVisited = Collections.newSetFromMap(new IdentityHashMap<>());
    }
    return object != firstVisited && laterVisited.add(object);
  }
}
