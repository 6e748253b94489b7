package dev.dockslip.engine.replication;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.replication.PeerMessage.JournalChunk;
import dev.dockslip.engine.replication.PeerMessage.SnapshotChunk;
import dev.dockslip.engine.replication.PeerMessage.SnapshotCredit;
import dev.dockslip.engine.replication.PeerMessage.SnapshotEnd;
import dev.dockslip.engine.replication.PeerMessage.SnapshotOffer;
import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.raft.Entry;
import dev.dockslip.storage.state.PartitionStore;
import dev.dockslip.storage.state.SnapshotWriter;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the chunks of one snapshot off the event loop, and installs it after the last one. */
final class SnapshotReceiver implements PeerConnections.Handler {
  /** The number of chunks that may be sent but not yet written. */
  static final int WINDOW_CHUNKS = 4;

  /** One minute. A receiver whose log syncs nothing for longer no longer occupies its sender. */
  private static final int SYNC_TIMEOUT_TICKS = 1_200;

  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotReceiver.class);

  private final HostContext host;
  private final PartitionReplica replica;
  private final RetainedJournal journal;
  private final Executor executor;
  private final Connection connection;
  private final SnapshotOffer offer;
  private int credit;
  private int unsyncedChunkCount;

  /** The log position of the last journal chunk. */
  private long journalPosition;

  /** The ticks for which the log's durable position has been {@link #durablePosition}. */
  private int syncWaitTicks;

  private long durablePosition;
  private int silentTicks;
  private boolean isInstallationDeferred;
  private boolean isEndReceived;
  private boolean isInstalling;
  private boolean isClosed;

  /** Used by {@link #executor} only. Null before it is created and after it is closed. */
  private @Nullable SnapshotWriter writer;

  /** Starts to receive. {@code executor} is serial and shared by the partition's receivers. */
  SnapshotReceiver(
      HostContext host,
      PartitionReplica replica,
      RetainedJournal journal,
      Executor executor,
      Connection connection,
      SnapshotOffer offer) {
    this.host = host;
    this.replica = replica;
    this.journal = journal;
    this.executor = executor;
    this.connection = connection;
    this.offer = offer;
    executor.execute(
        () -> writer = host.environment.stateStore().createSnapshotWriter(offer.partition()));
    grantCredit(WINDOW_CHUNKS);
  }

  boolean isOpen() {
    return !isClosed;
  }

  boolean isInstalling() {
    return isInstalling;
  }

  void tick() {
    syncWaitTicks = host.logStore.getDurablePosition() == durablePosition ? syncWaitTicks + 1 : 0;
    durablePosition = host.logStore.getDurablePosition();
    boolean isWaitingForSync = !isJournalDurable() && syncWaitTicks < SYNC_TIMEOUT_TICKS;
    if (!isClosed && (isEndReceived || isWaitingForSync)) {
      // An empty credit is a heartbeat, so the sender retains its log while this disk works.
      grantCredit(0);
    } else if (!isClosed && ++silentTicks > SnapshotSender.SILENCE_TIMEOUT_TICKS) {
      close();
    }
    if (unsyncedChunkCount > 0 && isJournalDurable()) {
      grantCredit(unsyncedChunkCount);
      unsyncedChunkCount = 0;
    }
    if (isInstallationDeferred) {
      startInstallation();
    }
  }

  /** Closes the connection. An installation that has started still completes. */
  void close() {
    host.connections.close(connection);
  }

  @Override
  public void handleMessage(PeerMessage message) {
    silentTicks = 0;
    if (isEndReceived) {
      throw message.createUnexpectedError();
    }
    isEndReceived = message instanceof SnapshotEnd;
    if (credit-- == 0) {
      throw new MalformedDataException(
          "snapshot exceeds the window of " + WINDOW_CHUNKS + " chunks");
    }
    if (host.isDiskReserveExhausted && !isEndReceived) {
      LOGGER.debug(
          "Discarding a snapshot of partition {}: the disk is nearly full", offer.partition());
      close();
      return;
    }
    switch (message) {
      case JournalChunk chunk -> writeEntries(chunk.entries());
      case SnapshotChunk chunk -> executor.execute(() -> writeChunk(chunk.chunk()));
      // The detour through the executor waits for the preceding chunks.
      case SnapshotEnd _ -> executor.execute(() -> host.loop.execute(this::startInstallation));
      default -> throw message.createUnexpectedError();
    }
  }

  @Override
  public void onPartialFrame() {
    silentTicks = 0;
    grantCredit(0);
  }

  @Override
  public void onClose() {
    isClosed = true;
    executor.execute(this::closeWriter);
  }

  private void grantCredit(int chunkCount) {
    credit += chunkCount;
    connection.send(PeerMessage.encodeFrame(new SnapshotCredit(chunkCount)));
  }

  private void writeEntries(List<Entry> entries) {
    journal.addMovedEntries(entries);
    journalPosition = host.logStore.getWrittenPosition();
    unsyncedChunkCount++;
  }

  private void writeChunk(byte[] chunk) {
    if (writer == null) {
      return;
    }
    try {
      writer.writeChunk(chunk);
      host.loop.execute(() -> grantCredit(1));
    } catch (IllegalArgumentException cause) {
      discard(cause);
    }
  }

  private boolean isJournalDurable() {
    return host.logStore.getDurablePosition() >= journalPosition;
  }

  /** Waits for the journal, because no snapshot is sent again once the rows are durable. */
  private void startInstallation() {
    isInstallationDeferred = false;
    if (isClosed || !replica.canInstallSnapshot(offer)) {
      close();
    } else if (isJournalDurable()) {
      isInstalling = true;
      executor.execute(this::install);
    } else {
      isInstallationDeferred = true;
    }
  }

  private void install() {

    try {
      PartitionStore store = requireNonNull(writer).install(offer.checkpoint());
      host.loop.execute(
          () -> {
            replica.onSnapshotInstalled(store);
            close();
          });
    } catch (IllegalArgumentException | IllegalStateException cause) {
      discard(cause);
    }
  }

  /** Abandons a snapshot whose chunks are malformed, incomplete or not the offered ones. */
  private void discard(RuntimeException cause) {
    LOGGER.warn("Discarding a snapshot of partition {}: {}", offer.partition(), cause.getMessage());
    closeWriter();
    host.loop.execute(
        () -> {
          isInstalling = false;
          close();
        });
  }

  private void closeWriter() {
    if (writer != null) {
      writer.close();
      writer = null;
    }
  }
}
