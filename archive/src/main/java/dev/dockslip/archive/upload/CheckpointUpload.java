package dev.dockslip.archive.upload;

import dev.dockslip.archive.ArchiveStream;
import dev.dockslip.archive.CheckpointManifest;
import dev.dockslip.engine.archive.PartitionSummary;
import dev.dockslip.engine.archive.UploadSource;
import dev.dockslip.engine.replication.ClockBounds;
import dev.dockslip.storage.state.Checkpoint;
import dev.dockslip.storage.state.SnapshotChunk;
import dev.dockslip.storage.state.SnapshotReader;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Uploads the rows of a replica's last checkpoint, one chunk per task, and then their manifest. */
final class CheckpointUpload {
  /**
   * A complete upload.
   *
   * @param summary that of the rows, if the manifest is a base
   */
  record Result(CheckpointManifest manifest, PartitionSummary summary) {}

  /** A large checkpoint would never complete if each failed request started it again. */
  private static final int MAX_ATTEMPT_COUNT = 5;

  private final NodeArchive node;
  private final ArchiveStream stream;
  private final UploadSource source;
  private final long uploadId;
  private final long logOffset;
  private final boolean isBase;
  private final long requiredIndex;
  private final long timeMillis;
  private final Consumer<Result> resultHandler;
  private final Consumer<Exception> failureHandler;
  private final PartitionSummary summary = new PartitionSummary();
  private @Nullable SnapshotReader reader;
  private byte @Nullable [] pendingChunk;
  private int chunkCount;
  private long byteCount;
  private int failureCount;
  private boolean isCancelled;

  CheckpointUpload(
      NodeArchive node,
      ArchiveStream stream,
      UploadSource source,
      long logOffset,
      boolean isBase,
      long requiredIndex,
      Consumer<Result> resultHandler,
      Consumer<Exception> failureHandler) {
    this.node = node;
    this.stream = stream;
    this.source = source;
    this.logOffset = logOffset;
    this.isBase = isBase;
    this.requiredIndex = requiredIndex;
    ClockBounds bounds = source.findClockBounds();
    timeMillis =
        bounds == null ? 0 : bounds.getEarliestMillis(node.environment.eventLoop().getNanoTime());
    this.resultHandler = resultHandler;
    this.failureHandler = failureHandler;
    uploadId = node.environment.random().nextLong();
  }

  void start() {
    node.checkpointUploadCount++;
    startStep();
  }

  /** Ends the upload after its current step, without a call of a handler. */
  void cancel() {
    isCancelled = true;
  }

  private void startStep() {
    node.environment.runRequest(
        node.environment.checkpointExecutor(), this::runStep, this::onStepDone, this::onStepFailed);
  }

  private Optional<CheckpointManifest> runStep() throws IOException {
    if (reader == null) {
      reader = source.openSnapshot();
    }
    if (pendingChunk == null) {
      pendingChunk = reader.readChunk(node.settings.objectBytes());
      if (pendingChunk != null && isBase) {
        SnapshotChunk.visitRows(pendingChunk, summary::applyRow);
      }
    }
    Checkpoint checkpoint = reader.getCheckpoint();
    if (pendingChunk != null) {
      byteCount += stream.writeChunk(checkpoint.index(), uploadId, chunkCount, pendingChunk);
      chunkCount++;
      pendingChunk = null;
      return Optional.empty();
    }
    CheckpointManifest manifest =
        new CheckpointManifest(
            checkpoint,
            uploadId,
            chunkCount,
            byteCount,
            logOffset,
            isBase,
            timeMillis,
            requiredIndex);
    stream.writeCheckpoint(manifest);
    return Optional.of(manifest);
  }

  private void onStepDone(Optional<CheckpointManifest> manifest) {
    failureCount = 0;
    if (manifest.isEmpty() && !isCancelled) {
      startStep();
    } else {
      finish(() -> resultHandler.accept(new Result(manifest.orElseThrow(), summary)));
    }
  }

  /** After a failure of the state store, the reader may have skipped rows. */
  private void onStepFailed(Exception failure) {
    if (failure instanceof IOException && ++failureCount < MAX_ATTEMPT_COUNT && !isCancelled) {
      startStep();
    } else {
      finish(() -> failureHandler.accept(failure));
    }
  }

  private void finish(Runnable report) {
    node.checkpointUploadCount--;
    if (reader != null) {
      node.environment.checkpointExecutor().execute(reader::close);
    }
    if (!isCancelled) {
      report.run();
    }
  }
}
