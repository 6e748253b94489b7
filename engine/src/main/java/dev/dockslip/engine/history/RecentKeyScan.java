package dev.dockslip.engine.history;

import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.raft.Entry;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Lists the keys of a partition's newest records. */
public final class RecentKeyScan implements LogScan {
  private static final int MAX_KEY_COUNT = 10_000;
  private static final int MAX_ENTRY_COUNT = 4096;

  private final Set<Response.KeyName> keys = new LinkedHashSet<>();
  private final int limit;
  private final long firstIndex;
  private long nextIndex;

  public RecentKeyScan(int limit, long lastIndex) {
    this.limit = Math.clamp(limit, 1, MAX_KEY_COUNT);
    firstIndex = lastIndex - MAX_ENTRY_COUNT + 1;
    nextIndex = lastIndex;
  }

  @Override
  public long getNextIndex() {
    return nextIndex;
  }

  @Override
  public @Nullable Response visitEntry(@Nullable Entry entry) {
    if (entry != null && entry.type() == Entry.Type.COMMAND) {
      for (KeyId keyId : RecordParser.listKeys(entry.payload()).reversed()) {
        keys.add(new Response.KeyName(keyId.getKeyType(), keyId.getKey()));
      }
    }
    boolean isComplete = entry == null || keys.size() >= limit || --nextIndex < firstIndex;
    return isComplete ? new Response.Keys(keys.stream().limit(limit).toList()) : null;
  }
}
