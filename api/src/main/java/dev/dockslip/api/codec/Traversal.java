package dev.dockslip.api.codec;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.StreamWriteConstraints;

/** The position of a walk through one value, and the mutable objects that it has visited. */
final class Traversal {
  private int depth;
  private int recordDepth;
  private int setDepth;
  private @Nullable Object firstVisited;
  private @Nullable Set<Object> laterVisited;

  /** Returns false if {@code value} is nested deeper than Jackson writes, as in a cycle. */
  boolean enterValue(Object value) {
    recordDepth += value instanceof Record ? 1 : 0;
    setDepth += value instanceof Set ? 1 : 0;
    return ++depth < StreamWriteConstraints.DEFAULT_MAX_DEPTH;
  }

  void leaveValue(Object value) {
    recordDepth -= value instanceof Record ? 1 : 0;
    setDepth -= value instanceof Set ? 1 : 0;
    depth--;
  }

  boolean isWithinSet() {
    return setDepth > 0;
  }

  /**
   * Returns whether a second reference to {@code container} would matter. Within a record it does
   * not: records are values, and share their collections with the records they were derived from.
   */
  boolean hasIdentity(Object container) {
    return recordDepth == 0 && Containers.isModifiable(container);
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
