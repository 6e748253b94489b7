package dev.dockslip.verification.simulation.checker;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Compares sequences and describes their first difference. */
final class Sequences {
  private Sequences() {}

  static <T> void compare(
      String description, List<T> expected, List<T> actual, Consumer<String> violations) {
    int index = Arrays.mismatch(expected.toArray(), actual.toArray());
    if (index >= 0) {
      violations.accept(
          "%s differ at index %d: expected %s, found %s"
              .formatted(
                  description,
                  index,
                  index < expected.size() ? expected.get(index) : "the end",
                  index < actual.size() ? actual.get(index) : "the end"));
    }
  }
}
