package dev.dockslip.verification.simulation.recovery;

import dev.dockslip.client.Admin;
import dev.dockslip.client.ClientSettings;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.RecoveryOptions;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.SimulatedCluster;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Runs {@code dockslip recover}. Each step is a process of its own, and advances the simulation.
 */
public final class SimulatedOperator {
  public static final String HOST = "operator";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private Set<Integer> lostIds = Set.of();
  private int sourceId;
  private boolean ignoresArchive;
  private boolean acceptsEmptyPartitions;
  private Duration clockOffset = Duration.ZERO;

  public SimulatedOperator(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
  }

  public SimulatedOperator setLostNodes(Set<Integer> nodeIds) {
    lostIds = nodeIds;
    return this;
  }

  public SimulatedOperator setSourceNode(int nodeId) {
    sourceId = nodeId;
    return this;
  }

  public SimulatedOperator ignoreArchive() {
    ignoresArchive = true;
    return this;
  }

  public SimulatedOperator acceptEmptyPartitions() {
    acceptsEmptyPartitions = true;
    return this;
  }

  /** Sets the operator's clock {@code offset} ahead of the true time. */
  public SimulatedOperator setClockOffset(Duration offset) {
    clockOffset = offset;
    return this;
  }

  /** Returns the plan, and changes nothing. */
  public Response.RecoveryPlan createPlan() {
    return applyPlan(/* planId= */ 0);
  }

  /** Returns the current plan, which is applied if it has {@code planId} and no refusals. */
  public Response.RecoveryPlan applyPlan(long planId) {
    RecoveryOptions options =
        new RecoveryOptions(
            lostIds,
            sourceId,
            ignoresArchive,
            acceptsEmptyPartitions,
            () -> Instant.EPOCH.plusNanos(simulator.getEpochNanos()).plus(clockOffset));
    return runCommand(client -> client.getClusterAdmin().recover(options, planId));
  }

  /** Plans and applies, as with {@code --yes}. */
  public Response.RecoveryPlan recover() {
    return applyPlan(createPlan().id());
  }

  /** Runs {@code key retry-all --lost-calls}, and first passes each pause to {@code listener}. */
  public static CompletableFuture<?> resumeKeysOfLostCalls(
      Admin admin, Consumer<Response.FailedInvocation> listener) {
    return admin
        .listPausedKeys(Integer.MAX_VALUE)
        .thenCompose(
            pauses -> {
              List<CompletableFuture<?>> results = new ArrayList<>();
              for (Response.FailedInvocation pause : pauses) {
                if (pause.error().startsWith(KeyRow.LOST_CALL_PREFIX)) {
                  listener.accept(pause);
                  results.add(admin.retryKey(pause.keyType(), pause.key()));
                }
              }
              return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new));
            })
        .thenApply(_ -> true);
  }

  /** Runs {@code command} with a new client, which knows the address of every node. */
  public <T> T runCommand(Function<DockslipClient, CompletableFuture<T>> command) {
    List<String> addresses =
        cluster.getNodes().stream().map(SimulatedNode::getClientAddress).toList();
    SimulatedClient process = new SimulatedClient(cluster, HOST);
    CompletableFuture<DockslipClient> connection = new CompletableFuture<>();
    process.connect(addresses, ClientSettings.DEFAULTS, connection::complete);
    CompletableFuture<T> result = connection.thenCompose(command);
    boolean isDone = simulator.runUntil(result::isDone, TIMEOUT);
    process.kill();
    if (!isDone) {
      throw new IllegalStateException(
          "the operator's command has not ended after " + TIMEOUT + cluster.describeNodes());
    }
    return result.join();
  }
}
