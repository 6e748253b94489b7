package dev.dockslip.engine.listing;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.invocation.KeyData;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.PartitionRows;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.key.KeyStore;
import dev.dockslip.engine.processor.Caller;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.LeaderHost;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Has other threads read the rows of a page of keys, so that the partition's thread does not wait
 * for the disk. It is only a hint: rows may have changed, or left the cache, before they are used.
 */
final class PageLoader {
  private static final int MAX_WAITING_PAGE_COUNT = 256;

  private final LeaderContext context;
  private final KeyStore keys;
  private int waitingPageCount;

  PageLoader(LeaderContext context, KeyStore keys) {
    this.context = context;
    this.keys = keys;
  }

  /**
   * Loads the main rows of {@code keyIds}, and then answers with {@code action}.
   *
   * @param maxDataBytes how much of their large values and bundles to load too
   */
  void answerAfterLoad(
      Caller caller, List<KeyId> keyIds, int maxDataBytes, Supplier<Response> action) {
    if (waitingPageCount == MAX_WAITING_PAGE_COUNT) {
      throw new RequestException(
          ErrorCode.OVERLOADED,
          "partition %d is reading %d pages of keys, which is the limit"
              .formatted(context.partition(), waitingPageCount));
    }
    waitingPageCount++;
    loadRows(
        keyIds.stream().map(KeyId::getRowKey).toList(),
        Long.MAX_VALUE,
        () ->
            loadRows(
                maxDataBytes > 0 ? listDataRowKeys(keyIds) : List.of(),
                maxDataBytes,
                () -> answerRequest(caller, action)));
  }

  private void answerRequest(Caller caller, Supplier<Response> action) {
    waitingPageCount--;
    try {
      context.respondAfterCommit(caller, action.get());
    } catch (RequestException exception) {
      context.respondAfterCommit(caller, exception.toFailure());
    }
  }

  private List<byte[]> listDataRowKeys(List<KeyId> keyIds) {
    List<byte[]> rowKeys = new ArrayList<>();
    for (KeyId keyId : keyIds) {
      KeyData data = keys.load(keyId).data;
      rowKeys.addAll(data.listValueRowKeys());
      if (data.hasOwnRows()) {
        rowKeys.add(
            requireNonNull(
                PartitionRows.findBundleKey(Table.KEY_DATA.startKey(keyId).toByteArray())));
      }
    }
    return rowKeys;
  }

  private void loadRows(List<byte[]> rowKeys, long maxBytes, Runnable completion) {
    LeaderHost host = context.host();
    if (host.loadRows(rowKeys, maxBytes, () -> host.post(completion))) {
      completion.run();
    }
  }
}
