package dev.dockslip.engine.listing;

import dev.dockslip.engine.processor.Caller;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.protocol.message.KeyEntry;
import dev.dockslip.protocol.message.KeyScan;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.List;

/** Answers {@link Request.ScanKeys}. The leader keeps nothing from one page to the next. */
public final class KeyScans {
  /** A row of the index costs a fraction of one that housekeeping changes. */
  private static final int INDEX_ROWS_PER_PAGE_ROW = 4;

  private final LeaderContext context;

  public KeyScans(LeaderContext context) {
    this.context = context;
  }

  public void scanKeys(Caller caller, Request.ScanKeys request) {
    KeyScan scan = request.scan();
    RequestException.validate(() -> context.checkKeyType(scan.keyType()));
    context.checkUnsentResponses(/* isRead= */ true);
    int maxRowCount = INDEX_ROWS_PER_PAGE_ROW * context.limits().pageRowCount();
    IndexPage page =
        IndexPage.readPage(
            context, scan, request.position(), Math.clamp(request.limit(), 1, maxRowCount));
    List<KeyEntry> entries =
        scan.detail() == KeyScan.Detail.COUNT
            ? List.of()
            : page.rows().stream().map(row -> new KeyEntry(row.key(), row.position())).toList();
    context.respondAfterCommit(
        caller,
        new Response.ScannedKeys(
            page.rows().size(), entries, page.nextPosition(), page.lastHash()));
  }
}
