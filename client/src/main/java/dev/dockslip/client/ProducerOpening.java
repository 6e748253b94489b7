package dev.dockslip.client;

import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Establishes a producer's epoch and positions, and creates the {@link Producer}. */
final class ProducerOpening {
  /** An anonymous producer's name is unique, so it needs no partition to allocate an epoch. */
  private static final long ANONYMOUS_EPOCH = 1;

  private static final long ALLOCATE_EPOCH = 0;

  private final Router router;
  private final ProducerSettings settings;
  private final CompletableFuture<Producer> result;
  private final long instanceId;
  private final Map<Integer, Response.ProducerState> partitionStates = new HashMap<>();
  private final List<PartitionCall<?>> calls = new ArrayList<>();
  private boolean opensConditionally;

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
      return;
    }
    int firstPartition = router.findPartition(name);
    var unused =
        router
            .getFormatSupport()
            .checkFormat3(router.getRequestTimeout())
            .whenComplete(
                (isSupported, failure) -> {
                  if (failure != null) {
                    result.completeExceptionally(failure);
                  } else {
                    opensConditionally = isSupported;
                    openPartition(firstPartition, name, ALLOCATE_EPOCH);
                  }
                });
  }

  private void openPartition(int partition, String name, long epoch) {
    if (opensConditionally) {
      openConditionally(partition, name, epoch);
      return;
    }
    startCall(
        new Request.OpenProducer(partition, name, epoch, instanceId, /* ephemeral= */ false),
        Response.ProducerOpened.class,
        router.getRequestTimeout(),
        opened ->
            handleOpened(
                partition,
                name,
                new Response.ProducerState(
                    /* isOpen= */ true,
                    opened.epoch(),
                    opened.lastPosition(),
                    opened.settledPosition(),
                    /* settledEpoch= */ 0,
                    /* firstEpoch= */ 0,
                    /* lastRefusedPosition= */ 0, dev.dockslip.protocol.message.PositionToken.NONE)),
        cause -> {
          if (cause.getReason() == DockslipException.Reason.CONFLICT) {
            openConditionally(partition, name, epoch);
          } else {
            fail(cause);
          }
        });
  }

  private void openConditionally(int partition, String name, long epoch) {
    openConditionally(
        new Request.OpenNamedProducer(
            partition, name, epoch, /* previousEpoch= */ 0, instanceId, settings.retainsReplies(), settings.comparesJson()),
        router.getRequestTimeout());
  }

  /**
   * Repeats {@code request} with the name's current epoch until it opens, within {@code timeout}.
   */
  private void openConditionally(Request.OpenNamedProducer request, Duration timeout) {
    long startTimeNanos = router.getLoop().getNanoTime();
    startCall(
        request,
        Response.ProducerState.class,
        timeout,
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
                    settings.retainsReplies(), settings.comparesJson()),
                timeout.minusNanos(router.getLoop().getNanoTime() - startTimeNanos));
          }
        },
        this::fail);
  }

  private <R extends Response> void startCall(
      Request.ToPartition request,
      Class<R> responseType,
      Duration timeout,
      Consumer<R> onSuccess,
      Consumer<DockslipException> onFailure) {
    var call = new PartitionCall<>(router, request, responseType, onSuccess, onFailure);
    calls.add(call);
    call.start(timeout);
  }

  private void handleOpened(int partition, String name, Response.ProducerState state) {
    partitionStates.put(partition, state);
    if (partitionStates.size() == router.getRoutes().size()) {
      createProducer(name, state.epoch());
    } else if (partitionStates.size() == 1) {
      for (Route route : router.getRoutes()) {
        if (route.getPartition() != partition) {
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
            /* sendsInstanceId= */ opensConditionally,
            ProducerIdentity.computeResumePosition(partitionStates),
            partitionStates);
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
