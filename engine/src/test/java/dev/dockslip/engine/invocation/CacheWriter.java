package dev.dockslip.engine.invocation;

import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.storage.state.RowCache;

/** Writes rows without a journal. */
record CacheWriter(RowCache cache) implements RowWriter {
  @Override
  public void put(byte[] key, byte[] value) {
    cache.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    cache.delete(key);
  }

  @Override
  public void deletePrefix(byte[] prefix) {
    cache.deletePrefix(prefix);
  }
}
