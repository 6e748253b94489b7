package dev.dockslip.engine.split;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.RowChange;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.message.Outbox;
import dev.dockslip.engine.output.StreamRow;
import dev.dockslip.engine.output.Streams;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.message.SplitMessage;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a key's emits and messages in order across a split. A child withholds a stream from each
 * subscriber that has not passed the end that the parent's stream had at the cutover.
 *
 * <p>The child asks its parent only while a reader waits. A recovery or a restore can move the
 * parent's cursors back, so the child then holds everything until it has asked again.
 */
final class StreamHolds {
  private static final byte[] ROW_KEY = Table.SPLIT_HOLDS.getPrefix();
  private static final long QUERY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final SplitHost host;
  private final Journal journal;

  /** By held stream, the subscribers that may read it. Null if all streams are held. */
  private @Nullable SortedMap<String, Set<String>> releasesByStream;

  private boolean hasWaitingReader;
  private long nextQueryNanos;

  StreamHolds(SplitHost host, Journal journal, int recoveryId) {
    this.host = host;
    this.journal = journal;
    nextQueryNanos = host.getNanoTime();
    byte[] value = journal.get(ROW_KEY);
    if (value == null) {
      releasesByStream = new TreeMap<>();
    } else {
      ByteReader reader = new ByteReader(value);
      byte[] streams = reader.readVarint() == recoveryId ? reader.readNullableBytes() : null;
      releasesByStream = streams == null ? null : decodeStreams(streams);
    }
  }

  static RowChange createRow(int recoveryId, byte @Nullable [] streams) {
    return new RowChange(
        ROW_KEY,
        new ByteWriter().writeVarint(recoveryId).writeNullableBytes(streams).toByteArray(),
        /* isPrefix= */ false);
  }

  boolean isHeld(String stream, String subscriber) {
    Set<String> released = releasesByStream == null ? Set.of() : releasesByStream.get(stream);
    boolean isHeld = released != null && !released.contains(subscriber);
    hasWaitingReader |= isHeld;
    return isHeld;
  }

  boolean hasWaitingReader() {
    return hasWaitingReader;
  }

  void sendQueryIfDue(int parentId) {
    if (hasWaitingReader && host.getNanoTime() - nextQueryNanos >= 0) {
      hasWaitingReader = false;
      nextQueryNanos = host.getNanoTime() + QUERY_INTERVAL_NANOS;
      host.broadcastMessage(new SplitMessage.HoldQuery(parentId, host.getPartitionId()));
    }
  }

  /** Takes an answer of the parent. One that is outdated takes back no release. */
  void applyAnswer(byte[] streams) {
    SortedMap<String, Set<String>> merged = decodeStreams(streams);
    SortedMap<String, Set<String>> known = releasesByStream;
    if (known != null) {
      merged.keySet().retainAll(known.keySet());
      merged.forEach((stream, released) -> released.addAll(requireNonNull(known.get(stream))));
    }
    if (!merged.equals(known)) {
      saveReleases(merged);
    }
  }

  /**
   * Holds {@code stream} at the first claim of a subscriber, whose deleted namesake may have passed
   * its parent.
   */
  void revokeRelease(String stream, String subscriber) {
    SortedMap<String, Set<String>> known = releasesByStream;
    Set<String> released = known == null ? null : known.get(stream);
    if (known != null && released != null && released.remove(subscriber)) {
      saveReleases(known);
    }
  }

  private void saveReleases(SortedMap<String, Set<String>> releases) {
    releasesByStream = releases;
    RowChange row = createRow(journal.getHeader().recoveryId, encodeStreams(releases));
    journal.put(row.key(), requireNonNull(row.value()));
  }

  /**
   * Returns what the child of {@code cutover} must hold, which includes what this partition holds
   * itself. Returns null while that is unknown.
   */
  byte @Nullable [] describeChildHolds(Cutover cutover) {
    hasWaitingReader |= releasesByStream == null || !releasesByStream.isEmpty();
    if (releasesByStream == null) {
      return null;
    }
    SortedMap<String, Set<String>> holds = new TreeMap<>();
    releasesByStream.forEach(
        (stream, released) -> holds.put(stream, selectClaimed(stream, released)));
    cutover.streamEnds().forEach((name, endSequence) -> addHold(holds, name, endSequence));
    return encodeStreams(holds);
  }

  /**
   * Returns those of {@code subscribers} that have claimed {@code stream} in this partition. The
   * release of any other may be that of a deleted namesake, until its first claim revokes it.
   */
  private Set<String> selectClaimed(String stream, Set<String> subscribers) {
    byte[] value = journal.get(createStreamKey(stream));
    Set<String> claimed = new TreeSet<>();
    if (value != null) {
      StreamRow.decode(value)
          .getCursors()
          .forEach(
              (subscriber, cursor) -> {
                if (cursor.epoch() != 0 && subscribers.contains(subscriber)) {
                  claimed.add(subscriber);
                }
              });
    }
    return claimed;
  }

  private static byte[] createStreamKey(String stream) {
    return Table.STREAM.startKey().writeString(stream).toByteArray();
  }

  private void addHold(Map<String, Set<String>> holds, String name, long endSequence) {
    StreamRow row = StreamRow.decode(journal.getExisting(createStreamKey(name)));
    if (row.getTrimmedSequence() >= endSequence) {
      return;
    }
    if (Streams.isOutbox(name)) {
      holds.put(Streams.getHoldName(Outbox.getPartition(Streams.getOutboxId(name))), Set.of());
      return;
    }
    Set<String> released = new TreeSet<>(row.getCursors().keySet());
    released.removeIf(
        subscriber -> requireNonNull(row.getCursors().get(subscriber)).sequence() < endSequence);
    released.retainAll(holds.getOrDefault(name, released));
    holds.put(name, released);
  }

  private static byte[] encodeStreams(Map<String, Set<String>> holds) {
    ByteWriter writer = new ByteWriter();
    holds.forEach(
        (stream, released) ->
            writer
                .writeString(stream)
                .writeList(List.copyOf(released), (name, target) -> target.writeString(name)));
    return writer.toByteArray();
  }

  private static SortedMap<String, Set<String>> decodeStreams(byte[] streams) {
    SortedMap<String, Set<String>> holds = new TreeMap<>();
    for (ByteReader reader = new ByteReader(streams); reader.hasRemaining(); ) {
      holds.put(reader.readString(), new TreeSet<>(reader.readList(ByteReader::readString)));
    }
    return holds;
  }
}
