package benchmark;

import dev.dockslip.api.Service;
import dev.dockslip.benchmarks.fleet.application.FleetApplication;
import dev.dockslip.benchmarks.fleet.application.FleetRules;
import dev.dockslip.benchmarks.fleet.application.ServiceRequest;
import dev.dockslip.examples.freight.Services;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Calls both services on the stream thread. One instance paces the texts of all threads. */
final class FleetServices {
    private static final URI BASE_URI = URI.create("http://127.0.0.1:" + Settings.SERVICE_PORT + "/");

    private final long textIntervalNanos;
    private final AtomicLong lastTextNanos = new AtomicLong(System.nanoTime());

    FleetServices(FleetRules rules) {
        textIntervalNanos = Math.ceilDiv(TimeUnit.SECONDS.toNanos(1), rules.maxTextsPerSecond());
    }

    String placeHold(String key, String eventId) {
        return callService(FleetApplication.PAYMENTS, new ServiceRequest(key, eventId));
    }

    String sendText(String key, long dueAt) {
        long startNanos = lastTextNanos.updateAndGet(last -> Math.max(last + textIntervalNanos, System.nanoTime()));
        LockSupport.parkNanos(startNanos - System.nanoTime());
        return callService(FleetApplication.TEXTS, ServiceRequest.createText(key, dueAt));
    }

    private static String callService(Service<ServiceRequest, Services.Confirmation> service, ServiceRequest request) {
        byte[] response = Http.postRequest(BASE_URI.resolve(service.name()),
                Map.of("Idempotency-Key", request.shipmentId() + "-" + request.triggerId()),
                service.requestCodec().encode(request));
        return service.responseCodec().decode(response).id();
    }
}
