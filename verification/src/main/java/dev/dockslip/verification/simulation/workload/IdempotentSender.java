package dev.dockslip.verification.simulation.workload;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Codec;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.InputResult;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.ConnectionListener;
import dev.dockslip.protocol.transport.Network;
import dev.dockslip.verification.simulation.application.Command;
import dev.dockslip.verification.simulation.application.KeyId;
import dev.dockslip.verification.simulation.application.Payloads;
import dev.dockslip.verification.simulation.history.SubmittedEvent;
import dev.dockslip.verification.simulation.kernel.SimulatedProcess;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.time.Duration;
import java.util.List;

/**
 * Submits single events with idempotency keys, as the HTTP interface does. Each attempt has its own
 * connection, and an event is often sent again after it was answered.
 */
final class IdempotentSender {
  static final String HOST = "sender";

  private static final long TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long REQUEST_ID = 1;
  private static final double REPEAT_PROBABILITY = 0.4;

  private final WorkloadContext context;
  private final Simulator simulator;
  private final SimulatedProcess process;
  private final Network network;
  private final boolean hasSplits;
  private int eventCount;
  private int pendingCount;

  IdempotentSender(WorkloadContext context, boolean hasSplits) {
    this.hasSplits = hasSplits;
    this.context = context;
    this.simulator = context.getSimulator();
    this.process = new SimulatedProcess(simulator, HOST);
    this.network = context.cluster().getNetwork().attachProcess(process);
  }

  void submitNewEvent() {
    submitEvent(context.drawKey(), new Command(HOST + ":" + ++eventCount, 0));
  }

  boolean isFinished() {
    return pendingCount == 0;
  }

  /** Such events have no order among each other, so each is recorded as its own producer. */
  private void submitEvent(KeyId key, Command command) {
    var event = new SubmittedEvent(command.id(), 1, key, command, context.getNowNanos());
    context.history().submissions.add(event);
    pendingCount++;
    process.schedule(simulator.drawNanos(0.1, 2_000), () -> new Attempt(event).start());
  }

  private final class Attempt implements ConnectionListener {
    private final SubmittedEvent event;
    private int partitionId;
    private boolean isAnswered;

    Attempt(SubmittedEvent event) {
      this.event = event;
    }

    void start() {
      KeyId key = event.getKey();
      Placement placement = context.cluster().findNewestPlacement();
      Placement.Partition partition = placement.findPartition(key.key());
      partitionId = partition.id();
      Placement.Member replica =
          requireNonNull(placement.findMember(simulator.drawElement(partition.replicas())));
      Request request =
          new Request.SubmitEvent(
              partition.id(),
              key.keyType(),
              key.key(),
              event.getCommand().id(),
              Command.CODEC.encode(event.getCommand()),
              simulator.drawElement(List.of(0L, 500L)));
      Connection connection = network.connect(replica.clientAddress(), this);
      connection.send(FrameCodec.encode(new Frame(REQUEST_ID, request)));
      process.schedule(TIMEOUT_NANOS, connection::close);
    }

    @Override
    public void onFrame(Connection connection, byte[] bytes) {
      Frame frame = FrameCodec.decode(bytes);
      if (frame.requestId() != REQUEST_ID) {
        return;
      }
      connection.close();
      if (frame.message() instanceof Response.Submitted submitted) {
        recordOutcome(submitted);
      } else if (!(frame.message() instanceof Response.Failure failure
          && (failure.code() == ErrorCode.NOT_LEADER
              || failure.code() == ErrorCode.OVERLOADED
              || isOutdatedBySplit(failure)))) {
        context.history().clientErrors.add(event + " was answered by " + frame.message());
      }
    }

    @Override
    public void onClose(Connection connection) {
      if (!isAnswered) {
        process.schedule(simulator.drawNanos(20, 500), () -> new Attempt(event).start());
      }
    }

    /** Unlike the client library, an attempt ignores the node's notification of a split. */
    private boolean isOutdatedBySplit(Response.Failure failure) {
      return hasSplits && failure.message().endsWith("is not in partition " + partitionId);
    }

    private void recordOutcome(Response.Submitted submitted) {
      isAnswered = true;
      pendingCount--;
      event.recordOutcome(
          switch (submitted.status()) {
            case ACCEPTED -> SubmittedEvent.Outcome.ACCEPTED;
            case REFUSED -> SubmittedEvent.Outcome.NOT_APPLIED;
            case PROCESSED, REPLIED -> SubmittedEvent.Outcome.PROCESSED;
            case FAILED -> SubmittedEvent.Outcome.FAILED;
            case CONFLICT, POSITION_USED ->
                throw new AssertionError("a single event has status " + submitted.status());
          },
          submitted.status() == InputResult.Status.REPLIED
              ? Payloads.computeDigest(Codec.json(String.class).decode(submitted.detail()))
              : null,
          context.getNowNanos());
      if (simulator.drawChance(REPEAT_PROBABILITY)) {
        submitEvent(event.getKey(), event.getCommand());
      }
    }
  }
}
