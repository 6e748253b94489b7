package dev.dockslip.server.deployment;

import dev.dockslip.api.Application;
import dev.dockslip.api.codec.CodecCaches;
import dev.dockslip.engine.call.ServiceBindings;
import dev.dockslip.server.application.ApplicationClassLoader;
import dev.dockslip.server.calls.ThreadedServiceTransport;
import dev.dockslip.server.config.ServerConfiguration;
import dev.dockslip.server.containment.ClassInitializers;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One load of a deployed jar, and everything outside its class loader that refers to it. */
final class DeployedVersion {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeployedVersion.class);

  private final ServerConfiguration configuration;
  private final ThreadedServiceTransport transport;
  private final CompletableFuture<Application> application = new CompletableFuture<>();
  private final Thread loadingThread;
  private volatile @Nullable ApplicationClassLoader classLoader;

  private DeployedVersion(
      ServerConfiguration configuration, ThreadedServiceTransport transport, Path path) {
    this.configuration = configuration;
    this.transport = transport;
    loadingThread =
        Thread.ofPlatform().name("deployment").daemon().unstarted(() -> loadApplication(path));
  }

  /** Application code may block for any time, so each load gets a thread. */
  static DeployedVersion startLoad(
      ServerConfiguration configuration, ThreadedServiceTransport transport, Path path) {
    DeployedVersion version = new DeployedVersion(configuration, transport, path);
    version.loadingThread.start();
    return version;
  }

  CompletableFuture<Application> getApplication() {
    return application;
  }

  /** Lets the version's classes be collected, and interrupts a provider that has not returned. */
  void releaseVersion() {
    loadingThread.interrupt();
    var _ =
        application.thenAccept(
            loaded -> {
              transport.removeServices(new ServiceBindings(loaded).listAll());
              releaseClasses();
            });
  }

  private void loadApplication(Path path) {
    try {
      Application loaded =
          ClassInitializers.loadDisposableVersion(
              () ->
                  configuration
                      .application()
                      .loadDeployedJar(path, loader -> classLoader = loader));
      configuration.checkArchiveRequirement(loaded);
      transport.addServices(new ServiceBindings(loaded).listAll());
      application.complete(loaded);
    } catch (RuntimeException | Error failure) {
      // The causes of a failure refer to the classes whose methods have thrown them.
      String message = failure.getMessage() == null ? failure.toString() : failure.getMessage();
      application.completeExceptionally(new IllegalStateException(message));
      releaseClasses();
    }
  }

  private void releaseClasses() {
    ApplicationClassLoader loader = classLoader;
    classLoader = null;
    CodecCaches.clearCaches();
    try {
      if (loader != null) {
        loader.deregisterDrivers();
      }
    } catch (Exception | LinkageError failure) {
      LOGGER.warn("A JDBC driver keeps a retired version in memory: {}", failure.toString());
    }
  }
}
