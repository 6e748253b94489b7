package dev.dockslip.verification.chaos.scenario;

import dev.dockslip.verification.chaos.load.InterfaceClients;
import dev.dockslip.verification.chaos.load.kafka.KafkaProcesses;

/** Fails nodes, the Kafka connector and the broker, under Java, HTTP and Kafka clients. */
final class InterfaceFaults {
  private final ScenarioContext context;
  private final ProcessFaults processes;
  private final InterfaceClients clients;
  private final KafkaProcesses kafka;

  InterfaceFaults(ScenarioContext context) {
    this.context = context;
    processes = new ProcessFaults(context);
    clients = context.workload().getInterfaceClients();
    kafka = clients.getKafka();
  }

  void runScenario() {
    clients.awaitKafkaRoundTrip();
    kafka.supersedeConnector(
        () -> {
          processes.killNode(context.chooseNode());
          clients.awaitKafkaRoundTrip();
        });
    if (!context.run().getSettings().isShort()) {
      injectLongFaults();
    }
  }

  private void injectLongFaults() {
    NetworkFaults network = new NetworkFaults(context);
    kafka.restartConnector();
    processes.pauseNode(context.chooseNode(), context::holdFaultThroughFailover);
    network.cutNode(context.chooseNode(), NetworkFaults.Cut.SYMMETRIC);
    context.injectFault("the Kafka broker is killed", kafka::restartBroker);
    network.cutNode(context.chooseNode(), NetworkFaults.Cut.ALL);
    processes.killAllNodes(() -> context.sleepScaled(1));
    clients.awaitKafkaRoundTrip();
    processes.killAllNodes(
        () -> {
          kafka.restartConnector();
          kafka.restartBroker();
        });
  }
}
