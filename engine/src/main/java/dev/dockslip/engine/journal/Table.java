package dev.dockslip.engine.journal;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The kinds of ordered rows, each with the fields of its keys. A key starts with the table's tag.
 * Tag 0 belongs to the point rows: each key's main row, and the {@link PartitionHeader}.
 */
public enum Table {
  /** Key, kind, name: large values, map entries and the timers that overflow the main row. */
  KEY_DATA(1, Owner.KEY),
  /** Key, sequence: an input that waits for its key. */
  INBOX(2, Owner.KEY),
  /** Key: the invocation that has started and must be the key's next to commit. */
  OPEN_INVOCATION(3, Owner.KEY),
  /** Key: an index of the keys that have an open invocation or inbox item to run. */
  RUNNABLE_KEY(4, Owner.KEY),
  /** Key: an index of the paused keys. */
  PAUSED_KEY(5, Owner.KEY),
  /** Time, key: none of the key's timers needs attention before this time. */
  TIMER_HINT(6, Owner.TIMED_KEY),
  /** Producer: its epoch and positions. */
  PRODUCER(7, Owner.PRODUCER),
  /**
   * Producer, position: an input's outcome, unless it was processed without a reply, and its key's
   * hash.
   */
  INPUT_RESULT(8, Owner.DERIVED),
  /** Producer, range, last position: the checksums of consecutive inputs of a named producer. */
  INPUT_CHECKSUMS(30, Owner.PRODUCER),
  /** Index: the positions and checksums that one log entry has added to the rows of producers. */
  PRODUCER_UPDATES(32, Owner.PRODUCER),
  /** Producer: the token that it has stored with its position. */
  PRODUCER_TOKEN(31, Owner.PRODUCER),
  /** Stream: the sequence numbers and subscriptions of an output or outbox. */
  STREAM(9, Owner.PARTITION),
  /** Stream, first sequence: consecutive emits of one log entry. */
  STREAM_BLOCK(10, Owner.PARTITION),
  /** One row, from format 5: when subscriptions were recently deleted. */
  DELETED_SUBSCRIPTIONS(90, Owner.ALL_KEYS),
  /** Service, priority, sequence: a committed request that has no result yet. */
  CALL(11, Owner.DERIVED),
  /** Key, call id: a request that is past its deadline or stopped, and waits for an operator. */
  EXPIRED_CALL(12, Owner.KEY),
  /** Key, invocation id: a failed invocation that can be redriven. */
  DEAD_LETTER(13, Owner.KEY),
  /**
   * Day, key, idempotency key: the payload hash and outcome of a single event. With an empty last
   * field: the id of the last command that paused or resumed the key.
   */
  IDEMPOTENCY_KEY(14, Owner.TIMED_KEY),
  /** Due time, key: an index of the busy keys whose earliest timer is due. They have no hint. */
  BLOCKED_TIMER(15, Owner.TIMED_KEY),
  /** Key, call id: the row key of that {@link #CALL} row. */
  CALL_BY_KEY(16, Owner.KEY),
  /** Time, the row key of a {@link #CALL} row: when a wait for that call or its attempts ends. */
  CALL_TIMEOUT(17, Owner.DERIVED),
  /** Sequence: whether that at-most-once call may have been sent. */
  CALL_MARKER(18, Owner.ALL_KEYS),
  /** No field: the last call that may have had an attempt, from a handover to the next commit. */
  CALL_HANDOVER(19, Owner.ALL_KEYS),
  /** Key: the long runs of its open invocation that have started and not ended. */
  UNFINISHED_RUN_COUNT(21, Owner.KEY),
  /** Key: the runs of its open invocation that have ended with an inconclusive violation. */
  VIOLATION_COUNT(35, Owner.KEY),
  /** The key of a backlog row, index: a key that owns part of that row. */
  BACKLOG_SAMPLE(24, Owner.DERIVED),
  /**
   * Client id: a client for whose input timers wait, and since when it owes an answer, if for long.
   */
  KNOWN_CLIENT(40, Owner.ALL_KEYS),

  /** One row, while calls are suspended: what a recovery or a restore has lost. */
  RECOVERY_LOSS(50, Owner.ALL_KEYS),
  /** Kind, id: a name or a schema to which main rows refer. */
  ROW_DICTIONARY(60, Owner.ALL_KEYS),
  /** One row, in the child of a split: how far it has imported its parent's rows. */
  SPLIT_IMPORT(70, Owner.PARTITION),
  /** Child: the range that this partition has given to it, and the streams' ends at the cutover. */
  SPLIT_CHILD(71, Owner.PARTITION),
  /** Child: the batch that activates it, until all its voters have that. */
  SPLIT_BATCH(72, Owner.PARTITION),
  /** One row, in the child of a split: the partitions whose logs hold its keys' earlier records. */
  SPLIT_ANCESTRY(73, Owner.PARTITION),
  /** One row, in the child of a split: the streams that wait for those of its parent. */
  SPLIT_HOLDS(74, Owner.PARTITION),
  /** Key type, attribute, the attribute's value, hash, key: the indexes that list a type's keys. */
  KEY_INDEX(80, Owner.DERIVED),
  /** Key type, name: a broadcast's payload hash, and its next position in {@link #KEY_INDEX}. */
  BROADCAST(81, Owner.ALL_KEYS),
  /** Key, command id: an unfinished erasure. After a split, the parent may keep the key's emits. */
  ERASURE(82, Owner.ALL_KEYS),
  /**
   * Day, the key's hash, a digest of the rest: an {@link #IDEMPOTENCY_KEY} row of an erased key.
   */
  ERASED_IDEMPOTENCY_KEY(83, Owner.TIMED_HASH),
  /**
   * The key's hash, a digest: an input that the key had consumed before its erasure, and that a
   * restore has lost.
   */
  ERASED_INPUT(84, Owner.HASH),
  /**
   * Key, time, call id: a call that a restore or recovery has lost, until a leader has paused its
   * key.
   */
  LOST_CALL(85, Owner.KEY),
  /** Outbox id: the origins of its messages in the last entry that has admitted any. */
  MESSAGE_ORIGINS(86, Owner.ALL_KEYS),
  /**
   * Outbox id: its sender's last recovery whose orphans are stored, and the position before them. A
   * restore that needs another search appends its id.
   */
  ORPHAN_SEARCH(87, Owner.ALL_KEYS),
  /** Origin: an admitted message whose sending a recovery has lost, until it is repeated. */
  ORPHAN_MESSAGE(88, Owner.ALL_KEYS),
  /** One row: the last recovery whose {@link #LOST_CALL} rows were all stored. */
  LOST_CALL_SEARCH(89, Owner.ALL_KEYS),
  /** One row: until when an event with an idempotency key can repeat a lost one. */
  REPETITION_WINDOW(91, Owner.ALL_KEYS),
  /**
   * Outbox id: the commit times of its undelivered messages, from a handover to the next commit.
   */
  OUTBOX_HANDOVER(92, Owner.PARTITION);

  /** Whom a table's rows belong to, which decides where a split puts them. */
  public enum Owner {
    /** The key in the row key's first field. */
    KEY,
    /** The key that follows a time or a day in the row key. */
    TIMED_KEY,
    /** The key whose hash follows a day in the row key. */
    TIMED_HASH,
    /** The key whose hash is the row key's first field. */
    HASH,
    /** A key that is derived from the row's value, or from another row. */
    DERIVED,
    /** A producer, which sends to parent and child. Both get the row. */
    PRODUCER,
    /** No single key. Both parent and child get the row. */
    ALL_KEYS,
    /** The partition itself. The row stays in the parent. */
    PARTITION
  }

  private static final @Nullable Table[] TABLES_BY_TAG = new Table[Byte.MAX_VALUE];

  static {
    for (Table table : values()) {
      TABLES_BY_TAG[table.tag] = table;
    }
  }

  private final int tag;
  private final Owner owner;

  Table(int tag, Owner owner) {
    this.tag = tag;
    this.owner = owner;
  }

  /** Returns the table of {@code rowKey} or of a prefix, or null for a point row. */
  public static @Nullable Table findTable(byte[] rowKey) {
    return TABLES_BY_TAG[rowKey[0]];
  }

  /** Returns whether the rows count toward the backlog quota. */
  public boolean isBacklog() {
    return switch (this) {
      case INBOX, OPEN_INVOCATION, STREAM_BLOCK, CALL, EXPIRED_CALL, DEAD_LETTER -> true;
      default -> false;
    };
  }

  public Owner getOwner() {
    return owner;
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
