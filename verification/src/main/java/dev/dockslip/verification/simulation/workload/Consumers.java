package dev.dockslip.verification.simulation.workload;

import dev.dockslip.api.Output;
import dev.dockslip.client.OutputConsumer;
import dev.dockslip.verification.simulation.application.InvocationReport;
import dev.dockslip.verification.simulation.application.Payloads;
import dev.dockslip.verification.simulation.application.ScriptedApplication;
import dev.dockslip.verification.simulation.history.History;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.SimulatedProcess;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The audit consumer of every output, and two competing instances of the sink subscription. */
final class Consumers {
  private static final String AUDIT_HOST = "audit";
  private static final List<String> SINK_HOSTS = List.of("sink1", "sink2");

  private final WorkloadContext context;
  private final Simulator simulator;
  private final SimulatedClient auditProcess;
  private final ConsumerActor<String> sink;
  private final Map<String, SinkInstance> sinkInstances = new HashMap<>();

  Consumers(WorkloadContext context) {
    this.context = context;
    this.simulator = context.getSimulator();
    History history = context.history();
    String audit = ScriptedApplication.AUDIT_SUBSCRIPTION;
    List<ConsumerActor<?>> auditActors =
        List.of(
            new ConsumerActor<>(simulator, ScriptedApplication.REPORTS, audit, this::recordReport),
            new ConsumerActor<>(simulator, Output.DEAD_LETTERS, audit, history.deadLetters::add),
            createNoteActor(audit));
    SimulatedClient process = new SimulatedClient(context.cluster(), AUDIT_HOST);
    process.connect(
        WorkloadContext.CLIENT_SETTINGS,
        client -> auditActors.forEach(actor -> actor.startInstance(process, client)));
    auditProcess = process;
    sink = createNoteActor(ScriptedApplication.SINK_SUBSCRIPTION);
    SINK_HOSTS.forEach(this::startSinkInstance);
  }

  List<String> getHosts() {
    List<String> hosts = new ArrayList<>(SINK_HOSTS);
    hosts.add(AUDIT_HOST);
    return hosts;
  }

  /** Kills or closes a sink instance, and returns the action that starts a new one. */
  Runnable stopInstance() {
    String host = simulator.drawElement(SINK_HOSTS);
    SinkInstance instance = sinkInstances.remove(host);
    if (instance == null) {
      return () -> {};
    }
    if (instance.consumer != null && simulator.drawChance(0.3)) {
      var _ = instance.consumer.closeAsync();
    } else {
      instance.process.kill();
    }
    return () -> startSinkInstance(host);
  }

  /** Pauses a consumer's process, and returns the action that resumes it. */
  Runnable pauseInstance() {
    SinkInstance instance = sinkInstances.get(simulator.drawElement(getHosts()));
    SimulatedProcess process = (instance == null ? auditProcess : instance.process).getProcess();
    process.pause();
    return process::resume;
  }

  private void recordReport(History.Delivery<InvocationReport> delivery) {
    context.history().reports.add(delivery);
    simulator.trace(AUDIT_HOST, delivery::toString);
  }

  private ConsumerActor<String> createNoteActor(String subscription) {
    List<History.Delivery<String>> notes = new ArrayList<>();
    context.history().notes.put(subscription, notes);
    return new ConsumerActor<>(
        simulator,
        ScriptedApplication.NOTES,
        subscription,
        note ->
            notes.add(
                new History.Delivery<>(
                    note.key(),
                    note.invocationId(),
                    Payloads.computeDigest(note.value()),
                    note.timeNanos())));
  }

  private void startSinkInstance(String host) {
    SinkInstance instance = new SinkInstance(new SimulatedClient(context.cluster(), host));
    sinkInstances.put(host, instance);
    instance.process.connect(
        WorkloadContext.CLIENT_SETTINGS,
        client -> instance.consumer = sink.startInstance(instance.process, client));
  }

  private static final class SinkInstance {
    final SimulatedClient process;
    @Nullable OutputConsumer consumer;

    SinkInstance(SimulatedClient process) {
      this.process = process;
    }
  }
}
