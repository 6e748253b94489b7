package dev.dockslip.storage.state;

/**
 * The resources of a {@link RocksDbStateStore}, shared by all its partitions.
 *
 * @param blockCacheBytes the bound on cached data blocks, outside the heap
 */
public record StateStoreSettings(long blockCacheBytes) {
  private static final long MIN_BLOCK_CACHE_BYTES = 1L << 20;

  /** A block cache of 256 MiB. */
  public static final StateStoreSettings DEFAULT = new StateStoreSettings(256L << 20);

  public StateStoreSettings {
    if (blockCacheBytes < MIN_BLOCK_CACHE_BYTES) {
      throw new IllegalArgumentException(
          "blockCacheBytes must be at least %d, but is %d"
              .formatted(MIN_BLOCK_CACHE_BYTES, blockCacheBytes));
    }
  }
}
