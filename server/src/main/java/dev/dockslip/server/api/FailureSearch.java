package dev.dockslip.server.api;

import dev.dockslip.protocol.message.Response.FailedInvocation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Selects one page of the failures whose key or error contains a text, and can count them all. */
final class FailureSearch {
  /** Failures have no index, so this bounds the work of one request. */
  static final int MAX_VISITED_COUNT = 100_000;

  /**
   * The response.
   *
   * @param count null unless it was requested
   * @param isPartial whether the search has ended at {@link #MAX_VISITED_COUNT}
   */
  record Result(
      List<FailedInvocation> entries,
      boolean hasMore,
      @Nullable Integer count,
      boolean isPartial) {}

  private final String text;
  private final int offset;
  private final int limit;
  private final boolean isCounting;
  private final ListingMemory memory;
  private final List<FailedInvocation> entries = new ArrayList<>();
  private int visitedCount;
  private int matchCount;
  private boolean hasMore;

  FailureSearch(String text, int offset, int limit, boolean isCounting, ListingMemory memory) {
    this.text = text;
    this.offset = offset;
    this.limit = limit;
    this.isCounting = isCounting;
    this.memory = memory;
  }

  /** Returns whether the search needs further failures. */
  boolean visitFailure(FailedInvocation failure) {
    if (++visitedCount > MAX_VISITED_COUNT) {
      return false;
    }
    boolean isMatch = failure.key().contains(text) || failure.error().contains(text);
    if (isMatch && ++matchCount > offset && !hasMore) {
      hasMore = entries.size() == limit || !memory.reserveFailure(failure);
      if (!hasMore) {
        entries.add(failure);
      }
    }
    return isCounting || !hasMore;
  }

  Result getResult() {
    return new Result(
        entries, hasMore, isCounting ? matchCount : null, visitedCount > MAX_VISITED_COUNT);
  }
}
