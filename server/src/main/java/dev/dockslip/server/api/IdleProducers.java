package dev.dockslip.server.api;

import static java.util.Objects.requireNonNull;

import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.protocol.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The producers whose latest batch this node has completed. Reusing one for the next batch saves
 * the two commits that open it. It is only a cache: a batch on another node fences the entry, which
 * is then replaced. Used on the HTTP loop only.
 */
final class IdleProducers {
  private static final int MAX_COUNT = 256;
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** {@code resumePosition} is stored in the cluster. */
  private record Entry(
      Producer producer, ProducerSettings settings, long resumePosition, long idleSinceNanos) {}

  private final EventLoop loop;

  /** Oldest first. */
  private final LinkedHashMap<String, Entry> entriesByName = new LinkedHashMap<>();

  private boolean isExpiryScheduled;

  IdleProducers(EventLoop loop) {
    this.loop = loop;
  }

  /** Removes the producer of that name, and returns it if it has these settings and position. */
  @Nullable Producer takeProducer(ProducerSettings settings, long resumePosition) {
    Entry entry = entriesByName.remove(settings.name());
    if (entry != null
        && entry.settings().equals(settings)
        && entry.resumePosition() == resumePosition) {
      return entry.producer();
    }
    closeEntry(entry);
    return null;
  }

  void addProducer(Producer producer, ProducerSettings settings, long resumePosition) {
    String name = requireNonNull(settings.name());
    closeEntry(entriesByName.remove(name));
    entriesByName.put(name, new Entry(producer, settings, resumePosition, loop.getNanoTime()));
    closeExcessEntries();
  }

  private void closeExcessEntries() {
    while (!entriesByName.isEmpty()
        && (entriesByName.size() > MAX_COUNT
            || loop.getNanoTime() - entriesByName.firstEntry().getValue().idleSinceNanos()
                >= IDLE_TIMEOUT_NANOS)) {
      closeEntry(entriesByName.pollFirstEntry().getValue());
    }
    if (!entriesByName.isEmpty() && !isExpiryScheduled) {
      isExpiryScheduled = true;
      loop.schedule(
          IDLE_TIMEOUT_NANOS,
          () -> {
            isExpiryScheduled = false;
            closeExcessEntries();
          });
    }
  }

  private static void closeEntry(@Nullable Entry entry) {
    if (entry != null) {
      var _ = entry.producer().closeAsync();
    }
  }
}
