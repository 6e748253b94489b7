package dev.dockslip.engine.partition;

import dev.dockslip.engine.NodeSettings;
import dev.dockslip.engine.call.CallScheduler;
import dev.dockslip.engine.call.PendingCall;
import dev.dockslip.engine.crash.CrashSuspects;
import dev.dockslip.engine.invocation.InvocationEnvironment;
import dev.dockslip.engine.limit.MemoryBudgets;
import dev.dockslip.engine.message.OutboxReports;
import dev.dockslip.engine.metrics.EngineMetrics;
import dev.dockslip.engine.replay.HandlerWarmUp;
import dev.dockslip.engine.replication.SerialExecutor;
import dev.dockslip.engine.scheduler.AdmissionPermits;
import dev.dockslip.engine.scheduler.BackgroundBudget;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Response;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the partitions of a node share.
 *
 * @param placementSupplier returns the current placement; thread-safe
 * @param maxDirtyBytes one partition's initial share of {@link NodeSettings#maxDirtyBytes}
 * @param serialExecutor runs background tasks one at a time
 * @param leaderCount the partitions that this node serves
 * @param scanPermits one for each journal read that may run on this node
 * @param invocations returns another object after a deployment, and null while the node lacks the
 *     active application version; thread-safe
 * @param callSubmitter passes a committed call on to {@code callScheduler}; called on the event
 *     loop
 * @param peerSender sends a message to a node; called on the event loop
 * @param leaderListener told when a partition starts or stops serving; called on the event loop
 * @param splitListener told which children own their ranges, before a partition that knows it
 *     serves; called on the event loop
 */
public record NodeServices(
    int nodeId,
    Supplier<Placement> placementSupplier,
    NodeSettings settings,
    long maxDirtyBytes,
    MemoryBudgets memoryBudgets,
    PartitionEnvironment environment,
    SerialExecutor serialExecutor,
    AtomicInteger leaderCount,
    BackgroundBudget backgroundBudget,
    AdmissionPermits admissionPermits,
    HandlerWarmUp handlerWarmUp,
    CrashSuspects crashSuspects,
    Semaphore scanPermits,
    Supplier<@Nullable InvocationEnvironment> invocations,
    CallScheduler callScheduler,
    Consumer<PendingCall> callSubmitter,
    EngineMetrics metrics,
    OutboxReports outboxReports,
    BiConsumer<Integer, byte[]> peerSender,
    Consumer<Response.Leader> leaderListener,
    Consumer<List<Integer>> splitListener) {}
