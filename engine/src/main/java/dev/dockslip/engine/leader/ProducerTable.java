package dev.dockslip.engine.leader;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.invocation.Trigger;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.InputResult;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The deduplication state of a partition: one position per producer, and the outcome of each input
 * that its producer may still ask about. An input without an outcome row was simply processed.
 */
final class ProducerTable implements InputOutcomes {
  private static final int MAX_CACHED_COUNT = 65_536;
  private static final int EXPIRY_PAGE_SIZE = 1024;
  private static final long EPHEMERAL_LIFETIME_MILLIS = Duration.ofDays(1).toMillis();
  private static final InputResult.Status[] STATUSES = InputResult.Status.values();

  private final LeaderContext context;
  private final Journal journal;
  private final LinkedHashMap<String, Producer> cache =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private final Set<Producer> changedProducers = new LinkedHashSet<>();
  private byte[] expiryCursor = Table.PRODUCER.getPrefix();

  ProducerTable(LeaderContext context) {
    this.context = context;
    this.journal = context.journal();
  }

  Producer getProducer(String id) {
    return cache.computeIfAbsent(id, _ -> new Producer(id, journal.get(createProducerKey(id))));
  }

  /** Has {@code producer} written with the open log entry. */
  void markChanged(Producer producer) {
    producer.lastRequestTime = context.clock().getTime();
    cache.put(producer.id, producer);
    changedProducers.add(producer);
  }

  Response.ProducerOpened openProducer(Request.OpenProducer request, Session session) {
    RequestException.validate(() -> Limits.checkKey("producer name", request.producer()));
    Producer producer = getProducer(Producer.createId(request.producer(), session));
    long epoch = request.epoch();
    boolean isSameInstance = producer.epoch != 0 && producer.instanceId == request.instanceId();
    if (epoch == 0) {
      epoch =
          isSameInstance
              ? producer.epoch
              : Math.max(producer.epoch, journal.getHeader().getIdRangeStart()) + 1;
    } else if (epoch < producer.epoch) {
      throw createFencedException(producer, epoch);
    }
    producer.isEphemeral = request.ephemeral() && (producer.epoch == 0 || producer.isEphemeral);
    producer.epoch = epoch;
    producer.instanceId = request.instanceId();
    markChanged(producer);
    return new Response.ProducerOpened(epoch, producer.lastPosition, producer.settledPosition);
  }

  /** Checks that a batch comes from the producer's current instance and leaves no gap. */
  Producer beginBatch(Request.Produce batch, Session session) {
    Producer producer = getProducer(Producer.createId(batch.producer(), session));
    if (!session.isPeer() && (producer.epoch == 0 || batch.epoch() > producer.epoch)) {
      throw createUnknownException(producer);
    }
    if (batch.epoch() < producer.epoch) {
      throw createFencedException(producer, batch.epoch());
    }
    // An outbox cannot resend the acknowledged messages that a forced recovery has lost.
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
    if (session.isOpen()) {
      producer.session = session;
    }
    settleResults(producer, batch.settledPosition());
    markChanged(producer);
    return producer;
  }

  /** Adds the current outcome of an input that was sent again to the batch's results. */
  void reportDuplicate(Producer producer, long position) {
    byte[] value =
        position > producer.lastResultPosition
            ? null
            : journal.get(createResultKey(producer.id, position));
    if (value != null) {
      ByteReader reader = new ByteReader(value);
      producer.addBatchResult(
          new InputResult(position, reader.readEnum(STATUSES), reader.readBytes()));
    }
  }

  @Override
  public void reportAccepted(KeyId keyId, Trigger.Event event) {
    reportInBatch(
        event,
        new InputResult(event.position(), InputResult.Status.ACCEPTED, RowWriter.EMPTY_VALUE));
  }

  @Override
  public void reportFinished(
      KeyId keyId, Trigger.Event event, InputResult result, boolean wasAccepted) {
    if (!wasAccepted) {
      reportInBatch(event, result);
    } else if (!Producer.isOutbox(event.producerId())) {
      Producer producer = getProducer(event.producerId());
      if (result.status() == InputResult.Status.PROCESSED
          || event.position() <= producer.settledPosition
          || producer.epoch == 0) {
        journal.delete(createResultKey(producer.id, event.position()));
      } else {
        journal.put(createResultKey(producer.id, result.position()), encodeResult(result));
      }
      if (producer.session != null && event.position() > producer.settledPosition) {
        producer.addLateResult(result);
        changedProducers.add(producer);
      }
    }
  }

  /** Writes the changed producers into the open log entry. */
  void flush() {
    for (Producer producer : changedProducers) {
      journal.put(createProducerKey(producer.id), producer.encode());
      List<InputResult> lateResults = producer.takeLateResults();
      if (!lateResults.isEmpty()) {
        context.respondAfterCommit(
            new Caller(requireNonNull(producer.session), Frame.NOTIFICATION_ID),
            new Response.InputsCompleted(context.partition(), producer.getName(), lateResults));
      }
    }
    changedProducers.clear();
    while (cache.size() > MAX_CACHED_COUNT) {
      cache.pollFirstEntry();
    }
  }

  /** Deletes the expired ephemeral producers of the next page of the table. */
  void expireProducers() {
    List<Producer> page = new ArrayList<>();
    journal.scan(
        Table.PRODUCER.getPrefix(),
        expiryCursor,
        (key, value) -> {
          page.add(new Producer(Table.readFields(key).readString(), value));
          return page.size() < EXPIRY_PAGE_SIZE;
        });
    expiryCursor =
        page.size() < EXPIRY_PAGE_SIZE
            ? Table.PRODUCER.getPrefix()
            : createProducerKey(page.getLast().id);
    for (Producer stored : page) {
      Producer producer = cache.getOrDefault(stored.id, stored);
      if (producer.isEphemeral
          && producer.lastRequestTime < context.clock().getTime() - EPHEMERAL_LIFETIME_MILLIS) {
        cache.remove(producer.id);
        changedProducers.remove(producer);
        journal.delete(createProducerKey(producer.id));
        journal.deletePrefix(startResultKey(producer.id).toByteArray());
      }
    }
  }

  private void reportInBatch(Trigger.Event event, InputResult result) {
    if (result.status() != InputResult.Status.PROCESSED && !Producer.isOutbox(event.producerId())) {
      Producer producer = getProducer(event.producerId());

      producer.addBatchResult(result);
      producer.lastResultPosition = result.position();
      journal.insert(createResultKey(producer.id, result.position()), encodeResult(result));
    }
  }

  private static byte[] encodeResult(InputResult result) {
    return new ByteWriter().writeEnum(result.status()).writeBytes(result.detail()).toByteArray();
  }

  /** Deletes final outcomes up to {@code position}. Those of waiting inputs go when they finish. */
  private void settleResults(Producer producer, long position) {
    if (position > producer.settledPosition
        && producer.lastResultPosition > producer.settledPosition) {
      byte[] lastKey = createResultKey(producer.id, position);
      List<byte[]> settledKeys = new ArrayList<>();
      journal.scan(
          startResultKey(producer.id).toByteArray(),
          createResultKey(producer.id, producer.settledPosition + 1),
          (key, value) -> {
            boolean isSettled = Arrays.compareUnsigned(key, lastKey) <= 0;
            if (isSettled
                && new ByteReader(value).readEnum(STATUSES) != InputResult.Status.ACCEPTED) {
              settledKeys.add(key);
            }
            return isSettled;
          });
      settledKeys.forEach(journal::delete);
    }
    producer.settledPosition = Math.max(producer.settledPosition, position);
  }

  private static RequestException createFencedException(Producer producer, long epoch) {
    return new RequestException(
        ErrorCode.FENCED,
        "producer '%s' with epoch %d was superseded by epoch %d"
            .formatted(producer.getName(), epoch, producer.epoch));
  }

  private RequestException createUnknownException(Producer producer) {
    return new RequestException(
        ErrorCode.UNKNOWN_PRODUCER,
        "producer '%s' is not open on partition %d, or has expired"
            .formatted(producer.getName(), context.partition()));
  }

  private static byte[] createProducerKey(String id) {
    return Table.PRODUCER.startKey().writeString(id).toByteArray();
  }

  private static ByteWriter startResultKey(String id) {
    return Table.INPUT_RESULT.startKey().writeString(id);
  }

  private static byte[] createResultKey(String id, long position) {
    return startResultKey(id).writeLong(position).toByteArray();
  }
}
