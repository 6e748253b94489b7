package dev.dockslip.client;

import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Establishes a producer's epoch and positions, and creates the {@link Producer}. */
final class ProducerOpening {
  /** An anonymous producer's name is unique, so it needs no partition to allocate an epoch. */
  private static final long ANONYMOUS_EPOCH = 1;

  private static final long ALLOCATE_EPOCH = 0;

  private final Router router;
  private final ProducerSettings settings;
  private final CompletableFuture<Producer> result;
  private final long instanceId;
  private final Map<Integer, Long> lastPositions = new HashMap<>();
  private final List<PartitionCall<?>> calls = new ArrayList<>();
  private long resumePosition;

  ProducerOpening(Router router, ProducerSettings settings, CompletableFuture<Producer> result) {
    this.router = router;
    this.settings = settings;
    this.result = result;
    instanceId = router.getLoop().getRandom().nextLong();
  }

  void start() {
    String name = settings.name();
    if (name == null) {
      createProducer("anonymous-" + router.getLoop().createUniqueName(), ANONYMOUS_EPOCH);
    } else {
      openPartition(router.findPartition(name), name, ALLOCATE_EPOCH);
    }
  }

  private void openPartition(int partition, String name, long epoch) {
    var request =
        new Request.OpenProducer(partition, name, epoch, instanceId, /* ephemeral= */ false);
    var call =
        new PartitionCall<>(
            router,
            request,
            Response.ProducerOpened.class,
            opened -> handleOpened(request, opened),
            this::fail);
    calls.add(call);
    call.start(router.getRequestTimeout());
  }

  private void handleOpened(Request.OpenProducer request, Response.ProducerOpened opened) {
    lastPositions.put(request.partition(), opened.lastPosition());
    resumePosition = Math.max(resumePosition, opened.settledPosition());
    if (lastPositions.size() == router.getRoutes().size()) {
      createProducer(request.producer(), opened.epoch());
    } else if (request.epoch() == ALLOCATE_EPOCH) {
      for (Route route : router.getRoutes()) {
        if (route.getPartition() != request.partition()) {
          openPartition(route.getPartition(), request.producer(), opened.epoch());
        }
      }
    }
  }

  private void createProducer(String name, long epoch) {
    var identity =
        new ProducerIdentity(
            name, settings.name() == null, epoch, instanceId, resumePosition, lastPositions);
    var buffer =
        new ProducerBuffer(router.getLoop(), settings, identity, router.getRoutes().size());
    var session = new ProducerSession(router, settings, identity, buffer);
    session.start();
    result.complete(new Producer(router, buffer, session));
  }

  private void fail(DockslipException cause) {
    calls.forEach(PartitionCall::cancel);
    result.completeExceptionally(cause);
  }
}
