package dev.dockslip.protocol.message;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.util.List;

/**
 * What a split's parent and child send each other. Any message may be lost, repeated or reordered.
 * See journal/partition-split.md.
 */
public sealed interface SplitMessage extends Message {
  /** Returns the partition that receives the message. */
  int targetId();

  /** One copy of a range. A later leader of the parent, or a later start, has a greater one. */
  record Attempt(long term, long index) implements Comparable<Attempt> {
    public static final Attempt NONE = new Attempt(0, 0);

    public static Attempt readFrom(ByteReader reader) {
      return new Attempt(reader.readVarint(), reader.readVarint());
    }

    public ByteWriter writeTo(ByteWriter writer) {
      return writer.writeVarint(term).writeVarint(index);
    }

    @Override
    public int compareTo(Attempt other) {
      return term == other.term ? Long.compare(index, other.index) : Long.compare(term, other.term);
    }
  }

  /** Asks the child's leader for its {@link Progress}. */
  record ProgressQuery(int targetId) implements SplitMessage {}

  /**
   * Row changes for the child, which answers with its {@link Progress}.
   *
   * @param number counts the batches of {@code attempt} from 0. The first has no changes, and makes
   *     the child delete those of earlier attempts
   * @param isLast whether the parent has committed its cutover, so that this activates the child
   */
  record Batch(int targetId, Attempt attempt, long number, boolean isLast, byte[] changes)
      implements SplitMessage {}

  /**
   * What the child has committed.
   *
   * @param term that of the child's leader
   * @param isOnAllVoters whether every voter has that durably, so that no recovery can lose it
   */
  record Progress(
      int targetId,
      int childId,
      long term,
      Attempt attempt,
      long batchCount,
      boolean isActive,
      boolean isOnAllVoters)
      implements SplitMessage {}

  /**
   * Sent by a child that is not active after its recovery. A parent that has cut over answers with
   * {@link EmptyStart}.
   */
  record CutoverQuery(int targetId, int childId) implements SplitMessage {}

  /**
   * Activates a child without keys after {@link AcceptEmptyStart}, unless the parent's last batch
   * can still complete its copy.
   *
   * @param attempt exceeds that of the copy
   * @param copyAttempt with {@code copyBatchCount}, what the last batch continues. {@link
   *     Attempt#NONE} if the parent has deleted that batch
   * @param changes the rows that a child needs besides its keys
   */
  record EmptyStart(
      int targetId,
      Attempt attempt,
      Attempt copyAttempt,
      long copyBatchCount,
      long recordIndexOffset,
      long letterCount,
      byte[] changes)
      implements SplitMessage {}

  /** Tells the child's leader of {@code term} that an operator has given up the child's keys. */
  record AcceptEmptyStart(int targetId, long term) implements SplitMessage {}

  /** Asks the parent's leader for {@link Holds}. */
  record HoldQuery(int targetId, int childId) implements SplitMessage {}

  /** The streams in which the parent still has emits or messages from before the cutover. */
  record Holds(int targetId, byte[] streams) implements SplitMessage {}

  /** Asks any replica of an ancestor for a committed log entry, which a key's journal refers to. */
  record EntryQuery(int targetId, int descendantId, long queryId, long index)
      implements SplitMessage {}

  /**
   * Answers the {@link EntryQuery} with {@code queryId}.
   *
   * @param command empty if the entry is no command, or if the replica lacks it
   */
  record EntryResponse(int targetId, long queryId, boolean isRetained, byte[] command)
      implements SplitMessage {}

  /** Identifies a dead letter. */
  record LetterId(String keyType, String key, long invocationId) {
    /** Returns the id of the letter that {@code emit} reports. */
    public static LetterId fromEmit(Emit emit) {
      return new LetterId(emit.keyType(), emit.key(), emit.invocationId());
    }
  }

  /** A message about dead letters that a split has separated from their emits, from format 5 on. */
  sealed interface ForLetters extends SplitMessage {}

  /**
   * Asks the leader that owns the keys of some letters for {@link DeletedLetters}.
   *
   * @param position where the ancestor keeps their emits. The answer repeats it
   */
  record LetterQuery(int targetId, int ancestorId, byte[] position, List<LetterId> letterIds)
      implements ForLetters {}

  /**
   * Those letters of a {@link LetterQuery} whose deletion partition {@code ownerId} has committed.
   */
  record DeletedLetters(int targetId, int ownerId, byte[] position, List<LetterId> letterIds)
      implements ForLetters {}
}
