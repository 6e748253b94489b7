package dev.dockslip.engine.admin;

import dev.dockslip.api.Output;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.output.EmitStream;
import dev.dockslip.engine.output.Streams;
import dev.dockslip.engine.processor.LeaderContext;
import java.util.concurrent.TimeUnit;

/**
 * Replaces the emits of deleted dead letters by placeholders, while their output has no
 * subscription. A stream is trimmed only from its start, so one old letter would keep them all.
 */
public final class DeadLetterEmitSweep {
  /** A sweep reads all kept emits, so deletions share one. */
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final byte[] PREFIX =
      Table.STREAM_BLOCK.startKey().writeString(Output.DEAD_LETTERS.name()).toByteArray();

  private final LeaderContext context;
  private final DeadLetters deadLetters;
  private final EmitStream output;

  /** The count at the start of the last sweep. Earlier leaders may have deleted letters too. */
  private long sweptReleaseCount = -1;

  private byte[] position = RowWriter.EMPTY_VALUE;
  private long nextSweepNanos;

  public DeadLetterEmitSweep(LeaderContext context, DeadLetters deadLetters, Streams streams) {
    this.context = context;
    this.deadLetters = deadLetters;
    output = streams.getOutput(Output.DEAD_LETTERS.name());
    nextSweepNanos = context.clock().getNanoTime() + MIN_INTERVAL_NANOS;
  }

  public boolean hasWork() {
    return context.clock().getNanoTime() - nextSweepNanos >= 0
        && (position.length > 0 || sweptReleaseCount != deadLetters.getReleaseCount())
        && output.getTrimmedSequence() < output.getCommittedSequence()
        && output.getCursors().isEmpty();
  }

  public void sweepNextPage() {
    if (position.length == 0) {
      sweptReleaseCount = deadLetters.getReleaseCount();
    }
    byte[] nextPosition =
        new PurgePage(context)
            .rewriteRows(
                PREFIX,
                position,
                row ->
                    EmitStream.eraseEmits(
                        row.value(), emit -> !DeadLetters.hasLetter(context.journal(), emit)));
    position = nextPosition == null ? RowWriter.EMPTY_VALUE : nextPosition;
    if (nextPosition == null) {
      nextSweepNanos = context.clock().getNanoTime() + MIN_INTERVAL_NANOS;
    }
  }
}
