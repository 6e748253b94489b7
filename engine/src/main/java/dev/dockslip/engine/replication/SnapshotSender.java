package dev.dockslip.engine.replication;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.replication.PeerMessage.JournalChunk;
import dev.dockslip.engine.replication.PeerMessage.SnapshotChunk;
import dev.dockslip.engine.replication.PeerMessage.SnapshotCredit;
import dev.dockslip.engine.replication.PeerMessage.SnapshotEnd;
import dev.dockslip.engine.replication.PeerMessage.SnapshotOffer;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.raft.Entry;
import dev.dockslip.storage.state.PartitionStore;
import dev.dockslip.storage.state.SnapshotReader;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Streams a partition's checkpoint to one follower on a connection of its own, and then retains the
 * log after that checkpoint while the follower catches up.
 *
 * <p>A follower that a move adds first gets the retained entries up to the checkpoint, which are
 * the keys' journals. They are much larger than the rows, so they are sent at one chunk per tick,
 * unless the follower replaces a dead node.
 *
 * <p>The follower may lead next, and cannot upload the entries that the checkpoint replaces. The
 * transfer therefore ends only when the archive has them, unless the archive is down or far behind.
 */
final class SnapshotSender implements PeerConnections.Handler {
  /** The limit for all partitions of a node together. */
  static final int MAX_CONCURRENT_TRANSFERS = 4;

  /** Either side abandons a transfer after ten seconds without progress. */
  static final int SILENCE_TIMEOUT_TICKS = 200;

  private static final int CHUNK_BYTES = 1 << 20;
  private static final int RETRY_DELAY_TICKS = 6;

  /** Five seconds, so that the wait for the archive does not end the transfer as silent. */
  private static final int UPLOAD_TIMEOUT_TICKS = SILENCE_TIMEOUT_TICKS / 2;

  /** Ten minutes. A follower whose installation hangs must not retain the log forever. */
  private static final int INSTALLATION_TIMEOUT_TICKS = 12_000;

  /** Two minutes. A follower that has not reduced its lag in this time stops retaining the log. */
  private static final int CATCH_UP_TIMEOUT_TICKS = 2_400;

  private final HostContext host;
  private final RetainedJournal journal;
  private final ReplicaArchiver archiver;
  private final int followerId;
  private final Executor executor;
  private @Nullable Connection connection;
  private boolean isTransferring = true;
  private long snapshotIndex;

  /** Whether all rows are sent, and the {@link SnapshotEnd} is not. */
  private boolean isEndPending;

  private boolean isFullySent;
  private boolean isCaughtUp;
  private long retainedIndex;
  private int credit;
  private boolean isReadingJournal;
  private final boolean isRebuilding;

  /** The entries that remain to be sent before the rows are those after this index. */
  private long sentJournalIndex;

  private long lastJournalIndex;

  /** Ticks since the last message or, after the transfer, since its end. */
  private int elapsedTicks;

  private int installationTicks;

  /** The entries by which the follower trailed the checkpoint when the catch-up timeout started. */
  private long initialLagEntryCount;

  /** Used by {@link #executor} only. Null before it is opened and after it is closed. */
  private @Nullable SnapshotReader reader;

  SnapshotSender(
      HostContext host,
      RetainedJournal journal,
      ReplicaArchiver archiver,
      Placement.Partition partition,
      long term,
      int followerId,
      PartitionStore store) {
    this.host = host;
    this.journal = journal;
    this.archiver = archiver;
    this.followerId = followerId;
    this.isRebuilding =
        partition.leaving().stream()
            .map(host.placement::findMember)
            .anyMatch(member -> member != null && member.dead());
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

  /** Returns whether it counts toward the limit of transfers. A slow installation does not. */
  boolean isTransferring() {
    return isTransferring && installationTicks <= SILENCE_TIMEOUT_TICKS;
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
    long lagEntryCount = checkpointIndex - retainedIndex;
    if (isTransferring) {
      initialLagEntryCount = lagEntryCount;
      installationTicks += isFullySent ? 1 : 0;
    } else if (elapsedTicks > CATCH_UP_TIMEOUT_TICKS && lagEntryCount < initialLagEntryCount) {
      initialLagEntryCount = lagEntryCount;
      elapsedTicks = RETRY_DELAY_TICKS;
    }
    if (isTransferring
        && (elapsedTicks > SILENCE_TIMEOUT_TICKS
            || installationTicks > INSTALLATION_TIMEOUT_TICKS
            || !host.getOutboundLink(followerId).isEstablished())) {
      close();
    }
    sendJournalChunk();
    sendEndIfArchived();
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
    if (!(message instanceof SnapshotCredit granted)
        || granted.chunkCount() > SnapshotReceiver.WINDOW_CHUNKS - credit) {
      throw message.createUnexpectedError();
    }
    elapsedTicks = 0;
    credit += granted.chunkCount();
    continueTransfer();
  }

  @Override
  public void onClose() {
    if (isTransferring) {
      isTransferring = false;
      elapsedTicks = 0;
      executor.execute(this::closeReader);
    }
  }

  private void openReader(Placement.Partition partition, long term) {
    // A separate handle, because the listener may close its own at any time.
    try (PartitionStore store = host.environment.stateStore().openPartition(partition.id())) {
      reader = store.openSnapshot();
    }
    SnapshotOffer offer = new SnapshotOffer(partition.id(), term, reader.getCheckpoint());
    host.loop.execute(() -> connect(offer, partition.joining().contains(followerId)));
  }

  private void connect(SnapshotOffer offer, boolean includesJournal) {
    if (isTransferring) {
      snapshotIndex = offer.checkpoint().index();
      // Each move would keep the entries of an erased key for another purge.
      lastJournalIndex =
          includesJournal && !host.logStore.isPurged() ? offer.checkpoint().index() : 0;
      connection = host.connections.connect(host.getPeerAddress(followerId), this);
      connection.send(PeerMessage.encodeFrame(host.createHello(followerId), offer));
    }
  }

  private void sendJournalChunk() {
    if (!isTransferring
        || isReadingJournal
        || credit == 0
        || sentJournalIndex >= lastJournalIndex) {
      return;
    }
    // Entries that expire meanwhile are skipped, so the transfer ends within one retention.
    sentJournalIndex = Math.max(sentJournalIndex, journal.getFirstIndex() - 1);
    isReadingJournal = true;
    journal.readEntries(sentJournalIndex + 1, lastJournalIndex, CHUNK_BYTES, this::onJournalRead);
  }

  private void onJournalRead(List<Entry> entries) {
    isReadingJournal = false;
    if (!entries.isEmpty()) {
      credit--;
      sentJournalIndex = entries.getLast().index();
      requireNonNull(connection).send(PeerMessage.encodeFrame(new JournalChunk(entries)));
      continueTransfer();
    } else {
      sendRowChunks();
    }
  }

  private void continueTransfer() {
    if (isRebuilding) {
      sendJournalChunk();
    }
    sendRowChunks();
  }

  private void sendRowChunks() {
    for (; credit > 0 && sentJournalIndex >= lastJournalIndex; credit--) {
      executor.execute(this::readChunk);
    }
  }

  private void readChunk() {
    if (reader == null) {
      return;
    }
    byte[] chunk = reader.readChunk(CHUNK_BYTES);
    if (chunk == null) {
      closeReader();
      host.loop.execute(
          () -> {
            isEndPending = true;
            sendEndIfArchived();
          });
    } else {
      byte[] frame = PeerMessage.encodeFrame(new SnapshotChunk(chunk));
      host.loop.execute(() -> requireNonNull(connection).send(frame));
    }
  }

  private void sendEndIfArchived() {
    if (isEndPending
        && isTransferring
        && (archiver.pollUpload(snapshotIndex) || elapsedTicks > UPLOAD_TIMEOUT_TICKS)) {
      isEndPending = false;
      isFullySent = true;
      requireNonNull(connection).send(PeerMessage.encodeFrame(new SnapshotEnd()));
    }
  }

  private void closeReader() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }
}
