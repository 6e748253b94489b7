package dev.dockslip.engine.input;

import dev.dockslip.engine.invocation.Execution;
import dev.dockslip.engine.invocation.InvocationStarter;
import dev.dockslip.engine.invocation.Trigger;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.key.KeyLoader;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.engine.key.KeyStore;
import dev.dockslip.engine.message.MessageOrigins;
import dev.dockslip.engine.message.OrphanMessages;
import dev.dockslip.engine.processor.Caller;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.LeaderHost;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.engine.scheduler.CreditIssuer;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.message.Credit;
import dev.dockslip.protocol.message.Emit;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Input;
import dev.dockslip.protocol.message.PositionToken;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.storage.state.RowCache;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes the inputs of producers' batches one at a time, in arrival order. A producer's position
 * advances in the same log entry that holds the input, so a position identifies duplicates. Only
 * {@link LightRequests} and {@link QueueSlices} let requests overtake others.
 */
public final class InputAdmission {
  /** Input, or an {@code OpenProducer}, which must not overtake the batches it fences. */
  record QueuedRequest(
      Caller caller,
      Request request,
      long arrivalNanos,
      long pacingNanos,
      int byteCount,
      CreditIssuer.Sender sender,
      long senderRequestIndex,
      QueuedArrivals.Arrival arrival,
      List<KeyId> keyIds,
      KeyLoader.Batch keyBatch) {
    /** Returns the producer that the request uses or opens, or null for a single event. */
    @Nullable String getProducerName() {
      return switch (request) {
        case Request.Produce batch -> batch.producer();
        case Request.OpenProducer open -> open.producer();
        case Request.OpenNamedProducer open -> open.producer();
        default -> null;
      };
    }
  }

  private record SuspendedBatch(
      ProducerRow producer, List<Input> inputs, int inputIndex, int newInputCount) {}

  private final LeaderContext context;
  private final ProducerTable producers;
  private final IdempotencyTable idempotencyKeys;
  private final KeyStore keys;
  private final KeyLoader keyLoader;
  private final InvocationStarter starter;
  private final InboxQuota inboxQuota;
  private final PartitionQuota partitionQuota;
  private final ArrayDeque<QueuedRequest> queue = new ArrayDeque<>();
  private final LightRequests lightRequests;
  private final QueueSlices slices;
  private final QueuedArrivals arrivals;
  private final CreditIssuer credits;
  private final BatchResponses responses;
  private final ErasedInputs erasedInputs;
  private final OrphanMessages orphans;
  private long queuedBytes;

  /** The progress of the requests that others have interrupted. */
  private final Map<QueuedArrivals.Arrival, SuspendedBatch> suspendedBatches = new HashMap<>();

  /** Whether the head of the queue has overtaken other requests. */
  private boolean isHeadOvertaking;

  /** Whether it has done so only for a time slice. */
  private boolean isHeadPreemptible;

  /** How many of the next inputs have their rows in the CPU cache. */
  private int prefetchedKeyCount;

  /** The producer of the batch at the head of the queue, once that batch has begun. */
  private @Nullable ProducerRow producer;

  private List<Input> inputs = List.of();
  private int inputIndex;
  private int newInputCount;

  public InputAdmission(
      LeaderContext context,
      ProducerTable producers,
      IdempotencyTable idempotencyKeys,
      KeyStore keys,
      KeyLoader keyLoader,
      InvocationStarter starter,
      InboxQuota inboxQuota,
      PartitionQuota partitionQuota,
      QueuedArrivals arrivals) {
    this.context = context;
    this.producers = producers;
    this.idempotencyKeys = idempotencyKeys;
    this.keys = keys;
    this.keyLoader = keyLoader;
    this.starter = starter;
    this.inboxQuota = inboxQuota;
    this.partitionQuota = partitionQuota;
    this.arrivals = arrivals;
    lightRequests = new LightRequests(queue, arrivals);
    slices = new QueueSlices(queue, arrivals, context.host()::getNanoTime);
    responses = new BatchResponses(context);
    erasedInputs = ErasedInputs.load(context.journal());
    orphans = new OrphanMessages(context);
    credits =
        new CreditIssuer(context.settings().maxQueuedInputBytes(), context.clock().getNanoTime());
  }

  public void enqueueRequest(Caller caller, Request request, long arrivalNanos, int byteCount) {
    CreditIssuer.Sender sender = credits.getSender(caller.session(), getProducerName(request));
    long waitNanos = queue.isEmpty() ? 0 : arrivalNanos - queue.element().arrivalNanos();
    boolean isClientInput =
        !caller.session().isPeer()
            && (request instanceof Request.Produce || request instanceof Request.SubmitEvent);
    boolean isPaced = isClientInput && context.host().isInputPaced();
    if (credits.isOverCredit(sender, waitNanos, isPaced)) {
      throw new RequestException(
          ErrorCode.OVERLOADED,
          "partition %d receives events faster than it runs them, and its queue holds %d requests"
              .formatted(context.partition(), queue.size()));
    }
    List<KeyId> keyIds = requestKeys(request);
    QueuedRequest queued =
        new QueuedRequest(
            caller,
            request,
            arrivalNanos,
            isPaced ? CreditIssuer.PACING_NANOS : 0,
            byteCount,
            sender,
            credits.addRequest(sender, keyIds.size()),
            arrivals.addRequest(
                context.clock().getTimeAt(arrivalNanos),
                keyIds,
                /* hasMessages= */ caller.session().isPeer(),
                index -> isDuplicate(caller, request, index)),
            keyIds,
            keyLoader.getOpenBatch());
    queue.add(queued);
    if (isClientInput && !isPaced && credits.isLight(sender, keyIds.size())) {
      lightRequests.addRequest(queued);
    }
    queuedBytes += byteCount;
  }

  /** A refused input must keep the watermark behind until its caller has learned of it. */
  public Response.Positions findLastPosition(Request.GetLastPosition request, Session session) {
    RequestException.validate(() -> Limits.checkKey("producer name", request.producer()));
    ProducerRow row = producers.getProducer(ProducerRow.createId(request.producer(), session));
    return new Response.Positions(
        row.lastRefusedPosition > request.answeredPosition()
            ? List.of()
            : List.of(row.lastPosition));
  }

  public ErasedInputs getErasedInputs() {
    return erasedInputs;
  }

  public OrphanMessages getOrphans() {
    return orphans;
  }

  public long getQueuedBytes() {
    return queuedBytes;
  }

  /** Returns why new input would be refused now, or an empty string. */
  public String describeRefusal() {
    try {
      partitionQuota.checkCapacity();
      return "";
    } catch (RequestException refusal) {
      return refusal.toFailure().message();
    }
  }

  public boolean hasWork() {
    return !queue.isEmpty() && queue.element().keyBatch().pollLoaded() && !isDelayingInput();
  }

  /** Returns whether the next request waits for the end of its pacing delay. */
  public boolean isDelayingInput() {
    QueuedRequest head = queue.peek();
    return head != null
        && head.pacingNanos() > 0
        && context.clock().getNanoTime() - head.arrivalNanos() < head.pacingNanos();
  }

  /** Admits the next input, and returns its run unless it is a duplicate or has to wait. */
  public @Nullable Execution admitNext() {
    finishBatchIfDone();
    if (isHeadOvertaking
        && isHeadPreemptible
        && !producers.hasRefusalInBatch()
        && slices.isSliceOver()) {
      preemptHead();
    }
    if (!hasWork()) {
      return null;
    }
    if (!isHeadOvertaking) {
      selectNextRequest();
    }
    QueuedRequest head = queue.element();
    if (head.request() instanceof Request.SubmitEvent submission) {
      responses.flush();
      removeHead(/* inputCount= */ 1);
      return admitSingleEvent(head, submission);
    }
    if (producer == null) {
      beginRequest(head);
    }
    // The start of a batch can write the rows of many producers.
    if (producer == null || inputs.isEmpty() || context.journal().isEntryFull()) {
      return null;
    }
    if (--prefetchedKeyCount < 0) {
      prefetchKeys();
    }
    KeyId keyId = head.keyIds().get(inputIndex);
    Input input = inputs.get(inputIndex++);
    arrivals.removeNextInput(head.arrival());
    Request.Produce batch = (Request.Produce) head.request();
    if (input.position() <= producer.getUsedPosition(batch)) {
      boolean isQuery = input.position() <= batch.previousPosition();
      producers.reportDuplicate(producer, keyId, input, isQuery);
      return null;
    }
    boolean isMessage = head.caller().session().isPeer();
    boolean isSkipped = isMessage && !context.ownsKey(input.key());
    if (isMessage) {
      producer.skippedCount += input.position() - producer.lastPosition - (isSkipped ? 0 : 1);
    }
    producers.consumePosition(producer, input);
    if (isSkipped) {
      // The answer makes the outbox send this message to the child that has its key.
      return null;
    }
    newInputCount++;
    long origin = isMessage ? MessageOrigins.readOrigin(batch, inputIndex - 1) : Emit.NO_ORIGIN;
    if (origin != Emit.NO_ORIGIN
        && orphans.admitMessage(Long.parseLong(batch.producer()), input.position(), origin)) {
      return null;
    }
    KeyRow row = keys.load(keyId);
    Trigger.Event event =
        new Trigger.Event(
            producer.id,
            input.position(),
            input.payload(),
            input.traceContext(),
            input.position() <= batch.lastLegacyPosition(),
            origin);
    if (erasedInputs.removeInput(keyId, event)) {
      producers.reportErased(keyId, event);
      return null;
    }
    if ((inboxQuota.isFull(row) || producers.hasRefusedInBatch(keyId))
        && batch.allowsRefusedInputs()) {
      producers.reportRefused(keyId, event);
      return null;
    }
    return isMessage
        ? starter.startMessage(
            row, event, TimeUnit.NANOSECONDS.toMillis(input.submitNanos()), head.arrivalNanos())
        : startEvent(row, event, head, input.submitNanos());
  }

  /** Makes the open log entry hold the position of a batch that continues in the next one. */
  public void flush() {
    finishBatchIfDone();
    responses.flush();
    orphans.flush();
    if (producer != null && context.journal().hasOpenEntry()) {
      producers.markAdvanced(producer);
    }
  }

  /** Moves an overtaking request to the head of the queue, and resumes the head's batch. */
  private void selectNextRequest() {
    QueuedRequest oldest = queue.element();
    QueuedRequest overtaking = producers.hasRefusalInBatch() ? null : pollOvertakingRequest(oldest);
    if (overtaking == null) {
      lightRequests.countInOrderStep();
    } else {
      suspendHead();
      moveToHead(overtaking);
    }
    SuspendedBatch batch =
        suspendedBatches.isEmpty() ? null : suspendedBatches.remove(queue.element().arrival());
    if (batch != null) {
      producer = batch.producer();
      inputs = batch.inputs();
      inputIndex = batch.inputIndex();
      newInputCount = batch.newInputCount();
      producers.resumeBatch(producer);
    }
  }

  private @Nullable QueuedRequest pollOvertakingRequest(QueuedRequest oldest) {
    long nowNanos = context.clock().getNanoTime();
    QueuedRequest light = lightRequests.pollOvertakingRequest(oldest, nowNanos);
    isHeadPreemptible = light == null;
    return light != null ? light : slices.pollOvertakingRequest(oldest, nowNanos);
  }

  private void suspendHead() {
    QueuedRequest head = queue.element();
    if (producer != null) {
      suspendedBatches.put(
          head.arrival(), new SuspendedBatch(producer, inputs, inputIndex, newInputCount));
      producers.suspendBatch(producer);
      producer = null;
    }
    credits.chargeTime(head.sender(), head.arrivalNanos(), context.host().getNanoTime());
  }

  /** Returns the overtaking head to its index in the order of arrival. */
  private void preemptHead() {
    suspendHead();
    List<QueuedRequest> requests = new ArrayList<>(queue);
    requests.sort(Comparator.comparingLong(request -> request.arrival().sequence));
    queue.clear();
    queue.addAll(requests);
    isHeadOvertaking = false;
  }

  private void moveToHead(QueuedRequest request) {
    for (Iterator<QueuedRequest> requests = queue.descendingIterator(); !isHeadOvertaking; ) {
      if (requests.next().arrival().equals(request.arrival())) {
        requests.remove();
        queue.addFirst(request);
        isHeadOvertaking = true;
      }
    }
  }

  /**
   * Covers the following requests too, since the cache misses of small batches would not overlap.
   */
  private void prefetchKeys() {
    List<KeyId> keyIds = new ArrayList<>(RowCache.PREFETCH_BATCH_SIZE);
    Iterator<QueuedRequest> requests = queue.iterator();
    int index = inputIndex;
    for (int count = 0; count < RowCache.PREFETCH_BATCH_SIZE && requests.hasNext(); count++) {
      List<KeyId> requestKeyIds = requests.next().keyIds();
      for (;
          index < requestKeyIds.size() && keyIds.size() < RowCache.PREFETCH_BATCH_SIZE;
          index++) {
        keyIds.add(requestKeyIds.get(index));
      }
      if (keyIds.size() == RowCache.PREFETCH_BATCH_SIZE) {
        break;
      }
      index = 0;
    }
    context.journal().prefetchKeys(keyIds);
    prefetchedKeyCount = keyIds.size() - 1;
  }

  /** Returns the key of each input, and has the rows of those keys loaded. */
  private List<KeyId> requestKeys(Request request) {
    List<KeyId> keyIds =
        new ArrayList<>(request instanceof Request.Produce batch ? batch.inputs().size() : 1);
    if (request instanceof Request.SubmitEvent submission) {
      keyIds.add(requestKey(submission.keyType(), submission.key()));
    } else if (request instanceof Request.Produce batch) {
      Input previous = null;
      for (Input input : batch.inputs()) {
        keyIds.add(
            previous != null && input.hasSameKey(previous)
                ? keyIds.getLast()
                : requestKey(input.keyType(), input.key()));
        previous = input;
      }
    }
    return keyIds;
  }

  private KeyId requestKey(String keyType, String key) {
    KeyId keyId = new KeyId(keyType, key);
    keyLoader.addKey(keyId);
    return keyId;
  }

  private @Nullable Execution admitSingleEvent(
      QueuedRequest request, Request.SubmitEvent submission) {
    KeyRow row;
    Trigger.Event event;
    try {
      RequestException.validate(
          () -> {
            context.checkKey(submission.keyType(), submission.key());
            Limits.checkKey("idempotency key", submission.idempotencyKey());
            Limits.checkPreviousIdempotencyKeys(submission.previousIdempotencyKeys());
            Limits.checkPayload("event", submission.payload());
          });
      row = keys.load(request.keyIds().getFirst());
      partitionQuota.checkCapacity(
          () -> idempotencyKeys.isRepeat(row, submission), request.keyIds());
      event = idempotencyKeys.admitEvent(request.caller(), row, submission);
    } catch (RequestException exception) {
      context.respondAfterCommit(request.caller(), exception.toFailure());
      return null;
    }
    recordLatencyAfterCommit(request);
    if (event != null && erasedInputs.removeInput(row.id, event)) {
      idempotencyKeys.reportErased(row.id, event);
      return null;
    }
    return event == null ? null : startEvent(row, event, request, submission.submitNanos());
  }

  private @Nullable Execution startEvent(
      KeyRow row, Trigger.Event event, QueuedRequest request, long clientNanos) {
    ClientClock clientClock = request.caller().session().getClientClock();
    return starter.startEvent(row, event, clientClock, clientNanos, request.arrivalNanos());
  }

  private void beginRequest(QueuedRequest head) {
    try {
      if (head.request() instanceof Request.Produce batch) {
        if (head.caller().session().isPeer()) {
          Response missing = producers.findMissingMessages(batch, head.caller().session());
          if (missing != null) {
            finishRequest(missing);
            return;
          }
          partitionQuota.checkMessageCapacity();
          if (!batch.inputs().isEmpty()) {
            orphans.checkOutbox(Long.parseLong(batch.producer()));
          }
        } else {
          RequestException.validate(() -> checkInputs(batch));
          partitionQuota.checkCapacity(
              () -> isRepeat(batch, head.caller().session()), head.keyIds());
          checkInboxes(batch, head.caller().session());
        }
        producer = producers.beginBatch(batch, head.caller().session(), head.sender());
        inputs = batch.inputs();
        inputIndex = 0;
        newInputCount = 0;
      } else if (head.request() instanceof Request.OpenNamedProducer open) {
        finishRequest(producers.openNamedProducer(open, head.caller().session()));
      } else {
        finishRequest(
            producers.openProducer((Request.OpenProducer) head.request(), head.caller().session()));
      }
    } catch (RequestException exception) {
      finishRequest(exception.toFailure());
    }
  }

  private void finishBatchIfDone() {
    if (producer == null || inputIndex < inputs.size()) {
      return;
    }

    producers.endBatch(producer);
    QueuedRequest head = queue.element();
    Response.Produced response =
        new Response.Produced(producer.takeBatchResults(), removeHead(newInputCount));
    responses.addResponse(
        head.caller(),
        head.caller().session().isPeer()
            ? new Response.MessagesAccepted(
                producer.lastPosition, context.getLastChildId(), producer.skippedCount)
            : response,
        head.arrivalNanos(),
        head.pacingNanos());
    if (!response.results().isEmpty()) {
      // Replies can be large, and the next batch must find them in the memory account.
      responses.flush();
    }
    producer = null;
    inputs = List.of();
  }

  private void recordLatencyAfterCommit(QueuedRequest request) {
    LeaderHost host = context.host();
    long arrivalNanos = request.arrivalNanos();
    long pacingNanos = request.pacingNanos();
    context
        .journal()
        .afterCommit(
            () -> host.recordCommitLatency(host.getNanoTime() - arrivalNanos, pacingNanos));
  }

  private void finishRequest(Response response) {
    Caller caller = queue.element().caller();
    removeHead(/* inputCount= */ 0);
    responses.flush();
    context.respondAfterCommit(caller, response);
  }

  /** Removes a request that had {@code inputCount} new inputs, and returns its sender's credit. */
  private Credit removeHead(int inputCount) {
    QueuedRequest head = queue.remove();
    arrivals.removeRequest(head.arrival());
    queuedBytes -= head.byteCount();
    Credit credit =
        credits.finishRequest(
            head.sender(),
            head.arrivalNanos() + head.pacingNanos(),
            context.host().getNanoTime(),
            inputCount,
            head.byteCount(),
            /* isOldest= */ !isHeadOvertaking);
    isHeadOvertaking = false;
    // Credit keeps the queue of a saturated partition around the target.
    if (credit.queueNanos() > credit.targetQueueNanos() / 2) {
      context.host().recordSaturation();
    }
    return context.host().isInputPaced() ? CreditIssuer.PACED_CREDIT : credit;
  }

  private static @Nullable String getProducerName(Request request) {
    return switch (request) {
      case Request.Produce batch -> batch.producer();
      case Request.SubmitEvent _ -> null;
      default -> "";
    };
  }

  private boolean isDuplicate(Caller caller, Request request, int index) {
    return request instanceof Request.Produce batch
        ? batch.inputs().get(index).position() <= getUsedPosition(batch, caller.session())
        : idempotencyKeys.isRepeat((Request.SubmitEvent) request);
  }

  private boolean isRepeat(Request.Produce batch, Session session) {
    return batch.inputs().isEmpty()
        || batch.inputs().getLast().position() <= getUsedPosition(batch, session);
  }

  private long getUsedPosition(Request.Produce batch, Session session) {
    return producers
        .getProducer(ProducerRow.createId(batch.producer(), session))
        .getUsedPosition(batch);
  }

  private void checkInputs(Request.Produce batch) {
    Limits.checkKey("producer name", batch.producer());
    Limits.checkSize("token", batch.token().value().length, PositionToken.MAX_VALUE_BYTES);
    Input previous = null;
    for (Input input : batch.inputs()) {
      long previousPosition = previous == null ? 0 : previous.position();
      if (input.position() <= previousPosition) {
        throw new IllegalArgumentException(
            "position " + input.position() + " must be greater than " + previousPosition);
      }
      Limits.checkPayload("event", input.payload());
      if (previous == null || !input.hasSameKey(previous)) {
        context.checkKey(input.keyType(), input.key());
      }
      previous = input;
    }
  }

  /** Refuses a batch that must be accepted whole, if one of its new inputs has a full inbox. */
  private void checkInboxes(Request.Produce batch, Session session) {
    if (batch.allowsRefusedInputs() || !inboxQuota.mayHaveFullInbox()) {
      return;
    }
    loadKeysOfNewInputs(batch, session).forEach(inboxQuota::checkNotFull);
  }

  private Stream<KeyRow> loadKeysOfNewInputs(Request.Produce batch, Session session) {
    long usedPosition = getUsedPosition(batch, session);
    return batch.inputs().stream()
        .filter(input -> input.position() > usedPosition)
        .map(input -> new KeyId(input.keyType(), input.key()))
        .distinct()
        .map(keys::load);
  }
}
