package dev.dockslip.server.calls;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Application;
import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.engine.spi.ServiceTransport;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Sends HTTP attempts through one {@link HttpServiceClient} per service, and runs Java ones. */
public final class ThreadedServiceTransport implements ServiceTransport, AutoCloseable {
  private final Map<String, HttpServiceClient> httpClients = new HashMap<>();
  private final ExecutorService functionThreads =
      Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("service-function").factory());
  private final ScheduledThreadPoolExecutor functionTimeouts =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().name("service-function-timeouts").daemon().factory());

  public ThreadedServiceTransport(Collection<Application.ServiceBinding> services) {
    functionTimeouts.setRemoveOnCancelPolicy(true);
    for (Application.ServiceBinding service : services) {
      if (service.endpoint() instanceof ServiceEndpoint.Http endpoint) {
        httpClients.put(
            service.name(),
            new HttpServiceClient(service.name(), endpoint, service.policy().timeout()));
      }
    }
  }

  @Override
  public void send(
      Application.ServiceBinding service,
      String callId,
      byte[] request,
      Consumer<AttemptResult> callback) {
    switch (service.endpoint()) {
      case ServiceEndpoint.Http _ ->
          requireNonNull(httpClients.get(service.name())).send(callId, request, callback);
      case ServiceEndpoint.Local endpoint ->
          runInterruptibly(
              service.policy().timeout(),
              () -> callback.accept(AttemptResult.runFunction(endpoint, callId, request)));
    }
  }

  private void runInterruptibly(Duration timeout, Runnable attempt) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    functionThreads.execute(
        () -> {
          long remainingNanos = deadlineNanos - System.nanoTime();
          if (remainingNanos <= 0) {
            return;
          }
          Future<?> interruption =
              functionTimeouts.schedule(
                  Thread.currentThread()::interrupt, remainingNanos, TimeUnit.NANOSECONDS);
          try {
            attempt.run();
          } finally {
            interruption.cancel(false);
          }
        });
  }

  /** Closes all connections, and interrupts the functions that are running. */
  @Override
  public void close() {
    httpClients.values().forEach(HttpServiceClient::close);
    functionThreads.shutdownNow();
    functionTimeouts.shutdownNow();
  }
}
