package dev.dockslip.server.calls;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Application;
import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.engine.spi.ResponseReceiver;
import dev.dockslip.engine.spi.ServiceTransport;
import dev.dockslip.protocol.TraceContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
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

  /** Not by name, because application versions may bind one name to different endpoints. */
  private final IdentityHashMap<Application.ServiceBinding, List<HttpServiceClient>> httpClients =
      new IdentityHashMap<>();

  private final List<TokenEndpoint> tokenEndpoints = new ArrayList<>();
  private final FunctionRunner functions = new FunctionRunner();

  public ThreadedServiceTransport(Collection<Application.ServiceBinding> services) {
    for (Application.ServiceBinding service : services) {
      if (service.endpoint() instanceof ServiceEndpoint.Http endpoint
          && !httpClients.containsKey(service)) {
        AccessTokens tokens = createTokens(service, endpoint);
        httpClients.put(
            service,
            Stream.generate(
                    () -> new HttpServiceClient(service.name(), endpoint, service.policy(), tokens))
                .limit(CLIENTS_PER_SERVICE)
                .toList());
      }
    }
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
      case ServiceEndpoint.Http _ ->
          chooseClient(service).send(callId, request, traceContext, callback);
      case ServiceEndpoint.Local endpoint ->
          functions.startAttempt(endpoint, service.policy().timeout(), callId, request, callback);
    }
  }

  private @Nullable AccessTokens createTokens(
      Application.ServiceBinding service, ServiceEndpoint.Http endpoint) {
    if (endpoint.oauth() == null) {
      return null;
    }
    TokenEndpoint tokenEndpoint =
        new TokenEndpoint(service.name(), endpoint.oauth(), service.policy());
    tokenEndpoints.add(tokenEndpoint);
    return new AccessTokens(tokenEndpoint::requestToken, System::nanoTime);
  }

  private HttpServiceClient chooseClient(Application.ServiceBinding service) {
    return Collections.min(
        requireNonNull(httpClients.get(service)),
        Comparator.comparingInt(client -> client.getQueuedAttemptCount() / SPILL_ATTEMPT_COUNT));
  }

  /** Closes all connections, and interrupts the functions that are running. */
  @Override
  public void close() {
    httpClients.values().forEach(clients -> clients.forEach(HttpServiceClient::close));
    tokenEndpoints.forEach(TokenEndpoint::close);
    functions.close();
  }
}
