package dev.dockslip.engine.call;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Application;
import dev.dockslip.engine.spi.ServiceTransport;
import dev.dockslip.protocol.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/** The calls of all partitions that a node leads, by service. Runs on the event loop. */
public final class CallScheduler {
  private final Map<String, ServiceQueue> queues = new LinkedHashMap<>();

  /** Gives this node an equal share, among {@code nodeCount}, of each service's rate limit. */
  public CallScheduler(
      Application application,
      int nodeCount,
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
                        new ServiceLimiter(service.policy(), nodeCount, eventLoop.getNanoTime()),
                        eventLoop,
                        transport,
                        random)));
  }

  /** Starts the attempts of {@code call}, whose service the application must have. */
  public void submitCall(PendingCall call) {
    requireNonNull(queues.get(call.request.service())).submitCall(call);
  }

  /** Handles timeouts, ended backoffs and refilled rate limits. */
  public void tick() {
    queues.values().forEach(ServiceQueue::tick);
  }
}
