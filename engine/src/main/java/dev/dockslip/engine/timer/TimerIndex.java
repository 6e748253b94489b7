package dev.dockslip.engine.timer;

import dev.dockslip.engine.compat.BlockedTimerBackfill;
import dev.dockslip.engine.invocation.KeyData;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.key.KeyLoader;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys whose timers are due. Each key with timers has one hint, at or before its earliest
 * due time. Postponing a timer leaves the hint alone; it moves when it is reached. A key that is
 * busy when its timer is due moves to {@link Table#BLOCKED_TIMER} until it is idle again.
 *
 * <p>Two cursors read the hints. One covers those that were overdue at the end of the latest
 * outage, and the other all later ones, so that a backlog does not delay timers that are due now.
 */
public final class TimerIndex {
  /** Keeps a key that re-arms a timer in the past from starving the keys behind it. */
  private static final int MAX_FIRINGS_PER_HINT = 1024;

  /** Does the same for a key with many due timers and a slow handler. */
  private static final long MAX_NANOS_PER_HINT = TimeUnit.MILLISECONDS.toNanos(10);

  public record Hint(long time, KeyId keyId) {}

  private final Journal journal;
  private final KeyLoader keyLoader;
  private final int pageSize;
  private final TimeIndex blockedTimers;
  private final BlockedTimerBackfill backfill;
  private Cursor overdueCursor;
  private Cursor currentCursor;

  /** A cursor may have passed this time, so new hints are later. */
  private long scannedTime;

  /** Timers up to this time may fire. */
  private long horizon;

  public TimerIndex(Journal journal, KeyLoader keyLoader, int pageSize) {
    this.pageSize = pageSize;
    this.keyLoader = keyLoader;
    this.journal = journal;
    blockedTimers = new TimeIndex(journal, Table.BLOCKED_TIMER);
    backfill = new BlockedTimerBackfill(journal, blockedTimers, pageSize);
    openCursors(journal.getHeader().firstHintTime);
  }

  /** Makes all hints up to now overdue, after an outage within the term. */
  public void reopenCursors() {
    openCursors(Math.min(getFirstHintTime(), scannedTime));
  }

  Cursor getOverdueCursor() {
    return overdueCursor;
  }

  /** Returns another cursor over the overdue hints, whose progress is not saved. */
  Cursor createOverdueLookahead() {
    return new Cursor(overdueCursor.nextTime, overdueCursor.lastTime);
  }

  public Cursor getCurrentCursor() {
    return currentCursor;
  }

  public long getHorizon() {
    return horizon;
  }

  public void setHorizon(long horizon) {
    this.horizon = horizon;
    scannedTime = Math.max(scannedTime, horizon);
  }

  /** Returns a lower bound on the time of the first unprocessed hint. */
  public long getFirstHintTime() {
    return Math.min(overdueCursor.getFirstTime(), currentCursor.getFirstTime());
  }

  /** Returns for how long the oldest timer has been due without a committed invocation, or 0. */
  public long getLagMillis() {
    return Math.max(
        0, journal.getHeader().time - Math.min(getFirstHintTime(), blockedTimers.getFirstTime()));
  }

  public boolean hasBlockedTimer() {
    return blockedTimers.getFirstTime() != TimeIndex.NO_TIME;
  }

  /** Continues to index the timers that were already blocked in format 1. */
  void backfillBlockedTimers() {
    backfill.indexNextPage();
  }

  /** Records how far the next leader may skip. */
  public void saveProgress() {
    journal.getHeader().firstHintTime = Math.min(getFirstHintTime(), scannedTime);
  }

  /** Gives {@code row} the hint or the {@link Table#BLOCKED_TIMER} row that its timers need. */
  public void updateHint(KeyRow row, long hintDelayMillis) {
    long dueTime = row.data.getFirstDueTime();
    long latestHintTime = Math.max(dueTime, scannedTime + 1 + hintDelayMillis);
    boolean isReachedTooEarly = row.hintTime <= scannedTime && dueTime > scannedTime;
    if (row.hintTime > latestHintTime || isReachedTooEarly || row.isEmpty()) {
      removeHint(row);
    }
    boolean isBlocked = row.isBusy() && dueTime <= scannedTime;
    if (row.hintTime == 0 && dueTime != KeyData.NO_DUE_TIME && !isBlocked) {
      row.hintTime = latestHintTime;
      journal.insert(createHintKey(row), RowWriter.EMPTY_VALUE);
      currentCursor.nextTime = Math.min(currentCursor.nextTime, latestHintTime);
    }
    if (row.getBlockedDueTime() != row.storedBlockedDueTime) {
      byte[] suffix = row.id.writeTo(new ByteWriter()).toByteArray();
      blockedTimers.remove(row.storedBlockedDueTime, suffix);
      blockedTimers.add(row.getBlockedDueTime(), suffix);
    }
  }

  public void removeHint(KeyRow row) {
    if (row.hintTime != 0) {
      journal.delete(createHintKey(row));
      row.hintTime = 0;
    }
  }

  private void openCursors(long firstHintTime) {
    scannedTime = journal.getHeader().time;
    overdueCursor = new Cursor(firstHintTime, scannedTime);
    currentCursor = new Cursor(scannedTime + 1, Long.MAX_VALUE - 1);
  }

  private static byte[] createHintKey(KeyRow row) {
    return row.id.writeTo(Table.TIMER_HINT.startKey().writeLong(row.hintTime)).toByteArray();
  }

  /** Reads the hints of a time range in order, a page at a time. */
  public final class Cursor {
    final long lastTime;
    private final ArrayDeque<Hint> page = new ArrayDeque<>();
    private byte[] nextKey;
    private int firingCount;
    private long firstFiringNanos;

    /** The reads of the page's keys, once they have been requested. */
    private KeyLoader.@Nullable Batch pageKeys;

    /** A lower bound on the hints after the page, which spares a scan while none is due. */
    private long nextTime;

    private Cursor(long firstTime, long lastTime) {
      this.lastTime = lastTime;
      nextKey = createTimeKey(firstTime);
      nextTime = firstTime;
    }

    /**
     * Returns whether a hint has been reached and its key loaded. It may have been removed since.
     */
    public boolean hasHint() {
      return hasLoadedHintUpTo(horizon);
    }

    boolean hasLoadedHintUpTo(long time) {
      if (!hasHintUpTo(time)) {
        return false;
      }
      if (pageKeys == null) {
        page.forEach(hint -> keyLoader.addKey(hint.keyId()));
        pageKeys = keyLoader.getOpenBatch();
      }
      return pageKeys.pollLoaded();
    }

    boolean hasHintUpTo(long time) {
      if (page.isEmpty() && nextTime <= Math.min(time, lastTime)) {
        readPage(Math.min(time, lastTime));
      }
      return !page.isEmpty();
    }

    public Hint getHint() {
      return page.element();
    }

    /** Counts a firing for the current hint, and returns whether it is within the hint's limits. */
    public boolean admitFiring(long nowNanos) {
      if (firingCount++ == 0) {
        firstFiringNanos = nowNanos;
      }
      return firingCount <= MAX_FIRINGS_PER_HINT
          && nowNanos - firstFiringNanos < MAX_NANOS_PER_HINT;
    }

    public void advance() {
      page.remove();
      firingCount = 0;
    }

    public long getFirstTime() {
      return !page.isEmpty()
          ? page.element().time()
          : nextTime <= lastTime ? nextTime : Long.MAX_VALUE;
    }

    private void readPage(long limitTime) {
      pageKeys = null;
      byte[] startKey = nextKey;
      nextKey = createTimeKey(limitTime + 1);
      nextTime = Long.MAX_VALUE;
      journal.scan(
          Table.TIMER_HINT.getPrefix(),
          startKey,
          (key, _) -> {
            ByteReader fields = Table.readFields(key);
            long time = fields.readLong();
            if (time <= limitTime && page.size() < pageSize) {
              page.add(new Hint(time, KeyId.readFrom(fields)));
              return true;
            }
            nextTime = time;
            if (time <= limitTime) {
              nextKey = key;
            }
            return false;
          });
    }

    private static byte[] createTimeKey(long time) {
      return Table.TIMER_HINT.startKey().writeLong(time).toByteArray();
    }
  }
}
