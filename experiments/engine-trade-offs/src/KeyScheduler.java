package dev.dockslip.experiments;

import static dev.dockslip.benchmarks.workload.WorkloadApplication.SHIPMENTS;
import static dev.dockslip.benchmarks.workload.WorkloadApplication.STATE;
import static dev.dockslip.experiments.PartitionEvents.APPLICATION;

import dev.dockslip.api.Application;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.benchmarks.workload.WorkloadApplication.Event;
import dev.dockslip.engine.invocation.*;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.message.Input;
import dev.dockslip.storage.state.InMemoryStateStore;
import dev.dockslip.storage.state.RowReader;
import java.util.*;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Phaser;
import java.util.function.Consumer;

/**
 * Runs the benchmark's handler in rounds, one invocation per key at a time. A round ends when each
 * of its keys is idle or waits for a call. Both designs encode the same row and the same intent.
 */
abstract class KeyScheduler {
  private static final int MAX_RESUMED_CALLS_PER_ROUND = 2048;
  private static final RowReader NO_ROWS = new InMemoryStateStore().openPartition(0);

  static final class Key {
    final KeyId id;
    final Queue<Input> inbox = new LinkedList<>();
    byte[] row;
    boolean isActive;

    /** The open invocation with its request, which either design has to journal. */
    byte[] intent;

    Key(String key) {
      id = new KeyId(SHIPMENTS.name(), key);
    }

    KeyData loadData() {
      return row == null ? new KeyData(id, NO_ROWS) : new KeyData(id, NO_ROWS, new ByteReader(row));
    }
  }

  private record OpenCall(long dueNanos, String callId, Consumer<byte[]> resume) {}

  private final Map<String, Key> keys = new ConcurrentHashMap<>();
  private final Queue<OpenCall> openCalls = new ConcurrentLinkedQueue<>();
  private long nowNanos;

  /** Starts the invocations in the inbox of {@code key}. */
  abstract void startKey(Key key);

  abstract void awaitRound();

  /** Runs {@code inputs}, and resumes the invocations whose calls are due at {@code nowNanos}. */
  void runRound(List<Input> inputs, long nowNanos) {
    this.nowNanos = nowNanos;
    List<Key> idleKeys = new ArrayList<>();
    for (Input input : inputs) {
      Key key = keys.computeIfAbsent(input.key(), Key::new);
      key.inbox.add(input);
      if (!key.isActive) {
        key.isActive = true;
        idleKeys.add(key);
      }
    }
    idleKeys.forEach(this::startKey);
    for (int count = 0; count < MAX_RESUMED_CALLS_PER_ROUND; count++) {
      OpenCall call = openCalls.peek();
      if (call == null || call.dueNanos() > nowNanos) {
        break;
      }
      openCalls.remove().resume().accept(PartitionEvents.createResponse(call.callId()));
    }
    awaitRound();
  }

  void drainCalls() {
    while (!openCalls.isEmpty()) {
      runRound(List.of(), nowNanos + PartitionEvents.SERVICE_LATENCY_NANOS);
    }
  }

  int getWaitingKeyCount() {
    return openCalls.size();
  }

  byte[] readState(String key) {
    return keys.get(key).loadData().getValue(STATE.name());
  }

  final Invocation takeInvocation(Key key) {
    Input input = key.inbox.remove();
    Trigger trigger = new Trigger.Event("producer", input.position(), input.payload(), null);
    long time = PartitionEvents.START_MILLIS + nowNanos / 1_000_000;
    return new Invocation(input.position(), time, 0, trigger, List.of(), VersionPin.NONE, 0, false, 0);
  }

  final void openCall(
      Key key, Invocation invocation, CallRequest request, Consumer<byte[]> resume) {
    key.intent = invocation.withOpenCall(request, APPLICATION.version()).writeTo(new ByteWriter(512)).toByteArray();
    long dueNanos = nowNanos + PartitionEvents.SERVICE_LATENCY_NANOS;
    openCalls.add(new OpenCall(dueNanos, request.callId(), resume));
  }

  /** Runs the handler, and stores the key's row if it returned. */
  static RunResult runHandler(InvocationEnvironment environment, Key key, Invocation invocation) {
    KeyData data = key.loadData();
    RunResult result = new InvocationContext(environment, key.id, invocation, data).runHandler();
    if (result instanceof RunResult.Succeeded) {
      key.row = data.encodeInlinePart();
      key.intent = null;
    } else if (result instanceof RunResult.Failed failure) {
      failure.cause().printStackTrace();
      System.exit(1);
    }
    return result;
  }

  /** The handler publishes no previews, so it needs no sink. */
  static InvocationEnvironment createEnvironment(Application application) {
    return new InvocationEnvironment(UUID.randomUUID(), application, null);
  }

  /** The production design: run inline, unwind at a call, and replay with its result. */
  static final class Inline extends KeyScheduler {
    private final InvocationEnvironment environment = createEnvironment(APPLICATION);

    @Override
    void startKey(Key key) {
      while (!key.inbox.isEmpty()) {
        Invocation invocation = takeInvocation(key);
        if (runHandler(environment, key, invocation) instanceof RunResult.Suspended(var request)) {
          openCall(key, invocation, request, response -> replayInvocation(key, response));
          return;
        }
      }
      key.isActive = false;
    }

    private void replayInvocation(Key key, byte[] response) {
      Invocation open = Invocation.readFrom(new ByteReader(key.intent));
      String callId = open.calls().getLast().request().callId();
      runHandler(
          environment, key, open.withCallResult(callId, new AttemptResult.Definite(0, response)));
      startKey(key);
    }

    @Override
    void awaitRound() {}
  }

  /**
   * A virtual thread per invocation, which parks in a call. A finished thread starts its key's next
   * one, so a round has one hand-off back to the partition's thread, however hot a key is.
   */
  static final class VirtualThreads extends KeyScheduler {
    private record Run(Key key, Invocation invocation) {}

    private static final ScopedValue<Run> RUN = ScopedValue.newInstance();

    private final Phaser runningKeys = new Phaser(1);
    private final InvocationEnvironment environment;

    @SuppressWarnings("unchecked")
    VirtualThreads() {
      var handler = (KeyedHandler<Event>) APPLICATION.keyTypes().get(SHIPMENTS.name()).handler();
      KeyedHandler<Event> parkingHandler =
          (context, event) -> handler.onEvent(new ParkingContext(context, this::awaitResponse), event);
      var keyTypes = Application.builder().addKeyType(SHIPMENTS, parkingHandler).build().keyTypes();
      environment =
          createEnvironment(new Application(keyTypes, APPLICATION.outputs(), APPLICATION.services()));
    }

    @Override
    void startKey(Key key) {
      runningKeys.register();
      startThread(key);
    }

    private void startThread(Key key) {
      Thread.startVirtualThread(
          () -> {
            Invocation invocation = takeInvocation(key);
            ScopedValue.where(RUN, new Run(key, invocation))
                .run(() -> runHandler(environment, key, invocation));
            if (key.inbox.isEmpty()) {
              key.isActive = false;
              runningKeys.arriveAndDeregister();
            } else {
              startThread(key);
            }
          });
    }

    private byte[] awaitResponse(CallRequest request) {
      CompletableFuture<byte[]> result = new CompletableFuture<>();
      openCall(
          RUN.get().key(),
          RUN.get().invocation(),
          request,
          response -> {
            runningKeys.register();
            result.complete(response);
          });
      runningKeys.arriveAndDeregister();
      return result.join();
    }

    @Override
    void awaitRound() {
      runningKeys.arriveAndAwaitAdvance();
    }
  }
}
