package dev.dockslip.verification.chaos.restore;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.verification.chaos.restore.TallyApplication.Tally;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** The state of all keys, by key index. */
record Tallies(List<Tally> tallies) {
  private static final int READ_BATCH_SIZE = 1000;

  static Tallies readAll(DockslipClient client, int keyCount) {
    List<Tally> tallies = new ArrayList<>();
    while (tallies.size() < keyCount) {
      IntStream.range(tallies.size(), Math.min(keyCount, tallies.size() + READ_BATCH_SIZE))
          .mapToObj(
              index ->
                  client
                      .getStateReader()
                      .readValue(
                          TallyApplication.TALLIES,
                          Integer.toString(index),
                          TallyApplication.TALLY))
          .toList()
          .forEach(read -> tallies.add(read.join().orElse(Tally.EMPTY)));
    }
    return new Tallies(tallies);
  }

  /** Returns whether the event at {@code position} is within its key's count. */
  boolean hasEvent(long position) {
    return (position - 1) / tallies.size()
        < tallies.get(TallyApplication.getKeyIndex(position, tallies.size())).eventCount();
  }

  long countEvents() {
    return tallies.stream().mapToLong(Tally::eventCount).sum();
  }

  long countTimers() {
    return tallies.stream().mapToLong(Tally::timerCount).sum();
  }

  /**
   * Describes the keys that differ from a history in which each key has a prefix of its events up
   * to {@code lastPosition}, and each of those has had its effects exactly once.
   */
  List<String> listInconsistencies(long lastPosition) {
    int keyCount = tallies.size();
    List<Tally> expected = new ArrayList<>(Collections.nCopies(keyCount, Tally.EMPTY));
    for (long position = 1; position <= lastPosition; position++) {
      if (hasEvent(position)) {
        applyEvent(expected, position);
      }
    }
    return IntStream.range(0, keyCount)
        .filter(index -> !tallies.get(index).equals(expected.get(index)))
        .mapToObj(
            index ->
                "key %d has %s, expected %s"
                    .formatted(index, tallies.get(index), expected.get(index)))
        .toList();
  }

  private static void applyEvent(List<Tally> tallies, long position) {
    TallyApplication.Effect effect = TallyApplication.getEffect(position);
    int index = TallyApplication.getKeyIndex(position, tallies.size());
    Tally tally = tallies.get(index).addEvent(position);
    tallies.set(
        index, effect == TallyApplication.Effect.MESSAGE_FROM_TIMER ? tally.addTimer() : tally);
    if (effect != TallyApplication.Effect.NONE && effect != TallyApplication.Effect.TEXT) {
      int receiver = TallyApplication.getReceiverIndex(position, tallies.size());
      tallies.set(receiver, tallies.get(receiver).addMessage(position));
    }
  }
}
