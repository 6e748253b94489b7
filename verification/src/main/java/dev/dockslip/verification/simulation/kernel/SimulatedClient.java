package dev.dockslip.verification.simulation.kernel;

import dev.dockslip.client.ClientSettings;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.DockslipException;
import dev.dockslip.protocol.transport.Network;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A process that runs the production client. */
public final class SimulatedClient {
  private final SimulatedCluster cluster;
  private final SimulatedProcess process;
  private final Network network;

  /** Starts a process on {@code host}. */
  public SimulatedClient(SimulatedCluster cluster, String host) {
    this(cluster, host, UnaryOperator.identity());
  }

  /** Starts a process on {@code host}, whose connections pass through {@code networkDecorator}. */
  public SimulatedClient(
      SimulatedCluster cluster, String host, UnaryOperator<Network> networkDecorator) {
    this.cluster = cluster;
    this.process = new SimulatedProcess(cluster.getSimulator(), host);
    this.network = networkDecorator.apply(cluster.getNetwork().attachProcess(process));
  }

  /** Connects, retrying for as long as the process lives, and then runs {@code onConnected}. */
  public void connect(ClientSettings settings, Consumer<DockslipClient> onConnected) {
    connect(cluster.getClientAddresses(), settings, onConnected);
  }

  /** Connects through {@code addresses} instead of the founders' addresses. */
  public void connect(
      List<String> addresses, ClientSettings settings, Consumer<DockslipClient> onConnected) {
    awaitResult(
        DockslipClient.connectAsync(
            addresses, settings, process, network, cluster.getSimulator().getRandom().split()),
        onConnected,
        _ -> connect(addresses, settings, onConnected));
  }

  /**
   * Passes the result of {@code future} to one of two callbacks, as a task of this process. A
   * failure other than a {@link DockslipException} is a fatal error.
   */
  public <T extends @Nullable Object> void awaitResult(
      CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<DockslipException> onFailure) {
    var _ =
        future.whenComplete(
            (value, failure) ->
                process.execute(
                    () -> {
                      switch (failure instanceof CompletionException
                          ? failure.getCause()
                          : failure) {
                        case null -> onSuccess.accept(value);
                        case DockslipException exception -> onFailure.accept(exception);
                        default -> throw new IllegalStateException("unexpected failure", failure);
                      }
                    }));
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  /** Kills the process, without closing the client. */
  public void kill() {
    cluster.getNetwork().killProcess(process, /* isPowerLoss= */ false);
  }
}
