package dev.dockslip.engine.spi;

import dev.dockslip.api.Application;
import dev.dockslip.protocol.message.BundleMessage;
import dev.dockslip.protocol.message.Response;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The bundles of application versions on a node's disk. No method blocks. The futures complete on
 * any thread, and their failures' messages are meant for operators.
 */
public interface ApplicationStore {
  /** Creates the application of {@code version}. The result is empty without an intact bundle. */
  CompletableFuture<Optional<Application>> loadVersion(String version);

  CompletableFuture<BundleMessage.Chunk> readChunk(BundleMessage.Query query);

  /**
   * Adds to the partial bundle from {@code sourceId}, which is 0 for a client. After the last
   * chunk, the bundle is durable, and is known to hold its version.
   */
  CompletableFuture<?> writeChunk(int sourceId, BundleMessage.Chunk chunk);

  /** Releases the files and threads of all other versions. */
  void retainVersions(Set<String> versions);

  /** Replays {@code keyCount} recently invoked keys with both applications. */
  CompletableFuture<Response.VersionCheck> compareVersions(
      Application current, Application candidate, int keyCount);
}
