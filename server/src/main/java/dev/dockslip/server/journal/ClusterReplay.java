package dev.dockslip.server.journal;

import dev.dockslip.api.Application;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.engine.replay.KeyReplay;
import dev.dockslip.engine.replay.ReplayResult;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Replays journals from a running cluster in this process. It writes nothing to the cluster. */
public final class ClusterReplay {
  /** Bounds the records of one key in memory. Older ones count as no longer retained. */
  private static final long MAX_JOURNAL_BYTES = 64 << 20;

  private final DockslipClient client;
  private final Application application;

  public ClusterReplay(DockslipClient client, Application application) {
    this.client = client;
    this.application = application;
  }

  /** Replays up to {@code limit} of the newest records of {@code key}. */
  public ReplayResult replayKey(Response.KeyName key, int limit) {
    KeyReplay.Journal journal = readJournal(key, limit);
    return KeyReplay.replayRecords(
        journal.clusterId(), journal.firstInvocationTime(), application, key, journal.records());
  }

  /** See {@link KeyReplay#compareVersions}. */
  public KeyReplay.Comparison compareVersions(Application current, KeyReplay.Journal journal) {
    return KeyReplay.compareVersions(journal, current, application);
  }

  public KeyReplay.Journal readJournal(Response.KeyName key, int limit) {
    List<byte[]> records = new ArrayList<>();
    long byteCount = 0;
    byte[] pageToken = new byte[0];
    Response.ReplayPage page;
    do {
      page =
          client
              .getJournalReader()
              .readReplayPage(key.keyType(), key.key(), pageToken, limit - records.size())
              .join();
      records.addAll(page.records());
      byteCount += page.records().stream().mapToLong(record -> record.length).sum();
      pageToken = page.nextPageToken();
    } while (pageToken.length > 0 && records.size() < limit && byteCount < MAX_JOURNAL_BYTES);
    return new KeyReplay.Journal(
        client.getPlacement().clusterId(), page.firstInvocationTime(), key, records);
  }

  /** Returns up to {@code keyCount} recently invoked keys, evenly from all partitions. */
  public List<Response.KeyName> sampleKeys(int keyCount) {
    List<CompletableFuture<List<Response.KeyName>>> listings =
        client.getPlacement().partitions().stream()
            .map(partition -> client.getJournalReader().listRecentKeys(partition.id(), keyCount))
            .toList();
    Deque<Iterator<Response.KeyName>> partitions = new ArrayDeque<>();
    listings.forEach(listing -> partitions.add(listing.join().iterator()));
    List<Response.KeyName> keys = new ArrayList<>();
    while (keys.size() < keyCount && !partitions.isEmpty()) {
      Iterator<Response.KeyName> partition = partitions.remove();
      if (partition.hasNext()) {
        keys.add(partition.next());
        partitions.add(partition);
      }
    }
    return keys;
  }
}
