package dev.dockslip.server.calls;

import dev.dockslip.api.Application;
import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.engine.spi.ResponseReceiver;
import dev.dockslip.engine.spi.ServiceTransport;
import dev.dockslip.protocol.TraceContext;
import dev.dockslip.server.containment.RunningInputs;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends HTTP attempts through each service's {@link HttpServiceClient}s, and runs Java ones. */
public final class ThreadedServiceTransport implements ServiceTransport, AutoCloseable {
  private static final int CLIENTS_PER_SERVICE =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);

  /**
   * The backlog at which attempts spill to the next client. Below it, one thread wakes, not all.
   */
  private static final int SPILL_ATTEMPT_COUNT = 32;

  /** The clients of one binding, which share its access tokens. */
  private record HttpService(
      List<HttpServiceClient> clients, @Nullable TokenEndpoint tokenEndpoint) {
    static HttpService start(Application.ServiceBinding service, ServiceEndpoint.Http endpoint) {
      TokenEndpoint tokenEndpoint =
          endpoint.oauth() == null
              ? null
              : new TokenEndpoint(service.name(), endpoint.oauth(), service.policy());
      AccessTokens tokens =
          tokenEndpoint == null
              ? null
              : new AccessTokens(tokenEndpoint::requestToken, System::nanoTime);
      return new HttpService(
          Stream.generate(
                  () -> new HttpServiceClient(service.name(), endpoint, service.policy(), tokens))
              .limit(CLIENTS_PER_SERVICE)
              .toList(),
          tokenEndpoint);
    }

    HttpServiceClient chooseClient() {
      return Collections.min(
          clients,
          Comparator.comparingInt(client -> client.getQueuedAttemptCount() / SPILL_ATTEMPT_COUNT));
    }

    void close() {
      clients.forEach(HttpServiceClient::close);
      if (tokenEndpoint != null) {
        tokenEndpoint.close();
      }
    }
  }

  /** Copied on write. Not by name, because versions may bind one name to different endpoints. */
  private volatile IdentityHashMap<Application.ServiceBinding, HttpService> httpServices =
      new IdentityHashMap<>();

  private final FunctionRunner functions;

  public ThreadedServiceTransport(Collection<Application.ServiceBinding> services) {
    this(services, RunningInputs.DISABLED);
  }

  /** Also records the running functions in {@code runningInputs}. */
  public ThreadedServiceTransport(
      Collection<Application.ServiceBinding> services, RunningInputs runningInputs) {
    functions = new FunctionRunner(runningInputs);
    addServices(services);
  }

  /** Starts the threads of another application version's services. */
  public synchronized void addServices(Collection<Application.ServiceBinding> services) {
    var updated = new IdentityHashMap<>(httpServices);
    for (Application.ServiceBinding service : services) {
      if (service.endpoint() instanceof ServiceEndpoint.Http endpoint) {
        updated.computeIfAbsent(service, _ -> HttpService.start(service, endpoint));
      }
    }
    httpServices = updated;
  }

  /** Stops the threads of {@code services}, and waits for them. */
  public synchronized void removeServices(Collection<Application.ServiceBinding> services) {
    var updated = new IdentityHashMap<>(httpServices);
    List<HttpService> removed =
        services.stream().map(updated::remove).filter(Objects::nonNull).toList();
    httpServices = updated;
    removed.forEach(HttpService::close);
    services.forEach(service -> functions.removeEndpoint(service.endpoint()));
  }

  @Override
  public void send(
      Application.ServiceBinding service,
      String callId,
      byte[] request,
      @Nullable TraceContext traceContext,
      ResponseReceiver callback) {
    callback.markQueued();
    switch (service.endpoint()) {
      case ServiceEndpoint.Http _ -> {
        HttpService http = httpServices.get(service);
        if (http == null) {
          callback.accept(new AttemptResult.NotProcessed("its application version was retired", 0));
        } else {
          http.chooseClient().send(callId, request, traceContext, callback);
        }
      }
      case ServiceEndpoint.Local endpoint ->
          functions.startAttempt(endpoint, service.policy().timeout(), callId, request, callback);
    }
  }

  /** Closes all connections, and interrupts the functions that are running. */
  @Override
  public void close() {
    removeServices(List.copyOf(httpServices.keySet()));
    functions.close();
  }
}
