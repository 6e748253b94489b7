package dev.dockslip.api.codec;

import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Compares stored state with its rewrite by another class, whatever the layout and field order.
 *
 * @param isGetter tells whether a property of the rewrite is the result of a getter
 * @param allowsNewFields whether the rewrite may have fields that the stored value lacks
 * @param allowsDroppedFields whether the stored value may have fields that the rewrite lacks
 */
record RewriteComparison(
    Predicate<String> isGetter, boolean allowsNewFields, boolean allowsDroppedFields) {

  /** Returns false if either argument is not JSON. */
  boolean matchJson(byte[] stored, byte[] rewritten) {
    StateTree storedTree = parseJson(stored);
    StateTree rewrittenTree = parseJson(rewritten);
    return storedTree != null && rewrittenTree != null && matchTrees(storedTree, rewrittenTree);
  }

  private static @Nullable StateTree parseJson(byte[] json) {
    try {
      // Unlike the tree's parser, this rejects empty input and trailing tokens.
      return Mappers.getMapper(Usage.STATE).readTree(json).isMissingNode()
          ? null
          : StateTree.fromJson(json, () -> null);
    } catch (JacksonException notJson) {
      return null;
    }
  }

  private boolean matchTrees(StateTree stored, StateTree rewritten) {
    if (stored instanceof StateTree.Struct before && rewritten instanceof StateTree.Struct after) {
      return after.properties().entrySet().stream()
              .allMatch(entry -> matchProperty(before, entry.getKey(), entry.getValue()))
          && (allowsDroppedFields
              || before.properties().entrySet().stream()
                  .allMatch(
                      entry ->
                          after.properties().containsKey(entry.getKey())
                              || entry.getValue().equals(StateTree.Scalar.NULL)));
    }
    if (stored instanceof StateTree.Sequence before
        && rewritten instanceof StateTree.Sequence after) {
      return before.elements().size() == after.elements().size()
          && IntStream.range(0, before.elements().size())
              .allMatch(
                  index -> matchTrees(before.elements().get(index), after.elements().get(index)));
    }
    return stored instanceof StateTree.Scalar before
        && rewritten instanceof StateTree.Scalar after
        && matchScalars(before, after);
  }

  private boolean matchProperty(StateTree.Struct stored, String name, StateTree rewritten) {
    StateTree value = stored.properties().get(name);
    return isGetter.test(name) || (value == null ? allowsNewFields : matchTrees(value, rewritten));
  }

  /** A class that has widened an integer writes it with a fraction of zero. */
  private boolean matchScalars(StateTree.Scalar stored, StateTree.Scalar rewritten) {
    return (stored.kind() == Kind.STRING) == (rewritten.kind() == Kind.STRING)
        && (stored.text().equals(rewritten.text())
            || (allowsNewFields
                && stored.kind() != Kind.STRING
                && rewritten.text().equals(stored.text() + ".0")));
  }
}
