package dev.dockslip.engine.key;

import static java.util.Objects.requireNonNullElseGet;

import dev.dockslip.engine.input.InboxQuota;
import dev.dockslip.engine.input.QueuedArrivals;
import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.SectionedRow;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.scheduler.RunnableKeys;
import dev.dockslip.engine.timer.KnownClients;
import dev.dockslip.engine.timer.TimeIndex;
import dev.dockslip.engine.timer.TimerIndex;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.storage.state.RowReader;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Loads and saves keys with their inboxes and open invocations, and keeps the indexes in step. */
public final class KeyStore {
  /** Starts an inbox row. Up to format 3, a row starts with its submit time instead. */
  private static final int INBOX_ROW_VERSION = 2;

  /** Bounds the work of one step for a firing ahead of a long inbox. */
  private static final int MAX_WATERMARK_SCAN_COUNT = 1024;

  /** These two bound the memory of {@link #inboxTimesByKey}. */
  private static final int MAX_SCANNED_INBOX_COUNT = 64;

  private static final int MAX_INBOX_TIME_COUNT = 4096;

  /**
   * An input that waits for its key.
   *
   * @param submitTime an upper bound, which decides the order with timers
   * @param earliestTime a lower bound, within the watermark's tolerance, which limits the watermark
   *     of the firings ahead of it
   * @param watermark the partition's when the item was added, and so a lower bound on the submit
   *     times of the items behind it
   */
  public record InboxItem(
      long submitTime, long earliestTime, long watermark, Invocation invocation) {}

  private final Journal journal;
  private final RowReader synchronizedRows;
  private final TimerIndex timers;
  private final RunnableKeys runQueue;
  private final InboxQuota inboxQuota;
  private final QueuedArrivals arrivals;
  private final KnownClients clients;
  private final DictionaryBuilder dictionaryBuilder;
  private final ByteWriter scratch = new ByteWriter();

  /** The inboxes whose scan took several steps, until they are empty. */
  private final Map<KeyId, InboxTimes> inboxTimesByKey = new HashMap<>();

  /** The row of the latest save, until a load takes it. Nothing else writes a key's main row. */
  private @Nullable KeyRow lastSavedRow;

  public KeyStore(
      LeaderContext context,
      TimerIndex timers,
      RunnableKeys runQueue,
      InboxQuota inboxQuota,
      QueuedArrivals arrivals,
      KnownClients clients) {
    journal = context.journal();
    synchronizedRows = context.host().getSynchronizedRows();
    dictionaryBuilder =
        new DictionaryBuilder(
            journal, /* addsNames= */ context.settings().erasureDeadline() == null);
    this.timers = timers;
    this.runQueue = runQueue;
    this.inboxQuota = inboxQuota;
    this.arrivals = arrivals;
    this.clients = clients;
  }

  /** Returns a private copy of the key's stored row. */
  public KeyRow load(KeyId id) {
    KeyRow row = lastSavedRow;
    if (row != null && row.id.equals(id)) {
      lastSavedRow = null;
      return row;
    }
    return new KeyRow(
        id, journal.get(id.getRowKey()), synchronizedRows, dictionaryBuilder.getDictionary());
  }

  /** Stores {@code row}, which must not be used afterwards. */
  public void save(KeyRow row) {
    save(row, /* hintDelayMillis= */ 0);
  }

  /**
   * Like {@link #save(KeyRow)}, but a due timer's new hint is reached {@code hintDelayMillis}
   * later.
   */
  public void save(KeyRow row, long hintDelayMillis) {
    KeyIndex.updateRows(journal, row);
    if (!row.hadOwnRows && row.data.hasOwnRows()) {
      journal.createBundle(row.id);
    }
    if (!row.data.getRows().isEmpty()) {
      row.data.getRows().applyTo(new KeyDataWriter(journal, row.lastRecordIndex != 0));
    }
    dictionaryBuilder.offerLiterals(row.id, row.data);
    timers.updateHint(row, hintDelayMillis);
    updateIndex(Table.RUNNABLE_KEY, row.id, row.wasRunnable, row.isRunnable());
    updateIndex(Table.PAUSED_KEY, row.id, row.wasPaused, row.isPaused());
    if (row.wasPaused != row.isPaused()) {
      journal.getHeader().pausedKeyCount += row.wasPaused ? -1 : 1;
    }
    if (row.isRunnable()) {
      runQueue.add(row.id, /* hasDueTimer= */ row.getBlockedDueTime() != TimeIndex.NO_TIME);
    }

    if (row.isEmpty()) {
      journal.delete(row.id.getRowKey());
      lastSavedRow = null;
    } else {
      boolean isNew = row.stored.getLength() == 0;
      if (isNew && row.lastRecordIndex == 0) {
        row.firstRecordIndex = journal.estimateOpenIndex();
      }
      SectionedRow encoded = row.encode(scratch.clear());
      if (isNew) {
        journal.put(row.id.getRowKey(), encoded.bytes());
      } else {
        journal.patch(row.id.getRowKey(), row.stored, encoded, Integer.MAX_VALUE);
      }
      row.stored = encoded;
      row.markUnchanged();
      lastSavedRow = row;
    }
  }

  /** Lets the next run of a saved key pass the keys that wait in turn. */
  public void expediteKey(KeyId keyId) {
    runQueue.expediteKey(keyId);
  }

  /** Returns whether a new input or a due timer of the key has to wait. */
  public boolean mustWait(KeyRow row) {
    return row.isBusy() || runQueue.isHeld(row.id);
  }

  /**
   * Appends a call result or a redrive. It overtakes the key's queued and buffered inputs, so it
   * takes their time: a later one would fire the timers that they may cancel.
   */
  public void appendUnqueuedInput(KeyRow row, Invocation invocation) {
    appendUnqueuedInput(row, invocation, /* minTime= */ 0);
  }

  /** Likewise for an input that must follow the timers up to {@code minTime}. */
  public void appendUnqueuedInput(KeyRow row, Invocation invocation, long minTime) {
    long time = clients.getReleaseTime();
    boolean mayFollowTimer = mustWait(row) || row.data.getFirstDueTime() <= time;
    appendToInbox(
        row,
        Math.max(
            minTime, mayFollowTimer ? Math.min(time, arrivals.findNextQueuedTime(row.id)) : time),
        journal.getHeader().time,
        invocation);
  }

  /**
   * Returns whether an input from {@code time} would fire a timer of the key ahead of a queued or
   * buffered input, which may cancel it.
   */
  public boolean mayOvertakeCancellation(KeyRow row, long time) {
    if (row.data.getFirstDueTime() > time) {
      return false;
    }
    clients.pollReleaseTime(time);
    return clients.getReleaseTime() < time || arrivals.hasInputBefore(row.id, time);
  }

  public void appendToInbox(KeyRow row, long submitTime, long earliestTime, Invocation invocation) {
    long watermark = clients.getWatermark();
    appendToInbox(
        row, new InboxItem(submitTime, Math.max(earliestTime, watermark), watermark, invocation));
  }

  public void appendToInbox(KeyRow row, InboxItem item) {
    byte[] key = createInboxKey(row, row.inboxTail++);
    ByteWriter value =
        scratch
            .clear()
            .writeVarint(INBOX_ROW_VERSION)
            .writeVarint(item.submitTime())
            .writeVarint(item.submitTime() - item.earliestTime())
            .writeVarint(Math.max(0, item.submitTime() - item.watermark()));
    item.invocation().writeRowTo(value);
    journal.insert(key, value.toByteArray());
    inboxQuota.countAddedItem(row, key.length + value.getSize());
    if (row.isRunnable()) {
      runQueue.countAppendedInput(row.id);
    }
  }

  public InboxItem getInboxHead(KeyRow row) {
    return getInboxItem(row, row.inboxHead);
  }

  /**
   * Returns a time, up to {@code maxTime}, before which all of the key's inputs have run. It is
   * empty if the scan of a long inbox has to continue in another call.
   */
  public OptionalLong pollWatermark(KeyRow row, long maxTime) {
    InboxTimes times = requireNonNullElseGet(inboxTimesByKey.get(row.id), InboxTimes::new);
    times.removeItemsBefore(row.inboxHead);
    for (int count = 0; times.getUnreadWatermark() < times.getEarliestTime(maxTime); count++) {
      long earliestTime = times.getEarliestTime(maxTime);
      if (times.getEndSequence() == row.inboxTail) {
        long watermark = Math.min(earliestTime, clients.getArrivalWatermark());
        return OptionalLong.of(
            arrivals.hasInputBefore(row.id, watermark)
                ? arrivals.findNextQueuedTime(row.id)
                : watermark);
      }
      if (count == MAX_WATERMARK_SCAN_COUNT || times.getSize() == MAX_INBOX_TIME_COUNT) {
        boolean mayBeComplete = Math.min(earliestTime, clients.getArrivalWatermark()) == maxTime;
        return mayBeComplete && tryKeepInboxTimes(row.id, times)
            ? OptionalLong.empty()
            : OptionalLong.of(times.getUnreadWatermark());
      }
      times.addItem(getInboxItem(row, times.getEndSequence()));
    }
    return OptionalLong.of(times.getEarliestTime(maxTime));
  }

  private boolean tryKeepInboxTimes(KeyId keyId, InboxTimes times) {
    if (inboxTimesByKey.size() < MAX_SCANNED_INBOX_COUNT) {
      inboxTimesByKey.put(keyId, times);
    }
    return times.getSize() < MAX_INBOX_TIME_COUNT && inboxTimesByKey.containsKey(keyId);
  }

  private InboxItem getInboxItem(KeyRow row, long sequence) {
    return readInboxItem(new ByteReader(journal.getExisting(createInboxKey(row, sequence))));
  }

  /** Reads the value of a {@link Table#INBOX} row. */
  public static InboxItem readInboxItem(ByteReader reader) {
    long versionOrTime = reader.readVarint();
    if (versionOrTime != INBOX_ROW_VERSION) {
      return new InboxItem(
          versionOrTime, versionOrTime, versionOrTime, Invocation.readRowFrom(reader));
    }
    long submitTime = reader.readVarint();
    return new InboxItem(
        submitTime,
        submitTime - reader.readVarint(),
        submitTime - reader.readVarint(),
        Invocation.readRowFrom(reader));
  }

  public void removeInboxHead(KeyRow row) {
    byte[] key = createInboxKey(row, row.inboxHead++);
    inboxQuota.countRemovedItem(row, key.length + journal.getExisting(key).length);
    journal.delete(key);
    if (row.getInboxSize() == 0) {
      row.inboxHead = 0;
      row.inboxTail = 0;
      if (!inboxTimesByKey.isEmpty()) {
        inboxTimesByKey.remove(row.id);
      }
    }
  }

  public Invocation getOpenInvocation(KeyRow row) {
    return Invocation.readRowFrom(
        new ByteReader(journal.getExisting(createOpenInvocationKey(row))));
  }

  /** Pins {@code invocation} as the key's next, or replaces the pinned one with a later version. */
  public void putOpenInvocation(KeyRow row, Invocation invocation) {
    if (row.hasOpenInvocation) {
      removeOpenInvocation(row);
    }
    journal.putBacklog(createOpenInvocationKey(row), invocation.writeRowTo(scratch.clear()));
    row.hasOpenInvocation = true;
  }

  public void removeOpenInvocation(KeyRow row) {
    journal.removeBacklog(createOpenInvocationKey(row));
    row.hasOpenInvocation = false;
  }

  private void updateIndex(Table table, KeyId id, boolean wasListed, boolean isListed) {
    if (isListed && !wasListed) {
      journal.insert(table.startKey(id).toByteArray(), RowWriter.EMPTY_VALUE);
    } else if (wasListed && !isListed) {
      journal.delete(table.startKey(id).toByteArray());
    }
  }

  private static byte[] createInboxKey(KeyRow row, long sequence) {
    return Table.INBOX.startKey(row.id).writeLong(sequence).toByteArray();
  }

  private static byte[] createOpenInvocationKey(KeyRow row) {
    return Table.OPEN_INVOCATION.startKey(row.id).toByteArray();
  }
}
