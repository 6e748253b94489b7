package dev.dockslip.engine.call;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Application;
import dev.dockslip.engine.metrics.ServiceSample;
import dev.dockslip.engine.spi.ServiceTransport;
import dev.dockslip.protocol.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** The calls of all partitions that a node leads, by service. Runs on the event loop. */
public final class CallScheduler {
  private final Map<String, ServiceQueue> queues = new LinkedHashMap<>();

  public CallScheduler(
      Application application,
      EventLoop eventLoop,
      ServiceTransport transport,
      RandomGenerator random) {
    application
        .services()
        .forEach(
            (name, service) ->
                queues.put(
                    name,
                    new ServiceQueue(
                        service,
                        new ServiceLimiter(service.policy(), eventLoop.getNanoTime()),
                        eventLoop,
                        transport,
                        random)));
  }

  /** Starts the attempts of {@code call}, whose service the application must have. */
  public void submitCall(PendingCall call) {
    requireNonNull(queues.get(call.request.service())).submitCall(call);
  }

  /** Sets this node's fraction of each service's rate limit. The nodes' fractions add up to 1. */
  public void setRateShare(double share) {
    queues.values().forEach(queue -> queue.setRateShare(share));
  }

  /** Returns whether any call has no result yet. */
  public boolean hasCalls() {
    return queues.values().stream().anyMatch(ServiceQueue::hasCalls);
  }

  /** Handles timeouts, ended backoffs and refilled rate limits. */
  public void tick() {
    queues.values().forEach(ServiceQueue::tick);
  }

  public List<ServiceSample> sampleServices() {
    return queues.values().stream().map(ServiceQueue::takeSample).toList();
  }
}
