package dev.dockslip.verification.simulation.kernel;

import dev.dockslip.api.Application;
import dev.dockslip.engine.spi.ApplicationStore;
import dev.dockslip.protocol.message.BundleMessage;
import dev.dockslip.protocol.message.Response;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A node's bundles, which survive its restarts. Each has three chunks of one byte. */
public final class SimulatedApplicationStore implements ApplicationStore {
  private static final int BUNDLE_BYTES = 3;

  private final Set<String> storedVersions = new HashSet<>();
  private Function<String, Application> loader =
      version -> {
        throw new IllegalStateException("the simulation has no version " + version);
      };

  /** Sets the function that creates the application of a stored version, or throws. */
  public void setLoader(Function<String, Application> newLoader) {
    loader = newLoader;
  }

  /** Returns the modifiable set of the versions that have a bundle. */
  public Set<String> getStoredVersions() {
    return storedVersions;
  }

  @Override
  public CompletableFuture<Optional<Application>> loadVersion(String version) {
    return CompletableFuture.supplyAsync(
        () -> Optional.of(version).filter(storedVersions::contains).map(loader), Runnable::run);
  }

  @Override
  public CompletableFuture<BundleMessage.Chunk> readChunk(BundleMessage.Query query) {
    boolean isStored = storedVersions.contains(query.version());
    return CompletableFuture.completedFuture(
        new BundleMessage.Chunk(
            query.version(),
            query.offset(),
            isStored ? BUNDLE_BYTES : 0,
            new byte[isStored ? 1 : 0]));
  }

  @Override
  public CompletableFuture<?> writeChunk(int sourceId, BundleMessage.Chunk chunk) {
    return CompletableFuture.completedFuture(chunk.isLast() && storedVersions.add(chunk.version()));
  }

  @Override
  public void retainVersions(Set<String> versions) {
    storedVersions.retainAll(versions);
  }

  @Override
  public CompletableFuture<Response.VersionCheck> compareVersions(
      Application current, Application candidate, int keyCount) {
    return CompletableFuture.failedFuture(
        new UnsupportedOperationException("a simulated node has no client to read journals with"));
  }
}
