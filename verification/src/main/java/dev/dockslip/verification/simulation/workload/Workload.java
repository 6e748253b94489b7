package dev.dockslip.verification.simulation.workload;

import dev.dockslip.verification.simulation.fault.FaultType;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** All clients of a seeded run. They start at once, and generate load until {@link #stopLoad}. */
public final class Workload {
  private static final double BURST_PROBABILITY = 0.05;
  private static final int MAX_BURST_EVENT_COUNT = 40;
  private static final double IDEMPOTENT_EVENT_PROBABILITY = 0.1;
  private static final double MEAN_EVENTS_PER_APPEND =
      1 + BURST_PROBABILITY * MAX_BURST_EVENT_COUNT / 2;

  private final WorkloadContext context;
  private final Simulator simulator;
  private final SimulatedServices services;
  private final int eventsPerSecond;
  private final List<ProducerActor> producers = new ArrayList<>();
  private final IdempotentSender sender;
  private final Consumers consumers;
  private final ReaderActor reader;
  private final OperatorActor operator;
  private boolean isLoadStopped;

  public Workload(
      WorkloadContext context, SimulatedServices services, int eventsPerSecond, boolean hasSplits) {
    this.context = context;
    this.simulator = context.getSimulator();
    this.services = services;
    this.eventsPerSecond = eventsPerSecond;
    producers.add(new ProducerActor(context, "p1", ProducerActor.Mode.SOURCE_POSITIONS));
    producers.add(
        new ProducerActor(
            context, "p2", simulator.drawElement(List.of(ProducerActor.Mode.values()))));
    sender = new IdempotentSender(context, hasSplits);
    consumers = new Consumers(context);
    reader = new ReaderActor(context);
    operator = new OperatorActor(context);
    appendEvents();
  }

  public List<String> getHosts() {
    List<String> hosts =
        new ArrayList<>(List.of(IdempotentSender.HOST, ReaderActor.HOST, OperatorActor.HOST));
    producers.forEach(producer -> hosts.add(producer.getHost()));
    hosts.addAll(consumers.getHosts());
    return hosts;
  }

  /** Starts a fault of a client or service, and returns the action that ends it. */
  public Runnable startFault(FaultType type) {
    return switch (type) {
      case SERVICE_OUTAGE -> services.startOutage();
      case PRODUCER_CRASH -> simulator.drawElement(producers).crash();
      case PRODUCER_TAKEOVER -> simulator.drawElement(producers).startTakeover();
      case CONSUMER_CRASH -> consumers.stopInstance();
      case CONSUMER_PAUSE -> consumers.pauseInstance();
      case OPERATOR_INTERFERENCE -> {
        operator.runRandomCommand();
        yield () -> {};
      }
      default -> throw new IllegalArgumentException(type + " is not a fault of the workload");
    };
  }

  /** Stops creating events and random reads. The clients go on to finish what exists. */
  public void stopLoad() {
    isLoadStopped = true;
    reader.stopLoad();
    operator.stopLoad();
  }

  /** Returns what is unfinished, or null once all is done and idle for {@code idleDuration}. */
  public @Nullable String findUnfinishedWork(Duration idleDuration) {
    if (context.getNowNanos() - context.getLastActivityNanos() < idleDuration.toNanos()) {
      return "invocations, deliveries or operator commands continue";
    }
    for (ProducerActor producer : producers) {
      if (!producer.isFinished()) {
        return "producer " + producer.getHost() + " lacks outcomes; " + operator.getStatuses();
      }
    }
    if (!sender.isFinished()) {
      return "events with idempotency keys lack outcomes";
    }
    if (!operator.isDrained()) {
      return "a backlog remains: " + operator.getStatuses();
    }
    return reader.hasReadFinalState() ? null : "the final reads have not completed";
  }

  private void appendEvents() {
    if (!isLoadStopped) {
      SplittableRandom random = simulator.getRandom();
      int extraCount =
          simulator.drawChance(BURST_PROBABILITY) ? random.nextInt(MAX_BURST_EVENT_COUNT) : 0;
      simulator.drawElement(producers).appendEvents(1 + extraCount);
      if (simulator.drawChance(IDEMPOTENT_EVENT_PROBABILITY)) {
        sender.submitNewEvent();
      }
      double meanIntervalNanos = 1e9 * MEAN_EVENTS_PER_APPEND / eventsPerSecond;
      simulator.schedule((long) (random.nextExponential() * meanIntervalNanos), this::appendEvents);
    }
  }
}
