package dev.dockslip.engine.input;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.input.ProducerRow.Change;
import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.invocation.Trigger;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.limit.MemoryAccount;
import dev.dockslip.engine.limit.MemoryUse;
import dev.dockslip.engine.message.MessageOrigins;
import dev.dockslip.engine.message.Outbox;
import dev.dockslip.engine.processor.Caller;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.engine.recovery.RecoveryLoss;
import dev.dockslip.engine.replication.RecoveryIds;
import dev.dockslip.engine.scheduler.CreditIssuer;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.Input;
import dev.dockslip.protocol.message.InputResult;
import dev.dockslip.protocol.message.PositionToken;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The deduplication state of a partition: one position per producer, and the outcome of each input
 * that its producer may still ask about. An input without an outcome row was simply processed.
 */
public final class ProducerTable implements InputOutcomes {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProducerTable.class);

  /** The approximate heap size of a cached producer. */
  private static final int CACHED_PRODUCER_BYTES = 448;

  /** With more checksums in one entry, logging them twice would cost more than the rows do. */
  private static final int MAX_UPDATE_CHECKSUM_BYTES = 128;

  private static final long EPHEMERAL_LIFETIME_MILLIS = Duration.ofDays(1).toMillis();

  private final LeaderContext context;
  private final Journal journal;
  private final InputResultRows results;
  private final InputChecksumRows checksums;
  private final ProducerUpdateLog updates;
  private final MemoryAccount cacheMemory;
  private final LinkedHashMap<String, ProducerRow> cache =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private final List<ProducerRow> changedProducers = new ArrayList<>();

  /**
   * Keeps the producers with waiting inputs, whose sessions an eviction would otherwise lose. They
   * share the cache's memory, and one that is evicted finds its outcomes by queries.
   */
  private final LinkedHashMap<String, ProducerRow> waitingProducers = new LinkedHashMap<>();

  /** The ids of the producers whose settled outcomes await deletion. */
  private final LinkedHashSet<String> settledProducerIds = new LinkedHashSet<>();

  /** The producer of the batch in progress, which is neither evicted nor expired. */
  private @Nullable ProducerRow batchProducer;

  private final Set<ProducerRow> suspendedProducers = new HashSet<>();

  /** The keys that have refused an input of that batch. */
  private final Set<KeyId> refusingKeys = new HashSet<>();

  public ProducerTable(LeaderContext context) {
    this.context = context;
    this.journal = context.journal();
    results = new InputResultRows(journal);
    checksums = new InputChecksumRows(journal);
    cacheMemory = context.host().openAccount(MemoryUse.CACHED_PRODUCERS);
    updates = new ProducerUpdateLog(journal, context.limits());
    updates.replayRows(this::readProducer);
  }

  ProducerRow getProducer(String id) {
    return cache.computeIfAbsent(id, this::loadProducer);
  }

  ProducerRow decodeProducer(String id, byte @Nullable [] value) {
    ProducerRow producer = new ProducerRow(id, value, context.limits().maxDetailBytes());
    if (producer.recoveryId == ProducerRow.UNKNOWN_RECOVERY_ID) {
      int recoveryId = journal.getHeader().recoveryId;
      boolean isUsedSinceRecovery =
          producer.lastRequestTime > RecoveryIds.getRecoveryTime(recoveryId).toEpochMilli();
      producer.recoveryId = isUsedSinceRecovery ? recoveryId : 0;
    }
    return producer;
  }

  /** Has the positions of {@code producer} written with the open log entry. */
  void markAdvanced(ProducerRow producer) {
    producer.lastRequestTime = context.clock().getTime();
    // The archive reads the position of an outbox from its row.
    scheduleChange(producer, ProducerRow.isOutbox(producer.id) ? Change.ROW : Change.POSITIONS);
  }

  Response.ProducerOpened openProducer(Request.OpenProducer request, Session session) {
    checkName(request.producer());

    ProducerRow producer = getProducer(ProducerRow.createId(request.producer(), session));
    startEpoch(producer, request.epoch(), request.instanceId(), /* isEphemeral= */ true);
    return new Response.ProducerOpened(
        producer.epoch, producer.lastPosition, producer.settledPosition);
  }

  private void startEpoch(
      ProducerRow producer, long requestedEpoch, long instanceId, boolean isEphemeral) {
    long epoch = requestedEpoch;
    boolean isSameInstance = producer.epoch != 0 && producer.instanceId == instanceId;
    if (epoch == 0) {
      epoch =
          isSameInstance
              ? producer.epoch
              : Math.max(producer.epoch, journal.getHeader().getIdRangeStart()) + 1;
    } else if (epoch < producer.epoch) {
      throw createFencedException(producer, epoch);
    }
    producer.isEphemeral = isEphemeral && (producer.epoch == 0 || producer.isEphemeral);
    producer.epoch = epoch;
    producer.instanceId = instanceId;
    producer.recoveryId = journal.getHeader().recoveryId;
    producer.lastRequestTime = context.clock().getTime();
    scheduleWrite(producer);
  }

  Response.ProducerState openNamedProducer(Request.OpenNamedProducer request, Session session) {
    checkName(request.producer());
    ProducerRow producer = getProducer(ProducerRow.createId(request.producer(), session));
    boolean isOpen =
        request.epoch() != 0
            || request.previousEpoch() == producer.epoch
            || request.instanceId() == producer.instanceId;
    if (isOpen) {
      boolean isFirstSinceRecovery = predatesRecovery(producer);
      startEpoch(producer, request.epoch(), request.instanceId(), /* isEphemeral= */ false);
      producer.setRetainsReplies(request.retainsReplies());
      producer.comparesJson = request.comparesJson();
      if (isFirstSinceRecovery) {
        producer.firstEpoch = producer.epoch;
      }
    }
    return new Response.ProducerState(
        isOpen,
        producer.epoch,
        producer.lastPosition,
        producer.settledPosition,
        producer.settledEpoch,
        producer.firstEpoch,
        producer.lastRefusedPosition,
        readToken(producer));
  }

  /** Returns the answer to an outbox's {@code batch} if that must resend earlier messages first. */
  Response.@Nullable MessagesMissing findMissingMessages(Request.Produce batch, Session session) {
    if (journal.getHeader().recoveryId == 0
        || batch.answeredPosition() >= batch.previousPosition()
        || context.host().getPlacement().formatVersion() < MessageOrigins.FORMAT_VERSION) {
      return null;
    }
    ProducerRow producer = getProducer(ProducerRow.createId(batch.producer(), session));
    return batch.previousPosition() <= producer.lastPosition
        ? null
        : new Response.MessagesMissing(
            producer.lastPosition,
            producer.skippedCount,
            /* isLossAccepted= */ !journal.getHeader().areCallsSuspended);
  }

  /** Checks that a batch comes from the producer's current instance and leaves no gap. */
  ProducerRow beginBatch(Request.Produce batch, Session session, CreditIssuer.Sender sender) {
    ProducerRow producer = sender.producer;
    if (producer == null || !producer.isCached) {
      producer = getProducer(ProducerRow.createId(batch.producer(), session));
      sender.producer = producer;
    }
    if (!session.isPeer() && (producer.epoch == 0 || batch.epoch() > producer.epoch)) {
      throw createUnknownException(producer);
    }
    if (batch.epoch() < producer.epoch) {
      throw createFencedException(producer, batch.epoch());
    }
    if (batch.instanceId() != 0 && batch.instanceId() != producer.instanceId) {
      throw new RequestException(
          ErrorCode.FENCED,
          "another instance of producer '%s' has opened epoch %d on partition %d, as after a new founding of the cluster; open it again"
              .formatted(batch.producer(), batch.epoch(), context.partition()));
    }
    // The log of an outbox may no longer have the messages that a forced recovery has lost.
    boolean isGapAllowed = session.isPeer() && journal.getHeader().recoveryId > 0;
    if (batch.previousPosition() > producer.lastPosition && !isGapAllowed) {
      throw new RequestException(
          ErrorCode.POSITION_GAP,
          "producer '%s' sent a batch after position %d, but partition %d has accepted only %d"
              .formatted(
                  batch.producer(),
                  batch.previousPosition(),
                  context.partition(),
                  producer.lastPosition));
    }
    if (batch.previousPosition() > producer.lastPosition) {
      long gapCount = batch.previousPosition() - producer.lastPosition;
      long skippedCount = Math.clamp(batch.skippedCount() - producer.skippedCount, 0, gapCount);
      producer.skippedCount += skippedCount;
      LOGGER.warn(
          "The recovery of partition {} has lost {} messages from partition {}, which cannot be sent again",
          context.partition(),
          gapCount - skippedCount,
          Outbox.getPartition(Long.parseLong(batch.producer())));
      RecoveryLoss.addLostMessages(journal, gapCount - skippedCount);
      // Until the positions agree again, a restore finds no consistent cut.
      producer.lastPosition = batch.previousPosition();
    }
    // The recovery may have lost this instance's fence, or inputs that it reports as settled.
    if (!session.isPeer() && !producer.isEphemeral && predatesRecovery(producer)) {
      throw new RequestException(
          ErrorCode.FENCED,
          "partition %d was recovered after producer '%s' opened epoch %d; open it again"
              .formatted(context.partition(), batch.producer(), batch.epoch()));
    }
    checkRefusalsAreKnown(producer, batch);
    if (updates.isFull() || cacheMemory.isExhausted()) {
      updates.compact(this::writeProducer);
    }
    if (!session.equals(producer.session) && session.isOpen()) {
      producer.session = session;
    }
    if (batch.settledPosition() >= producer.settledPosition) {
      producer.settledPosition = batch.settledPosition();
      if (producer.settledEpoch != producer.epoch) {
        producer.settledEpoch = producer.epoch;
        scheduleWrite(producer);
      }
    }
    if (producer.isNamed()) {
      storeToken(producer, batch.token());
      if (producer.checksumRanges == null) {
        producer.checksumRanges = new ChecksumRanges(producer.lastPosition);
        scheduleWrite(producer);
      }
    }
    scheduleResultDeletion(producer);
    markAdvanced(producer);
    batchProducer = producer;
    return producer;
  }

  /** Consumes the position of a new input of the batch in progress. */
  void consumePosition(ProducerRow producer, Input input) {
    producer.lastPosition = input.position();
    if (producer.change == Change.NONE) {
      markAdvanced(producer);
    }
    if (producer.isNamed() && checksums.addInput(producer, input)) {
      writePendingChecksums(producer);
    }
  }

  void endBatch(ProducerRow producer) {
    checksums.endBatch();
    markAdvanced(producer);
    batchProducer = null;
    if (!refusingKeys.isEmpty()) {
      refusingKeys.clear();
    }
  }

  /** Lets other producers' batches run until {@link #resumeBatch}. None was refused in this one. */
  void suspendBatch(ProducerRow producer) {
    endBatch(producer);
    suspendedProducers.add(producer);
  }

  void resumeBatch(ProducerRow producer) {
    batchProducer = producer;
    suspendedProducers.remove(producer);
  }

  boolean hasRefusalInBatch() {
    return !refusingKeys.isEmpty();
  }

  /**
   * Adds the outcome of an input with a used position to the batch's results: the current one, if
   * the position is known to hold the same event.
   *
   * @param isQuery whether the client repeats the batch while its answers complete inputs. It would
   *     stop if a notification completed them first. A query has no payloads to compare
   */
  void reportDuplicate(ProducerRow producer, KeyId keyId, Input input, boolean isQuery) {
    InputResult.Status mismatch = null;
    if (producer.isNamed() && !isQuery) {
      writePendingChecksums(producer);
      mismatch = checksums.compareInput(producer, input);
    }
    // The next batch names this position as its previous one, even if it was settled elsewhere.
    producer.lastPosition = Math.max(producer.lastPosition, input.position());
    if (mismatch != null) {
      producer.addBatchResult(new InputResult(input.position(), mismatch, RowWriter.EMPTY_VALUE));
      return;
    }
    InputResult result = results.findResult(producer, input.position());
    if (result != null) {
      if (isQuery) {
        producer.addBatchResultIfItFits(result);
      } else {
        producer.addBatchResult(result);
      }
      if (result.status() == InputResult.Status.REFUSED) {
        refusingKeys.add(keyId);
      }
    }
  }

  @Override
  public void reportAccepted(KeyId keyId, Trigger.Event event) {
    reportInBatch(
        keyId,
        event,
        new InputResult(event.position(), InputResult.Status.ACCEPTED, RowWriter.EMPTY_VALUE));
  }

  /** Returns whether the key has refused an input of this batch, and so must refuse the rest. */
  boolean hasRefusedInBatch(KeyId keyId) {
    return !refusingKeys.isEmpty() && refusingKeys.contains(keyId);
  }

  /** Consumes the position of the input being admitted, without applying it. */
  void reportRefused(KeyId keyId, Trigger.Event event) {
    refusingKeys.add(keyId);
    ProducerRow producer = getProducer(event.producerId());
    producer.lastRefusedPosition = event.position();
    scheduleWrite(producer);
    context.host().getMetrics().countRefusal(ErrorCode.OVERLOADED);
    reportInBatch(
        keyId,
        event,
        new InputResult(event.position(), InputResult.Status.REFUSED, RowWriter.EMPTY_VALUE));
  }

  /** Reports that the input being admitted is one of the {@link ErasedInputs}. */
  void reportErased(KeyId keyId, Trigger.Event event) {
    reportInBatch(keyId, event, ErasedInputs.createResult(event));
  }

  @Override
  public void reportRedriven(KeyId keyId, Trigger.Event event, long invocationId) {
    if (hasStoredResult(event)) {
      results.replaceResult(
          getProducer(event.producerId()),
          keyId,
          new InputResult(event.position(), InputResult.Status.ACCEPTED, RowWriter.EMPTY_VALUE));
    }
  }

  @Override
  public void reportFinished(
      KeyId keyId,
      Trigger.Event event,
      Invocation invocation,
      InputResult result,
      boolean wasAccepted) {
    if (!wasAccepted) {
      reportInBatch(keyId, event, result);
    } else if (invocation.redriven()
        ? hasStoredResult(event)
        : !ProducerRow.isOutbox(event.producerId())) {
      ProducerRow producer = getProducer(event.producerId());
      if (!invocation.redriven()
          && producer.waitingInputCount > 0
          && --producer.waitingInputCount == 0) {
        waitingProducers.remove(producer.id);
      }
      if (result.status() == InputResult.Status.PROCESSED
          || event.position() <= producer.getReleasedPosition()
          || producer.epoch == 0) {
        results.deleteResult(producer, event.position());
      } else {
        results.replaceResult(producer, keyId, result);
      }
      if (producer.session != null && event.position() > producer.settledPosition) {
        producer.addLateResult(result);
        scheduleChange(producer, Change.POSITIONS);
      }
    }
  }

  /** Writes the changed producers into the open log entry. */
  public void flush() {
    for (ProducerRow producer : changedProducers) {
      // A row of updates for a single producer would only add to the writes.
      if (producer.change == Change.ROW
          || changedProducers.size() == 1
          || updates.isFull()
          || producer.pendingChecksums.getUnloggedBytes() > MAX_UPDATE_CHECKSUM_BYTES) {
        writeProducer(producer);
      } else {
        updates.addUpdate(producer, context.clock().getTime());
      }
      producer.change = Change.NONE;
      List<InputResult> lateResults = producer.takeLateResults();
      if (!lateResults.isEmpty()) {
        context.respondAfterCommit(
            new Caller(requireNonNull(producer.session), Frame.NOTIFICATION_ID),
            new Response.InputsCompleted(context.partition(), producer.getName(), lateResults));
      }
    }
    changedProducers.clear();
    updates.writeRow();
    evictProducers();
  }

  public boolean hasSettledResults() {
    return !settledProducerIds.isEmpty();
  }

  /** Deletes one page of the outcomes that one producer no longer needs. */
  public void deleteSettledResults() {
    ProducerRow producer = getProducer(settledProducerIds.removeFirst());
    results.deleteSettledResults(producer, context.limits().pageRowCount());
    scheduleWrite(producer);
    scheduleResultDeletion(producer);
  }

  /**
   * Deletes an expired ephemeral producer, and returns true. For any other, resumes the deletion of
   * outcomes that an earlier leader left unfinished.
   */
  boolean deleteIfExpired(ProducerRow stored) {
    ProducerRow updated = updates.findProducer(stored.id);
    ProducerRow producer = updated != null ? updated : cache.getOrDefault(stored.id, stored);
    if (!producer.isEphemeral
        || producer.lastRequestTime >= context.clock().getTime() - EPHEMERAL_LIFETIME_MILLIS
        || hasOpenBatch(producer)) {
      scheduleResultDeletion(producer);
      return false;
    }
    if (updated != null) {
      // Its updates would apply to a later producer with the same id.
      updates.compact(this::writeProducer);
    }
    ProducerRow cached = cache.remove(producer.id);
    if (cached != null) {
      cached.isCached = false;
    }
    waitingProducers.remove(producer.id);
    if (producer.change != Change.NONE) {
      changedProducers.remove(producer);
    }
    settledProducerIds.remove(producer.id);
    journal.delete(createProducerKey(producer.id));
    results.deleteAllResults(producer);
    return true;
  }

  private boolean hasOpenBatch(ProducerRow producer) {
    return producer.equals(batchProducer) || suspendedProducers.contains(producer);
  }

  /** Keeps an input from overtaking a refused one before the producer could react to that. */
  private static void checkRefusalsAreKnown(ProducerRow producer, Request.Produce batch) {
    if (batch.answeredPosition() < producer.lastRefusedPosition
        && producer.lastRefusedPosition <= batch.previousPosition()
        && batch.inputs().stream().anyMatch(input -> input.position() > producer.lastPosition)) {
      throw new RequestException(
          ErrorCode.OVERLOADED,
          "producer '%s' sent a batch before it knew that a full inbox had refused position %d"
              .formatted(batch.producer(), producer.lastRefusedPosition));
    }
  }

  private PositionToken readToken(ProducerRow producer) {
    byte[] value = journal.get(createTokenKey(producer));
    return value == null ? PositionToken.NONE : PositionToken.read(new ByteReader(value));
  }

  private void storeToken(ProducerRow producer, PositionToken token) {
    if (token.version() > 0 && token.version() > readToken(producer).version()) {
      journal.put(createTokenKey(producer), token.writeTo(new ByteWriter()));
    }
  }

  private static byte[] createTokenKey(ProducerRow producer) {
    return Table.PRODUCER_TOKEN.startKey().writeString(producer.id).toByteArray();
  }

  private static void checkName(String name) {
    RequestException.validate(() -> Limits.checkKey("producer name", name));
  }

  private boolean hasStoredResult(Trigger.Event event) {
    return !ProducerRow.isOutbox(event.producerId())
        && results.findResult(getProducer(event.producerId()), event.position()) != null;
  }

  private boolean predatesRecovery(ProducerRow producer) {
    return producer.recoveryId != journal.getHeader().recoveryId;
  }

  private ProducerRow loadProducer(String id) {
    ProducerRow producer = waitingProducers.getOrDefault(id, updates.findProducer(id));
    producer = producer != null ? producer : readProducer(id);
    producer.isCached = true;
    return producer;
  }

  private ProducerRow readProducer(String id) {
    return decodeProducer(id, journal.get(createProducerKey(id)));
  }

  private void writeProducer(ProducerRow producer) {
    checksums.writeRow(producer);
    journal.put(createProducerKey(producer.id), producer.encode());
  }

  private void writePendingChecksums(ProducerRow producer) {
    if (producer.pendingChecksums.getSize() > 0) {
      checksums.writeRow(producer);
      scheduleWrite(producer);
    }
  }

  private void scheduleWrite(ProducerRow producer) {
    scheduleChange(producer, Change.ROW);
  }

  private void scheduleChange(ProducerRow producer, Change change) {
    if (producer.change == Change.NONE) {
      changedProducers.add(producer);
      journal.reserveBytes(producer.maxRowBytes + producer.pendingChecksums.getSize());
    }
    if (producer.change != Change.ROW && producer.change != change) {
      producer.change = change;
    }
  }

  private void scheduleResultDeletion(ProducerRow producer) {
    if (producer.releaseOldResults(context.clock().getTime())) {
      scheduleWrite(producer);
    }
    producer.skipPositionsWithoutResults();
    if (producer.hasSettledResults()) {
      settledProducerIds.add(producer.id);
    }
  }

  private void evictProducers() {
    cacheMemory.setUsedBytes(
        ((long) cache.size() + waitingProducers.size()) * CACHED_PRODUCER_BYTES
            + updates.getCompactionBytes());
    Iterator<ProducerRow> oldestFirst = cache.values().iterator();
    // The newest waiting producer stays, so that even an exhausted budget allows notifications.
    while (cacheMemory.isExhausted() && (oldestFirst.hasNext() || waitingProducers.size() > 1)) {
      if (waitingProducers.size() > cache.size() || !oldestFirst.hasNext()) {
        waitingProducers.pollFirstEntry().getValue().waitingInputCount = 0;
        cacheMemory.releaseBytes(CACHED_PRODUCER_BYTES);
      } else {
        ProducerRow oldest = oldestFirst.next();
        if (!hasOpenBatch(oldest)) {
          oldest.isCached = false;
          oldestFirst.remove();
          cacheMemory.releaseBytes(CACHED_PRODUCER_BYTES);
        }
      }
    }
  }

  private void reportInBatch(KeyId keyId, Trigger.Event event, InputResult result) {
    if (result.status() != InputResult.Status.PROCESSED
        && !ProducerRow.isOutbox(event.producerId())) {
      ProducerRow producer = getProducer(event.producerId());

      producer.addBatchResult(result);
      results.insertResult(producer, keyId, result);
      scheduleChange(producer, Change.POSITIONS);
      if (result.status() == InputResult.Status.ACCEPTED && producer.waitingInputCount++ == 0) {
        waitingProducers.put(producer.id, producer);
      }
    }
  }

  private static RequestException createFencedException(ProducerRow producer, long epoch) {
    return new RequestException(
        ErrorCode.FENCED,
        "producer '%s' with epoch %d was superseded by epoch %d"
            .formatted(producer.getName(), epoch, producer.epoch));
  }

  private RequestException createUnknownException(ProducerRow producer) {
    return new RequestException(
        ErrorCode.UNKNOWN_PRODUCER,
        "producer '%s' is not open on partition %d, or has expired"
            .formatted(producer.getName(), context.partition()));
  }

  static byte[] createProducerKey(String id) {
    return Table.PRODUCER.startKey().writeString(id).toByteArray();
  }
}
