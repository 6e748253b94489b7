package dev.dockslip.engine.spi;

import dev.dockslip.api.Application;
import java.util.function.Consumer;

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
      Consumer<AttemptResult> callback);
}
