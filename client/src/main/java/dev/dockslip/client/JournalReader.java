package dev.dockslip.client;

import dev.dockslip.api.codec.VersionedCodec;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.message.StateValues;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the records of a key's committed invocations, newest first, as far back as its leader's log
 * or the archive reaches. A first page includes every invocation that committed before the read
 * began. Thread-safe.
 */
public final class JournalReader {
  private final Router router;

  JournalReader(Router router) {
    this.router = router;
  }

  /** Reads the first page: the newest {@code limit} records, but at most 1,000 or about 4 MiB. */
  public CompletableFuture<Response.JournalPage> readJournal(
      String keyType, String key, int limit) {
    return readJournal(keyType, key, new byte[0], limit);
  }

  /** Reads the page that the {@code nextPageToken} of another one names. */
  public CompletableFuture<Response.JournalPage> readJournal(
      String keyType, String key, byte[] pageToken, int limit) {
    return router
        .call(
            createRequest(keyType, key, pageToken, limit, /* forReplay= */ false),
            Response.JournalPage.class)
        .thenApply(page -> StateValues.convertValues(page, VersionedCodec::unpackValue));
  }

  /** Like {@link #readJournal}, in the form that the engine replays. */
  public CompletableFuture<Response.ReplayPage> readReplayPage(
      String keyType, String key, byte[] pageToken, int limit) {
    return router.call(
        createRequest(keyType, key, pageToken, limit, /* forReplay= */ true),
        Response.ReplayPage.class);
  }

  /** Lists up to {@code limit} keys of {@code partition}, the most recently invoked first. */
  public CompletableFuture<List<Response.KeyName>> listRecentKeys(int partition, int limit) {
    Ranges.checkRange("limit", limit, 1, Integer.MAX_VALUE);
    return router
        .call(new Request.ListRecentKeys(partition, limit), Response.Keys.class)
        .thenApply(Response.Keys::keys);
  }

  private Request.ReadJournal createRequest(
      String keyType, String key, byte[] pageToken, int limit, boolean forReplay) {
    Ranges.checkRange("limit", limit, 1, Integer.MAX_VALUE);
    return new Request.ReadJournal(
        router.findPartition(key), keyType, key, pageToken, limit, forReplay);
  }
}
