package dev.dockslip.api;

import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Where the calls of a {@link Service} go. */
public sealed interface ServiceEndpoint {
  /**
   * Each attempt is a {@code POST} of the request, with the call id in a header.
   *
   * <p>A 2xx status is a response. A 4xx status is a refusal, except for 401, 403, 404, 405, 407,
   * 408, 409, 425 and 429, which say nothing about an earlier attempt. Those, every other status,
   * timeouts and connection failures are retried with the same id and bytes.
   *
   * @param headers evaluated for every attempt, and never journaled; use them for credentials, or
   *     for a {@code Content-Type} other than {@code application/json}
   */
  record Http(URI uri, Supplier<Map<String, String>> headers, CallIdHeader callIdHeader)
      implements ServiceEndpoint {
    /** Creates an endpoint that sends {@link CallIdHeader#STANDARD}. */
    public Http(URI uri, Supplier<Map<String, String>> headers) {
      this(uri, headers, CallIdHeader.STANDARD);
    }

    public Http {
      if (uri.getHost() == null
          || !List.of("http", "https").contains(String.valueOf(uri.getScheme()))) {
        throw new IllegalArgumentException(
            "service uri '" + uri + "' must be an absolute http or https URI");
      }
    }
  }

  /** Each attempt runs {@code function} on the encoded request. */
  record Local(ServiceFunction<byte[], byte[]> function) implements ServiceEndpoint {
    /** Returns an endpoint that applies the codecs of {@code service} around {@code function}. */
    public static <Q, R> Local of(Service<Q, R> service, ServiceFunction<Q, R> function) {
      return new Local(
          (callId, request) ->
              service
                  .responseCodec()
                  .encode(function.call(callId, service.requestCodec().decode(request))));
    }
  }
}
