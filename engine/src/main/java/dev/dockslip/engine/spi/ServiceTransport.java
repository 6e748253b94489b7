package dev.dockslip.engine.spi;

import dev.dockslip.api.Application;
import dev.dockslip.protocol.TraceContext;
import org.jspecify.annotations.Nullable;

/** Sends single attempts of calls. Retries, limits and timeouts are the engine's. */
public interface ServiceTransport {
  /**
   * Starts one attempt without blocking, on the event loop. {@code callback} is called at most
   * once, on any thread. The transport never repeats a request, and abandons it, releasing its
   * resources, after the service's timeout.
   */
  void send(
      Application.ServiceBinding service,
      String callId,
      byte[] request,
      @Nullable TraceContext traceContext,
      ResponseReceiver callback);
}
