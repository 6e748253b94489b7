package dev.dockslip.testkit;

import dev.dockslip.api.Application;
import dev.dockslip.api.ResponseClassifier;
import dev.dockslip.api.Service;
import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.api.ServiceFunction;
import dev.dockslip.api.ServiceResponse;
import dev.dockslip.api.rest.RestEnvelope;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.engine.spi.JsonRedaction;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The outside services of one test. They outlive the node's crashes. */
final class FakeServices {
  private record CallKey(String service, String callId) {}

  private final Map<String, ServiceEndpoint.Local> fakes = new HashMap<>();
  private final Map<CallKey, ServiceCall<byte[]>> calls = new LinkedHashMap<>();
  private final Map<CallKey, AttemptResult> definiteResults = new HashMap<>();
  private final Set<CallKey> ambiguousCalls = new HashSet<>();

  <Q, R> void setFake(Service<Q, R> service, ServiceFunction<Q, R> function) {
    fakes.put(service.name(), ServiceEndpoint.Local.of(service, function));
  }

  AttemptResult runAttempt(Application.ServiceBinding service, String callId, byte[] request) {
    CallKey key = new CallKey(service.name(), callId);
    calls.merge(
        key,
        new ServiceCall<>(callId, request, 1),
        (call, _) -> new ServiceCall<>(callId, request, call.attemptCount() + 1));
    if (definiteResults.containsKey(key)) {
      return definiteResults.get(key);
    }
    ServiceEndpoint.Local fake = fakes.get(service.name());
    if (fake != null) {
      AttemptResult result = redactResult(service.endpoint(), runFunction(fake, key, request));
      if (result instanceof AttemptResult.Refused(int status, byte[] body)
          && service.endpoint() instanceof ServiceEndpoint.Http http
          && http.classifier()
                  .classify(
                      new ServiceResponse(status, List.of(), body, RestEnvelope.tryDecode(request)))
              == ResponseClassifier.Verdict.CALL_REFUSED) {
        result = new AttemptResult.Definite(status, body);
      }
      if (result instanceof AttemptResult.Definite) {
        definiteResults.put(key, result);
      }
      return result;
    }
    if (service.endpoint() instanceof ServiceEndpoint.Local function) {
      return runFunction(function, key, request);
    }
    throw new AssertionError(
        "a handler called the HTTP service '"
            + service.name()
            + "', which has no fake; pass one to TestRuntime.fakeService first");
  }

  private static AttemptResult redactResult(ServiceEndpoint endpoint, AttemptResult result) {
    if (!(endpoint instanceof ServiceEndpoint.Http http)) {
      return result;
    }
    Set<String> names = http.redactedProperties();
    return switch (result) {
      case AttemptResult.Definite(int status, byte[] body) ->
          new AttemptResult.Definite(status, JsonRedaction.redactProperties(body, names));
      case AttemptResult.Refused(int status, byte[] body) ->
          new AttemptResult.Refused(status, JsonRedaction.redactProperties(body, names));
      default -> result;
    };
  }

  /** No function runs during a crash, so only an ambiguous attempt postpones a refusal. */
  private AttemptResult runFunction(ServiceEndpoint.Local function, CallKey key, byte[] request) {
    AttemptResult result = AttemptResult.runFunction(function, key.callId(), request);
    if (result instanceof AttemptResult.Ambiguous) {
      ambiguousCalls.add(key);
    }
    return result instanceof AttemptResult.Refused(int status, byte[] body)
            && !ambiguousCalls.contains(key)
        ? new AttemptResult.Definite(status, body)
        : result;
  }

  <Q> List<ServiceCall<Q>> listCalls(Service<Q, ?> service) {
    return calls.entrySet().stream()
        .filter(entry -> entry.getKey().service().equals(service.name()))
        .map(Map.Entry::getValue)
        .map(
            call ->
                new ServiceCall<>(
                    call.callId(),
                    service.requestCodec().decode(RestEnvelope.unescapeBody(call.request())),
                    call.attemptCount()))
        .toList();
  }
}
