package dev.dockslip.client;

import dev.dockslip.protocol.message.KeyScan;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lists and counts the keys of a type. A key exists from its first accepted input until it is
 * deleted. A listing is no snapshot: it has each key that exists throughout it exactly once, and
 * any other at most once. But one whose attribute changes meanwhile can be missed or repeated by a
 * query on it. Thread-safe.
 */
public final class KeyReader {
  /** The highest {@code limit} of a page. */
  public static final int MAX_PAGE_SIZE = 10_000;

  private final Router router;

  KeyReader(Router router) {
    this.router = router;
  }

  /**
   * Reads up to {@code limit} keys, in the order of their hashes, or of the query's first
   * attribute.
   *
   * @param cursor null, or the previous page's {@code nextCursor}. It never expires, and stays
   *     valid in other clients and across failovers, splits and restores
   */
  public CompletableFuture<KeyPage> listKeys(KeyQuery query, @Nullable String cursor, int limit) {
    KeyScan scan = query.getScan();
    router.checkKeyType(scan.keyType());
    Ranges.checkRange("limit", limit, 1, MAX_PAGE_SIZE);
    byte[] position =
        cursor == null ? scan.getFirstPosition() : KeyCursor.decodePosition(scan, cursor);
    return KeyScanMerge.start(router, scan, position, limit)
        .thenApply(
            page ->
                new KeyPage(
                    page.entries().stream().map(ListedKey::new).toList(),
                    page.nextPosition() == null
                        ? null
                        : KeyCursor.encodePosition(scan, page.nextPosition())));
  }

  /** Counts the keys that a whole listing would have. The time grows with their number. */
  public CompletableFuture<Long> countKeys(KeyQuery query) {
    KeyScan scan = query.getScan().withDetail(KeyScan.Detail.COUNT);
    router.checkKeyType(scan.keyType());
    return KeyScanMerge.start(router, scan, scan.getFirstPosition(), Integer.MAX_VALUE)
        .thenApply(KeyScanMerge.Result::count);
  }
}
