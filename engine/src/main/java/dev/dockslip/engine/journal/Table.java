package dev.dockslip.engine.journal;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;

/**
 * The kinds of ordered rows, each with the fields of its keys. A key starts with the table's tag.
 * Tag 0 belongs to the point rows: each key's main row, and the {@link PartitionHeader}.
 */
public enum Table {
  /** Key, kind, name: large values, map entries and the timers that overflow the main row. */
  KEY_DATA(1),
  /** Key, sequence: an input that waits for its key. */
  INBOX(2),
  /** Key: the invocation that has started and must be the key's next to commit. */
  OPEN_INVOCATION(3),
  /** Key: an index of the keys that have an open invocation or inbox item to run. */
  RUNNABLE_KEY(4),
  /** Key: an index of the paused keys. */
  PAUSED_KEY(5),
  /** Time, key: none of the key's timers needs attention before this time. */
  TIMER_HINT(6),
  /** Producer: its epoch and positions. */
  PRODUCER(7),
  /** Producer, position: the outcome of an input, unless it was processed without a reply. */
  INPUT_RESULT(8),
  /** Producer, range, last position: the checksums of consecutive inputs of a named producer. */
  INPUT_CHECKSUMS(30),
  /** Index: the positions and checksums that one log entry has added to the rows of producers. */
  PRODUCER_UPDATES(32),
  /** Producer: the token that it has stored with its position. */
  PRODUCER_TOKEN(31),
  /** Stream: the sequence numbers and subscriptions of an output or outbox. */
  STREAM(9),
  /** Stream, first sequence: consecutive emits of one log entry. */
  STREAM_BLOCK(10),
  /** Service, priority, sequence: a committed request that has no result yet. */
  CALL(11),
  /** Key, call id: a request that is past its deadline or stopped, and waits for an operator. */
  EXPIRED_CALL(12),
  /** Key, invocation id: a failed invocation that can be redriven. */
  DEAD_LETTER(13),
  /**
   * Day, key, idempotency key: the payload hash and outcome of a single event. With an empty last
   * field: the id of the last command that paused or resumed the key.
   */
  IDEMPOTENCY_KEY(14),
  /** Due time, key: an index of the busy keys whose earliest timer is due. They have no hint. */
  BLOCKED_TIMER(15),
  /** Key, call id: the row key of that {@link #CALL} row. */
  CALL_BY_KEY(16),
  /** Time, the row key of a {@link #CALL} row: when a wait for that call or its attempts ends. */
  CALL_TIMEOUT(17),
  /** Sequence: whether that at-most-once call may have been sent. */
  CALL_MARKER(18),
  /** No field: the last call that may have had an attempt, from a handover to the next commit. */
  CALL_HANDOVER(19),
  /** Key: the long runs of its open invocation that have started and not ended. */
  UNFINISHED_RUN_COUNT(21),
  /** Key: the runs of its open invocation that have ended with an inconclusive violation. */
  VIOLATION_COUNT(35),
  /** The key of a backlog row, index: a key that owns part of that row. */
  BACKLOG_SAMPLE(24),
  /**
   * Client id: a client for whose input timers wait, and since when it owes an answer, if for long.
   */
  KNOWN_CLIENT(40),

  /** One row, while calls are suspended: what a recovery or a restore has lost. */
  RECOVERY_LOSS(50),
  /** Kind, id: a name or a schema to which main rows refer. */
  ROW_DICTIONARY(60);

  private final int tag;

  Table(int tag) {
    this.tag = tag;
  }

  /** Starts a row key. */
  public ByteWriter startKey() {
    return new ByteWriter().writeByte(tag);
  }

  /** Starts a row key whose first field is {@code keyId}. */
  public ByteWriter startKey(KeyId keyId) {
    return keyId.writeTo(startKey());
  }

  /** Returns the prefix of all rows of this table. */
  public byte[] getPrefix() {
    return new byte[] {(byte) tag};
  }

  /** Returns whether {@code rowKey} is in this table's range. */
  public boolean hasRow(byte[] rowKey) {
    return rowKey[0] == tag;
  }

  /** Returns a reader at the first field of {@code rowKey}. */
  public static ByteReader readFields(byte[] rowKey) {
    return new ByteReader(rowKey, 1, rowKey.length - 1);
  }
}
