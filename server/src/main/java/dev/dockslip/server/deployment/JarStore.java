package dev.dockslip.server.deployment;

import dev.dockslip.api.Application;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.engine.spi.ApplicationStore;
import dev.dockslip.protocol.message.BundleMessage;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.server.calls.ThreadedServiceTransport;
import dev.dockslip.server.config.ServerConfiguration;
import dev.dockslip.server.journal.ClusterReplay;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps deployed jars in the data directory, and loads them with the node's own properties. */
public final class JarStore implements ApplicationStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(JarStore.class);

  /** Application code may block for any time, so each task gets a thread. */
  private static final Executor APPLICATION_EXECUTOR =
      task -> Thread.ofPlatform().name("deployment").daemon().start(task);

  private final ServerConfiguration configuration;
  private final Application configured;
  private final ThreadedServiceTransport transport;
  private final Supplier<CompletableFuture<DockslipClient>> client;
  private final Executor fileExecutor;
  private final CompletableFuture<?> shutdownStart;
  private final BundleDirectory bundles;
  private final BundleDirectory configuredBundles;

  /** Used on {@link #fileExecutor} only, so no version is loaded twice. */
  private final Map<String, DeployedVersion> loads = new HashMap<>();

  /** {@code fileExecutor} has one thread, and {@code client} is connected to the node's cluster. */
  public JarStore(
      ServerConfiguration configuration,
      Application configured,
      ThreadedServiceTransport transport,
      Supplier<CompletableFuture<DockslipClient>> client,
      Executor fileExecutor,
      CompletableFuture<?> shutdownStart) {
    this.shutdownStart = shutdownStart;
    this.configuration = configuration;
    this.configured = configured;
    this.transport = transport;
    this.client = client;
    this.fileExecutor = fileExecutor;
    bundles = BundleDirectory.forDeployments(configuration.dataDirectory());
    configuredBundles = BundleDirectory.forConfiguredJar(configuration.dataDirectory());
    fileExecutor.execute(this::storeConfiguredJars);
  }

  /** Returns whether the node of {@code configuration} has jars from a deployment. */
  public static boolean hasBundles(ServerConfiguration configuration) throws IOException {
    return !BundleDirectory.forDeployments(configuration.dataDirectory()).listVersions().isEmpty();
  }

  @Override
  public CompletableFuture<Optional<Application>> loadVersion(String version) {
    return runTask(fileExecutor, () -> startLoad(version))
        .thenCompose(
            load ->
                load.map(future -> future.thenApply(Optional::of))
                    .orElse(CompletableFuture.completedFuture(Optional.empty())));
  }

  @Override
  public CompletableFuture<BundleMessage.Chunk> readChunk(BundleMessage.Query query) {
    return runTask(fileExecutor, () -> bundles.readChunk(query));
  }

  @Override
  public CompletableFuture<?> writeChunk(int sourceId, BundleMessage.Chunk chunk) {
    return runTask(
        fileExecutor,
        () -> {
          bundles.writeChunk(sourceId, chunk);
          return chunk;
        });
  }

  @Override
  public void retainVersions(Set<String> versions) {
    fileExecutor.execute(
        () -> {
          loads.forEach(
              (version, load) -> {
                if (!versions.contains(version)) {
                  load.releaseVersion();
                }
              });
          loads.keySet().retainAll(versions);
          try {
            bundles.retainVersions(versions);
          } catch (IOException exception) {
            LOGGER.warn("Cannot delete the jars of a retired application version", exception);
          }
        });
  }

  @Override
  public CompletableFuture<Response.VersionCheck> compareVersions(
      Application current, Application candidate, int keyCount) {
    CompletableFuture<Response.VersionCheck> check =
        runTask(
            APPLICATION_EXECUTOR,
            () ->
                new VersionComparison(
                        new ClusterReplay(client.get().join(), candidate),
                        current,
                        configuration.nodeSettings().handlerTimeout())
                    .compareKeys(keyCount));
    // The shutdown closes the client, and this refusal lets the caller turn to another node.
    var _ =
        shutdownStart.thenRun(
            () ->
                check.completeExceptionally(
                    new RequestException(ErrorCode.OVERLOADED, "the node is shutting down")));
    return check;
  }

  private Optional<CompletableFuture<Application>> startLoad(String version) throws IOException {
    if (version.equals(configured.version())) {
      // A loaded version must survive a restart with another application.jar.
      bundles.copyBundle(version, configuredBundles);
      return configuration.application().jar() == null || bundles.hasBundle(version)
          ? Optional.of(CompletableFuture.completedFuture(configured))
          : Optional.empty();
    }
    loads.values().removeIf(load -> load.getApplication().isCompletedExceptionally());
    if (!loads.containsKey(version)) {
      Path path = bundles.extractJars(version);
      if (path != null) {
        loads.put(version, DeployedVersion.startLoad(configuration, transport, path));
      }
    }
    return Optional.ofNullable(loads.get(version)).map(DeployedVersion::getApplication);
  }

  /** Runs at the start, because a build may replace the file before the first deployment. */
  private void storeConfiguredJars() {
    Path jar = configuration.application().jar();
    try {
      if (jar != null) {
        configuredBundles.retainVersions(Set.of(configured.version()));
        configuredBundles.addJars(configured.version(), jar);
      }
    } catch (IOException | IllegalArgumentException exception) {
      LOGGER.warn("Cannot store {} for a later rollback: {}", jar, exception.toString());
    }
  }

  private static <T> CompletableFuture<T> runTask(Executor executor, Callable<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    executor.execute(
        () -> {
          try {
            result.complete(task.call());
          } catch (IOException exception) {
            result.completeExceptionally(
                new IOException("the node's disk failed: " + exception, exception));
          } catch (Exception | Error failure) {
            result.completeExceptionally(failure);
          }
        });
    return result;
  }
}
