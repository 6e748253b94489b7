package dev.dockslip.engine.listing;

import dev.dockslip.engine.invocation.StatePart;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.key.KeyIndex;
import dev.dockslip.engine.key.KeyStore;
import dev.dockslip.engine.processor.Caller;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.message.KeyEntry;
import dev.dockslip.protocol.message.KeyScan;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.storage.state.RowKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers {@link Request.ScanKeys}. The leader keeps nothing from one page to the next. */
public final class KeyScans {
  /** A row of the index costs a fraction of one that housekeeping changes. */
  private static final int INDEX_ROWS_PER_PAGE_ROW = 4;

  /** A key's state has several rows. */
  private static final int PAGE_ROWS_PER_STATE = 2;

  private final LeaderContext context;
  private final KeyStore keys;
  private final PageLoader loader;

  public KeyScans(LeaderContext context, KeyStore keys) {
    this.context = context;
    this.keys = keys;
    loader = new PageLoader(context, keys);
  }

  public void scanKeys(Caller caller, Request.ScanKeys request) {
    KeyScan scan = request.scan();
    KeyFilter filter = KeyFilter.parseFilter(context, scan);
    boolean hasState = scan.detail() == KeyScan.Detail.STATE;
    if (hasState || filter.needsMainRows()) {
      // The index is read again after the load, since the keys may change meanwhile.
      loader.answerAfterLoad(
          caller,
          readIndex(request, filter).listKeyIds(scan.keyType()),
          hasState ? getMaxBytes(request) : 0,
          () -> readPage(request, filter));
    } else {
      context.respondAfterCommit(caller, readPage(request, filter));
    }
  }

  private static int getMaxBytes(Request.ScanKeys request) {
    return Math.clamp(request.maxBytes(), 1, Limits.MAX_PAYLOAD_BYTES);
  }

  private IndexPage readIndex(Request.ScanKeys request, KeyFilter filter) {
    context.checkUnsentResponses(/* isRead= */ true);
    int maxRowCount = context.limits().pageRowCount();
    if (request.scan().detail() == KeyScan.Detail.STATE) {
      maxRowCount = Math.ceilDiv(maxRowCount, PAGE_ROWS_PER_STATE);
    } else if (!filter.needsMainRows()) {
      maxRowCount *= INDEX_ROWS_PER_PAGE_ROW;
    }
    return IndexPage.readPage(
        context,
        request.scan(),
        filter.getScannedRange(),
        request.position(),
        filter.needsMainRows() ? maxRowCount : Math.clamp(request.limit(), 1, maxRowCount));
  }

  private Response.ScannedKeys readPage(Request.ScanKeys request, KeyFilter filter) {
    KeyScan scan = request.scan();
    IndexPage page = readIndex(request, filter);
    List<KeyIndex.Row> matches =
        filter.needsMainRows()
            ? page.rows().stream()
                .filter(
                    row -> filter.matchesData(keys.load(new KeyId(scan.keyType(), row.key())).data))
                .toList()
            : page.rows();
    if (scan.detail() == KeyScan.Detail.COUNT) {
      return new Response.ScannedKeys(
          matches.size(), List.of(), page.nextPosition(), page.lastHash());
    }
    int maxBytes = getMaxBytes(request);
    List<KeyEntry> entries = new ArrayList<>();
    byte[] nextPosition = null;
    long byteCount = 0;
    for (Iterator<KeyIndex.Row> rows = matches.iterator();
        nextPosition == null && rows.hasNext(); ) {
      KeyIndex.Row row = rows.next();
      if (byteCount >= maxBytes || entries.size() == Math.max(1, request.limit())) {
        nextPosition = row.position();
      } else {
        nextPosition = addEntry(request, row, maxBytes, entries);
        byteCount += entries.getLast().measureBytes();
      }
    }
    return new Response.ScannedKeys(
        entries.size(),
        entries,
        nextPosition == null ? page.nextPosition() : nextPosition,
        page.lastHash());
  }

  /** Returns the position of the key's next part, or null if it has none. */
  private byte @Nullable [] addEntry(
      Request.ScanKeys request, KeyIndex.Row row, int maxBytes, List<KeyEntry> entries) {
    if (request.scan().detail() != KeyScan.Detail.STATE) {
      entries.add(new KeyEntry(row.key(), row.position(), null));
      return null;
    }
    // A position within a key extends that key's position.
    byte[] position =
        RowKeys.startsWith(request.position(), row.position())
            ? request.position()
            : row.position();
    KeyId keyId = new KeyId(request.scan().keyType(), row.key());
    StatePart part =
        StatePart.readPart(
            keyId,
            keys.load(keyId).data,
            context.journal(),
            Arrays.copyOfRange(position, row.position().length, position.length),
            maxBytes);
    entries.add(new KeyEntry(row.key(), position, part.state()));
    byte[] nextPosition = part.nextPosition();
    return nextPosition == null
        ? null
        : new ByteWriter().writeRaw(row.position()).writeRaw(nextPosition).toByteArray();
  }
}
