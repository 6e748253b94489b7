package dev.dockslip.engine.key;

import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.processor.LeaderHost;
import java.util.ArrayList;
import java.util.List;

/**
 * Has other threads read the main rows of the keys that are about to run, so that the partition's
 * thread does not wait for the disk. The keys that arrive in one round share one batch.
 */
public final class KeyLoader {
  private final LeaderHost host;
  private Batch openBatch = new Batch();
  private List<byte[]> rowKeys = new ArrayList<>();

  public KeyLoader(LeaderHost host) {
    this.host = host;
  }

  /** Adds a key to the batch that {@link #getOpenBatch} returns. */
  public void addKey(KeyId keyId) {
    rowKeys.add(keyId.getRowKey());
  }

  public Batch getOpenBatch() {
    return openBatch;
  }

  /** Starts the reads of the open batch, and opens the next one. */
  public void startBatch() {
    Batch batch = openBatch;
    batch.isLoaded =
        rowKeys.isEmpty() || host.loadRows(rowKeys, Long.MAX_VALUE, () -> batch.isLoaded = true);
    openBatch = new Batch();
    rowKeys = new ArrayList<>();
  }

  /** Keys whose rows are read together. */
  public final class Batch {
    private boolean isLoaded;

    /** Returns whether the reads have ended, and starts them if the batch is still open. */
    public boolean pollLoaded() {
      if (equals(openBatch)) {
        startBatch();
      }
      return isLoaded;
    }
  }
}
