package dev.dockslip.engine.leader;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.ServicePolicy;
import dev.dockslip.engine.call.PendingCall;
import dev.dockslip.engine.invocation.CallRequest;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.TraceContext;
import dev.dockslip.storage.state.RowVisitor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The partition's open calls, in one stored queue per service and priority. A call reaches the
 * node's scheduler only after its row has committed, and only a window of each queue is in memory.
 */
final class CallQueues {
  private static final Logger LOGGER = LoggerFactory.getLogger(CallQueues.class);
  private static final int MAX_WINDOW_COUNT = 2048;
  private static final int MAX_WINDOW_BYTES = 8 << 20;

  private record QueueId(String service, boolean isBacklog) {}

  private final LeaderContext context;
  private final Journal journal;
  private final CallResults results;
  private final Map<QueueId, CallQueue> queues = new HashMap<>();

  /** An earlier leader may have attempted the calls up to this sequence. */
  private final long lastInheritedSequence;

  private long committedSequence;

  /** Resumes the calls that earlier leaders left open. */
  CallQueues(LeaderContext context, CallResults results) {
    this.context = context;
    this.journal = context.journal();
    this.results = results;
    lastInheritedSequence = journal.getHeader().lastCallSequence;
    committedSequence = lastInheritedSequence;
    for (String service : context.application().services().keySet()) {
      for (QueueId id : List.of(new QueueId(service, false), new QueueId(service, true))) {
        CallQueue queue = new CallQueue(id);
        queues.put(id, queue);
        queue.fillWindow();
      }
    }
    warnOfUnknownServices();
  }

  /** Such calls wait for a leader whose application has their service. */
  private void warnOfUnknownServices() {
    byte[] prefix = Table.CALL.startKey().toByteArray();
    List<String> services = new ArrayList<>();
    RowVisitor addFirstService =
        (key, _) -> {
          services.add(Table.readFields(key).readString());
          return false;
        };
    journal.scan(prefix, prefix, addFirstService);
    for (int index = 0; index < services.size(); index++) {
      String service = services.get(index);
      if (!context.application().services().containsKey(service)) {
        LOGGER.warn(
            "Open calls to service '{}' wait, because application version {} lacks it; add the jar that has it to application.other-jars",
            service,
            context.application().version());
      }
      journal.scan(
          prefix,
          Table.CALL.startKey().writeString(service).writeByte(0xFF).toByteArray(),
          addFirstService);
    }
  }

  void add(
      KeyId keyId,
      CallRequest request,
      boolean isAsync,
      boolean isBacklog,
      @Nullable TraceContext traceContext) {
    StoredCall call =
        new StoredCall(keyId, request, isAsync, computeDeadline(request), traceContext);
    CallQueue queue = requireNonNull(queues.get(new QueueId(request.service(), isBacklog)));
    long sequence = ++journal.getHeader().lastCallSequence;
    journal.putBacklog(queue.createKey(sequence), call.writeTo(new ByteWriter(256)));
    journal.afterCommit(
        () -> {
          committedSequence = sequence;
          queue.offerCall(sequence, call);
        });
  }

  /** No attempt precedes the clock's lower bound, so the window is counted from that bound. */
  private long computeDeadline(CallRequest request) {
    ServicePolicy policy =
        requireNonNull(context.application().services().get(request.service())).policy();
    return context.clock().getTime()
        + TimeUnit.MILLISECONDS.convert(policy.idempotencyWindow()) / 10 * 9;
  }

  private final class CallQueue {
    private final boolean isBacklog;
    private final byte[] prefix;
    private long submittedSequence;
    private int windowCount;
    private long windowBytes;

    /** Whether committed calls wait beyond the window. */
    private boolean hasSpilledCalls;

    /** The new calls that have spilled since a stored one was submitted. */
    private int spilledCount;

    CallQueue(QueueId id) {
      isBacklog = id.isBacklog();
      prefix =
          Table.CALL.startKey().writeString(id.service()).writeBoolean(isBacklog).toByteArray();
    }

    byte[] createKey(long sequence) {
      return new ByteWriter().writeRaw(prefix).writeLong(sequence).toByteArray();
    }

    void offerCall(long sequence, StoredCall call) {
      hasSpilledCalls |= isWindowFull();
      if (hasSpilledCalls) {
        spilledCount++;
      } else {
        context.host().submitCall(addToWindow(sequence, call));
      }
    }

    void fillWindow() {
      hasSpilledCalls = false;
      journal.scan(
          prefix,
          createKey(submittedSequence + 1),
          (key, value) -> {
            long sequence = new ByteReader(key, prefix.length, Long.BYTES).readLong();
            if (sequence > committedSequence) {
              return false;
            }
            hasSpilledCalls = isWindowFull();
            if (!hasSpilledCalls) {
              PendingCall call = addToWindow(sequence, StoredCall.readFrom(new ByteReader(value)));
              call.markResumed(spilledCount);
              spilledCount = 0;
              context.host().submitCall(call);
            }
            return !hasSpilledCalls;
          });
    }

    private boolean isWindowFull() {
      return windowCount >= MAX_WINDOW_COUNT || windowBytes >= MAX_WINDOW_BYTES;
    }

    private PendingCall addToWindow(long sequence, StoredCall call) {
      submittedSequence = sequence;
      windowCount++;
      windowBytes += call.request().body().length;
      return createPendingCall(sequence, call);
    }

    private PendingCall createPendingCall(long sequence, StoredCall call) {
      LeaderHost host = context.host();
      PendingCall pendingCall =
          new PendingCall(
              host,
              call.request(),
              call.traceContext(),
              call.deadline(),
              isBacklog,
              result -> host.post(() -> finishCall(sequence, call, result)));
      if (sequence > lastInheritedSequence) {
        pendingCall.setRenewalCallback(() -> host.post(() -> renewDeadline(sequence, call)));
      }
      return pendingCall;
    }

    /**
     * Gives a call that no node has attempted a new deadline, and resubmits it after the commit.
     */
    private void renewDeadline(long sequence, StoredCall call) {
      StoredCall renewedCall = call.withDeadline(computeDeadline(call.request()));
      byte[] key = createKey(sequence);
      journal.removeBacklog(key);
      journal.putBacklog(key, renewedCall.writeTo(new ByteWriter(256)));
      journal.afterCommit(
          () -> {
            PendingCall pendingCall = createPendingCall(sequence, renewedCall);
            pendingCall.markResumed(/* spilledCount= */ 0);
            context.host().submitCall(pendingCall);
          });
    }

    private void finishCall(long sequence, StoredCall call, AttemptResult result) {
      journal.removeBacklog(createKey(sequence));
      results.recordResult(call, result);
      windowCount--;
      windowBytes -= call.request().body().length;
      // Refilling in steps of a sixteenth shares the cost of one scan among many calls.
      if (hasSpilledCalls
          && !isWindowFull()
          && windowCount <= MAX_WINDOW_COUNT - MAX_WINDOW_COUNT / 16) {
        fillWindow();
      }
    }
  }
}
