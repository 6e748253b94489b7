package dev.dockslip.benchmarks.secondary;

import dev.dockslip.benchmarks.verify.EmitChecker;
import dev.dockslip.benchmarks.verify.ReadChecker;
import dev.dockslip.benchmarks.workload.Workload;
import dev.dockslip.benchmarks.workload.WorkloadApplication;
import dev.dockslip.client.JournalReader;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Reads the last {@value #RECORD_COUNT} records of keys, with a figure for each decade of key rank.
 * A busy key has several records in each of the newest log entries. A cold one has one record in an
 * entry, and its entries are spread over the log on disk.
 */
record JournalReads(
    JournalReader reader, int keyCount, EmitChecker emitChecker, ReadChecker checker)
    implements PacedReads.Reader {
  private static final int RECORD_COUNT = 100;
  private static final int[] RANK_BOUNDS = {0, 10, 100, 1_000, 10_000};

  @Override
  public CompletableFuture<String> startRead(RandomGenerator random) {
    int decade = random.nextInt(1, RANK_BOUNDS.length);
    int keyIndex = random.nextInt(RANK_BOUNDS[decade - 1], RANK_BOUNDS[decade]) % keyCount;
    long minEventCount = emitChecker.getEventCount(keyIndex);
    return reader
        .readJournal(
            WorkloadApplication.SHIPMENTS.name(), Workload.formatKey(keyIndex), RECORD_COUNT)
        .thenApply(
            page -> {
              checker.checkJournal(keyIndex, minEventCount, RECORD_COUNT, page);
              return page.records().size() < RECORD_COUNT
                  ? "short_journal_read"
                  : "top_" + RANK_BOUNDS[decade] + "_journal_read";
            });
  }
}
