package dev.dockslip.storage.state;

/**
 * The resources of a {@link RocksDbStateStore}, shared by all its partitions.
 *
 * @param blockCacheBytes the bound on cached data blocks, outside the heap
 * @param rowIndexBytes the heap for the index of the newest point rows; the rest is on disk
 * @param isPurged whether {@link RocksDbStateStore#purgeDeletedRows} is used
 */
public record StateStoreSettings(long blockCacheBytes, long rowIndexBytes, boolean isPurged) {
  private static final long MIN_BLOCK_CACHE_BYTES = 1L << 20;

  /** A block cache and a row index of 256 MiB each. */
  public static final StateStoreSettings DEFAULT = new StateStoreSettings(256L << 20, 256L << 20);

  public StateStoreSettings {
    if (blockCacheBytes < MIN_BLOCK_CACHE_BYTES) {
      throw new IllegalArgumentException(
          "blockCacheBytes must be at least %d, but is %d"
              .formatted(MIN_BLOCK_CACHE_BYTES, blockCacheBytes));
    }
  }

  /** Creates the settings of a store that is not purged. */
  public StateStoreSettings(long blockCacheBytes, long rowIndexBytes) {
    this(blockCacheBytes, rowIndexBytes, /* isPurged= */ false);
  }
}
