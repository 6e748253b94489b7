package dev.dockslip.client;

import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Establishes a producer's epoch and positions, and creates the {@link Producer}. */
final class ProducerOpening {
  /** An anonymous producer's name is unique, so it needs no partition to allocate an epoch. */
  private static final long ANONYMOUS_EPOCH = 1;

  private static final long ALLOCATE_EPOCH = 0;

  private final Router router;
  private final ProducerSettings settings;
  private final CompletableFuture<Producer> result;
  private final long instanceId;
  private final Map<Integer, Response.ProducerState> partitionStates = new ConcurrentHashMap<>();
  private final Set<Integer> openedPartitions = new HashSet<>();
  private final List<PartitionCall<?>> calls = new ArrayList<>();

  ProducerOpening(Router router, ProducerSettings settings, CompletableFuture<Producer> result) {
    this.router = router;
    this.settings = settings;
    this.result = result;
    instanceId = router.getLoop().getRandom().nextLong();
  }

  void start() {
    // First, so that a partition that has opened the producer also knows its client.
    router.getInputReporter().start();
    String name = settings.name();
    if (name == null) {
      createProducer("anonymous-" + router.getLoop().createUniqueName(), ANONYMOUS_EPOCH);
      return;
    }
    openPartition(router.findNamePartition(name), name, ALLOCATE_EPOCH);
  }

  private void openPartition(int partition, String name, long epoch) {
    openedPartitions.add(partition);
    openConditionally(
        new Request.OpenNamedProducer(
            partition,
            name,
            epoch,
            /* previousEpoch= */ 0,
            instanceId,
            settings.retainsReplies(),
            settings.comparesJson()),
        router.getRequestTimeout());
  }

  /**
   * Repeats {@code request} with the name's current epoch until it opens, within {@code timeout}.
   */
  private void openConditionally(Request.OpenNamedProducer request, Duration timeout) {
    long startTimeNanos = router.getLoop().getNanoTime();
    var call =
        new PartitionCall<>(
            router,
            request,
            Response.ProducerState.class,
            state -> {
              if (state.isOpen()) {
                handleOpened(request.partition(), request.producer(), state);
              } else {
                openConditionally(
                    new Request.OpenNamedProducer(
                        request.partition(),
                        request.producer(),
                        request.epoch(),
                        /* previousEpoch= */ state.epoch(),
                        instanceId,
                        settings.retainsReplies(),
                        settings.comparesJson()),
                    timeout.minusNanos(router.getLoop().getNanoTime() - startTimeNanos));
              }
            },
            this::fail);
    calls.add(call);
    call.start(timeout);
  }

  private void handleOpened(int partition, String name, Response.ProducerState state) {
    partitionStates.put(partition, state);
    if (partitionStates.size() == router.getRoutes().size()) {
      createProducer(name, state.epoch());
    } else {
      // A split may have added a partition since the first answer.
      for (Route route : router.getRoutes()) {
        if (!openedPartitions.contains(route.getPartition())) {
          openPartition(route.getPartition(), name, state.epoch());
        }
      }
    }
  }

  private void createProducer(String name, long epoch) {
    var identity =
        new ProducerIdentity(
            name,
            settings.name() == null,
            epoch,
            instanceId,
            ProducerIdentity.computeResumePosition(partitionStates),
            partitionStates);
    var buffer = new ProducerBuffer(router.getLoop(), settings, identity);
    var session = new ProducerSession(router, settings, identity, buffer);
    session.start();
    result.complete(new Producer(router, buffer, session));
  }

  private void fail(DockslipException cause) {
    calls.forEach(PartitionCall::cancel);
    result.completeExceptionally(cause);
  }
}
