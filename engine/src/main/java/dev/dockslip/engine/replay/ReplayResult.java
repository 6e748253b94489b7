package dev.dockslip.engine.replay;

import java.time.Instant;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * How far a replay of one key agreed with its records.
 *
 * @param matchedCount the records that the handler reproduced, up to the first difference
 * @param unknownStateCount the records that could not be checked, because they depend on state that
 *     was last written before the oldest record
 * @param skippedCount the records of invocations that an operator skipped
 * @param reorderedCount the records that could not be checked, because data format 1 may have
 *     written a set or map in another order
 */
public record ReplayResult(
    int matchedCount,
    int unknownStateCount,
    int skippedCount,
    int reorderedCount,
    @Nullable Difference difference) {
  /** The first element of a record that the replay did not reproduce. */
  public record Difference(
      long invocationId,
      Instant time,
      String input,
      Aspect aspect,
      String recorded,
      String replayed) {
    /** Returns a description for people. */
    public List<String> formatLines() {
      return List.of(
          "invocation %d at %s differs in its %s"
              .formatted(invocationId, time, aspect.name().toLowerCase(Locale.ROOT)),
          "  input:    " + input,
          "  recorded: " + recorded,
          "  replayed: " + replayed);
    }
  }
}
