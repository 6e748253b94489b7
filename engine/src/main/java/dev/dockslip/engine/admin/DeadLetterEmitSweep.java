package dev.dockslip.engine.admin;

import dev.dockslip.api.Output;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.output.EmitStream;
import dev.dockslip.engine.output.Streams;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Emit;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.SplitMessage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the emits of deleted dead letters by placeholders, while their output has no
 * subscription. A stream is trimmed only from its start, so one old letter would keep them all.
 *
 * <p>A split moves letters and leaves their emits. Each page therefore asks the owners of its moved
 * keys, and sweeps repeat while such emits are kept. Without an answer, the emits stay.
 */
public final class DeadLetterEmitSweep {
  /** The format that has {@link SplitMessage.LetterQuery}. */
  private static final int LETTER_QUERY_FORMAT_VERSION = 5;

  /** A sweep reads all kept emits, so deletions share one. */
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final long ANSWER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final byte[] PREFIX =
      Table.STREAM_BLOCK.startKey().writeString(Output.DEAD_LETTERS.name()).toByteArray();

  private final LeaderContext context;
  private final DeadLetters deadLetters;
  private final Streams streams;
  private final EmitStream output;

  /** The count at the start of the last sweep. Earlier leaders may have deleted letters too. */
  private long sweptReleaseCount = -1;

  /** Whether the last sweep has found emits whose letters another partition may delete. */
  private boolean hasMovedLetters;

  /** The partitions whose answers the next page waits for. */
  private final Set<Integer> queriedIds = new HashSet<>();

  private byte[] position = RowWriter.EMPTY_VALUE;
  private long nextSweepNanos;
  private long answerDeadlineNanos;

  public DeadLetterEmitSweep(LeaderContext context, DeadLetters deadLetters, Streams streams) {
    this.context = context;
    this.deadLetters = deadLetters;
    this.streams = streams;
    output = streams.getOutput(Output.DEAD_LETTERS.name());
    nextSweepNanos = context.clock().getNanoTime() + MIN_INTERVAL_NANOS;
  }

  public boolean hasWork() {
    long nowNanos = context.clock().getNanoTime();
    return nowNanos - nextSweepNanos >= 0
        && (position.length > 0
            || hasMovedLetters
            || sweptReleaseCount != deadLetters.getReleaseCount())
        && (queriedIds.isEmpty() || nowNanos - answerDeadlineNanos >= 0)
        && output.getTrimmedSequence() < output.getCommittedSequence()
        && output.getCursors().isEmpty();
  }

  public void sweepNextPage() {
    if (position.length == 0) {
      sweptReleaseCount = deadLetters.getReleaseCount();
      hasMovedLetters = false;
    }
    List<SplitMessage.LetterId> movedIds = new ArrayList<>();
    byte[] nextPosition =
        eraseEmits(
            position,
            emit -> {
              if (!context.ownsKey(emit.key())) {
                movedIds.add(SplitMessage.LetterId.fromEmit(emit));
              }
              return DeadLetters.isEmitObsolete(context, emit);
            });
    hasMovedLetters |= !movedIds.isEmpty();
    queryOwners(movedIds);
    position = nextPosition == null ? RowWriter.EMPTY_VALUE : nextPosition;
    if (nextPosition == null) {
      nextSweepNanos = context.clock().getNanoTime() + MIN_INTERVAL_NANOS;
    }
  }

  /** Handles {@code message} of node {@code nodeId}. The open entry must have room for a page. */
  public void handleMessage(int nodeId, SplitMessage.ForLetters message) {
    switch (message) {
      case SplitMessage.LetterQuery query -> answerQuery(nodeId, query);
      case SplitMessage.DeletedLetters answer -> applyAnswer(answer);
    }
  }

  private void queryOwners(List<SplitMessage.LetterId> letterIds) {
    queriedIds.clear();
    Placement placement = context.host().getPlacement();
    if (placement.formatVersion() < LETTER_QUERY_FORMAT_VERSION) {
      return;
    }
    Map<Integer, List<SplitMessage.LetterId>> idsByOwner = new TreeMap<>();
    for (SplitMessage.LetterId id : letterIds) {
      idsByOwner
          .computeIfAbsent(placement.findPartition(id.key()).id(), _ -> new ArrayList<>())
          .add(id);
    }
    idsByOwner.forEach(
        (ownerId, ids) -> {
          var query = new SplitMessage.LetterQuery(ownerId, context.partition(), position, ids);
          placement.getGroup(ownerId).replicas().forEach(nodeId -> sendMessage(nodeId, query));
        });
    queriedIds.addAll(idsByOwner.keySet());
    answerDeadlineNanos = context.clock().getNanoTime() + ANSWER_TIMEOUT_NANOS;
  }

  private void answerQuery(int nodeId, SplitMessage.LetterQuery query) {
    var answer =
        new SplitMessage.DeletedLetters(
            query.ancestorId(),
            context.partition(),
            query.position(),
            query.letterIds().stream().filter(id -> DeadLetters.isDeleted(context, id)).toList());
    context.journal().afterCommit(() -> sendMessage(nodeId, answer));
  }

  private void applyAnswer(SplitMessage.DeletedLetters answer) {
    queriedIds.remove(answer.ownerId());
    if (!answer.letterIds().isEmpty() && output.getCursors().isEmpty()) {
      Set<SplitMessage.LetterId> deletedIds = new HashSet<>(answer.letterIds());
      var _ =
          eraseEmits(
              answer.position(), emit -> deletedIds.contains(SplitMessage.LetterId.fromEmit(emit)));
      streams.onCursorReleased(output);
    }
  }

  /** Erases emits in the page at {@code pagePosition}, and returns the next position or null. */
  private byte @Nullable [] eraseEmits(byte[] pagePosition, Predicate<Emit> condition) {
    return new PurgePage(context)
        .rewriteRows(PREFIX, pagePosition, row -> EmitStream.eraseEmits(row.value(), condition));
  }

  private void sendMessage(int nodeId, SplitMessage message) {
    context.host().sendToNode(nodeId, new Frame(Frame.NOTIFICATION_ID, message));
  }
}
