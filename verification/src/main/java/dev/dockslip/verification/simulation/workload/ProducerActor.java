package dev.dockslip.verification.simulation.workload;

import dev.dockslip.api.Codec;
import dev.dockslip.client.DockslipException;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.protocol.Limits;
import dev.dockslip.verification.simulation.application.Command;
import dev.dockslip.verification.simulation.application.KeyId;
import dev.dockslip.verification.simulation.application.Payloads;
import dev.dockslip.verification.simulation.history.SubmittedEvent;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A source of events, and the producer instances that submit them. A failed one is replaced. */
final class ProducerActor {
  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(100).toNanos();

  /** Source positions have gaps, as the offsets of a compacted topic do. */
  private static final int POSITION_STRIDE = 3;

  /** How instances identify themselves and their events. */
  enum Mode {
    /** Named, with the source's positions. A new instance resends from the resume position. */
    SOURCE_POSITIONS,
    /** Named, with its own sequence. A new instance continues with new events. */
    OWN_SEQUENCE,
    ANONYMOUS
  }

  private final WorkloadContext context;
  private final Simulator simulator;
  private final String name;
  private final Mode mode;
  private final List<KeyId> eventKeys = new ArrayList<>();
  private final List<Instance> instances = new ArrayList<>();

  ProducerActor(WorkloadContext context, String name, Mode mode) {
    this.context = context;
    this.simulator = context.getSimulator();
    this.name = name;
    this.mode = mode;
    startInstance();
  }

  String getHost() {
    return name;
  }

  /** Appends events to the source. Superseded instances that still run submit them too. */
  void appendEvents(int eventCount) {
    for (int count = 0; count < eventCount; count++) {
      eventKeys.add(context.drawKey());
    }
    instances.forEach(instance -> instance.client.getProcess().execute(instance::submitEvents));
  }

  /** Kills the current instance, and returns the action that starts its successor. */
  Runnable crash() {
    Instance instance = instances.getLast();
    instance.client.kill();
    return instance::replace;
  }

  /** Starts a rival of the current instance, and returns the action that lets the latter run on. */
  Runnable startTakeover() {
    SimulatedClient superseded = instances.getLast().client;
    if (simulator.drawChance(0.5)) {
      superseded.getProcess().pause();
    }
    startInstance();
    return () -> {
      superseded.getProcess().resume();
      simulator.schedule(Duration.ofSeconds(1).toNanos(), superseded::kill);
    };
  }

  /** Returns whether the current instance has an outcome for every event that it has to submit. */
  boolean isFinished() {
    Instance instance = instances.getLast();
    return instance.client.getProcess().isAlive()
        && instance.producer != null
        && instance.nextIndex == eventKeys.size()
        && instance.pendingCount == 0;
  }

  private void startInstance() {
    instances.add(new Instance(instances.size() + 1));
  }

  private ProducerSettings drawSettings() {
    // The longest name makes the few rows of a short run count toward the entry limit.
    String longName = name + "-".repeat(Limits.MAX_KEY_BYTES - name.length());
    return (mode == Mode.ANONYMOUS
            ? ProducerSettings.anonymous()
            : ProducerSettings.named(longName))
        .withAcknowledgement(
            simulator.drawChance(0.2)
                ? ProducerSettings.Acknowledgement.ACCEPTED
                : ProducerSettings.Acknowledgement.PROCESSED)
        .withDeliveryTimeout(Duration.ofSeconds(simulator.drawChance(0.3) ? 2 : 3_600))
        .withMaxBufferedBytes(simulator.drawChance(0.2) ? 4 << 10 : 1 << 20);
  }

  private final class Instance {
    private final int number;
    private final StallRecorder stallRecorder = new StallRecorder(simulator);
    private final SimulatedClient client =
        new SimulatedClient(context.cluster(), name, stallRecorder::observeNetwork);
    private @Nullable Producer producer;
    private int nextIndex;
    private int pendingCount;
    private boolean isRetryScheduled;
    private boolean hasFailed;

    Instance(int number) {
      this.number = number;
      client.connect(
          WorkloadContext.CLIENT_SETTINGS,
          connected ->
              client.awaitResult(
                  connected.openProducerAsync(drawSettings()), this::onOpened, this::onFailure));
    }

    private void onOpened(Producer opened) {
      producer = opened;
      nextIndex =
          mode == Mode.SOURCE_POSITIONS
              ? Math.toIntExact(opened.getResumePosition() / POSITION_STRIDE)
              : eventKeys.size();
      submitEvents();
    }

    private void submitEvents() {
      try {
        while (producer != null && nextIndex < eventKeys.size() && trySubmitEvent(producer)) {
          nextIndex++;
        }
      } catch (DockslipException failure) {
        onFailure(failure);
      }
    }

    private boolean trySubmitEvent(Producer target) {
      boolean hasSourcePositions = mode == Mode.SOURCE_POSITIONS;
      String streamName = hasSourcePositions ? name : name + "." + number;
      long position = (nextIndex + 1L) * POSITION_STRIDE;
      KeyId key = eventKeys.get(nextIndex);
      // Half of the resent events equal the earlier ones, and the others conflict with them.
      long nonce = hasSourcePositions && nextIndex % 2 == 0 ? 0 : number;
      Command command = new Command(streamName + ":" + position, nonce);
      var input =
          Submission.ofBytes(key.keyType(), key.key(), context.scripts().encodeEvent(command))
              .withTraceContext(nonce == 0 ? context.history().createSubmissionContext() : null);
      Optional<CompletableFuture<Outcome>> future =
          target.trySubmit(hasSourcePositions ? input.withPosition(position) : input);
      if (future.isEmpty()) {
        scheduleRetry();
        return false;
      }
      var submission =
          new SubmittedEvent(streamName, position, key, command, context.getNowNanos());
      context.history().submissions.add(submission);
      int partition = context.cluster().getPlacement().findPartition(key.key()).id();
      context.history().stalls.put(submission, stallRecorder.getStalls(partition));
      simulator.trace(name, () -> "submits " + command + " to " + key);
      pendingCount++;
      client.awaitResult(
          future.get(),
          outcome -> recordOutcome(submission, outcome),
          failure -> simulator.reportFatalError(name, failure));
      return true;
    }

    /** The buffer may release an input's bytes later than it reports the outcome. */
    private void scheduleRetry() {
      if (!isRetryScheduled) {
        isRetryScheduled = true;
        client
            .getProcess()
            .schedule(
                RETRY_DELAY_NANOS,
                () -> {
                  isRetryScheduled = false;
                  submitEvents();
                });
      }
    }

    private void recordOutcome(SubmittedEvent submission, Outcome outcome) {
      submission.recordOutcome(
          SubmittedEvent.Outcome.valueOf(outcome.status().name()),
          outcome.decodeReply(Codec.json(String.class)).map(Payloads::computeDigest).orElse(null),
          context.getNowNanos());
      simulator.trace(name, () -> submission + ": " + outcome);
      boolean isRefused =
          mode != Mode.SOURCE_POSITIONS
              && ("the inbox of key "
                      + submission.getKey().keyType()
                      + "/"
                      + submission.getKey().key()
                      + " is full")
                  .equals(outcome.error());
      if (isRefused) {
        simulator.incrementCounter("event.refused_by_inbox");
      }
      if (outcome.isDurable() || isRefused || outcome.status() == Outcome.Status.CONFLICT) {
        pendingCount--;
        submitEvents();
      } else {
        scheduleReplacement();
      }
    }

    private void onFailure(DockslipException failure) {
      simulator.trace(name, () -> "instance " + number + " failed: " + failure.getMessage());
      switch (failure.getReason()) {
        case FENCED -> simulator.incrementCounter("client.producers_fenced");
        case TIMEOUT -> simulator.incrementCounter("client.producer_timeouts");
        default -> context.history().clientErrors.add(failure.getMessage());
      }
      scheduleReplacement();
    }

    private void scheduleReplacement() {
      if (!hasFailed) {
        hasFailed = true;
        // A failure for any reason but a fence or a timeout must surface, even between events.
        if (producer != null) {
          client.awaitResult(producer.flushAsync(), _ -> {}, this::onFailure);
        }
        producer = null;
        client.getProcess().schedule(RETRY_DELAY_NANOS, this::replace);
      }
    }

    private void replace() {
      client.kill();
      if (instances.getLast().equals(this)) {
        startInstance();
      }
    }
  }
}
