package dev.dockslip.verification.chaos.load;

import static java.util.Objects.requireNonNull;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.DockslipException;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.verification.chaos.application.ChaosApplication;
import dev.dockslip.verification.chaos.application.Event;
import dev.dockslip.verification.chaos.history.History.Acknowledgement;
import dev.dockslip.verification.chaos.history.History.Source;
import dev.dockslip.verification.chaos.history.HistoryRecorder;
import dev.dockslip.verification.chaos.history.RunClock;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Submits a {@link Load} on its own thread. A named producer behaves like a connector that reads a
 * replayable source. An anonymous one is replaced when it fails, and abandons its pending inputs.
 */
public final class LoadGenerator {
  private static final long TICK_US = 500;

  /** The interval between events at the limit, so that every outage still receives new inputs. */
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(100);

  private final DockslipClient client;
  private final Load load;
  private final HistoryRecorder recorder;
  private final RandomGenerator random;
  private final long maxPendingCount;

  /**
   * The founding partitions that know an anonymous producer's client, as a durable outcome proves.
   * A client that is cut off from all nodes before that cannot bind the watermark.
   */
  private final Set<Integer> registeredPartitions = ConcurrentHashMap.newKeySet();

  private final AtomicLong pendingCount = new AtomicLong();
  private final AtomicBoolean isRestartRequested = new AtomicBoolean();
  private final CompletableFuture<?> submission;
  private volatile boolean isStopped;
  private @Nullable Producer producer;
  private Source source;

  /** The input id of each event, by sequence. */
  private int[] inputIds = new int[1024];

  private final AtomicInteger eventCount = new AtomicInteger();

  /**
   * Starts the load. While {@code maxPendingCount} inputs have no outcome, it slows down to one
   * event per {@link #PROBE_INTERVAL}, and postpones the rest of its schedule.
   */
  public LoadGenerator(
      DockslipClient client,
      Load load,
      long maxPendingCount,
      HistoryRecorder recorder,
      RandomGenerator random) {
    this.maxPendingCount = maxPendingCount;
    this.client = client;
    this.load = load;
    this.recorder = recorder;
    this.random = random;
    source = new Source(load.name(), 0);
    submission =
        CompletableFuture.runAsync(
            this::submitEvents, task -> Thread.ofPlatform().name(load.name()).daemon().start(task));
  }

  /** Fences the named producer by a new instance, which resubmits from its resume position. */
  public void restartProducer() {
    isRestartRequested.set(true);
  }

  /** Submits no further events. */
  public void stop() {
    isStopped = true;
  }

  /**
   * Returns whether the generator has ended and every input has an outcome.
   *
   * @throws CompletionException if its named producer failed
   */
  public boolean isFinished() {
    if (!submission.isDone()) {
      return false;
    }
    submission.join();
    return pendingCount.get() == 0;
  }

  /** Returns the number of inputs without an outcome, including those that are still to come. */
  public long countRemainingInputs() {
    return pendingCount.get() + (isStopped ? 0 : load.eventCount() - eventCount.get());
  }

  @Override
  public String toString() {
    return "load " + load.name() + " with " + pendingCount + " pending inputs";
  }

  private void submitEvents() {
    // Opening waits behind queued input, so generators that start together open concurrently.
    producer = client.openProducer(load.settings());
    long startUs = RunClock.getTimeUs();
    while (!isStopped && eventCount.get() < load.eventCount()) {
      int sequence = eventCount.get();
      long submitUs = startUs + (long) (sequence * 1e6 / load.eventsPerSecond());
      if (submitUs > RunClock.getTimeUs()) {
        RunClock.sleepUntil(submitUs + TICK_US);
      }
      if (pendingCount.get() >= maxPendingCount) {
        awaitPendingInputs();
        long delayUs = RunClock.getTimeUs() - submitUs;
        startUs += delayUs;
        submitUs += delayUs;
      }
      if (isRestartRequested.getAndSet(false)) {
        resumeFromSource();
      }
      Event event =
          recorder.recordInput(
              inputId -> load.mix().createEvent(inputId, sequence, random), source, submitUs);
      if (sequence == inputIds.length) {
        inputIds = Arrays.copyOf(inputIds, 2 * sequence);
      }
      inputIds[eventCount.getAndIncrement()] = event.inputId();
      submitEvent(event, sequence);
    }
  }

  private void awaitPendingInputs() {
    long deadlineUs = RunClock.computeDeadlineUs(PROBE_INTERVAL);
    while (pendingCount.get() >= maxPendingCount && RunClock.getTimeUs() < deadlineUs) {
      RunClock.sleepUntil(RunClock.getTimeUs() + TICK_US);
    }
  }

  private void resumeFromSource() {
    producer = client.openProducer(load.settings());
    for (int sequence = Math.toIntExact(producer.getResumePosition());
        sequence < eventCount.get();
        sequence++) {
      submitEvent(recorder.getInput(inputIds[sequence]).event(), sequence);
    }
  }

  private void submitEvent(Event event, int sequence) {
    int partition = client.getPlacement().findFoundingPartition(Integer.toString(event.key())).id();
    boolean isRegistered =
        load.settings().name() != null || registeredPartitions.contains(partition);
    CompletableFuture<Outcome> outcome;
    try {
      outcome =
          requireNonNull(producer)
              .submit(
                  ChaosApplication.LEDGERS, Integer.toString(event.key()), event, sequence + 1L);
    } catch (DockslipException exception) {
      if (load.settings().name() != null) {
        throw exception;
      }
      recorder.recordOutcome(
          event, new Outcome(Outcome.Status.NOT_APPLIED, null, exception.getMessage()));
      producer = client.openProducer(load.settings());
      source = new Source(load.name(), source.instance() + 1);
      return;
    }
    long bufferedUs = isRegistered ? RunClock.getTimeUs() : Acknowledgement.NOT_BUFFERED;
    pendingCount.incrementAndGet();
    var _ =
        outcome.thenAccept(
            result -> {
              if (!isRegistered && result.isDurable()) {
                registeredPartitions.add(partition);
              }
              recorder.recordOutcome(event, result, bufferedUs);
              pendingCount.decrementAndGet();
            });
  }
}
