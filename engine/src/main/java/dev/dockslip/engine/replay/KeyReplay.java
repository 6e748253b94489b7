package dev.dockslip.engine.replay;

import dev.dockslip.api.Application;
import dev.dockslip.api.codec.CodecScope;
import dev.dockslip.engine.history.StoredRecord;
import dev.dockslip.engine.invocation.AsyncCallId;
import dev.dockslip.engine.invocation.CallRequest;
import dev.dockslip.engine.invocation.Effects;
import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.invocation.InvocationContext;
import dev.dockslip.engine.invocation.InvocationEnvironment;
import dev.dockslip.engine.invocation.KeyData;
import dev.dockslip.engine.invocation.RunResult;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowChange;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.message.JournalRecord;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.message.StateValues;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Runs an application's handler over the records of one key. Each run starts from the recorded
 * state and gets the recorded time, ids and call results. Its effects are compared and dropped.
 */
public final class KeyReplay {
  /** The consecutive {@code records} of {@link Response.ReplayPage}s, newest first. */
  public record Journal(
      UUID clusterId, long firstInvocationTime, Response.KeyName key, List<byte[]> records) {}

  /** What a candidate version makes of the records that the current one reproduces. */
  public record Comparison(int matchedCount, List<ReplayResult.Difference> differences) {}

  private static final String NO_ELEMENT = "(nothing)";

  static final InvocationEnvironment.PreviewSink NO_WATCHERS =
      new InvocationEnvironment.PreviewSink() {
        @Override
        public boolean isWatched(String output) {
          return false;
        }

        @Override
        public void publishPreview(Response.Preview preview) {}
      };

  private final InvocationEnvironment environment;
  private final KeyId keyId;
  private final boolean ignoresAddedProperties;
  private final KnownRows rows = new KnownRows();
  private final StateMigrations migrations = new StateMigrations();

  /**
   * By invocation id. A failure's record has no asynchronous calls, so its replay supplies them.
   */
  private final Map<Long, List<AsyncCallId>> asyncCallIdsByDeadLetter = new HashMap<>();

  private @Nullable StoredRecord previous;
  private int matchedCount;
  private int unknownStateCount;
  private int skippedCount;
  private int reorderedCount;

  private KeyReplay(Journal journal, Application application, boolean ignoresAddedProperties) {
    environment =
        new InvocationEnvironment(
            journal.clusterId(), journal.firstInvocationTime(), application, NO_WATCHERS);
    keyId = new KeyId(journal.key().keyType(), journal.key().key());
    this.ignoresAddedProperties = ignoresAddedProperties;
  }

  /**
   * Replays all of {@code journal} with both versions. Further JSON properties are no difference,
   * and neither is a record of an older version that {@code current} departs from too.
   */
  public static Comparison compareVersions(
      Journal journal, Application current, Application candidate) {
    KeyReplay baseline = new KeyReplay(journal, current, /* ignoresAddedProperties= */ true);
    KeyReplay replay = new KeyReplay(journal, candidate, /* ignoresAddedProperties= */ true);
    List<ReplayResult.Difference> differences = new ArrayList<>();
    for (byte[] record : journal.records().reversed()) {
      ReplayResult.Difference expected = baseline.advance(record);
      ReplayResult.Difference actual = replay.advance(record);
      if (actual != null
          && (expected == null
              || (actual.aspect() == Aspect.OUTCOME && expected.aspect() != Aspect.OUTCOME))) {
        differences.add(actual);
      }
    }
    return new Comparison(replay.matchedCount, differences);
  }

  /** Replays the consecutive {@code records} of {@link Response.ReplayPage}s, newest first. */
  public static ReplayResult replayRecords(
      UUID clusterId,
      long firstInvocationTime,
      Application application,
      Response.KeyName key,
      List<byte[]> records) {
    KeyReplay replay =
        new KeyReplay(
            new Journal(clusterId, firstInvocationTime, key, records),
            application,
            /* ignoresAddedProperties= */ false);
    ReplayResult.Difference difference = null;
    for (int index = records.size() - 1; index >= 0 && difference == null; index--) {
      difference = replay.advance(records.get(index));
    }
    return new ReplayResult(
        replay.matchedCount,
        replay.unknownStateCount,
        replay.skippedCount,
        replay.reorderedCount,
        difference);
  }

  private ReplayResult.@Nullable Difference advance(byte[] bytes) {
    StoredRecord record = StoredRecord.decode(bytes);
    ReplayResult.Difference difference = checkRecord(record);
    record.rowChanges().forEach(rows::applyChange);
    previous = record;
    return difference;
  }

  private ReplayResult.@Nullable Difference checkRecord(StoredRecord record) {
    if (previous == null && record.previousIndex() != 0) {
      unknownStateCount++;
      return null;
    }
    KeyData data = loadPreviousData();
    if (!data.hasOwnRows()) {
      rows.applyChange(
          new RowChange(Table.KEY_DATA.startKey(keyId).toByteArray(), null, /* isPrefix= */ true));
    }
    record.previousValues().forEach(rows::applyChange);
    if (record.isSkipped()) {
      skippedCount++;
      return null;
    }
    long unknownReadCount = rows.getUnknownReadCount();
    // A record does not say which calls its redrive has added, so all count as the dead letter's.
    Invocation invocation =
        record.invocation().redriven() ? record.invocation().toRedriven() : record.invocation();
    List<AsyncCallId> asyncCallIds =
        record.error().isEmpty()
            ? AsyncCallId.fromRequests(record.effects().asyncCalls)
            : asyncCallIdsByDeadLetter.getOrDefault(invocation.id(), List.of());
    InvocationContext context =
        new InvocationContext(environment, keyId, invocation.withAsyncCallIds(asyncCallIds), data);
    context.matchCallIdFormat(record.effects().asyncCalls);
    context.setRecordedEffects(record.effects());
    context.setStateListener(migrations);
    SetOrders orders = new SetOrders(invocation.trigger().isLegacy());
    RunResult result = CodecScope.runObserved(orders::addCodec, context::runHandler);
    if (rows.getUnknownReadCount() > unknownReadCount) {
      unknownStateCount++;
      return null;
    }
    ReplayResult.Difference difference = compareRun(record, result, data, orders);
    if (!record.error().isEmpty()
        && !invocation.calls().isEmpty()
        && !context.getAsyncCallIds().isEmpty()) {
      if (difference != null
          && difference.aspect() == Aspect.CALLS
          && invocation.redriven()
          && asyncCallIds.isEmpty()) {
        // The journaled requests may contain ids of a run that was not replayed.
        unknownStateCount++;
        return null;
      }
      if (context.hasReplayedAllCalls()) {
        asyncCallIdsByDeadLetter.put(invocation.id(), context.getAsyncCallIds());
      }
    }
    if (difference == null && orders.hasFoundReordering()) {
      reorderedCount++;
    } else if (difference == null) {
      matchedCount++;
    }
    return difference;
  }

  private KeyData loadPreviousData() {
    return previous == null
        ? new KeyData(keyId, rows)
        : new KeyData(keyId, rows, new ByteReader(previous.inlineData()));
  }

  private ReplayResult.@Nullable Difference compareRun(
      StoredRecord record, RunResult result, KeyData data, SetOrders orders) {
    JournalRecord recorded = describeRecord(record, orders);
    String recordedOutcome = record.error().isEmpty() ? "returned" : "failed: " + record.error();
    return switch (result) {
      case RunResult.Suspended(CallRequest call, _) ->
          createDifference(
              recorded,
              Aspect.CALLS,
              NO_ELEMENT,
              Aspect.describeRequest(call.callId(), call.name(), call.service(), call.body()));
      case RunResult.Failed failure
          when failure.cause() == null
              && failure.error().startsWith(InvocationContext.DIVERGENCE_PREFIX)
              && !record.error().startsWith(InvocationContext.DIVERGENCE_PREFIX) ->
          createDifference(
              recorded,
              Aspect.CALLS,
              String.join("; ", Aspect.CALLS.describeElements(recorded)),
              failure.error());
      case RunResult.Failed failure
          when failure.recovery() != RunResult.Recovery.PAUSE
              && failure.recovery() != RunResult.Recovery.CHANGE_VERSION
              && !record.error().isEmpty() ->
          null;
      case RunResult.Failed failure ->
          createDifference(recorded, Aspect.OUTCOME, recordedOutcome, "failed: " + failure.error());
      case RunResult.Succeeded _ when !record.error().isEmpty() ->
          createDifference(recorded, Aspect.OUTCOME, recordedOutcome, "returned");
      case RunResult.Succeeded(Effects effects) ->
          compareRecords(
              recorded, describeRecord(createRecord(record, data, effects), orders), orders);
    };
  }

  private JournalRecord describeRecord(StoredRecord record, SetOrders orders) {
    JournalRecord described =
        NetTimerChanges.removeRedundantChanges(
            removeRedundantDeletions(record).describe(keyId, previous), loadPreviousData());
    JournalRecord converted =
        orders.removeReorderings(
            StateValues.convertValues(
                described.withChanges(
                    described.stateChanges().stream().map(migrations::migrateChange).toList(),
                    described.timerChanges()),
                orders::unpackValue));
    return ignoresAddedProperties
        ? converted.withChanges(
            converted.stateChanges().stream()
                .filter(change -> !AddedProperties.isRewrite(change))
                .toList(),
            converted.timerChanges())
        : converted;
  }

  /**
   * Omits the deletions of rows that the key cannot have had. A run makes them once it has written
   * a row of its own, and which values and timers get one depends on the release.
   */
  private StoredRecord removeRedundantDeletions(StoredRecord record) {
    byte[] prefix = Table.KEY_DATA.startKey(keyId).toByteArray();
    boolean hasOwnRows = loadPreviousData().hasOwnRows();
    List<RowChange> changes = new ArrayList<>();
    for (RowChange change : record.rowChanges()) {
      if (hasOwnRows || change.value() != null || KeyId.isPointRowKey(change.key())) {
        changes.add(change);
      }
      hasOwnRows &= !Arrays.equals(change.key(), prefix);
    }
    return new StoredRecord(
        record.previousIndex(),
        record.invocation(),
        record.error(),
        record.inlineData(),
        record.previousValues(),
        changes,
        record.effects());
  }

  private static StoredRecord createRecord(StoredRecord original, KeyData data, Effects effects) {
    return new StoredRecord(
        original.previousIndex(),
        original.invocation(),
        "",
        data.encodeInlinePart(),
        original.previousValues(),
        data.getRows().listChanges(),
        effects);
  }

  private ReplayResult.@Nullable Difference compareRecords(
      JournalRecord recorded, JournalRecord replayed, SetOrders orders) {
    Aspect.Element missing = new Aspect.Element(NO_ELEMENT, null);
    for (Aspect aspect : Aspect.values()) {
      Iterator<Aspect.Element> recordedElements = aspect.streamElements(recorded).iterator();
      Iterator<Aspect.Element> replayedElements = aspect.streamElements(replayed).iterator();
      while (recordedElements.hasNext() || replayedElements.hasNext()) {
        Aspect.Element expected = recordedElements.hasNext() ? recordedElements.next() : missing;
        Aspect.Element actual = replayedElements.hasNext() ? replayedElements.next() : missing;
        if (!expected.formatLine().equals(actual.formatLine())
            && !(expected.label().equals(actual.label())
                && ((ignoresAddedProperties
                        && aspect != Aspect.CALLS
                        && AddedProperties.isExtension(expected.payload(), actual.payload()))
                    || orders.isReordering(aspect, expected.payload(), actual.payload())))) {
          return createDifference(recorded, aspect, expected.formatLine(), actual.formatLine());
        }
      }
    }
    return null;
  }

  private static ReplayResult.Difference createDifference(
      JournalRecord record, Aspect aspect, String recorded, String replayed) {
    return new ReplayResult.Difference(
        record.invocationId(),
        Instant.ofEpochMilli(record.timeMillis()),
        Aspect.describeTrigger(record.trigger()),
        aspect,
        recorded,
        replayed);
  }
}
