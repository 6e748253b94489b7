package dev.dockslip.engine.listing;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.dockslip.engine.input.InputOutcomes;
import dev.dockslip.engine.input.PartitionQuota;
import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.invocation.RunResult;
import dev.dockslip.engine.invocation.Trigger;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.key.KeyIndex;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.engine.key.KeyStore;
import dev.dockslip.engine.processor.Caller;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.InputResult;
import dev.dockslip.protocol.message.KeyScan;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sends one event to every key of a type. A page's inbox items and the position after them are in
 * one log entry, so no failover, restore or repeated request can separate them. The child of a
 * split inherits the position, and continues with its own keys.
 */
public final class Broadcasts implements InputOutcomes {
  /** A producer id is one character for its kind, and then the name that journals show. */
  private static final String PRODUCER_PREFIX = "b" + "broadcast/";

  /** Each key costs an inbox item, and a run that live input waits for. */
  private static final int PAGE_ROWS_PER_KEY = 4;

  /**
   * How long a broadcast waits for a lagging sender's earlier inputs. Its event then fires the due
   * timers, as any producer's would.
   */
  private static final long MAX_INPUT_WAIT_MILLIS = 10_000;

  private final LeaderContext context;
  private final KeyStore keys;
  private final PartitionQuota quota;
  private final PageLoader loader;

  /** By key type and name, when this leader got the first page: the event's submit time. */
  private final Map<List<String>, Long> startTimes = new HashMap<>();

  public Broadcasts(LeaderContext context, KeyStore keys, PartitionQuota quota) {
    this.context = context;
    this.keys = keys;
    this.quota = quota;
    loader = new PageLoader(context, keys);
  }

  public static boolean isBroadcast(Trigger.Event event) {
    return event.producerId().startsWith(PRODUCER_PREFIX);
  }

  public static boolean isUnstartedBroadcast(Invocation invocation) {
    return !invocation.redriven()
        && invocation.trigger() instanceof Trigger.Event event
        && isBroadcast(event);
  }

  public void broadcastPage(Caller caller, Request.Broadcast request) {
    RequestException.validate(
        () -> {
          context.checkKeyType(request.keyType());
          Limits.checkKey("broadcast name", request.name());
          Limits.checkPayload("event", request.payload());
        });
    loader.answerAfterLoad(
        caller,
        readNextPage(request).listKeyIds(request.keyType()),
        /* maxDataBytes= */ 0,
        () -> appendEvents(request));
  }

  @Override
  public void reportAccepted(KeyId keyId, Trigger.Event event) {}

  @Override
  public void reportRedriven(KeyId keyId, Trigger.Event event, long invocationId) {}

  @Override
  public void reportFinished(
      KeyId keyId,
      Trigger.Event event,
      Invocation invocation,
      InputResult result,
      boolean wasAccepted) {}

  private Response appendEvents(Request.Broadcast request) {
    IndexPage page = readNextPage(request);
    if (!page.rows().isEmpty()) {
      quota.checkBulkCapacity();
    }
    Invocation invocation =
        Invocation.createUnstarted(
            new Trigger.Event(PRODUCER_PREFIX + request.name(), 0, request.payload(), null));
    byte[] nextPosition = page.nextPosition();
    byte[] lastPosition = RowWriter.EMPTY_VALUE;
    long time = context.journal().getHeader().time;
    List<String> broadcastId = List.of(request.keyType(), request.name());
    long startTime = startTimes.computeIfAbsent(broadcastId, _ -> time);
    int keyCount = 0;
    for (KeyIndex.Row indexRow : page.rows()) {
      KeyRow row = keys.load(new KeyId(request.keyType(), indexRow.key()));
      boolean awaitsInputs =
          time - startTime < MAX_INPUT_WAIT_MILLIS && keys.mayOvertakeCancellation(row, startTime);
      if (keyCount > 0 && (awaitsInputs || context.journal().isEntryFull())) {
        nextPosition = indexRow.position();
        break;
      }
      if (awaitsInputs) {
        return new Response.BroadcastPage(0, false, page.lastHash());
      }
      keys.appendUnqueuedInput(row, invocation, startTime);
      keys.save(row);
      keyCount++;
      lastPosition = indexRow.position();
    }
    if (nextPosition == null) {
      startTimes.remove(broadcastId);
    } else {
      // The shortest prefix that follows the last key is a part of a hash, so no key's name is
      // stored.
      nextPosition = Arrays.copyOf(nextPosition, Arrays.mismatch(lastPosition, nextPosition) + 1);
    }
    context
        .journal()
        .put(
            createRowKey(request),
            new ByteWriter().writeLong(hashPayload(request)).writeNullableBytes(nextPosition));
    return new Response.BroadcastPage(keyCount, nextPosition == null, page.lastHash());
  }

  private IndexPage readNextPage(Request.Broadcast request) {
    KeyScan scan = KeyScan.createForAllKeys(request.keyType());
    byte[] position = findPosition(request);
    return position == null
        ? new IndexPage(List.of(), null, context.getLastHash())
        : IndexPage.readPage(
            context,
            scan,
            KeyFilter.parseFilter(context, scan).getScannedRange(),
            position,
            Math.ceilDiv(context.limits().pageRowCount(), PAGE_ROWS_PER_KEY));
  }

  /** Returns null if the broadcast is done. */
  private byte @Nullable [] findPosition(Request.Broadcast request) {
    byte[] value = context.journal().get(createRowKey(request));
    if (value == null) {
      checkDecodable(request);
      return RowWriter.EMPTY_VALUE;
    }
    ByteReader reader = new ByteReader(value);
    if (reader.readLong() != hashPayload(request)) {
      throw new RequestException(
          ErrorCode.CONFLICT,
          "broadcast name '%s' was used for another event of key type '%s'; repeat that event, or choose a new name"
              .formatted(request.name(), request.keyType()));
    }
    return reader.readNullableBytes();
  }

  /** Such an event would otherwise become a dead letter of every key. */
  private void checkDecodable(Request.Broadcast request) {
    try {
      var _ =
          requireNonNull(context.application().keyTypes().get(request.keyType()))
              .keyType()
              .eventCodec()
              .decode(request.payload());
    } catch (Throwable failure) {
      throw new RequestException(
          ErrorCode.INVALID_REQUEST,
          "the event cannot be decoded by the codec of key type '%s': %s"
              .formatted(request.keyType(), RunResult.describeThrowable(failure)));
    }
  }

  private static long hashPayload(Request.Broadcast request) {
    return Hashing.xxh3_64().hashBytesToLong(request.payload());
  }

  private static byte[] createRowKey(Request.Broadcast request) {
    return Table.BROADCAST
        .startKey()
        .writeString(request.keyType())
        .writeString(request.name())
        .toByteArray();
  }
}
