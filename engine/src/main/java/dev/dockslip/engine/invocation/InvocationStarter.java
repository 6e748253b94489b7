package dev.dockslip.engine.invocation;

import dev.dockslip.engine.input.Announcements;
import dev.dockslip.engine.input.InputOutcomes;
import dev.dockslip.engine.input.QueuedArrivals;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.PartitionHeader;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.engine.key.KeyStore;
import dev.dockslip.engine.processor.LeaderClock;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.scheduler.RunnableKeys;
import dev.dockslip.engine.timer.TimerIndex;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides what each key runs next, which gives every key one serial order. */
public final class InvocationStarter {
  /** When a timer behind a queued input is checked again, in case that input is refused or lost. */
  private static final long DEFERRED_HINT_DELAY_MILLIS = 500;

  private final LeaderContext context;
  private final KeyStore keys;
  private final RunBackoffs backoffs;
  private final TimerIndex timers;
  private final QueuedArrivals arrivals;
  private final Function<Trigger.Event, InputOutcomes> outcomes;
  private InvocationEnvironment environment;

  public InvocationStarter(
      LeaderContext context,
      KeyStore keys,
      RunnableKeys runQueue,
      TimerIndex timers,
      QueuedArrivals arrivals,
      Function<Trigger.Event, InputOutcomes> outcomes) {
    this.context = context;
    this.keys = keys;
    backoffs = new RunBackoffs(context, runQueue);
    this.timers = timers;
    this.arrivals = arrivals;
    this.outcomes = outcomes;
    environment =
        context
            .invocations()
            .withFirstInvocationTime(context.journal().getHeader().firstInvocationTime);
  }

  /** Starts a new event, or puts it into the inbox if anything has to run before it. */
  public @Nullable Execution startEvent(KeyRow row, Trigger.Event event, long arrivalTime) {
    if (!keys.mustWait(row) && arrivalTime < row.data.getFirstDueTime()) {
      return startInvocation(row, event, Execution.Source.BATCH);
    }
    keys.appendToInbox(row, new KeyStore.InboxItem(arrivalTime, Invocation.createUnstarted(event)));
    keys.save(row);
    outcomes.apply(event).reportAccepted(row.id, event);
    return null;
  }

  /** Starts a key's open invocation, or else the earlier of its first timer and inbox item. */
  public @Nullable Execution startWaitingInput(KeyId keyId) {
    KeyRow row = keys.load(keyId);
    if (!row.isRunnable()) {
      return null;
    }
    if (row.hasOpenInvocation) {
      Invocation invocation = keys.getOpenInvocation(row);
      return invocation.failureCount() > 0 && backoffs.resumeBackoff(keyId)
          ? null
          : new Execution(environment, row, invocation, Execution.Source.OPEN_INVOCATION);
    }
    KeyStore.InboxItem item = keys.getInboxHead(row);
    if (row.data.getFirstDueTime() <= item.arrivalTime()) {
      return startInvocation(row, row.data.getFirstTimer(), Execution.Source.TIMER);
    }
    return item.invocation().redriven()
        ? new Execution(environment, row, item.invocation(), Execution.Source.INBOX)
        : startInvocation(
            row, item.invocation().trigger(), item.invocation().pin(), Execution.Source.INBOX);
  }

  /**
   * Starts the first due timer of the key at {@code cursor}. The cursor advances when that key is
   * busy, has an earlier queued or announced input, has no due timer left or has had its turn, and
   * the hint is then replaced.
   */
  public @Nullable Execution startTimer(TimerIndex.Cursor cursor) {
    TimerIndex.Hint hint = cursor.getHint();
    KeyRow row = keys.load(hint.keyId());
    if (row.hintTime == hint.time()) {
      long dueTime = row.data.getFirstDueTime();
      boolean isDue = !keys.mustWait(row) && dueTime <= timers.getHorizon();
      long delayMillis = isDue ? deferTimer(row.id, dueTime) : 0;
      if (isDue && delayMillis == 0 && cursor.admitFiring(context.clock().getNanoTime())) {
        return startInvocation(row, row.data.getFirstTimer(), Execution.Source.TIMER);
      }
      timers.removeHint(row);
      keys.save(row, delayMillis);
    }
    cursor.advance();
    return null;
  }

  /** Replaces a hint at or before {@code time} if its key's timers are due later. */
  public void movePostponedHint(KeyId keyId, long time) {
    KeyRow row = keys.load(keyId);
    if (row.hintTime != 0 && row.hintTime <= time && row.data.getFirstDueTime() > time) {
      timers.removeHint(row);
      keys.save(row);
    }
  }

  /** Makes a timer wait for its key's earlier inputs. Returns the delay of its hint, or 0. */
  private long deferTimer(KeyId keyId, long dueTime) {
    if (arrivals.hasInputBefore(keyId, dueTime)) {
      arrivals.markUrgentBefore(dueTime);
      return DEFERRED_HINT_DELAY_MILLIS;
    }
    long delayMillis = arrivals.getAnnouncements().deferTimer(keyId, dueTime, timers.getHorizon());
    if (delayMillis != Announcements.DEADLINE_PASSED) {
      return delayMillis;
    }
    // The deadline is for an input that may never come, and not for one that is queued by now.
    if (arrivals.countQueuedInputs(keyId) == 0) {
      return 0;
    }
    arrivals.markUrgentBefore(arrivals.findNextQueuedTime(keyId) + 1);
    return DEFERRED_HINT_DELAY_MILLIS;
  }

  private Execution startInvocation(KeyRow row, Trigger trigger, Execution.Source source) {
    return startInvocation(row, trigger, VersionPin.NONE, source);
  }

  private Execution startInvocation(
      KeyRow row, Trigger trigger, VersionPin pin, Execution.Source source) {
    PartitionHeader header = context.journal().getHeader();
    LeaderClock clock = context.clock();
    if (header.firstInvocationTime == 0) {
      // Every entry stores the header, so this commits before any id that derives from it leaves.
      header.firstInvocationTime = Math.max(1, clock.getTime());
      environment = environment.withFirstInvocationTime(header.firstInvocationTime);
    }
    long id = ++header.lastInvocationId;
    return new Execution(
        environment,
        row,
        new Invocation(
            id, clock.getTime(), clock.getUncertainty(), trigger, List.of(), pin, 0, false, 0),
        source);
  }
}
