package dev.dockslip.engine.input;

import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.processor.LeaderContext;
import java.time.Duration;
import java.util.ArrayDeque;

/**
 * Scans the stored producers in pages, for those that have expired. The scan runs at full speed
 * while it finds any, so that it keeps up with any rate of new producers.
 */
public final class ProducerExpiry {
  private static final long SCAN_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();
  private static final long PAGE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final LeaderContext context;
  private final ProducerTable producers;
  private byte[] startKey = Table.PRODUCER.getPrefix();
  private long nextPageNanos;

  public ProducerExpiry(LeaderContext context, ProducerTable producers) {
    this.context = context;
    this.producers = producers;
    nextPageNanos = context.clock().getNanoTime() + SCAN_INTERVAL_NANOS;
  }

  public boolean isDue() {
    return context.clock().getNanoTime() - nextPageNanos >= 0;
  }

  public void scanNextPage() {
    ArrayDeque<ProducerRow> page = new ArrayDeque<>();
    context
        .journal()
        .scan(
            Table.PRODUCER.getPrefix(),
            startKey,
            (key, value) -> {
              page.add(producers.decodeProducer(Table.readFields(key).readString(), value));
              return page.size() <= context.limits().pageRowCount();
            });
    // The row beyond a full page starts the next one.
    int count = Math.min(page.size(), context.limits().pageRowCount());
    boolean hasDeletedAny = false;
    for (; count > 0 && !context.journal().isEntryFull(); count--) {
      hasDeletedAny |= producers.deleteIfExpired(page.remove());
    }
    if (page.isEmpty()) {
      startKey = Table.PRODUCER.getPrefix();
      nextPageNanos = context.clock().getNanoTime() + SCAN_INTERVAL_NANOS;
    } else {
      startKey = ProducerTable.createProducerKey(page.element().id);
      nextPageNanos = context.clock().getNanoTime() + (hasDeletedAny ? 0 : PAGE_INTERVAL_NANOS);
    }
  }
}
