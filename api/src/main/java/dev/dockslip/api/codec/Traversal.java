package dev.dockslip.api.codec;

import java.util.Collections;
import java.util.IdentityHashMap;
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
    return ++depth < MAX_DEPTH;
  }

  void leaveValue(Object value) {
    recordDepth -= value instanceof Record ? 1 : 0;
    setDepth -= value instanceof Set ? 1 : 0;
    depth--;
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
    return recordDepth == 0
        && (Containers.isModifiable(container)
            || (!CollectionWrappers.isUnmodifiableWrapper(container)
                && CollectionWrappers.wrapsEnumSet(container)));
  }

  /** Like {@link #hasIdentity}, for a {@code container} that shows a part of another. */
  boolean isLiveView(Object container) {
    return recordDepth == 0 && CollectionViews.isView(container);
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
