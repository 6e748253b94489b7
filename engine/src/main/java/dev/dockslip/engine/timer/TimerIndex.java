package dev.dockslip.engine.timer;

import dev.dockslip.engine.compat.BlockedTimerBackfill;
import dev.dockslip.engine.invocation.KeyData;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.PartitionHeader;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.key.KeyLoader;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.engine.limit.MemoryAccount;
import dev.dockslip.engine.limit.MemoryUse;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.LeaderHost;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys whose timers are due. Each key with timers has one hint, at or before its earliest
 * due time. Postponing a timer leaves the hint alone; it moves when it is reached. A key that is
 * busy when its timer is due moves to {@link Table#BLOCKED_TIMER} until it is idle again.
 *
 * <p>Two cursors read the hints. One covers those that were overdue at the end of the latest
 * outage, and the other all later ones, so that a backlog does not delay timers that are due now. A
 * prompt change of leader is no such outage. Each page of hints waits for a {@link KeyLookup}. The
 * hint of a key that has earlier input in a client stays in place, and a third cursor returns to
 * it, so that waiting writes nothing. A fourth returns to a key whose turn has ended before its due
 * timers did, without asking the clients again.
 */
public final class TimerIndex {
  /** Keeps a key that re-arms a timer in the past from starving the keys behind it. */
  private static final int MAX_FIRINGS_PER_HINT = 1024;

  /** Does the same for a key with many due timers and a slow handler. */
  private static final long MAX_NANOS_PER_HINT = TimeUnit.MILLISECONDS.toNanos(10);

  /** How many full pages a cursor looks up in one round trip to the clients. */
  private static final int MAX_PAGE_COUNT = 32;

  /** The pause between two passes over the waiting hints, if there are few. */
  private static final long RECHECK_DELAY_MILLIS = 250;

  /** Keeps those passes at about a tenth of the partition's time, however many hints wait. */
  private static final int RECHECKS_PER_MILLISECOND = 50;

  /** The approximate heap size of a hint with its key. */
  private static final int HINT_BYTES = 160;

  /** Covers the keys that can be in a detached run, or at the end of their turn. */
  private static final int MAX_KEPT_LOOKUP_COUNT = 2048;

  /** The timers that come due in a shorter time without a leader can still meet their deadline. */
  private static final long MIN_OUTAGE_MILLIS = 3000;

  /** The format from which a leader knows which hints were a backlog before its term. */
  private static final int OVERDUE_TIME_FORMAT_VERSION = 5;

  public record Hint(long time, KeyId keyId) {}

  record Page(ArrayDeque<Hint> hints, KeyLookup lookup) {}

  private final LeaderHost host;
  private final Journal journal;
  private final KeyLoader keyLoader;
  private final KnownClients clients;
  private final MemoryAccount memory;
  private final int pageSize;
  private final TimeIndex blockedTimers;
  private final BlockedTimerBackfill backfill;
  private Cursor overdueCursor;
  private Cursor currentCursor;
  private WaitingCursor waitingCursor;
  private ResumingCursor resumingCursor;

  /** See {@link #keepLookup}. Oldest first. */
  private final SequencedMap<KeyId, KeyLookup> keptLookups = new LinkedHashMap<>();

  /** A cursor may have passed this time, so new hints are later. */
  private long scannedTime;

  /** Timers up to this time may fire. */
  private long horizon;

  public TimerIndex(LeaderContext context, KeyLoader keyLoader, KnownClients clients) {
    this.keyLoader = keyLoader;
    this.clients = clients;
    host = context.host();
    journal = context.journal();
    pageSize = context.limits().pageRowCount();
    memory = context.host().openAccount(MemoryUse.CACHED_PRODUCERS);
    blockedTimers = new TimeIndex(journal, Table.BLOCKED_TIMER);
    backfill = new BlockedTimerBackfill(journal, blockedTimers, pageSize);
    PartitionHeader header = journal.getHeader();
    boolean isPromptSuccessor =
        storesOverdueTime() && context.clock().getOutageMillis() < MIN_OUTAGE_MILLIS;
    openCursors(header.firstHintTime, isPromptSuccessor ? header.overdueHintTime : header.time);
  }

  /** Makes all hints up to now overdue, after an outage within the term. */
  public void reopenCursors() {
    openCursors(Math.min(getFirstHintTime(), scannedTime), journal.getHeader().time);
  }

  public Cursor getOverdueCursor() {
    return overdueCursor;
  }

  public Cursor getCurrentCursor() {
    return currentCursor;
  }

  public Cursor getWaitingCursor() {
    return waitingCursor;
  }

  public Cursor getResumingCursor() {
    return resumingCursor;
  }

  /** Lets the key's further timers that {@code lookup} covers fire once it has a new hint. */
  public void keepLookup(KeyId keyId, KeyLookup lookup) {
    KeyLookup kept = keptLookups.get(keyId);
    keptLookups.putLast(
        keyId, kept != null && kept.time > lookup.releaseTime ? kept : lookup.copyResult(keyId));
    if (keptLookups.size() > MAX_KEPT_LOOKUP_COUNT) {
      keptLookups.pollFirstEntry();
    }
  }

  /**
   * Like {@link #keepLookup}, for a hint that has been replaced. A key that is behind with its
   * timers then has the clients' next answers before it needs them.
   */
  public void refreshLookup(KeyId keyId, KeyLookup lookup) {
    if (keptLookups.containsKey(keyId)) {
      keepLookup(keyId, lookup);
    }
  }

  /** Has the waiting cursor return to {@code hint}. Returns false if no memory is left for it. */
  public boolean addWaitingHint(Hint hint) {
    updateMemory();
    if (memory.isExhausted()) {
      return false;
    }
    waitingCursor.hints.add(hint);
    waitingCursor.firstTime = Math.min(waitingCursor.firstTime, hint.time());
    return true;
  }

  public long getHorizon() {
    return horizon;
  }

  public void setHorizon(long horizon) {
    this.horizon = horizon;
    scannedTime = Math.max(scannedTime, horizon);
    updateMemory();
  }

  /** Returns a lower bound on the time of the first unprocessed hint. */
  public long getFirstHintTime() {
    return Math.min(
        waitingCursor.getFirstTime(),
        Math.min(overdueCursor.getFirstTime(), currentCursor.getFirstTime()));
  }

  /** Returns for how long the oldest timer has been due without a committed invocation, or 0. */
  public long getLagMillis() {
    // Until it has read a page, the cursor knows only a lower bound from before the outage.
    overdueCursor.hasHintUpTo(Long.MAX_VALUE);
    currentCursor.refineFirstTime();
    return Math.max(
        0, journal.getHeader().time - Math.min(getFirstHintTime(), blockedTimers.getFirstTime()));
  }

  public boolean hasBlockedTimer() {
    return blockedTimers.getFirstTime() != TimeIndex.NO_TIME;
  }

  /** Continues to index the timers that were already blocked in format 1. */
  public void backfillBlockedTimers() {
    backfill.indexNextPage();
  }

  /** Records how far the next leader may skip, and which hints are a backlog. */
  public void saveProgress() {
    journal.getHeader().firstHintTime = Math.min(getFirstHintTime(), scannedTime);
    boolean hasBacklog = overdueCursor.getFirstTime() <= overdueCursor.lastTime;
    journal.getHeader().overdueHintTime =
        hasBacklog && storesOverdueTime() ? overdueCursor.lastTime : 0;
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
      if (dueTime <= scannedTime && hintDelayMillis == 0) {
        resumeKey(new Hint(latestHintTime, row.id), dueTime);
      }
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

  /** The hint is later than {@code dueTime}, so its own lookup would need further answers. */
  private void resumeKey(Hint hint, long dueTime) {
    KeyLookup lookup = keptLookups.get(hint.keyId());
    if (dueTime <= clients.getReleaseTime()) {
      lookup = new KeyLookup(dueTime, List.of(hint.keyId()));
    }
    if (lookup != null && dueTime <= lookup.time) {
      resumingCursor.addHint(hint, lookup);
    } else {
      keptLookups.remove(hint.keyId());
    }
  }

  private boolean storesOverdueTime() {
    return host.getPlacement().formatVersion() >= OVERDUE_TIME_FORMAT_VERSION;
  }

  private void openCursors(long firstHintTime, long overdueTime) {
    scannedTime = journal.getHeader().time;
    overdueCursor = new Cursor(firstHintTime, overdueTime);
    currentCursor = new Cursor(Math.max(firstHintTime, overdueTime + 1), Long.MAX_VALUE - 1);
    waitingCursor = new WaitingCursor();
    resumingCursor = new ResumingCursor();
    keptLookups.clear();
    clients.cancelLookups();
  }

  private void updateMemory() {
    memory.setUsedBytes(
        ((long) overdueCursor.hintCount + currentCursor.hintCount + waitingCursor.countHints())
            * HINT_BYTES);
  }

  private static byte[] createHintKey(KeyRow row) {
    return row.id.writeTo(Table.TIMER_HINT.startKey().writeLong(row.hintTime)).toByteArray();
  }

  private static byte[] createTimeKey(long time) {
    return Table.TIMER_HINT.startKey().writeLong(time).toByteArray();
  }

  /** Reads the hints of a time range in order, a page at a time. */
  public sealed class Cursor permits WaitingCursor, ResumingCursor {
    private final long lastTime;
    final ArrayDeque<Page> pages = new ArrayDeque<>();
    int hintCount;
    private byte[] nextKey;
    private int firingCount;
    private long firstFiringNanos;

    /** The reads of the first page's keys, once they have been requested. */
    private KeyLoader.@Nullable Batch pageKeys;

    /** A lower bound on the hints after the pages, which spares a scan while none is due. */
    private long nextTime;

    private Cursor(long firstTime, long lastTime) {
      this.lastTime = lastTime;
      nextKey = createTimeKey(firstTime);
      nextTime = firstTime;
    }

    /**
     * Returns whether a hint has been reached, and its key looked up and loaded. It may have been
     * removed since.
     */
    public boolean hasHint() {
      if (!hasHintUpTo(horizon)) {
        return false;
      }
      if (clients.pollLookup(getLookup())) {
        return pollPageLoaded();
      }
      // The next query covers these pages too, so a storm does not take a round trip per page.
      while (hintCount < MAX_PAGE_COUNT * pageSize
          && (hintCount < pageSize || !memory.isHalfExhausted())
          && addPage(horizon)) {
        clients.pollLookup(pages.getLast().lookup());
      }
      return false;
    }

    private boolean pollPageLoaded() {
      if (pageKeys == null) {
        pages.element().hints().forEach(hint -> keyLoader.addKey(hint.keyId()));
        pageKeys = keyLoader.getOpenBatch();
      }
      return pageKeys.pollLoaded();
    }

    private boolean hasHintUpTo(long time) {
      return !pages.isEmpty() || addPage(time);
    }

    public Hint getHint() {
      return pages.element().hints().element();
    }

    /** Returns the lookup that covers the current hint's key. */
    public KeyLookup getLookup() {
      return pages.element().lookup();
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
      pages.element().hints().remove();
      hintCount--;
      firingCount = 0;
      if (pages.element().hints().isEmpty()) {
        pages.remove();
        pageKeys = null;
      }
    }

    public long getFirstTime() {
      return !pages.isEmpty() ? getHint().time() : nextTime <= lastTime ? nextTime : Long.MAX_VALUE;
    }

    /** Raises the lower bound of a cursor that has no page to the time of its next hint. */
    private void refineFirstTime() {
      if (pages.isEmpty() && nextTime < journal.getHeader().time) {
        nextTime = Long.MAX_VALUE;
        journal.scan(
            Table.TIMER_HINT.getPrefix(),
            nextKey,
            (key, _) -> {
              nextTime = Table.readFields(key).readLong();
              return false;
            });
      }
    }

    /** Returns the next page's hints, which may be none. */
    List<Hint> readHints(long time) {
      // A page waits for its latest hint, so released hints share none with later ones.
      List<Hint> released = scanHints(Math.min(time, clients.getReleaseTime()));
      return released.isEmpty() ? scanHints(time) : released;
    }

    private List<Hint> scanHints(long time) {
      long limitTime = Math.min(time, lastTime);
      if (nextTime > limitTime) {
        return List.of();
      }
      List<Hint> hints = new ArrayList<>();
      byte[] startKey = nextKey;
      nextKey = createTimeKey(limitTime + 1);
      nextTime = Long.MAX_VALUE;
      journal.scan(
          Table.TIMER_HINT.getPrefix(),
          startKey,
          (key, _) -> {
            ByteReader fields = Table.readFields(key);
            long hintTime = fields.readLong();
            if (hintTime <= limitTime && hints.size() < pageSize) {
              hints.add(new Hint(hintTime, KeyId.readFrom(fields)));
              return true;
            }
            nextTime = hintTime;
            if (hintTime <= limitTime) {
              nextKey = key;
            }
            return false;
          });
      return hints;
    }

    private boolean addPage(long time) {
      List<Hint> hints = readHints(time);
      if (!hints.isEmpty()) {
        long latestTime = hints.stream().mapToLong(Hint::time).max().orElseThrow();
        List<KeyId> keyIds = hints.stream().map(Hint::keyId).toList();
        pages.add(new Page(new ArrayDeque<>(hints), new KeyLookup(latestTime, keyIds)));
        hintCount += hints.size();
      }
      return !hints.isEmpty();
    }
  }

  /**
   * Reads hints that come with a lookup, and whose keys have just been saved. The current cursor
   * reads them too, so any may be dropped.
   */
  private final class ResumingCursor extends Cursor {
    ResumingCursor() {
      super(/* firstTime= */ 0, /* lastTime= */ 0);
    }

    void addHint(Hint hint, KeyLookup lookup) {
      if (hintCount < MAX_KEPT_LOOKUP_COUNT) {
        pages.add(new Page(new ArrayDeque<>(List.of(hint)), lookup));
        hintCount++;
      }
    }

    /** A hint waits for its own time, so that other keys get their turn. */
    @Override
    public boolean hasHint() {
      return hintCount > 0 && getHint().time() <= horizon && clients.pollLookup(getLookup());
    }
  }

  /** Passes over the hints whose keys had earlier input in a client, again and again. */
  private final class WaitingCursor extends Cursor {
    final ArrayDeque<Hint> hints = new ArrayDeque<>();

    /** A lower bound on the times of {@link #hints} and of the pages. */
    long firstTime = Long.MAX_VALUE;

    /** How many of {@link #hints} belong to the current pass. */
    private int remainingCount;

    private long nextPassTime;

    WaitingCursor() {
      super(/* firstTime= */ 0, /* lastTime= */ 0);
    }

    int countHints() {
      return hints.size() + hintCount;
    }

    @Override
    public long getFirstTime() {
      return countHints() == 0 ? Long.MAX_VALUE : firstTime;
    }

    @Override
    List<Hint> readHints(long time) {
      if (remainingCount + hintCount == 0 && time >= nextPassTime) {
        remainingCount = hints.size();
        nextPassTime = time + RECHECK_DELAY_MILLIS + remainingCount / RECHECKS_PER_MILLISECOND;
        firstTime = hints.stream().mapToLong(Hint::time).min().orElse(Long.MAX_VALUE);
      }
      if (remainingCount == 0) {
        return List.of();
      }
      int count = Math.min(remainingCount, pageSize);
      remainingCount -= count;
      return Stream.generate(hints::remove).limit(count).toList();
    }
  }
}
