package dev.dockslip.server.deployment;

import dev.dockslip.api.Application;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.engine.call.ServiceBindings;
import dev.dockslip.engine.spi.ApplicationStore;
import dev.dockslip.protocol.message.BundleMessage;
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
  private final CompletableFuture<DockslipClient> client;
  private final Executor fileExecutor;
  private final BundleDirectory bundles;

  /** Used on {@link #fileExecutor} only, so no version is loaded twice. */
  private final Map<String, CompletableFuture<Application>> loads = new HashMap<>();

  /** {@code fileExecutor} has one thread, and {@code client} is connected to the node's cluster. */
  public JarStore(
      ServerConfiguration configuration,
      Application configured,
      ThreadedServiceTransport transport,
      CompletableFuture<DockslipClient> client,
      Executor fileExecutor) {
    this.configuration = configuration;
    this.configured = configured;
    this.transport = transport;
    this.client = client;
    this.fileExecutor = fileExecutor;
    bundles = new BundleDirectory(configuration.dataDirectory());
  }

  /** Returns whether the node of {@code configuration} has jars from a deployment. */
  public static boolean hasBundles(ServerConfiguration configuration) throws IOException {
    return !new BundleDirectory(configuration.dataDirectory()).listVersions().isEmpty();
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
                  var _ = load.thenAccept(this::stopServices);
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
    return runTask(
        APPLICATION_EXECUTOR,
        () ->
            new VersionComparison(
                    new ClusterReplay(client.join(), candidate),
                    current,
                    configuration.nodeSettings().handlerTimeout())
                .compareKeys(keyCount));
  }

  private Optional<CompletableFuture<Application>> startLoad(String version) throws IOException {
    if (version.equals(configured.version())) {
      storeConfiguredJars();
      return Optional.of(CompletableFuture.completedFuture(configured));
    }
    loads.values().removeIf(CompletableFuture::isCompletedExceptionally);
    if (!loads.containsKey(version)) {
      Path path = bundles.extractJars(version);
      if (path != null) {
        loads.put(version, runTask(APPLICATION_EXECUTOR, () -> createApplication(path)));
      }
    }
    return Optional.ofNullable(loads.get(version));
  }

  /** A rollback to the configured version then works on nodes that are configured otherwise. */
  private void storeConfiguredJars() {
    Path jar = configuration.application().jar();
    try {
      if (jar != null) {
        bundles.addJars(configured.version(), jar);
      }
    } catch (IOException | IllegalArgumentException exception) {
      LOGGER.warn("Other nodes cannot copy {} from this one: {}", jar, exception.toString());
    }
  }

  private Application createApplication(Path path) {
    Application application = configuration.application().loadDeployedJar(path);
    configuration.checkArchiveRequirement(application);
    transport.addServices(new ServiceBindings(application).listAll());
    return application;
  }

  private void stopServices(Application application) {
    transport.removeServices(new ServiceBindings(application).listAll());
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
