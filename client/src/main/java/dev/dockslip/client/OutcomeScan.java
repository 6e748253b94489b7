package dev.dockslip.client;

import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;

/**
 * One pass of queries over a partition's accepted inputs, in pages. A key processes its inputs in
 * order, so the pass skips the later inputs of a key whose earlier ones still wait.
 */
final class OutcomeScan {
  private static final int MAX_PAGE_INPUT_COUNT = 2048;

  private record Key(String keyType, String key) {
    static Key fromInput(PendingInput input) {
      return new Key(input.getInput().keyType(), input.getInput().key());
    }
  }

  private final NavigableMap<Long, PendingInput> acceptedInputs;
  private final long endPosition;
  private final Set<Key> waitingKeys = new HashSet<>();
  private long scannedPosition;
  private List<PendingInput> page = List.of();

  /** Covers the live map {@code acceptedInputs}, up to {@code endPosition}. */
  OutcomeScan(NavigableMap<Long, PendingInput> acceptedInputs, long endPosition) {
    this.acceptedInputs = acceptedInputs;
    this.endPosition = endPosition;
  }

  /** Returns the oldest inputs that are not known to wait, or none at the end of the pass. */
  List<PendingInput> selectPage() {
    page =
        acceptedInputs.subMap(scannedPosition, false, endPosition, true).values().stream()
            .filter(input -> !waitingKeys.contains(Key.fromInput(input)))
            .limit(MAX_PAGE_INPUT_COUNT)
            .toList();
    return page;
  }

  /** Moves past the last page, whose queries have completed no input. */
  void skipPage() {
    for (PendingInput input : page) {
      scannedPosition = input.getPosition();
      if (acceptedInputs.containsKey(scannedPosition)) {
        waitingKeys.add(Key.fromInput(input));
      }
    }
  }
}
