package dev.dockslip.api;

import java.net.MalformedURLException;
import java.net.URI;
import java.net.URL;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Where the calls of a {@link Service} go. */
public sealed interface ServiceEndpoint {
  /**
   * Each attempt is a {@code POST} of the request, with the call id in a header.
   *
   * <p>{@code classifier} decides what each response means. After a timeout or a lost connection,
   * the attempt's outcome is unknown.
   *
   * @param uri its user information is sent as basic authentication
   * @param headers evaluated for every attempt, and never journaled; use them for credentials, or
   *     for a {@code Content-Type} other than {@code application/json}
   */
  record Http(
      URI uri,
      Supplier<Map<String, String>> headers,
      CallIdHeader callIdHeader,
      ResponseClassifier classifier)
      implements ServiceEndpoint {
    /** Creates an endpoint that sends {@link CallIdHeader#STANDARD}. */
    public Http(URI uri, Supplier<Map<String, String>> headers) {
      this(uri, headers, CallIdHeader.STANDARD);
    }

    /** Creates an endpoint with {@link ResponseClassifier#classifyByStatus}. */
    public Http(URI uri, Supplier<Map<String, String>> headers, CallIdHeader callIdHeader) {
      this(uri, headers, callIdHeader, ResponseClassifier::classifyByStatus);
    }

    public Http {
      if (!isValid(uri)) {
        throw new IllegalArgumentException(
            "service uri '"
                + uri.toString().replaceFirst("//.*@", "//")
                + "' must be an absolute http or https URI, with a port from 1 to 65535");
      }
    }

    /** Unlike {@link URI}, {@link URL} accepts a host name with an underscore. */
    private static boolean isValid(URI uri) {
      try {
        URL url = uri.toURL();
        return List.of("http", "https").contains(url.getProtocol())
            && url.getHost().matches("[\\w.-]+|\\[.+]")
            && url.getPort() != 0
            && url.getPort() <= 65_535;
      } catch (MalformedURLException | IllegalArgumentException exception) {
        return false;
      }
    }

    public Http withClassifier(ResponseClassifier classifier) {
      return new Http(uri, headers, callIdHeader, classifier);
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
