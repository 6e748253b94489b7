package dev.dockslip.engine.replication;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.replication.PeerMessage.SnapshotChunk;
import dev.dockslip.engine.replication.PeerMessage.SnapshotCredit;
import dev.dockslip.engine.replication.PeerMessage.SnapshotEnd;
import dev.dockslip.engine.replication.PeerMessage.SnapshotOffer;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.storage.state.PartitionStore;
import dev.dockslip.storage.state.SnapshotReader;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Streams a partition's checkpoint to one follower on a connection of its own, and then retains the
 * log after that checkpoint while the follower catches up.
 */
final class SnapshotSender implements PeerConnections.Handler {
  /** The limit for all partitions of a node together. */
  static final int MAX_CONCURRENT_TRANSFERS = 4;

  /** Either side abandons a transfer after ten seconds without a message. */
  static final int SILENCE_TIMEOUT_TICKS = 200;

  private static final int CHUNK_BYTES = 1 << 20;
  private static final int RETRY_DELAY_TICKS = 6;

  /** Two minutes. A follower that is slower than the writes must not retain the log forever. */
  private static final int CATCH_UP_TIMEOUT_TICKS = 2_400;

  private final HostContext host;
  private final int followerId;
  private final Executor executor;
  private @Nullable Connection connection;
  private boolean isTransferring = true;
  private boolean isFullySent;
  private boolean isCaughtUp;
  private long retainedIndex;

  /** Ticks since the last message or, after the transfer, since its end. */
  private int elapsedTicks;

  /** Used by {@link #executor} only. Null before it is opened and after it is closed. */
  private @Nullable SnapshotReader reader;

  SnapshotSender(HostContext host, int partition, long term, int followerId, PartitionStore store) {
    this.host = host;
    this.followerId = followerId;
    this.executor = host.createSerialExecutor();
    this.retainedIndex = store.getCheckpoint().index();
    executor.execute(() -> openReader(partition, term));
  }

  int getFollowerId() {
    return followerId;
  }

  /** Returns the index after which the follower still needs the log. */
  long getRetainedIndex() {
    return retainedIndex;
  }

  boolean isTransferring() {
    return isTransferring;
  }

  /** Returns whether a new request for a snapshot is unlikely to predate this transfer's end. */
  boolean canRetry() {
    return !isTransferring && elapsedTicks >= RETRY_DELAY_TICKS;
  }

  boolean isFinished() {
    return canRetry() && (!isFullySent || isCaughtUp || elapsedTicks > CATCH_UP_TIMEOUT_TICKS);
  }

  void tick(long followerIndex, long checkpointIndex) {
    elapsedTicks++;
    retainedIndex = Math.max(retainedIndex, followerIndex);
    isCaughtUp = followerIndex >= checkpointIndex;
    if (isTransferring
        && (elapsedTicks > SILENCE_TIMEOUT_TICKS
            || !host.getOutboundLink(followerId).isEstablished())) {
      close();
    }
  }

  void close() {
    if (connection == null) {
      onClose();
    } else {
      host.connections.close(connection);
    }
  }

  @Override
  public void handleMessage(PeerMessage message) {
    PeerConnections.checkCertifiedNodeId(requireNonNull(connection), followerId);
    if (!(message instanceof SnapshotCredit credit)
        || credit.chunkCount() > SnapshotReceiver.WINDOW_CHUNKS) {
      throw message.createUnexpectedError();
    }
    elapsedTicks = 0;
    for (int count = 0; count < credit.chunkCount(); count++) {
      executor.execute(this::readChunk);
    }
  }

  @Override
  public void onClose() {
    if (isTransferring) {
      isTransferring = false;
      elapsedTicks = 0;
      executor.execute(this::closeReader);
    }
  }

  private void openReader(int partition, long term) {
    // A separate handle, because the listener may close its own at any time.
    try (PartitionStore store = host.environment.stateStore().openPartition(partition)) {
      reader = store.openSnapshot();
    }
    SnapshotOffer offer = new SnapshotOffer(partition, term, reader.getCheckpoint());
    host.loop.execute(() -> connect(offer));
  }

  private void connect(SnapshotOffer offer) {
    if (isTransferring) {
      connection = host.connections.connect(host.getPeerAddress(followerId), this);
      connection.send(PeerMessage.encodeFrame(host.createHello(followerId), offer));
    }
  }

  private void readChunk() {
    if (reader == null) {
      return;
    }
    byte[] chunk = reader.readChunk(CHUNK_BYTES);
    boolean isLast = chunk == null;
    byte[] frame =
        PeerMessage.encodeFrame(chunk == null ? new SnapshotEnd() : new SnapshotChunk(chunk));
    if (isLast) {
      closeReader();
    }
    host.loop.execute(
        () -> {
          isFullySent = isLast;
          requireNonNull(connection).send(frame);
        });
  }

  private void closeReader() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }
}
